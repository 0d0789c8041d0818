package io.viewstamp.simulator.cluster;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawElements;
import static io.viewstamp.simulator.runtime.Randomness.drawLogUniform;
import static io.viewstamp.simulator.runtime.Randomness.drawMillisAsNanos;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults at random times, and right after protocol transitions, where the rare interleavings are. Each run
 * enables a random subset of the faults, so that frequent ones do not mask the others. Every fault ends by itself.
 */
public final class FaultInjector {
    private static final List<Fault> LASTING_FAULTS = List.of(
            Fault.KILL,
            Fault.REBOOT,
            Fault.PAUSE,
            Fault.THREAD_STALL,
            Fault.DISK_STALL,
            Fault.DISK_FULL,
            Fault.ISOLATION,
            Fault.ISOLATION_FROM_CLIENTS,
            Fault.ONE_WAY_PARTITION,
            Fault.PARTIAL_PARTITION);

    /** TRANSITIONING is the rarest status, so it has a greater weight. */
    private static final List<ReplicaStatus> TRANSIENT_STATUSES = List.of(
            ReplicaStatus.TRANSITIONING,
            ReplicaStatus.TRANSITIONING,
            ReplicaStatus.TRANSITIONING,
            ReplicaStatus.LEARNER,
            ReplicaStatus.RETIRING,
            ReplicaStatus.RECOVERING,
            ReplicaStatus.VIEW_CHANGE);

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final SplittableRandom random;
    private final ShutdownFaults shutdownFaults;
    private final List<String> hosts = new ArrayList<>();
    private final List<String> clientHosts;
    private final List<Fault> enabledFaults;
    private final boolean groupsMayShrink;
    private final long meanIntervalNanos;
    private final long maxDurationMillis;
    private final int transitionFaultPermille;
    private final int commitFaultPermille;
    private final int followUpPercent;

    /** The clients that lose their links to each new primary in this run, and so work through backups. */
    private final List<String> backupClientHosts;

    /** The status in which {@link #prolongStatus} keeps replicas in this run, if any. */
    private final @Nullable ReplicaStatus prolongedStatus;

    private final Map<String, SimulatedDisk.Backup> backupsByNode = new HashMap<>();
    private @Nullable Fault focusedFault;
    private boolean active;
    private boolean stateLossAllowed;
    private int phaseCount;
    private long lastFaultEndNanos;
    private long prolongationEndNanos;

    /** The kinds of faults; each has a coverage counter. */
    public enum Fault {
        KILL,
        GRACEFUL_RESTART,
        GRACEFUL_RESTART_ALL,
        SHUTDOWN_ROLLBACK,
        REBOOT,
        CRASH_DURING_IO,
        KILL_ALL,
        REBOOT_ALL,
        PAUSE,
        THREAD_STALL,
        DISK_STALL,
        DISK_FULL,
        DISK_ERROR,
        DISK_WIPE,
        DISK_ROLLBACK,
        DISK_CORRUPTION,
        LOW_DISK_SPACE,
        SMALL_HEAP,
        EXHAUSTED_CLIENT_BUDGET,
        ISOLATION,
        ISOLATION_FROM_CLIENTS,
        PARTITION,
        ONE_WAY_PARTITION,
        PARTIAL_PARTITION,
        LATENCY,
        CONNECTION_RESET,
        CONNECTION_STALL
    }

