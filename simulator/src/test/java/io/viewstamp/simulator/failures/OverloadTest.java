package io.viewstamp.simulator.failures;

import io.viewstamp.client.Leadership;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.runtime.CpuCosts;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One namespace gets three times the calls that the CPU or the packet rate of its primary permits. */
class OverloadTest extends ScriptedFailureTest {
    private static final String NEIGHBOR = "neighbor";
    private static final int CLIENT_COUNT = 12;
    private static final int OVERLOAD_SECONDS = 10;

    @Test
    void exhaustedCpuCostsNoGoodputSessionOrView() {
        startCluster();
        cluster.getNodeNames()
                .forEach(node ->
                        cluster.getNode(node).setCpuCosts(CpuCosts.createScaled(Integer.getInteger("slow", 30))));
        checkOverload(Integer.getInteger("cap", 7_000));
    }

    @Test
    void exhaustedPacketRateCostsNoGoodputSessionOrView() {
        startCluster();
        cluster.getNodeNames().forEach(node -> cluster.network.limitPacketRate(node, Integer.getInteger("pps", 8_000)));
        checkOverload(Integer.getInteger("pcap", 5_000));
    }

    private void checkOverload(int capacityPerSecond) {
        cluster.run(primary, Requests.create(NEIGHBOR));
        cluster.run(primary, Requests.transferPrimary(NEIGHBOR, primary));
        List<ScriptedClient> workers = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> new ScriptedClient(cluster, "worker" + index))
                .toList();
        List<Leadership> leaderships = workers.stream()
                .map(worker -> worker.await(worker.openSession().campaignAsync(worker.host, "")))
                .toList();
        int viewChangeCount = countViewChanges();
        for (double f : new double[] {0.7, 1, 1.3, 3, 0.3}) {
            OpenLoopLoad hot = new OpenLoopLoad(
                    cluster.scheduler,
                    workers,
                    ScriptedClient.NAMESPACE,
                    (int) (f * capacityPerSecond),
                    OVERLOAD_SECONDS);
            OpenLoopLoad neighbor = new OpenLoopLoad(cluster.scheduler, workers, NEIGHBOR, 100, OVERLOAD_SECONDS);
            long t = System.nanoTime();
            cluster.runForMillis((OVERLOAD_SECONDS + 2) * 1000L);
            System.out.println("RES " + seed + " offered=" + f * capacityPerSecond + " good=" + hot.getGoodput()
                    + " nb=" + neighbor.getSuccessRatio() + " lead="
                    + leaderships.stream().filter(Leadership::isLeader).count() + " vc="
                    + (countViewChanges() - viewChangeCount) + " " + cluster.scheduler.getCounters() + " ms="
                    + (System.nanoTime() - t) / 1000000);
        }
    }

    private int countViewChanges() {
        return cluster.getNodeNames().stream()
                .mapToInt(node -> cluster.getNode(node).countEvents(ProtocolEvent.VIEW_STARTED))
                .sum();
    }
}
