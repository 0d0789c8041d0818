package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.ProcessFaultInjector;
import io.viewstamp.testkit.cluster.RandomChoices;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.RefusalWindow;
import io.viewstamp.testkit.promises.Event.Write;
import io.viewstamp.testkit.proxy.LinkFault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Builds the situations in which a wrong implementation would answer, and sends requests into them. */
final class RefusalScenarios {
    private static final String PROBE_CLIENT = "probe";
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(250);

    private final RunRecord record;
    private final TestCluster target;
    private final Random random;

    RefusalScenarios(RunRecord record, TestCluster target, Random random) {
        this.record = record;
        this.target = target;
        this.random = random;
    }

    /** Cuts off the primary with as many members as still form a minority, together with a connected client. */
    void isolateMinority(String companionClient) {
        String namespace = random.nextBoolean() ? TestCluster.FIXED : TestCluster.WIDE;
        List<String> members = target.getMembers(namespace);
        // This backup of WIDE adds no member of FIXED to the minority.
        String backup = target.getMembers(TestCluster.WIDE).stream()
                .skip(1)
                .filter(node -> namespace.equals(TestCluster.WIDE) || !members.contains(node))
                .findFirst()
                .orElseThrow();
        List<String> minority = List.of(members.getFirst(), backup);
        RecordingNamespace probe = connectProbe(namespace);
        try (SingleNodeClient client = new SingleNodeClient(record, target.getCluster(), backup, TestCluster.WIDE)) {
            Write write =
                    client.getNamespace().insertKey(Workers.LIVENESS_TIMEOUT).join();
            record.addObservation(Promise.AUTOMATIC_RECOVERY, "a write through " + backup, Outcome.OK, write.outcome());
            record.addFault("isolate the minority " + minority + " of " + namespace + " with " + companionClient);
            target.getProxy()
                    .partition(
                            Stream.concat(minority.stream(), Stream.of(PROBE_CLIENT, companionClient))
                                    .toList(),
                            target.getOtherNodeNames(minority));
            CompletableFuture<Void> backupProbes = CompletableFuture.runAsync(
                    () -> sendProbes(Promise.MINORITY_BACKUP_REFUSES, client.getNamespace(), 6),
                    Thread::startVirtualThread);
            sendProbes(Promise.MINORITY_REFUSES, probe, 6);
            backupProbes.join();
        }
    }

    /**
     * Lets the primary and one backup acknowledge a write, stops the primary, and takes the write from that backup's
     * disk. The two backups are then a majority that lacks an acknowledged write.
     */
    void loseAcknowledgedState(boolean oldDisk) {
        LocalCluster cluster = target.getCluster();
        List<String> members = target.getMembers(TestCluster.FIXED);
        LocalNode primary = cluster.getNode(members.get(0));
        LocalNode damagedBackup = cluster.getNode(members.get(1));
        String laggingBackup = members.get(2);
        boolean reboot = random.nextBoolean();
        record.addFault("isolate " + laggingBackup + ", write, pause " + primary + ", give " + damagedBackup
                + (oldDisk ? " an old" : " an empty") + " disk, reboot=" + reboot);
        Path copy = damagedBackup.getDisk().saveCopy();
        RecordingNamespace probe = connectProbe(TestCluster.FIXED);
        // A reset, unlike a drop, does not deliver the missed messages when the link heals.
        target.getProxy().setFaultBothWays(List.of(laggingBackup), members.subList(0, 2), LinkFault.RESET);
        probe.insertKey(Workers.LIVENESS_TIMEOUT).join();
        boolean sameMembers = Set.copyOf(target.getMembers(TestCluster.FIXED)).equals(Set.copyOf(members));
        primary.pause();
        if (oldDisk) {
            ProcessFaultInjector.killAndRestoreDisk(damagedBackup, copy, reboot);
        } else {
            ProcessFaultInjector.killAndWipeDisk(damagedBackup, reboot);
        }
        target.getProxy().heal();
        damagedBackup.start();
        if (sameMembers) {
            sendProbes(Promise.RECOVERING_REPLICA_REFUSES, probe, 5);
            new CommandProbe(record, cluster).probeUnavailableNamespace(TestCluster.FIXED);
        }
    }

    /** Moves a namespace to a configuration whose majority is two new members that cannot reach the old ones. */
    void isolateNewMembers() {
        List<String> members = target.getMembers(TestCluster.FIXED);
        List<String> nonMembers = RandomChoices.shuffleCopy(target.getOtherNodeNames(members), random);
        List<String> destination = List.of(members.getFirst(), nonMembers.get(0), nonMembers.get(1));
        RecordingNamespace probe = connectProbe(TestCluster.FIXED);
        record.addFault("move " + TestCluster.FIXED + " from " + members + " to unreachable " + destination);
        target.getProxy().partition(List.of(PROBE_CLIENT, nonMembers.get(0), nonMembers.get(1)), members);
        CompletableFuture<Void> move = CompletableFuture.runAsync(
                () -> target.getCluster().getAdmin().moveNamespace(TestCluster.FIXED, destination),
                Thread::startVirtualThread);
        sendProbes(Promise.NEW_REPLICA_REFUSES, probe, 4);
        target.getProxy().heal();
        RandomFaults.waitForAdminCall(record, move);
    }

    private RecordingNamespace connectProbe(String namespace) {
        RecordingNamespace probe = target.getNamespace(PROBE_CLIENT, namespace);
        probe.insertKey(Workers.LIVENESS_TIMEOUT).join();
        return probe;
    }

    private void sendProbes(Promise promise, RecordingNamespace probe, int roundCount) {
        long startNanos = record.getNanos();
        for (int round = 0; round < roundCount; round++) {
            probe.readKey(KeyWorkload.REGISTERS + 0, PROBE_TIMEOUT);
            probe.insertKey(PROBE_TIMEOUT).join();
        }
        record.addEvent(new RefusalWindow(promise, probe.endCall(startNanos)));
    }
}
