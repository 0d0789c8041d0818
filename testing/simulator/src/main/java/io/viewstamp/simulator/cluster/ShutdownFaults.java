package io.viewstamp.simulator.cluster;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawLogUniform;
import static io.viewstamp.simulator.runtime.Randomness.drawMillisAsNanos;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.storage.ShutdownRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Stops nodes cleanly, disturbs each step of the stop and of the next start, and restores copies of stopped disks. */
final class ShutdownFaults {
    private final Cluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final BooleanSupplier isActive;
    private final Predicate<Machine> tryAddLoss;
    private final LongConsumer extendFaultEnd;
    private final Map<String, List<SimulatedDisk.Backup>> copiesByNode = new HashMap<>();

    /**
     * Creates the faults of one {@link FaultInjector}.
     *
     * @param isActive false once no further fault may begin
     * @param tryAddLoss returns false if the machine must not lose its state
     * @param extendFaultEnd receives the duration of each fault that begins
     */
    ShutdownFaults(
            Cluster cluster,
            SplittableRandom random,
            BooleanSupplier isActive,
            Predicate<Machine> tryAddLoss,
            LongConsumer extendFaultEnd) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.random = random;
        this.isActive = isActive;
        this.tryAddLoss = tryAddLoss;
        this.extendFaultEnd = extendFaultEnd;
    }

    void restartNode(Machine machine, long downtimeNanos) {
        if (drawPercent(random, 20)) {
            disturbNextSteps(machine, downtimeNanos);
        }
        stopAndCopy(machine, downtimeNanos, () -> {});
    }

    /** Stops all nodes at once or in quick succession, so that witnesses stop too. */
    void restartAllNodes(long downtimeNanos) {
        long periodNanos = drawMillisAsNanos(random, 1, 2000);
        for (Machine machine : cluster.getMachines()) {
            scheduleFault(
                    machine, random.nextLong(periodNanos), () -> restartNode(machine, random.nextLong(downtimeNanos)));
        }
    }

    /** Restarts the node, and later restores the copy of this shutdown or an earlier one. */
    void restartAndRollBack(Machine machine, long downtimeNanos) {
        stopAndCopy(machine, downtimeNanos, () -> {
            long runNanos = drawMillisAsNanos(random, 50, 4000);
            if (drawPercent(random, 30)) {
                // As in a copy from just before the record was written: this run claims nothing, and recovers.
                machine.getDisk().removeFile(ShutdownRecord.FILE_NAME);
            }
            // The witnesses that miss this run still hold the shutdown when the copy starts.
            blockSomePeers(machine, runNanos);
            scheduleFault(machine, runNanos, () -> restoreCopy(machine));
        });
    }

    private void stopAndCopy(Machine machine, long downtimeNanos, Runnable onRestart) {
        extendFaultEnd.accept(downtimeNanos);
        machine.stopGracefully(drawPercent(random, 60), downtimeNanos, () -> {
            getCopies(machine).add(machine.getDisk().createBackup());
            machine.runAfterNextStart(() -> {
                if (isActive.getAsBoolean()) {
                    if (drawPercent(random, 20)) {
                        disturbNextSteps(machine, downtimeNanos);
                    }
                    onRestart.run();
                }
            });
        });
    }

    private List<SimulatedDisk.Backup> getCopies(Machine machine) {
        return copiesByNode.computeIfAbsent(machine.getName(), _ -> new ArrayList<>());
    }

    private void restoreCopy(Machine machine) {
        if (!tryAddLoss.test(machine)) {
            return;
        }
        scheduler.incrementCounter("fault.SHUTDOWN_COPY_RESTORED");
        scheduler.printTrace("FAULT restore the copy of a clean shutdown on " + machine.getName());
        long downtimeNanos = drawMillisAsNanos(random, 1, 500);
        killNode(machine, downtimeNanos);
        List<SimulatedDisk.Backup> copies = getCopies(machine);
        machine.getDisk().restoreBackup(drawPercent(random, 70) ? copies.getLast() : drawElement(random, copies));
        if (drawPercent(random, 30)) {
            blockSomePeers(machine, downtimeNanos + drawMillisAsNanos(random, 50, 4000));
        }
    }

    private void disturbNextSteps(Machine machine, long downtimeNanos) {
        long delayNanos = drawLogUniform(random, 100, 100_000) * Scheduler.MICROSECOND;
        Machine witness = drawElement(random, cluster.getMachines());
        switch (random.nextInt(5)) {
            case 0 -> machine.getDisk().scheduleCrash(random.nextInt(30), () -> killNode(machine, downtimeNanos));
            case 1 -> machine.getDisk().scheduleFailure(random.nextInt(30));
            case 2 ->
                scheduleFault(machine, delayNanos, () -> machine.getProcess().resetConnections(100));
            case 3 -> scheduleFault(witness, delayNanos, () -> killNode(witness, downtimeNanos));
            default -> blockSomePeers(machine, drawMillisAsNanos(random, 500, 15_000));
        }
    }

    private void killNode(Machine machine, long downtimeNanos) {
        extendFaultEnd.accept(downtimeNanos);
        machine.stop(random.nextBoolean(), downtimeNanos);
    }

    private void blockSomePeers(Machine machine, long durationNanos) {
        extendFaultEnd.accept(durationNanos);
        String node = machine.getName();
        int blockedPercent = drawElement(random, List.of(0, 40, 60));
        for (String peer : cluster.getNodeNames()) {
            if (!peer.equals(node) && drawPercent(random, blockedPercent)) {
                scheduler.printTrace("FAULT block " + node + " <-> " + peer);
                cluster.getNetwork().blockLink(node, peer, durationNanos);
                cluster.getNetwork().blockLink(peer, node, durationNanos);
            }
        }
    }

    private void scheduleFault(Machine machine, long delayNanos, Runnable fault) {
        scheduler.schedule(delayNanos, () -> {
            if (isActive.getAsBoolean() && machine.isRunning()) {
                fault.run();
            }
        });
    }
}