    /** {@code clientHosts} take part in network faults. */
    public FaultInjector(Cluster cluster, List<String> clientHosts, boolean groupsMayShrink, SplittableRandom random) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.network = cluster.getNetwork();
        this.groupsMayShrink = groupsMayShrink;
        this.random = random;
        shutdownFaults = new ShutdownFaults(cluster, random, () -> active, this::tryAddLoss, this::extendFaultEnd);
        hosts.addAll(cluster.getNodeNames());
        hosts.addAll(clientHosts);
        this.clientHosts = clientHosts;
        backupClientHosts =
                drawElements(random, clientHosts, drawPercent(random, 30) ? random.nextInt(1, clientHosts.size()) : 0);
        enabledFaults = drawElements(random, List.of(Fault.values()), random.nextInt(2, Fault.values().length + 1));
        meanIntervalNanos = drawMillisAsNanos(random, 150, 1500);
        maxDurationMillis = drawPercent(random, 10) ? 20_000 : random.nextLong(300, 6000);
        transitionFaultPermille = drawElement(random, List.of(0, 5, 20, 50));
        commitFaultPermille = drawElement(random, List.of(0, 5, 20));
        followUpPercent = drawElement(random, List.of(0, 30, 60));
        prolongedStatus = drawPercent(random, 50) ? drawElement(random, TRANSIENT_STATUSES) : null;
    }

    /** Makes {@code fault} half of the random faults, and of the lasting ones if it can last. */
    public void setFocusedFault(@Nullable Fault fault) {
        focusedFault = fault;
    }

    /** Starts a phase of faults. Wiped, old and corrupt disks are included only with {@code allowStateLoss}. */
    public void start(boolean allowStateLoss) {
        active = true;
        stateLossAllowed = allowStateLoss;
        scheduler.printTrace("faults=" + enabledFaults);
        takeBackups();
        cluster.getMonitor()
                .setListeners(
                        node -> triggerFault(node, transitionFaultPermille),
                        node -> triggerFault(node, commitFaultPermille));
        cluster.getMonitor().setReportListener((node, report) -> {
            prolongStatus(node, report);
            if (active && report.serving() && !backupClientHosts.isEmpty() && drawPercent(random, 50)) {
                scheduler.incrementCounter("fault.PRIMARY_ISOLATION_FROM_CLIENTS");
                isolateFromClients(node, backupClientHosts, drawMillisAsNanos(random, 1000, 5000));
            }
        });
        scheduleNextFault(++phaseCount);
    }

    /** Cuts this run's clients of backups off from {@code primaries}, which began to serve before the faults. */
    public void isolatePrimariesFromClients(List<String> primaries, long durationNanos) {
        if (!backupClientHosts.isEmpty()) {
            primaries.forEach(primary -> isolateFromClients(primary, backupClientHosts, durationNanos));
        }
    }

    /** Restarts each node of the previous release with the current one, at a random time within {@code periodNanos}. */
    public void scheduleUpgrades(long periodNanos) {
        for (Machine machine : cluster.getMachines()) {
            if (machine.needsUpgrade()) {
                scheduler.schedule(random.nextLong(periodNanos), () -> {
                    scheduler.incrementCounter("fault.UPGRADE");
                    scheduler.printTrace("upgrade " + machine.getName());
                    injectFault(Fault.KILL, machine, drawMillisAsNanos(random, 20, 500));
                    machine.upgradeRelease();
                });
            }
        }
    }

    /** Lets all nodes run for {@code runningNanos} between brief pauses, and kills the group's primary at times. */
    public void runWithBacklog(long groupId, long runningNanos) {
        long intervalNanos = 80 * Scheduler.MILLISECOND;
        for (long elapsedNanos = 0; elapsedNanos < runningNanos; elapsedNanos += intervalNanos) {
            if (drawPercent(random, 2)) {
                cluster.getMonitor()
                        .listServingNodes(groupId)
                        .forEach(node -> injectFault(Fault.KILL, getMachine(node), drawMillisAsNanos(random, 20, 500)));
            }
            runWithBriefPause(cluster.getNodeNames(), intervalNanos);
        }
    }

    /** Pauses {@code nodes} for long enough to report a backlog, and then lets them run for {@code runningNanos}. */
    public void runWithBriefPause(List<String> nodes, long runningNanos) {
        long pauseNanos = 130 * Scheduler.MILLISECOND;
        nodes.forEach(node -> injectFault(Fault.PAUSE, getMachine(node), pauseNanos));
        scheduler.runFor(pauseNanos + runningNanos);
    }

    /** Stops injecting, and returns how long the current faults still last. */
    public long stop() {
        active = false;
        cluster.getMachines().forEach(machine -> machine.getDisk().cancelScheduledFaults());
        return Math.max(0, lastFaultEndNanos - scheduler.getNowNanos());
    }

    /**
     * Gives each of up to three nodes a fault for {@code durationNanos}. The other nodes stay connected with each other
     * and with the clients, and hold a majority of each of {@code groupIds}, so these groups must make progress.
     */
    public void disableMinority(List<Long> groupIds, long durationNanos) {
        int maxNodeCount = random.nextInt(1, 4);
        List<String> minority = new ArrayList<>();
        for (String node : drawElements(
                random, cluster.getNodeNames(), cluster.getNodeNames().size())) {
            minority.add(node);
            boolean tolerated = minority.size() == 1
                    || groupIds.stream().allMatch(id -> cluster.getMonitor().hasMajorityWithout(id, minority));
            if (!tolerated || minority.size() > maxNodeCount) {
                minority.removeLast();
            }
        }
        for (long groupId : groupIds) {
            List<String> members =
                    cluster.getMonitor().getLatestConfiguration(groupId).members();
            long faultyCount = members.stream().filter(minority::contains).count();
            scheduler.incrementCounter("liveness.faulty_members." + faultyCount + "_of_" + members.size());
        }
        minority.forEach(node -> injectLastingFault(getMachine(node), durationNanos));
    }

    private void injectLastingFault(Machine machine, long durationNanos) {
        Fault fault = focusedFault != null && LASTING_FAULTS.contains(focusedFault)
                ? drawFault(LASTING_FAULTS)
                : drawElement(random, LASTING_FAULTS);
        String node = machine.getName();
        scheduler.incrementCounter("liveness.fault." + fault);
        cluster.getMonitor().onLastingFault(node, fault);
        if (fault == Fault.ONE_WAY_PARTITION) {
            boolean outbound = random.nextBoolean();
            scheduler.printTrace("FAULT block the links " + (outbound ? "from " : "to ") + node);
            for (String host : random.nextBoolean() ? hosts : cluster.getNodeNames()) {
                if (!host.equals(node)) {
                    network.blockLink(outbound ? node : host, outbound ? host : node, durationNanos);
                }
            }
        } else if (fault == Fault.PARTIAL_PARTITION) {
            // Nodes forward no requests, so a client that is cut off from a working primary cannot make progress.
            for (String peer : cluster.getNodeNames()) {
                if (!peer.equals(node) && random.nextBoolean()) {
                    boolean outbound = random.nextBoolean();
                    blockTracedLink(outbound ? node : peer, outbound ? peer : node, durationNanos);
                }
            }
        } else {
            injectFault(fault, machine, durationNanos);
        }
    }

    /**
     * Makes one node absent for {@code durationNanos} without destroying it, and reboots some others. Once an operator
     * has declared it lost, it returns as a superseded incarnation. Returns its name, or null if a loss would exceed f.
     */
    public @Nullable String suspendOneNode(long durationNanos) {
        Machine absent = drawLostMachine();
        if (absent == null) {
            return null;
        }
        cluster.getMonitor().allowOneExit(absent.getName());
        injectFault(drawElement(random, List.of(Fault.KILL, Fault.PAUSE, Fault.ISOLATION)), absent, durationNanos);
        rebootOtherMachines(absent);
        return absent.getName();
    }

    /**
     * Destroys one node for {@code durationNanos} and reboots some others, whose groups then wait for an operator to
     * declare the loss. Returns the node's name, or null if the loss would exceed f.
     */
    public @Nullable String destroyOneNode(long durationNanos) {
        Machine lost = drawLostMachine();
        if (lost == null) {
            return null;
        }
        scheduler.incrementCounter("fault.NODE_DESTRUCTION");
        lost.stop(true, durationNanos);
        lost.getDisk().wipe();
        rebootOtherMachines(lost);
        return lost.getName();
    }

    /** Restarts one node with an empty disk, and returns the earlier one, or null if the loss would exceed f. */
    public @Nullable SupersededDisk replaceOneDisk() {
        Machine machine = drawLostMachine();
        if (machine == null) {
            return null;
        }
        machine.stop(true, drawMillisAsNanos(random, 20, 2000));
        SupersededDisk superseded =
                new SupersededDisk(cluster, machine.getName(), machine.getDisk().createBackup(), random.split());
        machine.getDisk().wipe();
        return superseded;
    }

    private @Nullable Machine drawLostMachine() {
        Machine lost = drawElement(random, cluster.getMachines());
        return lost.isRunning() && cluster.getMonitor().getLossBudget().tryAddLoss(lost.getName(), groupsMayShrink)
                ? lost
                : null;
    }

    private void rebootOtherMachines(Machine excluded) {
        for (Machine machine : drawElements(
                random,
                cluster.getMachines(),
                random.nextInt(cluster.getMachines().size() + 1))) {
            if (!machine.equals(excluded)) {
                injectFault(Fault.REBOOT, machine, drawMillisAsNanos(random, 20, 2000));
            }
        }
    }

    private Machine getMachine(String node) {
        return cluster.getMachines().get(cluster.getNodeNames().indexOf(node));
    }

    /** Wipes the disks of {@code nodes} regardless of the bound on losses. Those that were running restart. */
    public void wipeNodes(List<String> nodes) {
        for (Machine machine : cluster.getMachines()) {
            if (nodes.contains(machine.getName())) {
                if (machine.isRunning()) {
                    machine.stop(random.nextBoolean(), drawMillisAsNanos(random, 20, 2000));
                }
                machine.getDisk().wipe();
            }
        }
    }

    private void scheduleNextFault(int phase) {
        scheduler.schedule(random.nextLong(2 * meanIntervalNanos), () -> {
            if (active && phase == phaseCount) {
                injectRandomFault(drawElement(random, cluster.getMachines()));
                if (drawPercent(random, 30)) {
                    takeBackup(drawElement(random, cluster.getMachines()));
                }
                scheduleNextFault(phase);
            }
        });
    }

    private void triggerFault(String node, int permille) {
        if (active && random.nextInt(1000) < permille) {
            Machine machine = getMachine(node);
            scheduler.schedule(
                    drawLogUniform(random, 10, 50_000) * Scheduler.MICROSECOND, () -> injectRandomFault(machine));
        }
    }

    /**
     * Keeps one replica at a time in a status that usually lasts milliseconds, while its group changes view without it.
     * Only its links to the members are blocked, so it still exchanges messages with learners and previous members.
     */
    private void prolongStatus(String node, ReplicaReport report) {
        if (!active || report.status() != prolongedStatus || scheduler.getNowNanos() < prolongationEndNanos) {
            return;
        }
        long durationNanos = drawMillisAsNanos(random, 2000, 10_000);
        prolongationEndNanos = scheduler.getNowNanos() + durationNanos;
        extendFaultEnd(durationNanos);
        scheduler.incrementCounter("fault.PROLONGED_" + report.status());
        List<String> members = report.configuration().members();
        scheduler.printTrace(
                "FAULT block " + node + " <-> " + members + " for " + durationNanos / Scheduler.MILLISECOND + " ms");
        members.stream()
                .filter(member -> !member.equals(node))
                .forEach(member -> blockLink(node, member, true, durationNanos));
        scheduler.schedule(drawMillisAsNanos(random, 10, 1000), () -> {
            if (active) {
                injectFault(Fault.KILL, getMachine(report.primary()), drawMillisAsNanos(random, 20, 500));
            }
        });
    }

    public void takeBackups() {
        cluster.getMachines().forEach(this::takeBackup);
    }

    /**
     * Runs the simulation while only a quorum with {@code holder} acknowledges writes. Then {@code holder} is down for a
     * while, and as many others of that quorum as may lose state restart from their backups.
     */
    public void runWithRolledBackQuorum(long groupId, String holder) {
        List<String> others = new ArrayList<>(
                cluster.getMonitor().getLatestConfiguration(groupId).members());
        if (!others.remove(holder)) {
            return;
        }
        scheduler.incrementCounter("check.obsolete_declaration.members_" + (others.size() + 1));
        long lagNanos = 3 * Scheduler.SECOND;
        List<String> rolledBackNodes = new ArrayList<>();
        int toleratedCount = others.size() / 2;
        for (String node : drawElements(random, others, others.size())) {
            if (rolledBackNodes.size() < toleratedCount && tryAddLoss(getMachine(node))) {
                rolledBackNodes.add(node);
            }
        }
        others.removeAll(rolledBackNodes);
        drawElements(random, others, toleratedCount)
                .forEach(node -> injectFault(Fault.KILL, getMachine(node), lagNanos));
        scheduler.runFor(lagNanos);
        long absenceNanos = 5 * Scheduler.SECOND;
        injectFault(Fault.KILL, getMachine(holder), absenceNanos);
        rolledBackNodes.forEach(
                node -> injectFault(Fault.DISK_ROLLBACK, getMachine(node), drawMillisAsNanos(random, 20, 500)));
        scheduler.runFor(absenceNanos);
    }

    private void takeBackup(Machine machine) {
        backupsByNode.put(machine.getName(), machine.getDisk().createBackup());
    }

    private Fault drawFault(List<Fault> faults) {
        return focusedFault != null && random.nextBoolean() ? focusedFault : drawElement(random, faults);
    }

    private void injectRandomFault(Machine machine) {
        if (!active) {
            return;
        }
        injectFault(drawFault(enabledFaults), machine, drawMillisAsNanos(random, 20, maxDurationMillis));
        // Overlapping faults, such as delayed messages of a node that then loses its disk.
        if (drawPercent(random, followUpPercent)) {
            Machine next = random.nextBoolean() ? machine : drawElement(random, cluster.getMachines());
            scheduler.schedule(drawMillisAsNanos(random, 1, 500), () -> injectRandomFault(next));
        }
    }

    public void injectFault(Fault fault, String node, long durationNanos) {
        injectFault(fault, getMachine(node), durationNanos);
    }

    /** Resets every connection of {@code node}, which discards the messages in flight. */
    public void resetConnections(String node) {
        if (getMachine(node).isRunning()) {
            getMachine(node).getProcess().resetConnections(100);
        }
    }

    private void injectFault(Fault fault, Machine machine, long durationNanos) {
        boolean losesState = fault == Fault.DISK_WIPE || fault == Fault.DISK_ROLLBACK || fault == Fault.DISK_CORRUPTION;
        if (!machine.isRunning() || (losesState && !tryAddLoss(machine))) {
            return;
        }
        scheduler.incrementCounter("fault." + fault);
        scheduler.printTrace(
                "FAULT " + fault + " " + machine.getName() + " for " + durationNanos / Scheduler.MILLISECOND + " ms");
        extendFaultEnd(durationNanos);
        SimulatedDisk disk = machine.getDisk();
        if (losesState) {
            machine.stop(random.nextBoolean(), durationNanos);
        }
        switch (fault) {
            case KILL -> machine.stop(false, durationNanos);
            case GRACEFUL_RESTART -> shutdownFaults.restartNode(machine, durationNanos);
            case GRACEFUL_RESTART_ALL -> shutdownFaults.restartAllNodes(durationNanos);
            case SHUTDOWN_ROLLBACK -> shutdownFaults.restartAndRollBack(machine, durationNanos);
            case REBOOT -> machine.stop(true, durationNanos);
            case CRASH_DURING_IO ->
                disk.scheduleCrash(random.nextInt(20), () -> {
                    extendFaultEnd(durationNanos);
                    machine.stop(random.nextBoolean(), durationNanos);
                });
            case KILL_ALL, REBOOT_ALL ->
                cluster.getMachines().stream()
                        .filter(Machine::isRunning)
                        .forEach(each -> each.stop(fault == Fault.REBOOT_ALL, random.nextLong(durationNanos)));
            case PAUSE -> machine.getProcess().pause(durationNanos);
            case THREAD_STALL -> machine.getRuntime().stallRandomThread(durationNanos);
            case DISK_STALL -> machine.getRuntime().stallDisk(durationNanos);
            case DISK_FULL -> {
                disk.setFull(true);
                scheduler.schedule(durationNanos, () -> disk.setFull(false));
            }
            case DISK_ERROR -> disk.scheduleFailure(random.nextInt(20));
            case LOW_DISK_SPACE -> machine.reduceDiskSpace(durationNanos);
            case SMALL_HEAP -> machine.reduceHeap(durationNanos);
            case EXHAUSTED_CLIENT_BUDGET -> machine.exhaustClientBudget(durationNanos);
            case DISK_WIPE -> disk.wipe();
            case DISK_ROLLBACK -> disk.restoreBackup(Objects.requireNonNull(backupsByNode.get(machine.getName())));
            case DISK_CORRUPTION -> corruptFile(disk);
            case ISOLATION -> blockLinks(List.of(machine.getName()), true, durationNanos);
            case ISOLATION_FROM_CLIENTS -> isolateFromClients(machine.getName(), clientHosts, durationNanos);
            case PARTITION, ONE_WAY_PARTITION ->
                blockLinks(
                        drawElements(random, hosts, random.nextInt(1, hosts.size())),
                        fault == Fault.PARTITION,
                        durationNanos);
            case PARTIAL_PARTITION -> blockSomeLinks(machine.getName(), durationNanos);
            case LATENCY -> {
                for (String host : hosts) {
                    network.delayLink(machine.getName(), host, drawMillisAsNanos(random, 5, 500), durationNanos);
                }
            }
            case CONNECTION_STALL ->
                machine.getProcess()
                        .stallConnections(
                                drawElements(random, hosts, random.nextInt(1, hosts.size())),
                                random.nextBoolean() ? 100 : 40,
                                durationNanos);
            case CONNECTION_RESET -> machine.getProcess().resetConnections(random.nextInt(10, 101));
        }
    }

    private boolean tryAddLoss(Machine machine) {
        return stateLossAllowed && cluster.getMonitor().getLossBudget().tryAddLoss(machine.getName(), groupsMayShrink);
    }

    private void extendFaultEnd(long durationNanos) {
        lastFaultEndNanos = Math.max(lastFaultEndNanos, scheduler.getNowNanos() + durationNanos);
    }

    private void corruptFile(SimulatedDisk disk) {
        List<String> names = disk.listFiles().stream()
                .filter(name -> disk.getSizeBytes(name) > 0)
                .toList();
        if (names.isEmpty()) {
            return;
        }
        String name = drawElement(random, names);
        int position = random.nextInt(disk.getSizeBytes(name));
        switch (random.nextInt(5)) {
            case 0 -> disk.removeFile(name);
            case 1 -> disk.truncateFile(name, position);
            case 2 -> disk.markUnreadable(name, position);
            default -> disk.flipBit(name, position);
        }
    }

    private void blockLinks(List<String> side, boolean bothWays, long durationNanos) {
        scheduler.printTrace("block the links " + (bothWays ? "to and from " : "from ") + side);
        for (String inside : side) {
            for (String outside : hosts) {
                if (!side.contains(outside)) {
                    blockLink(inside, outside, bothWays, durationNanos);
                }
            }
        }
    }

    private void isolateFromClients(String node, List<String> clients, long durationNanos) {
        scheduler.printTrace("FAULT block " + node + " <-> " + clients);
        extendFaultEnd(durationNanos);
        clients.forEach(client -> blockLink(node, client, true, durationNanos));
    }

    private void blockSomeLinks(String node, long durationNanos) {
        for (String host : drawElements(random, hosts, random.nextInt(1, 4))) {
            if (!host.equals(node)) {
                blockTracedLink(node, host, durationNanos);
            }
        }
    }

    private void blockTracedLink(String source, String target, long durationNanos) {
        boolean bothWays = random.nextBoolean();
        scheduler.printTrace("FAULT block " + source + (bothWays ? " <-> " : " -> ") + target);
        blockLink(source, target, bothWays, durationNanos);
    }

    private void blockLink(String source, String target, boolean bothWays, long durationNanos) {
        network.blockLink(source, target, durationNanos);
        if (bothWays) {
            network.blockLink(target, source, durationNanos);
        }
    }
}
