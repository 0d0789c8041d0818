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

    /** Kills a primary or reboots nodes, and returns the supplier of the progress that is still missing. */
    public Supplier<List<String>> disturbGroups(List<Long> groupIds) {
        List<Machine> machines =
                cluster.getMachines().stream().filter(Machine::isRunning).toList();
        List<String> primaries = monitor.listServingNodes(drawElement(random, groupIds));
        Machine target = machines.stream()
                .filter(machine -> primaries.contains(machine.getName()))
                .findFirst()
                .orElse(machines.getFirst());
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
