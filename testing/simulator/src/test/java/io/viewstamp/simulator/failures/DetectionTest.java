package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Leadership;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How soon the backups replace a primary that stops under load, and which delays they tolerate. In simulated time. */
class DetectionTest extends ScriptedFailureTest {
    private List<CompletableFuture<Long>> writeFor(int durationMillis) {
        return client.startCalls(durationMillis / 5, 5, _ -> client.namespace.putAsync("key", "value"));
    }

    private int countViewChanges() {
        return cluster.getNodeNames().stream()
                .mapToInt(node -> cluster.getNode(node).countEvents(ProtocolEvent.VIEW_CHANGE_STARTED))
                .sum();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausedPrimaryIsReplacedBeforeItsHeartbeatTimesOut(boolean readsOnly) {
        startCluster();
        IntFunction<CompletableFuture<Object>> call = _ -> CompletableFuture.anyOf(
                readsOnly ? client.namespace.getAsync("key") : client.namespace.putAsync("key", "value"));
        client.startCalls(400, 5, call);
        int initialCount = countViewChanges();

        cluster.getNode(primary).pause(10_000);
        client.startCalls(50, 5, call);

        assertThat(countViewChanges()).isGreaterThan(initialCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150})
    void starvedPrimaryIsReplacedAndNoCallFails(int earlierPauseOfEveryNodeMillis) {
        startCluster();
        Leadership leadership = client.becomeLeader();
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).pause(earlierPauseOfEveryNodeMillis));
        List<CompletableFuture<Long>> writes = new ArrayList<>(writeFor(2_000));

        for (int cycle = 0; cycle < 10; cycle++) {
            cluster.getNode(primary).pause(147);
            writes.addAll(writeFor(150));
        }

