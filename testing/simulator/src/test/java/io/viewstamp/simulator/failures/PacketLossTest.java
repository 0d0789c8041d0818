package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.replication.ProtocolEvent;
import org.junit.jupiter.api.Test;

/** All links between the nodes lose a tenth of their packets. In simulated time. */
class PacketLossTest extends ScriptedFailureTest {
    private static final int LOSS_PERCENT = 10;
    private static final int LOSS_SECONDS = 60;

    @Test
    void lossesCauseNoCascadeOfViewChangesAndNoVerdict() {
        startCluster();
        writeForSeconds(12);
        int initialCount = countStartedViews();

        setPacketLoss(LOSS_PERCENT);
        for (int second = 0; second < LOSS_SECONDS; second += 3) {
            writeForSeconds(3);
            assertThat(cluster.run(primary, AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
                            .getStatus()
                            .getNodesList())
                    .extracting(NodeStatus::getSickReason)
                    .containsOnly("");
        }

        assertThat(countStartedViews() - initialCount)
                .as("views of the namespace and the catalog")
                .isLessThanOrEqualTo(5);
    }

    @Test
    void pausedPrimaryIsReplacedWithinTwoSecondsAfterLosses() {
        startCluster();
        setPacketLoss(LOSS_PERCENT);
        writeForSeconds(20);
        setPacketLoss(0);
        writeForSeconds(1);
        String pausedNode = client.findPrimary();
        int initialCount = countStartedViews();

        cluster.getNode(pausedNode).pause(10_000);
        writeForSeconds(2);

        assertThat(countStartedViews()).isGreaterThan(initialCount);
    }

    private void setPacketLoss(int percent) {
        for (String source : cluster.getNodeNames()) {
            cluster.getNodeNames().forEach(target -> cluster.network.setPacketLoss(source, target, percent));
        }
    }

    private void writeForSeconds(int seconds) {
        var _ = client.startCalls(100 * seconds, 10, _ -> client.namespace.putAsync("key", "value"));
    }

    private int countStartedViews() {
        return cluster.getNodeNames().stream()
                .mapToInt(node -> cluster.getNode(node).countEvents(ProtocolEvent.VIEW_STARTED))
                .sum();
    }
}
