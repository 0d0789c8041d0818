package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ClientCounter;
import io.viewstamp.client.Leadership;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.CpuCosts;
import io.viewstamp.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The attempts and connections of many clients, each with a grant and a TTL of 2 s, in overloads and faults. */
class ClientAmplificationTest extends ScriptedFailureTest {
    private static final Duration TTL = Duration.ofSeconds(2);
    private static final int CPU_COST_FACTOR = 30;

    /** The highest rate that 300 clients get without a failure if half are writes, as among the results of an overload. */
    private static final int CAPACITY_PER_SECOND = 2_600;

    private List<ScriptedClient> workers;
    private List<Leadership> leaderships;

    private void startWorkers(int count) {
        workers = IntStream.range(0, count)
                .mapToObj(index -> new ScriptedClient(cluster, "worker" + index))
                .toList();
        leaderships = workers.stream()
                .map(worker -> worker.await(
                        worker.await(worker.namespace.openSessionAsync(TTL)).campaignAsync(worker.host, "")))
                .toList();
        cluster.runForMillis(2_000);
    }

    private void startSlowCluster(int workerCount, int cpuCostFactor) {
        startCluster();
        startWorkers(workerCount);
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).setCpuCosts(CpuCosts.createScaled(cpuCostFactor)));
    }

    private long sumCounts(ClientCounter counter) {
        return workers.stream()
                .mapToLong(worker -> worker.client.getCount(counter))
                .sum();
    }

    /** Runs the simulation, and returns the attempts per call. */
    private double measureAmplification(long durationMillis) {
        long callCount = sumCounts(ClientCounter.CALLS);
        long attemptCount = sumCounts(ClientCounter.ATTEMPTS);
        cluster.runForMillis(durationMillis);
        return (double) (sumCounts(ClientCounter.ATTEMPTS) - attemptCount)
                / (sumCounts(ClientCounter.CALLS) - callCount);
    }

    private long countLostGrants() {
        return leaderships.stream().filter(leadership -> !leadership.isLeader()).count();
    }

    @ParameterizedTest
    @CsvSource({"4, 5000", "300, 10", "300, 50"})
    void closedLoopsOfWritesCauseFewRepetitionsAndStarveNoClient(int workerCount, int concurrency) {
        startSlowCluster(workerCount, CPU_COST_FACTOR);
        List<ClosedLoop> loops = workers.stream()
                .map(worker -> new ClosedLoop(concurrency, () -> worker.namespace.putAsync("key", "value")))
                .toList();
        cluster.runForMillis(1);

        double amplification = measureAmplification(10_000);
        assertThat(amplification).as("attempts per call").isLessThan(1.2);
        assertThat(countLostGrants()).as("lost grants").isZero();
        double meanSuccessCount =
                loops.stream().mapToInt(ClosedLoop::getSuccessCount).average().orElseThrow();
        assertThat(loops).allMatch(loop -> loop.getSuccessCount() > meanSuccessCount / 3);
    }

    @ParameterizedTest
    @CsvSource({"4, 12", "300, 2", "300, 12"})
    void openLoadBeyondTheCapacityIsShedWithoutRepetitions(int workerCount, int loadFactor) {
        startSlowCluster(workerCount, CPU_COST_FACTOR);
        checkOpenLoad(CAPACITY_PER_SECOND, loadFactor);
    }

    /** These nodes answer about 430 of 500 calls per second. */
    @Test
    @ExpectedFailure("with 30,000 clients per core, a refusal costs as much as a result, and refusals displace results")
    void openLoadOfTensOfThousandsOfClientsPerCoreCostsNoGrantOrGoodput() {
        startSlowCluster(300, 100);
        checkOpenLoad(400, 18);
    }

    private void checkOpenLoad(int capacityPerSecond, int loadFactor) {
        OpenLoopLoad overload =
                new OpenLoopLoad(cluster.scheduler, workers, NAMESPACE, loadFactor * capacityPerSecond, 10);

        double amplification = measureAmplification(10_000);
        cluster.runForMillis(4_000);
        OpenLoopLoad laterLoad = new OpenLoopLoad(cluster.scheduler, workers, NAMESPACE, capacityPerSecond / 4, 1);
        cluster.runForMillis(2_000);

        assertThat(amplification).as("attempts per call").isLessThan(1.2);
        assertThat(countLostGrants()).as("lost grants").isZero();
        assertThat(overload.getGoodput()).as("goodput").isGreaterThan(capacityPerSecond * 8 / 10);
        assertThat(laterLoad.getSuccessRatio()).as("later success ratio").isOne();
    }

    @Test
    void lossOfATenthOfTheClientsPacketsCostsNoGrant() {
        startCluster();
        startWorkers(200);
        for (ScriptedClient worker : workers) {
            for (String node : cluster.getNodeNames()) {
                cluster.network.setPacketLoss(worker.host, node, 10);
                cluster.network.setPacketLoss(node, worker.host, 10);
            }
        }

        double amplification = measureAmplification(60_000);
        assertThat(amplification).as("attempts per call").isLessThan(1.2);
        assertThat(countLostGrants()).as("lost grants").isZero();
    }

    @Test
    void restartOfAllNodesCostsEachClientAboutTwoHandshakes() {
        cluster = ScriptedCluster.startInitialized(9, seed);
        connectClient();
        startWorkers(100);
        List<String> nodes = cluster.getNodeNames();
        nodes.forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(8_000);
        long connectionCount = sumCounts(ClientCounter.CONNECTIONS);

        nodes.forEach(node -> cluster.getNode(node).start());
        nodes.forEach(node -> cluster.getNode(node).stallDisk(4_000));
        cluster.runForMillis(20_000);

        assertThat(sumCounts(ClientCounter.CONNECTIONS) - connectionCount).isLessThan(23L * workers.size() / 10);
        workers.forEach(worker -> worker.put("key", "value"));
    }
}
