package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.statemachine.NamespaceOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that wait in a node. */
class BacklogTest extends ScriptedFailureTest {
    private static final int READ_COUNT = 3_000;

    /** The loop of the first namespace on a node with two. */
    private static final int GROUP_LOOP_INDEX = 1;

    @Test
    void renewalOvertakesTheReadsThatPrecedeItOnItsConnection() {
        startCluster();
        long sessionId = client.openSession().getId();
        Request renewal = Request.newBuilder()
                .setRenewSessions(RenewSessionsRequest.newBuilder()
                        .addSessions(SessionRef.newBuilder().setSessionId(sessionId)))
                .build();
        List<CompletableFuture<?>> reads = new ArrayList<>();
        while (reads.size() < READ_COUNT) {
            reads.add(client.namespace.getAsync("key"));
        }

        long earlierReadCount = client.await(client.namespace
                .getRaw()
                .call(renewal)
                .thenApply(_ -> reads.stream().filter(CompletableFuture::isDone).count()));

        assertThat(earlierReadCount).isLessThan(READ_COUNT / 2);
        client.await(CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new)));
    }

    /** A connection on the other loop keeps answering, with rejections once the queue to the stalled loop is full. */
    @Test
    void clientsLeaveAPrimaryWithAStalledLoop() {
        startCluster(createOptions(NamespaceOptions.DEFAULT, 1 << 20, 1 << 20, 8));
        for (String node : cluster.getNodeNames()) {
            cluster.getNode(node).setReplicaLoopCount(2);
            cluster.getNode(node).reboot();
        }
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        client.put("key", "value");
        List<ScriptedClient> readers = IntStream.range(0, 6)
                .mapToObj(index -> new ScriptedClient(cluster, "reader" + index))
                .toList();
        readers.forEach(reader -> reader.getValue("key"));

        cluster.getNode(client.findPrimary()).stallReplicaLoop(GROUP_LOOP_INDEX, 120_000);
        for (int round = 0; round < 100; round++) {
            for (ScriptedClient reader : readers) {
                var _ = reader.namespace.withTimeout(Duration.ofMillis(300)).getAsync("key");
            }
            cluster.runForMillis(20);
        }
        List<CompletableFuture<?>> reads = new ArrayList<>();
        readers.forEach(reader -> reads.add(reader.namespace.getAsync("key")));
        cluster.runForMillis(6_000);

        assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
    }
}
