package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResumedNodeStatusTest extends ScriptedFailureTest {
    /** One cluster in ten does not show the bug. */
    @Test
    @ExpectedFailure(
            "A status request that spans the pause is answered from replies that have timed out or are outdated")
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

        for (String node : cluster.getNodeNames()) {
            CompletableFuture<Response> status =
                    cluster.sendAdmin(node, AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()));
            cluster.scheduler.runUntil(() -> false, 100 * Scheduler.MICROSECOND);
            cluster.getNode(node).pause(20_000);
            assertThat(cluster.await(status).getAdmin().getStatus().getNamespacesList().stream()
                            .filter(namespace -> !namespace.getServing())
                            .map(NamespaceStatus::getName))
                    .as("namespaces that %s reports as not serving", node)
                    .isEmpty();
            cluster.runForMillis(10_000);
        }
    }
}
