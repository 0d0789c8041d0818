package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResumedNodeStatusTest extends ScriptedFailureTest {
    private static final long PAUSE_MILLIS = 20_000;

    @Test
    void nodeThatResumesReportsNoOutage() {
        for (int index = 0; index < 4; index++) {
            checkStatusAcrossPauses(4 * seed + index);
        }
    }

    private void checkStatusAcrossPauses(long clusterSeed) {
        cluster = ScriptedCluster.startInitialized(5, clusterSeed);
        connectClient();
        IntStream.range(0, 8).forEach(index -> cluster.run(primary, Requests.create("ns" + index)));
        cluster.runForMillis(5_000);

        cluster.getNodeNames().forEach(this::checkStatusAcrossPause);
    }

    private void checkStatusAcrossPause(String node) {
        List<CompletableFuture<Response>> responses = new ArrayList<>(List.of(requestStatus(node)));
        cluster.scheduler.runUntil(() -> false, 100 * Scheduler.MICROSECOND);
        cluster.getNode(node).pause(PAUSE_MILLIS);
        cluster.runForMillis(PAUSE_MILLIS - 20);
        responses.add(requestStatus(node));

        cluster.runForMillis(1000);

        // The calls of this request are lost with their connections.
        List<String> peers = cluster.getNodeNames().stream()
                .filter(other -> !other.equals(node))
                .toList();
        peers.forEach(peer -> cluster.getNode(node).stallConnections(peer, 1000));
        responses.add(requestStatus(node));
        cluster.runForMillis(20);
        peers.forEach(peer -> cluster.getNode(peer).resetConnections());
        for (int index = 0; index < responses.size(); index++) {
            assertThat(cluster.await(responses.get(index))
                            .getAdmin()
                            .getStatus()
                            .getNamespacesList())
                    .hasSize(9)
                    .filteredOn(namespace -> !namespace.getServing())
                    .map(NamespaceStatus::getName)
                    .as("namespaces that %s reports as not serving to request %d", node, index)
                    .isEmpty();
        }
        cluster.runForMillis(10_000);
    }

    private CompletableFuture<Response> requestStatus(String node) {
        return cluster.sendAdmin(node, AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()));
    }
}
