package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.storage.ShutdownRecord;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CleanShutdownTest extends ScriptedFailureTest {
    private ScriptedNode node;

    private void startThreeNodes() {
        startCluster();
        node = cluster.getNode(primary);
    }

    /** Returns the two nodes that are no members of the namespace. */
    private List<String> startFiveNodes() {
        cluster = ScriptedCluster.startInitialized(5, seed);
        cluster.waitUntilHealthy(NAMESPACE);
        client = new ScriptedClient(cluster, "worker");
        primary = client.findPrimary();
        node = cluster.getNode(primary);
        backups = cluster.getStatus(primary, NAMESPACE).getMembersList().stream()
                .map(MemberStatus::getNode)
                .filter(name -> !name.equals(primary))
                .toList();
        return cluster.getNodeNames().stream()
                .filter(name -> !name.equals(primary) && !backups.contains(name))
                .toList();
    }

    private void waitUntilStopped(ScriptedNode stopping) {
        assertThat(cluster.scheduler.runUntil(() -> !stopping.isRunning(), 20 * Scheduler.SECOND))
                .isTrue();
    }

    private SimulatedDisk.Backup stopAndCopy() {
        node.requestStop();
        waitUntilStopped(node);
        return node.disk.createBackup();
    }

    /** Starts the node, and returns true if it resumed without recovery. */
    private boolean tryResume() {
        int earlierCount = node.countEvents(ProtocolEvent.RESUMED_FROM_DISK);
        node.start();
        cluster.runForMillis(12_000);
        return node.countEvents(ProtocolEvent.RESUMED_FROM_DISK) > earlierCount;
    }

    private void restoreCopy(SimulatedDisk.Backup copy, boolean keepsRuntimeDirectory) {
        node.kill();
        if (!keepsRuntimeDirectory) {
            node.disk.losePower();
        }
        node.disk.restoreBackup(copy);
    }

    private void blockLinks(List<String> peers, long durationMillis) {
        for (String peer : peers) {
            cluster.network.blockLink(primary, peer, durationMillis * Scheduler.MILLISECOND);
            cluster.network.blockLink(peer, primary, durationMillis * Scheduler.MILLISECOND);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void resumesRepeatedlyWithoutTheRuntimeDirectoryWhileAMemberIsAbsent(int nodeCount) {
        if (nodeCount == 3) {
            startThreeNodes();
        } else {
            startFiveNodes();
        }
        cluster.getNode(backups.getLast()).kill();
        for (int round = 0; round < 2; round++) {
            client.put("key", "round-" + round);
            stopAndCopy();
            node.disk.losePower();
            assertThat(tryResume()).isTrue();
            assertThat(client.getValue("key")).isEqualTo("round-" + round);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void copyOfAShutdownWaitsForTheOnlyOtherHolderOfAWrite(
            boolean firstStartKeepsRuntimeDirectory, boolean copyKeepsRuntimeDirectory) {
        startFiveNodes();
        cluster.getNode(backups.getLast()).kill();
        SimulatedDisk.Backup copy = stopAndCopy();
        if (!firstStartKeepsRuntimeDirectory) {
            node.disk.losePower();
        }
        assertThat(tryResume()).isTrue();
        client.put("key", "acknowledged");

        cluster.partition(backups.getFirst());
        restoreCopy(copy, copyKeepsRuntimeDirectory);
        cluster.getNode(backups.getLast()).start();
        assertThat(tryResume()).isFalse();
        CompletableFuture<?> read =
                client.namespace.withTimeout(Duration.ofSeconds(5)).getAsync("key");
        cluster.runForMillis(6_000);
        assertThat(read).isCompletedExceptionally();

        cluster.partition();
        assertThat(client.getValue("key")).isEqualTo("acknowledged");
    }

    @Test
    void runtimeDirectoryBreaksATieOnlyOnce() {
        startThreeNodes();
        SimulatedDisk.Backup copy = stopAndCopy();
        blockLinks(backups.subList(0, 1), 12_000);
        assertThat(tryResume()).isTrue();

        restoreCopy(copy, seed % 2 == 0);
        assertThat(tryResume()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void restartedWitnessesConfirmNothing(int restartedCount, boolean expectedToResume) {
        List<String> nonMembers = startFiveNodes();
        stopAndCopy();
        node.disk.losePower();
        for (String witness : nonMembers.subList(0, restartedCount)) {
            cluster.getNode(witness).kill();
            cluster.getNode(witness).start();
        }
        cluster.runForMillis(1_000);
        assertThat(tryResume()).isEqualTo(expectedToResume);
        cluster.waitUntilHealthy(NAMESPACE);
    }

    @Test
    void witnessesForgetAShutdownWhenAnotherRunConnects() {
        startThreeNodes();
        SimulatedDisk.Backup copy = stopAndCopy();
        node.restartEmpty();
        cluster.waitUntilHealthy(NAMESPACE);

        restoreCopy(copy, false);
        assertThat(tryResume()).isFalse();
    }

    @Test
    void copyThatIsConfirmedAfterAnUnwitnessedRunIsSupersededAndRecovers() {
        List<String> witnesses = startFiveNodes();
        blockLinks(backups, 15_000);
        SimulatedDisk.Backup copy = stopAndCopy();
        cluster.runForMillis(16_000);
        blockLinks(witnesses, 30_000);
        assertThat(tryResume()).isFalse();
        cluster.runForMillis(5_000);
        cluster.getNode(backups.getLast()).kill();
        client.put("key", "acknowledged");
        restoreCopy(copy, false);
        cluster.runForMillis(15_000);

        cluster.partition(backups.getFirst());
        cluster.getNode(backups.getLast()).start();
        CompletableFuture<?> read =
                client.namespace.withTimeout(Duration.ofSeconds(10)).getAsync("key");
        assertThat(tryResume()).isTrue();
        assertThat(node.countEvents(ProtocolEvent.INCARNATION_SUPERSEDED)).isPositive();
        assertThat(read).isCompletedExceptionally();

        cluster.partition();
        assertThat(client.getValue("key")).isEqualTo("acknowledged");
        cluster.waitUntilHealthy(NAMESPACE);
    }

    @Test
    void nodeWithoutReachableWitnessesKeepsTheWatermark() {
        startThreeNodes();
        cluster.partition(primary);
        stopAndCopy();
        assertThat(node.disk.listFiles()).doesNotContain(ShutdownRecord.FILE_NAME);
        assertThat(tryResume()).isTrue();
    }

    @Test
    void nodeWithAFullDiskKeepsTheWatermarkAndItsCopyDoesNotResume() {
        startThreeNodes();
        cluster.runForMillis(1_000);
        node = cluster.getNode(backups.getLast());
        node.disk.setFull(true);
        SimulatedDisk.Backup copy = stopAndCopy();
        node.disk.setFull(false);
        assertThat(tryResume()).isTrue();

        restoreCopy(copy, seed % 2 == 0);
        assertThat(tryResume()).isFalse();
    }

    @Test
    void nodesThatStopTogetherKeepTheirWatermarks() {
        startThreeNodes();
        client.put("key", "value");
        List<ScriptedNode> nodes =
                cluster.getNodeNames().stream().map(cluster::getNode).toList();
        nodes.forEach(ScriptedNode::requestStop);
        nodes.forEach(this::waitUntilStopped);

        nodes.subList(0, 2).forEach(ScriptedNode::start);
        cluster.runForMillis(5_000);
        cluster.run("n1", Requests.confirmRestart());
        assertThat(client.getValue("key")).isEqualTo("value");
    }

    @Test
    void nodesThatStopInTurnRecoverOnceAllHaveStarted() {
        startThreeNodes();
        client.put("key", "value");
        List<ScriptedNode> nodes =
                cluster.getNodeNames().stream().map(cluster::getNode).toList();
        for (ScriptedNode stopping : nodes) {
            stopping.requestStop();
            waitUntilStopped(stopping);
        }

        nodes.forEach(ScriptedNode::start);
        assertThat(client.getValue("key")).isEqualTo("value");
    }

    @Test
    void claimOutlastsAnUnreachableNetworkAndAFullDisk() {
        startThreeNodes();
        stopAndCopy();
        node.disk.losePower();
        blockLinks(backups, 4_000);
        node.disk.setFull(true);
        cluster.scheduler.schedule(7 * Scheduler.SECOND, () -> node.disk.setFull(false));
        assertThat(tryResume()).isTrue();
    }

    /** The first start reaches no witness, so only the watermark can resume it. The copy has only the witnesses. */
    @Test
    void crashAtAnyStepOfAStopLeavesAtMostOneProof() {
        startThreeNodes();
        Set<List<Boolean>> outcomes = new HashSet<>();
        AtomicBoolean crashed = new AtomicBoolean(true);
        for (int stepCount = 0; crashed.getAndSet(false); stepCount++) {
            node.disk.scheduleCrash(stepCount, () -> {
                crashed.set(true);
                node.kill();
            });
            SimulatedDisk.Backup copy = stopAndCopy();
            blockLinks(backups, 12_000);
            boolean resumedByWatermark = tryResume();
            restoreCopy(copy, false);
            outcomes.add(List.of(resumedByWatermark, tryResume()));
            cluster.waitUntilHealthy(NAMESPACE);
        }
        assertThat(outcomes)
                .containsExactlyInAnyOrder(List.of(true, false), List.of(false, false), List.of(false, true));
    }
}
