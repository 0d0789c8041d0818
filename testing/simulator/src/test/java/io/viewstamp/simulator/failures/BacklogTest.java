package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.NamespaceStatus;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that wait in a node. */
class BacklogTest extends ScriptedFailureTest {
    private static final int READ_COUNT = 3_000;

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

    /**
     * Loop 1 hosts the namespace: a connection on another loop keeps answering, with rejections once the queue to the
     * stalled loop is full. Of the other loops, all but the catalog's have only connections.
     */
    @ParameterizedTest
    @CsvSource({"2, 0", "2, 1", "3, 0", "3, 2"})
    void clientsLeaveAPrimaryWithAStalledLoop(int loopCount, int loopIndex) {
        startCluster(createOptions(NamespaceOptions.DEFAULT, 1 << 20, 1 << 20, 8));
        for (String node : cluster.getNodeNames()) {
            cluster.getNode(node).setReplicaLoopCount(loopCount);
            cluster.getNode(node).reboot();
        }
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        client.put("key", "value");
        List<ScriptedClient> readers = IntStream.range(0, 6)
                .mapToObj(index -> new ScriptedClient(cluster, "reader" + index))
                .toList();
        readers.forEach(reader -> reader.getValue("key"));

        List<String> healthyNodes = new ArrayList<>(cluster.getNodeNames());
        String stalledNode = client.findPrimary();
        healthyNodes.remove(stalledNode);
        cluster.getNode(stalledNode).stallReplicaLoop(loopIndex, 120_000);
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
        NamespaceStatus status = cluster.getStatus(healthyNodes.getFirst(), ScriptedClient.NAMESPACE);
        assertThat(status.getPrimary()).isIn(healthyNodes);
    }
}
