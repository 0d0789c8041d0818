package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.runtime.CpuCosts;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Many clients overload many namespaces, so that even one small window of each exceeds what the nodes serve in a timeout. */
class ClusterOverloadTest extends ScriptedFailureTest {
    private static final int OVERLOAD_SECONDS = 10;

    /** The most calls per second that the nodes serve for each client. */
    private static final int CAPACITY_PER_CLIENT = 36;

    private static final int CALLS_PER_SECOND_PER_CLIENT = 120;

    @Test
    void suddenOverloadSlowsAllClientsAndCostsNoGrantOrView() {
        startCluster();
        assertAllClientsAreServed(runOverload(CALLS_PER_SECOND_PER_CLIENT));
    }

    @Test
    void suddenTenfoldOverloadCostsNoGrantViewOrGoodput() {
        startCluster();

        List<Integer> goodputs = runOverload(10 * CAPACITY_PER_CLIENT);

        assertAllClientsAreServed(goodputs);
        assertThat(goodputs.stream().mapToInt(Integer::intValue).sum())
                .isGreaterThan(goodputs.size() * CAPACITY_PER_CLIENT * 8 / 10);
    }

    @Test
    void suddenOverloadThatTheNodesCannotEvenReadCostsNoGrant() {
        startCluster();
        runOverload(25 * CAPACITY_PER_CLIENT);
    }

    /** With these values the nodes serve about 10 calls a second for each client. */
    @Test
    @ExpectedFailure("renewals wait in the sockets behind writes of 6 KB that the nodes cannot read in time")
    void suddenOverloadWithValuesOfSixKilobytesCostsNoGrant() {
        startCluster();
        WorkerFleet fleet = new WorkerFleet(cluster, primary);
        fleet.value = "v".repeat(6_000);

        runOverload(fleet, 10 * CAPACITY_PER_CLIENT);
    }

    private static void assertAllClientsAreServed(List<Integer> goodputs) {
        assertThat(goodputs).as("goodput of each client").allMatch(goodput -> goodput > 0);
        assertThat(goodputs.stream().mapToInt(Integer::intValue).sum()).isGreaterThan(1200);
    }

    @Test
    void renewalsOvertakeTheWritesThatFillThePeerLinks() {
        startCluster();
        cluster.network.setSendBufferBytes(12 * 1024);
        runOverload(CALLS_PER_SECOND_PER_CLIENT);
    }

    @Test
    void overloadThatFillsThePeerLinksStarvesNoClient() {
        startCluster();
        cluster.network.setSendBufferBytes(12 * 1024);

        assertAllClientsAreServed(runOverload(CALLS_PER_SECOND_PER_CLIENT));
    }

    private List<Integer> runOverload(int callsPerSecondPerClient) {
        return runOverload(new WorkerFleet(cluster, primary), callsPerSecondPerClient);
    }

    /** Asserts that no grant and no view is lost, and returns the goodput of each client. */
    private List<Integer> runOverload(WorkerFleet fleet, int callsPerSecondPerClient) {
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).setCpuCosts(CpuCosts.createScaled(100)));
        int viewChangeCount = countViewChanges();

        List<List<OpenLoopLoad>> loadsByClient = fleet.startLoads(callsPerSecondPerClient, OVERLOAD_SECONDS);
        cluster.runForMillis((OVERLOAD_SECONDS + 2) * 1000L);

        assertThat(fleet.leaderships).allMatch(Leadership::isLeader);
        assertThat(countViewChanges()).as("view changes").isEqualTo(viewChangeCount);
        return loadsByClient.stream()
                .map(loads -> loads.stream().mapToInt(OpenLoopLoad::getGoodput).sum())
                .toList();
    }

    private int countViewChanges() {
        return cluster.getNodeNames().stream()
                .mapToInt(node -> cluster.getNode(node).countEvents(ProtocolEvent.VIEW_STARTED))
                .sum();
    }
}
