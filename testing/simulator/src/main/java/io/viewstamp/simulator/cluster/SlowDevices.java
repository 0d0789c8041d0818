package io.viewstamp.simulator.cluster;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawMillisAsNanos;

import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Keeps buffers scarce and disks or links slow, below the failure detector's limits, and then stops nodes. */
public final class SlowDevices {
    private final Cluster cluster;
    private final Scheduler scheduler;
    private final ReplicaMonitor monitor;
    private final SplittableRandom random;
    private final List<Runnable> restoreActions = new ArrayList<>();

    public SlowDevices(Cluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.monitor = cluster.getMonitor();
        this.random = random;
    }

    public void slowDown() {
        boolean slowsDisks = random.nextBoolean();
        for (Machine machine : cluster.getMachines()) {
            String node = machine.getName();
            if (machine.isRunning() && random.nextBoolean()) {
                occupyBuffers(machine);
            }
            if (slowsDisks) {
                slowDownDisk(machine, random.nextLong(600, 1600));
            } else {
                long packetsPerSecond = random.nextLong(700, 3000);
                scheduler.printTrace("FAULT " + node + " passes " + packetsPerSecond + " packets/s");
                restoreActions.add(cluster.getNetwork().reducePacketRate(node, packetsPerSecond));
            }
        }
        scheduler.runFor(drawMillisAsNanos(random, 100, 5000));
    }

    /** Syncs are slow too, so that responses to writes are outstanding when the shortage ends. */
    public void runWithBufferShortage(long durationMillis) {
        for (Machine machine : cluster.getMachines()) {
            if (machine.isRunning()) {
                occupyBuffers(machine);
                slowDownDisk(machine, random.nextLong(1, durationMillis / 2));
            }
        }
        scheduler.runFor(durationMillis * Scheduler.MILLISECOND);
        restore();
    }

    private void occupyBuffers(Machine machine) {
        long freeBytes = random.nextLong(1, 64) << 10;
        scheduler.printTrace("FAULT " + machine.getName() + " has " + freeBytes + " bytes of free buffers");
        restoreActions.add(machine.occupyBuffers(freeBytes));
    }

    private void slowDownDisk(Machine machine, long syncMillis) {
        scheduler.printTrace("FAULT syncs of " + machine.getName() + " take " + syncMillis + " ms");
        machine.setSyncNanos(syncMillis * Scheduler.MILLISECOND);
        restoreActions.add(() -> machine.setSyncNanos(0));
    }

    private void slowDownLinksTo(String target, long bytesPerSecond) {
        scheduler.printTrace("FAULT connections to " + target + " pass " + bytesPerSecond + " bytes/s");
        for (String source : cluster.getNodeNames()) {
            restoreActions.add(cluster.getNetwork().limitConnectionRate(source, target, bytesPerSecond));
        }
    }

    /** With the usual options, checkpoints keep all logs too short for a slow transfer. */
    public void restartWithLongLogs(long logBytes) {
        cluster.getMachines().forEach(machine -> machine.restartWithLongLogs(logBytes));
        scheduler.runFor(Scheduler.SECOND);
    }

    /**
     * Stops f backups during {@code writeLog}. They return behind slow links as the primary dies, so that every quorum
     * needs one of them. Returns the supplier of the progress that is still missing.
     */
    public Supplier<List<String>> failOverToLaggingBackups(long groupId, Runnable writeLog) {
        List<String> members = monitor.getLatestConfiguration(groupId).members();
        List<Machine> laggingBackups = cluster.getMachines().stream()
                .filter(machine -> machine.isRunning() && members.contains(machine.getName()))
                .filter(machine -> !monitor.listServingNodes(groupId).contains(machine.getName()))
                .limit(members.size() / 2)
                .toList();
        laggingBackups.forEach(machine -> machine.kill(false));
        writeLog.run();

        Machine primary = findPrimary(groupId);
        primary.kill(false);
        restoreActions.add(primary::start);
        for (Machine machine : laggingBackups) {
            slowDownLinksTo(machine.getName(), random.nextLong(125_000, 500_000));
            machine.start();
        }
        return () -> listMissingFailover(groupId, primary.getName());
    }

    private List<Machine> listRunningMachines() {
        return cluster.getMachines().stream().filter(Machine::isRunning).toList();
    }

    /** Returns any running machine if the group has no primary. */
    private Machine findPrimary(long groupId) {
        List<Machine> machines = listRunningMachines();
        List<String> primaries = monitor.listServingNodes(groupId);
        return machines.stream()
                .filter(machine -> primaries.contains(machine.getName()))
                .findFirst()
                .orElse(machines.getFirst());
    }

    /** Kills a primary or reboots nodes, and returns the supplier of the progress that is still missing. */
    public Supplier<List<String>> disturbGroups(List<Long> groupIds) {
        List<Machine> machines = listRunningMachines();
        Machine target = findPrimary(drawElement(random, groupIds));
        LongFunction<List<String>> listMissing;
        if (random.nextBoolean()) {
            target.kill(false);
            restoreActions.add(target::start);
            listMissing = groupId -> listMissingFailover(groupId, target.getName());
        } else {
            for (Machine machine : random.nextBoolean() ? machines : List.of(target)) {
                machine.stop(true, drawMillisAsNanos(random, 20, 2000));
            }
            listMissing = monitor::listUnrecoveredMembers;
        }
        // Lets repairs begin in the seeds with a short replacement timeout.
        scheduler.runFor(20 * Scheduler.SECOND);
        return () -> groupIds.stream()
                .flatMap(groupId -> listMissing.apply(groupId).stream())
                .toList();
    }

    private List<String> listMissingFailover(long groupId, String killedNode) {
        if (monitor.listServingNodes(groupId).isEmpty()) {
            return List.of("a primary of group " + groupId);
        }
        boolean hasLearner = cluster.getNodeNames().stream().anyMatch(node -> {
            ReplicaReport report = monitor.findReport(groupId, node);
            return report != null && report.status() == ReplicaStatus.LEARNER;
        });
        boolean repairing =
                hasLearner && monitor.getLatestConfiguration(groupId).members().contains(killedNode);
        return repairing ? List.of("the end of the repair of group " + groupId) : List.of();
    }

    /** Ends the slowness, and starts the node that was killed. */
    public void restore() {
        restoreActions.forEach(Runnable::run);
    }
}
