package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.simulator.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InitTest {
    @Test
    void initCreatesTheDefaultNamespaceOnce() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(4, 1);
        cluster.waitUntilHealthy("default");

        Response repeated = cluster.await(cluster.sendInit("n4", ScriptedCluster.CLUSTER_ID, List.of()));
        Response other = cluster.await(cluster.sendInit("n2", 7, List.of()));

        ScriptedCluster.requireSuccess(repeated);
        assertThat(other.getFailure().getCode()).isEqualTo(FailureCode.ALREADY_EXISTS);
        assertOneCatalog(cluster);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void exactlyOneOfConcurrentInitsSucceeds(long seed) {
        ScriptedCluster cluster = new ScriptedCluster(5, seed);
        List<CompletableFuture<Response>> calls = IntStream.rangeClosed(1, 5)
                .mapToObj(number -> cluster.sendInit("n" + number, number, List.of("n" + number)))
                .toList();

        assertThat(calls.stream().map(call -> cluster.await(call).getFailure().getCode()))
                .containsOnly(FailureCode.FAILURE_CODE_UNSPECIFIED, FailureCode.ALREADY_EXISTS)
                .containsOnlyOnce(FailureCode.FAILURE_CODE_UNSPECIFIED);
        assertOneCatalog(cluster);
    }

    @Test
    void initThatIsInterruptedAtAnyStepCanBeRepeated() {
        boolean finished = false;
        int completedProposalCount = 0;
        for (long delayMicros = 100; !finished; delayMicros += 50 + delayMicros / 24) {
            ScriptedCluster cluster = new ScriptedCluster(3, 1);
            CompletableFuture<Response> first = cluster.sendInit("n1", 1, cluster.getNodeNames());
            cluster.scheduler.runFor(delayMicros * Scheduler.MICROSECOND);
            finished = first.isDone();
            cluster.getNodeNames().forEach(node -> cluster.getNode(node).reboot());
            cluster.runForMillis(500);
            boolean committed = cluster.getNodeNames().stream()
                    .anyMatch(node -> cluster.getStatus(node).getClusterId() != 0);

            Response second = cluster.await(cluster.sendInit("n2", 2, cluster.getNodeNames()));

            assertThat(second.getFailure().getCode())
                    .as("after %d microseconds: %s", delayMicros, second)
                    .isIn(FailureCode.FAILURE_CODE_UNSPECIFIED, FailureCode.ALREADY_EXISTS);
            assertOneCatalog(cluster);
            if (!committed && cluster.getStatus("n3").getClusterId() == 1) {
                completedProposalCount++;
            }
        }
        assertThat(completedProposalCount)
                .as("accepted proposals that the second init completed")
                .isPositive();
    }

    @Test
    void wipedNodeOfALiveClusterCannotBeInitialized() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        cluster.partition("n1");
        cluster.getNode("n1").restartEmpty();
        cluster.runForMillis(3_000);

        Failure isolated =
                cluster.await(cluster.sendInit("n1", 7, List.of("n1"))).getFailure();
        cluster.partition();
        Failure connected =
                cluster.await(cluster.sendInit("n1", 7, List.of("n1"))).getFailure();

        assertThat(isolated.getCode()).isEqualTo(FailureCode.UNAVAILABLE);
        assertThat(isolated.getMessage()).contains("majority of the seeds");
        assertThat(connected.getCode()).isEqualTo(FailureCode.ALREADY_EXISTS);
        assertOneCatalog(cluster);
    }

    @Test
    void initWaitsForItsEndpoints() {
        ScriptedCluster cluster = new ScriptedCluster(4, 1);
        cluster.getNode("n4").kill();
        CompletableFuture<Response> init = cluster.sendInit("n1", 1, cluster.getNodeNames());
        cluster.runForMillis(5_000);
        assertThat(init).isNotDone();

        cluster.getNode("n4").start();

        ScriptedCluster.requireSuccess(cluster.await(init));
    }

    @Test
    void twoNodesAreRefused() {
        ScriptedCluster cluster = new ScriptedCluster(2, 1);

        Failure failure =
                cluster.await(cluster.sendInit("n1", 1, cluster.getNodeNames())).getFailure();

        assertThat(failure.getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);
        assertThat(failure.getMessage()).contains("at least 3 nodes");
        assertThat(cluster.runExpectingFailure("n1", Requests.create("a"), FailureCode.UNAVAILABLE))
                .contains("viewstamp init");
    }

    @Test
    void singleNodeRunsGroupsOfOneMember() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(1, 1);
        Route route = cluster.run("n1", Requests.create("a")).getRoute();
        cluster.put(route.getGroupId(), "key", "value");

        cluster.getNode("n1").reboot();

        assertThat(route.getMembersList()).hasSize(1);
        assertThat(cluster.getValues(route.getGroupId(), "key")).containsExactly("value");
        cluster.waitUntilHealthy("a", "default");
    }

    @Test
    void singleNodeGrowsToThree() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(1, 1);
        long groupId = cluster.resolve("n1", "default").getRoute().getGroupId();
        cluster.put(groupId, "key", "value");
        cluster.addNode("n2", List.of("n1"));
        cluster.addNode("n3", List.of("n1"));
        cluster.runForMillis(2_000);

        cluster.run("n2", Requests.resize("default", 3));
        cluster.run("n2", Requests.resize("_catalog", 3));
        cluster.waitUntilHealthy("default");
        cluster.getNode("n1").restartEmpty();

        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
        assertThat(cluster.run("n2", Requests.create("a")).getRoute().getMembersList())
                .hasSize(3);
    }

    private static void assertOneCatalog(ScriptedCluster cluster) {
        cluster.waitUntilHealthy("default");
        List<ClusterStatus> statuses =
                cluster.getNodeNames().stream().map(cluster::getStatus).toList();
        assertThat(statuses.stream().map(ClusterStatus::getClusterId).distinct())
                .hasSize(1);
        assertThat(statuses.stream()
                        .map(status -> status.getCatalog().getGroupId())
                        .distinct())
                .hasSize(1);
        assertThat(statuses.stream()
                        .map(status -> status.getNamespaces(0).getGroupId())
                        .distinct())
                .hasSize(1);
    }
}
