package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.CpuCosts;
import org.junit.jupiter.api.Test;

/** One of five busy nodes loses most of its CPU time, while sessions have a TTL of 2 s. */
class StarvedNodeTest extends ScriptedFailureTest {
    private static final int CALLS_PER_SECOND_PER_CLIENT = 24;

    @Test
    void starvedNodeCostsNoGrant() {
        checkStarvation(seed, 2, 60);
    }

    /** A simulated task is not interrupted, so the loops get about a third of a core. */
    @Test
    void nodeWithAThirdOfItsCpuTimeCostsNoGrant() {
        for (int index = 0; index < 8; index++) {
            checkStarvation(8 * seed + index, 2, 20);
        }
    }

    private void checkStarvation(long clusterSeed, long runMillis, long stopMillis) {
        WorkerFleet fleet = startBusyCluster(clusterSeed);
        starveNode(findFirstPrimary(), runMillis, stopMillis);
        assertAllGrantsRemain(fleet);
    }

    private WorkerFleet startBusyCluster(long clusterSeed) {
        cluster = ScriptedCluster.startInitialized(5, clusterSeed);
        connectClient();
        WorkerFleet fleet = new WorkerFleet(cluster, primary);
        cluster.runForMillis(10_000);
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).setCpuCosts(CpuCosts.createScaled(100)));
        cluster.getNodeNames().forEach(this::schedulePauses);
        var _ = fleet.startLoads(CALLS_PER_SECOND_PER_CLIENT, 12);
        cluster.runForMillis(4_000);
        return fleet;
    }

    private String findFirstPrimary() {
        return cluster.getStatus(primary, WorkerFleet.getName(0)).getPrimary();
    }

    private void assertAllGrantsRemain(WorkerFleet fleet) {
        cluster.runForMillis(6_000);

        assertThat(fleet.leaderships.stream().filter(Leadership::isLeader).count())
                .as("remaining grants")
                .isEqualTo(fleet.leaderships.size());
    }

    /** Like a garbage collector's, these pauses make the failure detector tolerate short stalls. */
    private void schedulePauses(String node) {
        cluster.getNode(node).pause(50);
        cluster.scheduler.schedule(
                client.process.getRandom().nextLong(500, 1500) * MILLISECOND, () -> schedulePauses(node));
    }

    private void starveNode(String node, long runMillis, long stopMillis) {
        cluster.getNode(node).pause(stopMillis);
        cluster.scheduler.schedule(
                (runMillis + stopMillis) * MILLISECOND, () -> starveNode(node, runMillis, stopMillis));
    }
}
