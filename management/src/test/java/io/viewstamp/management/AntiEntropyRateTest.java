package io.viewstamp.management;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.management.transport.Codec;
import io.viewstamp.management.wire.Ack;
import io.viewstamp.management.wire.Envelope;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AntiEntropyRateTest {
    @Test
    void differingRootHashesOfManyPeersStartOneExchange() {
        TestCluster cluster = TestCluster.create(1, 12, 3);
        cluster.runFor(Duration.ofSeconds(30));
        TestNode node = cluster.getNode(0);
        byte[] ack = Codec.encode(Envelope.newBuilder()
                .setClusterId(TestCluster.CLUSTER_ID)
                .setAck(Ack.newBuilder().setRootHash(1))
                .build());
        long initialCount = node.sentMessageCount;

        for (int index = 1; index < 12; index++) {
            node.manager.onMessage("n" + index, ack);
        }

        assertThat(node.sentMessageCount - initialCount).isOne();
    }
}