        writes.forEach(client::await);
        assertThat(client.findPrimary()).isIn(backups);
        assertThat(leadership.isLeader()).isTrue();
    }

    @Test
    @ExpectedFailure("a single pause of a busy primary changes the view if no other node has had one")
    void isolatedPauseOfABusyPrimaryCausesNoViewChange() {
        startCluster();
        writeFor(2_000);
        int initialCount = countViewChanges();

        cluster.getNode(primary).pause(200);
        writeFor(1_000);

        assertThat(countViewChanges()).isEqualTo(initialCount);
    }

    @Test
    void isolatedPauseOfABusyPrimaryCostsOneViewChange() {
        startCluster();
        writeFor(2_000);
        long initialView = cluster.getStatus(primary, ScriptedClient.NAMESPACE).getView();

        cluster.getNode(primary).pause(200);
        writeFor(1_000);
        int countAfterPause = countViewChanges();
        writeFor(5_000);

        assertThat(cluster.getStatus(primary, ScriptedClient.NAMESPACE).getView())
                .isEqualTo(initialView + 1);
        assertThat(countViewChanges()).isEqualTo(countAfterPause);
    }

    /** A full collection of a heap of 512 MiB on one core takes about this long. */
    @Test
    void isolatedPauseOfASaturatedPrimaryCausesNoViewChange() {
        startSaturatedCluster();
        int initialCount = countViewChanges();

        cluster.getNode(primary).pause(280);
        writeFor(1_000);

        assertThat(countViewChanges()).isEqualTo(initialCount);
    }

    @Test
    void saturatedPrimaryThatStopsIsReplacedBeforeAGrantEnds() {
        startSaturatedCluster();
        Leadership leadership = campaignWithShortTtl(client);
        int initialCount = countViewChanges();

        cluster.getNode(primary).pause(10_000);
        writeFor(500);
        assertThat(countViewChanges()).isGreaterThan(initialCount);

        writeFor(3_000);
        assertThat(leadership.isLeader()).isTrue();
    }

    private void startSaturatedCluster() {
        startCluster();
        cluster.getNodeNames().forEach(this::saturateLoops);
        writeFor(3_000);
    }

    /** Uses 95% of each loop's time, in tasks that are too short to lengthen a deadline. */
    private void saturateLoops(String node) {
        cluster.getNode(node).chargeReplicaLoops(2);
        cluster.scheduler.schedule(2_100 * Scheduler.MICROSECOND, () -> saturateLoops(node));
    }

    @Test
    void falseSuspicionLengthensTheNextDeadlineOfThatNode() {
        startCluster();
        writeFor(2_000);
        int countBeforePause = countViewChanges();
        cluster.getNode(primary).pause(150);
        writeFor(1_000);
        assertThat(countViewChanges()).isGreaterThan(countBeforePause);
        cluster.run(primary, Requests.transferPrimary(ScriptedClient.NAMESPACE, primary));
        writeFor(1_000);
        int initialCount = countViewChanges();

        cluster.getNode(primary).pause(150);
        writeFor(1_000);

        assertThat(countViewChanges()).isEqualTo(initialCount);
    }

    @Test
    void longPauseDoesNotDelayTheNextViewChange() {
        startCluster();
        writeFor(2_000);
        cluster.getNode(primary).pause(900);
        writeFor(2_000);
        cluster.run(primary, Requests.transferPrimary(ScriptedClient.NAMESPACE, primary));
        writeFor(1_000);
        int initialCount = countViewChanges();

        cluster.getNode(primary).pause(900);
        writeFor(250);

        assertThat(countViewChanges()).isGreaterThan(initialCount);
    }

    @Test
    void pausesThatEveryNodeHasCauseNoViewChange() {
        startCluster();
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).pause(150));
        int initialCount = countViewChanges();

        for (int cycle = 0; cycle < 12; cycle++) {
            writeFor(1_000);
            cluster.getNode(cluster.getNodeNames().get(cycle % 3)).pause(150);
        }

        assertThat(countViewChanges()).isEqualTo(initialCount);
    }

    @Test
    void distantPrimaryWithSparseTrafficIsNotSuspected() {
        startCluster();
        for (String source : cluster.getNodeNames()) {
            cluster.getNodeNames()
                    .forEach(target -> cluster.network.delayLink(
                            source, target, 50 * Scheduler.MILLISECOND, 600 * Scheduler.SECOND));
        }
        cluster.runForMillis(10_000);
        int initialCount = countViewChanges();

        client.startCalls(100, 300, _ -> client.namespace.putAsync("key", "value"));

        assertThat(countViewChanges()).isEqualTo(initialCount);
    }

    @Test
    void earlierPausesOfAllNodesDelayTheViewChangeOnlyForSeconds() {
        startCluster();
        writeFor(2_000);
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).pause(150));
        writeFor(14_000);
        String currentPrimary = client.findPrimary();
        writeFor(1_000);
        int initialCount = countViewChanges();

        cluster.getNode(currentPrimary).pause(10_000);
        writeFor(85);

        assertThat(countViewChanges()).isGreaterThan(initialCount);
    }

    @Test
    void earlierPauseOfOneBackupDoesNotDelayTheViewChange() {
        startCluster();
        writeFor(2_000);
        cluster.getNode(backups.getFirst()).pause(300);
        writeFor(2_000);
        int initialCount = countViewChanges();

        cluster.getNode(primary).pause(10_000);
        writeFor(250);

        assertThat(countViewChanges()).isGreaterThan(initialCount);
    }

    @ParameterizedTest
    @CsvSource({"600, false", "600, true", "900, false", "900, true"})
    void earlierPauseLeavesTheViewChangeTimeBeforeGrantsEnd(int pauseMillis, boolean pausesAllNodes) {
        startCluster();
        List<Leadership> leaderships = IntStream.range(0, 20)
                .mapToObj(index -> new ScriptedClient(cluster, "worker" + index))
                .map(worker -> {
                    writeFor(35);
                    return campaignWithShortTtl(worker);
                })
                .toList();
        writeFor(2_000);
        (pausesAllNodes ? cluster.getNodeNames() : backups.subList(0, 1))
                .forEach(node -> cluster.getNode(node).pause(pauseMillis));
        writeFor(pauseMillis + 500);
        String currentPrimary = client.findPrimary();
        int initialCount = countViewChanges();

        cluster.getNode(currentPrimary).pause(10_000);
        writeFor(800);
        assertThat(countViewChanges()).isGreaterThan(initialCount);

        writeFor(2_000);
        assertThat(leaderships).allMatch(Leadership::isLeader);
    }

    private static Leadership campaignWithShortTtl(ScriptedClient worker) {
        return worker.await(worker.await(worker.namespace.openSessionAsync(Duration.ofSeconds(2)))
                .campaignAsync(worker.host, ""));
    }
}
