package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.runtime.CpuCosts;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One namespace gets a multiple of the calls that the CPU or the packet rate of its primary permits. */
class OverloadTest extends ScriptedFailureTest {
    private static final String NEIGHBOR = "neighbor";
    private static final int CLIENT_COUNT = 12;
    private static final int OVERLOAD_SECONDS = 8;

    @Test
    void exhaustedCpuCostsNoGoodputSessionOrView() {
        startCluster();
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).setCpuCosts(CpuCosts.createScaled(30)));
        checkOverload(7_000, 3, ScriptedClient.TTL_MILLIS);
    }

    @Test
    void tenfoldOverloadCostsNoGrantWithATtlOfTwoSeconds() {
        startCluster();
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).setCpuCosts(CpuCosts.createScaled(30)));
        checkOverload(7_000, 10, 2_000);
    }

    @Test
    void exhaustedPacketRateCostsNoGoodputSessionOrView() {
        startCluster();
        cluster.getNodeNames().forEach(node -> cluster.network.limitPacketRate(node, 8_000));
        checkOverload(5_000, 3, ScriptedClient.TTL_MILLIS);
    }

    private void checkOverload(int capacityPerSecond, int loadFactor, long ttlMillis) {
        cluster.run(primary, Requests.create(NEIGHBOR));
        cluster.run(primary, Requests.transferPrimary(NEIGHBOR, primary));
        List<ScriptedClient> workers = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> new ScriptedClient(cluster, "worker" + index))
                .toList();
        List<Leadership> leaderships = workers.stream()
                .map(worker ->
                        worker.await(worker.await(worker.namespace.openSessionAsync(Duration.ofMillis(ttlMillis)))
                                .campaignAsync(worker.host, "")))
                .toList();
        int viewChangeCount = countViewChanges();

        OpenLoopLoad overload = new OpenLoopLoad(
                cluster.scheduler, workers, ScriptedClient.NAMESPACE, loadFactor * capacityPerSecond, OVERLOAD_SECONDS);
        OpenLoopLoad neighbor = new OpenLoopLoad(cluster.scheduler, workers, NEIGHBOR, 100, OVERLOAD_SECONDS);
        cluster.runForMillis((OVERLOAD_SECONDS + 3) * 1000L);
        OpenLoopLoad laterLoad =
                new OpenLoopLoad(cluster.scheduler, workers, ScriptedClient.NAMESPACE, capacityPerSecond / 4, 1);
        cluster.runForMillis(2_000);

        assertThat(overload.getGoodput())
                .as("goodput")
                .isBetween(capacityPerSecond * 7 / 10, capacityPerSecond * 3 / 2);
        assertThat(neighbor.getSuccessRatio())
                .as("success ratio of the neighbor")
                .isGreaterThan(0.85);
        assertThat(leaderships).allMatch(Leadership::isLeader);
        assertThat(countViewChanges()).as("view changes").isEqualTo(viewChangeCount);
        assertThat(laterLoad.getSuccessRatio())
                .as("success ratio after the overload")
                .isOne();
    }

    private int countViewChanges() {
        return cluster.getNodeNames().stream()
                .mapToInt(node -> cluster.getNode(node).countEvents(ProtocolEvent.VIEW_STARTED))
                .sum();
    }
}
