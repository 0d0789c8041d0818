package io.viewstamp.simulator;

import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.simulator.cluster.Cluster;
import io.viewstamp.simulator.cluster.FaultInjector;
import io.viewstamp.simulator.cluster.FaultInjector.Fault;
import io.viewstamp.simulator.cluster.ReplicaMonitor;
import io.viewstamp.simulator.cluster.SlowDevices;
import io.viewstamp.simulator.cluster.SupersededDisk;
import io.viewstamp.simulator.runtime.Randomness;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.TraceLoggerProvider;
import io.viewstamp.simulator.workload.BulkWatcher;
import io.viewstamp.simulator.workload.DeadlineWorkload;
import io.viewstamp.simulator.workload.ProbeClient;
import io.viewstamp.simulator.workload.ReplacementWorkload;
import io.viewstamp.simulator.workload.Workload;
import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.checker.HistoryChecker;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run, determined by its seed. It sets up a cluster and injects faults under load. Then it requires progress, first
 * without faults and then with a faulty minority or a node declared lost, and in some runs refusal after more than
 * f losses. Finally it checks the clients' history.
 */
public final class Simulation {
    private static final long PROGRESS_TIMEOUT_NANOS = 40 * Scheduler.SECOND;
    private static final long SLOW_PROGRESS_TIMEOUT_NANOS = 90 * Scheduler.SECOND;
    private static final long MAX_RETRANSMISSION_NANOS = 7 * Scheduler.SECOND;

    private static final long MAX_POSTPONEMENT_NANOS = 60 * Scheduler.SECOND;
    private static final long SLOW_LOG_BYTES = 4 << 20;

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Cluster cluster;
    private final Workload workload;
    private final FaultInjector faults;
    private final @Nullable OptionalPhase forcedPhase;

    /**
     * The outcome of one seed.
     *
     * @param traceHash covers the time of every event and the bytes of every frame
     * @param failure null if the run passed
     */
    public record Result(
            long seed,
            @Nullable Fault focusedFault,
            @Nullable OptionalPhase forcedPhase,
            long traceHash,
            long simulatedNanos,
            Map<String, Long> counters,
            @Nullable Throwable failure) {
        public String getReproductionCommand() {
            return "bin/viewstamp-test simulate --seed " + seed
                    + (focusedFault == null ? "" : " --focus " + focusedFault)
                    + (forcedPhase == null ? "" : " --phase " + forcedPhase) + " --trace";
        }
    }

    private Simulation(
            long seed, @Nullable Fault focusedFault, @Nullable OptionalPhase forcedPhase, Scheduler scheduler) {
        this.forcedPhase = forcedPhase;
        this.scheduler = scheduler;
        random = new SplittableRandom(seed).split();
        cluster = new Cluster(scheduler, random.split());
        workload = new Workload(cluster, random.split());
        faults = new FaultInjector(cluster, workload.listClientHosts(), workload.isResizeEnabled(), random.split());
        faults.setFocusedFault(focusedFault);
    }

    /** Runs one seed on the calling thread, and prints its trace to {@code traceOutput} unless that is null. */
    public static Result runSeed(long seed, @Nullable Fault focusedFault, @Nullable PrintStream traceOutput) {
        return runSeed(seed, focusedFault, null, traceOutput);
    }

    static Result runSeed(
            long seed,
            @Nullable Fault focusedFault,
            @Nullable OptionalPhase forcedPhase,
            @Nullable PrintStream traceOutput) {
        Scheduler scheduler = new Scheduler(traceOutput);
        Throwable failure = null;
        try {
            ScopedValue.where(TraceLoggerProvider.CURRENT_SCHEDULER, scheduler)
                    .run(() -> new Simulation(seed, focusedFault, forcedPhase, scheduler).runPhases());
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e instanceof AssertionError && e.getCause() != null ? e.getCause() : e;
        }
        return new Result(
                seed,
                focusedFault,
                forcedPhase,
                scheduler.getTraceHash(),
                scheduler.getNowNanos(),
                scheduler.getCounters(),
                failure);
    }

    private void runPhases() {
        cluster.start();
        workload.initCluster();
        if (Randomness.drawPercent(random, 15)) {
            faults.start(false);
            scheduler.runFor(Randomness.drawMillisAsNanos(random, 100, 3000));
            scheduler.runFor(faults.stop());
        }
        awaitProgress("setup", workload::listMissingInit);
        workload.createNamespaces();
        awaitProgress("setup", workload::listMissingNamespaces);

        workload.start();
        faults.start(true);
        long faultPhaseNanos = random.nextLong(3, Randomness.drawPercent(random, 10) ? 40 : 15) * Scheduler.SECOND;
        long firstGroupId = workload.getGroupId(workload.getNamespaces().getFirst());
        faults.isolatePrimariesFromClients(cluster.getMonitor().listServingNodes(firstGroupId), faultPhaseNanos);
        faults.scheduleUpgrades(faultPhaseNanos);
        scheduler.runFor(faultPhaseNanos);
        workload.stopFaults();
        scheduler.runFor(faults.stop());

        workload.resetProgress();
        awaitProgress("recovery", workload::listMissingRecovery);
        if (drawPhase(OptionalPhase.TIME_BOUNDS)) {
            checkTimeBounds();
        }
        if (drawPhase(OptionalPhase.BACKLOG_OF_BACKUP)) {
            checkBacklogOfBackup();
        }
        if (drawPhase(OptionalPhase.RETURN_AFTER_DECLARED_LOSS)) {
            checkReturnAfterDeclaredLoss();
        }
        if (drawPhase(OptionalPhase.OBSOLETE_DECLARATION)) {
            checkObsoleteDeclaration();
        }
        if (drawPhase(OptionalPhase.SUPERSEDED_DISK)) {
            checkSupersededDisk();
        }
        if (drawPhase(OptionalPhase.SLOW_DEVICES)) {
            checkProgressOnSlowDevices();
        }
        if (drawPhase(OptionalPhase.BUFFER_SHORTAGES)) {
            checkStreamsAfterBufferShortages();
        }
        if (drawPhase(OptionalPhase.SLOW_LOG_TRANSFER)) {
            checkViewChangeWithSlowLogTransfer();
        }
        if (drawFinalPhase(OptionalPhase.REPLACEMENTS)) {
            checkLocksAcrossReplacements();
            return;
        }
        if (drawFinalPhase(OptionalPhase.DEADLINES)) {
            checkDeadlinesOfSilentClients();
            return;
        }
        checkProgressUnderLastingFaults();
        if (drawPhase(OptionalPhase.EXCESS_LOSS)) {
            checkRefusalAfterExcessLoss();
        }
        checkHistory();
    }

    private boolean drawPhase(OptionalPhase phase) {
        return Randomness.drawPercent(random, phase.seedPercent) || phase == forcedPhase;
    }

    /** A phase that ends the run must not displace a forced phase that follows it. */
    private boolean drawFinalPhase(OptionalPhase phase) {
        return drawPhase(phase) && (forcedPhase == null || forcedPhase.compareTo(phase) <= 0);
    }

    private List<Long> listGroupIds() {
        return workload.getNamespaces().stream().map(workload::getGroupId).toList();
    }

    /**
     * Starts when no fault is pending and every member has recovered, and ends with the final reads. If the faults hit
     * a majority of a configuration that was already being proposed, progress is required once they have ended.
     */
    private void checkProgressUnderLastingFaults() {
        long outageNanos = 3 * PROGRESS_TIMEOUT_NANOS;
        long outageEndNanos = scheduler.getNowNanos() + outageNanos;
        List<Long> groupIds = listGroupIds();
        String lostNode = Randomness.drawPercent(random, 25) ? faults.destroyOneNode(outageNanos) : null;
        if (lostNode == null) {
            faults.disableMinority(groupIds, outageNanos);
        } else {
            workload.declareLost(lostNode, outageNanos);
        }
        workload.resetProgress();
        awaitProgressWithMajority("lasting faults", workload::listMissingProgress, outageEndNanos);
        workload.startFinalReads();
        awaitProgressWithMajority("final reads", workload::listMissingReads, outageEndNanos);
    }

    private void awaitProgressWithMajority(String phase, Supplier<List<String>> listMissing, long outageEndNanos) {
        List<Long> groupIds = listGroupIds();
        BooleanSupplier majorityLost =
                () -> groupIds.stream().anyMatch(cluster.getMonitor()::wasReconfiguredToFaultyMajority);
        awaitProgress(phase, () -> majorityLost.getAsBoolean() ? List.of() : listMissing.get());
        if (!listMissing.get().isEmpty()) {
            scheduler.incrementCounter("liveness.majority_lost_by_reconfiguration");
            scheduler.runFor(Math.max(0, outageEndNanos - scheduler.getNowNanos()));
            awaitProgress(phase + ", after the faults have ended", listMissing);
        }
    }

    /** Old disks bring back the declaration that a node is lost, after that node has recovered and acknowledged writes. */
    private void checkObsoleteDeclaration() {
        scheduler.printTrace("PHASE obsolete declaration");
        long absenceNanos = random.nextLong(5, 10) * Scheduler.SECOND;
        String node = faults.destroyOneNode(absenceNanos);
        if (node == null) {
            return;
        }
        workload.declareLost(node, absenceNanos);
        scheduler.runFor(absenceNanos);
        faults.takeBackups();
        scheduler.runFor(Workload.ADMIN_TIMEOUT.toNanos());
        workload.resumeNode(node);
        workload.resetProgress();
        awaitProgress("replacement of a lost node", workload::listMissingRecovery);
        faults.runWithRolledBackQuorum(Randomness.drawElement(random, listGroupIds()), node);
        workload.resetProgress();
        awaitProgress("return of the only holder of writes", workload::listMissingRecovery);
    }

    /** The disk that a wiped node had returns on another host. Its process must exit, and disturb no other. */
    private void checkSupersededDisk() {
        SupersededDisk superseded = faults.replaceOneDisk();
        if (superseded == null) {
            return;
        }
        scheduler.incrementCounter("check.superseded_disk");
        workload.resetProgress();
        awaitProgress("replacement of a disk", workload::listMissingRecovery);
        scheduler.runFor(MAX_RETRANSMISSION_NANOS);
        superseded.startNode();
        awaitProgress("return of a superseded disk", superseded::listMissingExit);
        workload.resetProgress();
        awaitProgress("exit of a superseded node", workload::listMissingRecovery);
    }

    /** View changes, recoveries and reconfigurations end although all disks, or all links, stay slow. */
    private void checkProgressOnSlowDevices() {
        scheduler.incrementCounter("check.slow_devices");
        List<Long> groupIds = listGroupIds();
        SlowDevices devices = new SlowDevices(cluster, random.split());
        devices.slowDown();
        Supplier<List<String>> listMissing = devices.disturbGroups(groupIds);
        awaitProgress("slow devices", listMissing, SLOW_PROGRESS_TIMEOUT_NANOS);
        devices.restore();
        workload.resetProgress();
        awaitProgress("end of the slow devices", workload::listMissingRecovery);
    }

    /** A view change ends although one reply with entries takes longer than the timeouts of a view. */
    private void checkViewChangeWithSlowLogTransfer() {
        scheduler.incrementCounter("check.slow_log_transfer");
        SlowDevices devices = new SlowDevices(cluster, random.split());
        devices.restartWithLongLogs(4 * SLOW_LOG_BYTES);
        workload.resetProgress();
        awaitProgress("restart with long logs", workload::listMissingRecovery);

        String namespace = Randomness.drawElement(random, workload.getNamespaces());
        ProbeClient writer = new ProbeClient(cluster, "writer", namespace, random.split());
        Supplier<List<String>> listMissing =
                devices.failOverToLaggingBackups(workload.getGroupId(namespace), () -> writer.writeLog(SLOW_LOG_BYTES));
        awaitProgress("slow log transfer", listMissing, SLOW_PROGRESS_TIMEOUT_NANOS);
        devices.restore();
        workload.resetProgress();
        awaitProgress("end of the slow log transfer", workload::listMissingRecovery);
    }

    /** Checks after each shortage, because the next one could resume a stream that has missed its notification. */
    private void checkStreamsAfterBufferShortages() {
        BulkWatcher watcher = new BulkWatcher(cluster, Workload.FINAL_NAMESPACE, random.split());
        for (int round = 0; round < 10; round++) {
            SlowDevices devices = new SlowDevices(cluster, random.split());
            long durationMillis = random.nextLong(100, 1000);
            watcher.startBurst(durationMillis);
            devices.runWithBufferShortage(durationMillis);
            awaitProgress("end of a buffer shortage", watcher::listMissingProgress);
        }
        watcher.terminate();
        workload.resetProgress();
        awaitProgress("end of the buffer shortages", workload::listMissingRecovery);
    }

    /** A pipeline leaves a silent member, and a backlog postpones expiry by a minute in total despite view changes. */
    private void checkTimeBounds() {
        scheduler.printTrace("PHASE time bounds");
        scheduler.incrementCounter("check.time_bounds");
        String namespace = Randomness.drawElement(random, workload.getNamespaces());
        long groupId = workload.getGroupId(namespace);
        scheduler.runFor(MAX_RETRANSMISSION_NANOS);
        ProbeClient probe = new ProbeClient(cluster, "probe", namespace, random.split());
        probe.checkWritesLeaveSilentPrimary(groupId);

        long sessionId = probe.abandonSession();
        faults.runWithBacklog(groupId, ProbeClient.ABANDONED_SESSION_TTL.toNanos() + MAX_POSTPONEMENT_NANOS);
        if (new ProbeClient(cluster, "probe", namespace, random.split()).hasSession(sessionId)) {
            throw new AssertionError("session_id=" + sessionId + " of a dead client has not expired in " + namespace);
        }
        workload.resetProgress();
        awaitProgress("end of the backlog", workload::listMissingRecovery);
    }

    /** No session expires while renewals may be waiting at a backup, which the primary cannot see by itself. */
    private void checkBacklogOfBackup() {
        scheduler.printTrace("PHASE backlog of a backup");
        String namespace = Randomness.drawElement(random, workload.getNamespaces());
        long groupId = workload.getGroupId(namespace);
        scheduler.runFor(MAX_RETRANSMISSION_NANOS);
        ReplicaMonitor monitor = cluster.getMonitor();
        String member = Randomness.drawElement(
                random, monitor.getLatestConfiguration(groupId).members());
        ReplicaReport report = monitor.findReport(groupId, member);
        if (!new ProbeClient(cluster, "renewer", namespace, random.split()).tryOpenSessionThrough(member)) {
            return;
        }
        long sessionId = new ProbeClient(cluster, "probe", namespace, random.split()).abandonSession();
        for (int pauseCount = 0; pauseCount < 25; pauseCount++) {
            faults.runWithBriefPause(List.of(member), 170 * Scheduler.MILLISECOND);
        }
        boolean hasSession = new ProbeClient(cluster, "probe", namespace, random.split()).hasSession(sessionId);
        // The balancer may have replaced the member or its primary.
        if (Objects.equals(report, monitor.findReport(groupId, member))) {
            scheduler.incrementCounter("check.backlog_of_backup");
            if (!hasSession) {
                throw new AssertionError(
                        "session_id=" + sessionId + " in " + namespace + " expired during a backlog of " + member);
            }
        }
        workload.resetProgress();
        awaitProgress("end of the backlog", workload::listMissingRecovery);
    }

    /** A node that was declared lost returns with its state. It must not vote with that state, and must recover. */
    private void checkReturnAfterDeclaredLoss() {
        long absenceNanos = random.nextLong(4, 20) * Scheduler.SECOND;
        String node = faults.suspendOneNode(absenceNanos);
        if (node != null) {
            scheduler.incrementCounter("check.return_after_declared_loss");
            workload.declareLost(node, absenceNanos);
            // A declaration that is still in progress must not overtake the resumption.
            scheduler.runFor(absenceNanos + Workload.ADMIN_TIMEOUT.toNanos());
            workload.resumeNode(node);
            workload.resetProgress();
            awaitProgress("return of a lost node", workload::listMissingRecovery);
            cluster.getMonitor().forbidExits();
        }
    }

    /** Ends the run, because its losses also destroy the namespaces of the history. */
    private void checkLocksAcrossReplacements() {
        finishWorkload();
        scheduler.printTrace("PHASE replacements");
        new ReplacementWorkload(cluster, faults, random.split()).run();
    }

    /** Ends the run, because the sessions of the workers would shorten the gaps that a renewal record counts. */
    private void checkDeadlinesOfSilentClients() {
        finishWorkload();
        scheduler.printTrace("PHASE deadlines");
        new DeadlineWorkload(cluster, faults, workload.getGroupId(Workload.FINAL_NAMESPACE), random.split())
                .runRounds();
    }

    private void finishWorkload() {
        workload.startFinalReads();
        awaitProgress("final reads", workload::listMissingReads);
        checkHistory();
    }

    /** With f+1 disks of a group wiped, no read of it may succeed unless a reconfiguration had already saved it. */
    private void checkRefusalAfterExcessLoss() {
        scheduler.printTrace("PHASE more than f losses");
        String namespace = Randomness.drawElement(random, workload.getNamespaces());
        long groupId = workload.getGroupId(namespace);
        Configuration configuration = cluster.getMonitor().getLatestConfiguration(groupId);
        faults.wipeNodes(Randomness.drawElements(random, configuration.members(), configuration.getQuorumSize()));
        // A surviving primary answers correctly until its lease ends, because no other can commit before that.
        scheduler.runFor(workload.getMaxReadLeaseNanos());
        workload.startFinalReads();
        scheduler.runFor(8 * Scheduler.SECOND);
        if (cluster.getMonitor().getLatestConfiguration(groupId).equals(configuration)) {
            scheduler.incrementCounter("check.refusal_after_excess_loss");
            if (!workload.areAllReadsMissing(namespace)) {
                throw new AssertionError(namespace + " answered a read after more than f losses"
                        + cluster.getMonitor().describeReplicas());
            }
        }
    }

    private void awaitProgress(String phase, Supplier<List<String>> listMissing) {
        awaitProgress(phase, listMissing, PROGRESS_TIMEOUT_NANOS);
    }

    private void awaitProgress(String phase, Supplier<List<String>> listMissing, long timeoutNanos) {
        scheduler.printTrace("PHASE " + phase);
        if (!scheduler.runUntil(() -> listMissing.get().isEmpty(), timeoutNanos)) {
            // A safety violation is the more useful report.
            checkHistory();
            throw new AssertionError("no progress in phase '" + phase + "'; missing: " + listMissing.get()
                    + cluster.getMonitor().describeReplicas());
        }
    }

    private void checkHistory() {
        CheckResult result = HistoryChecker.checkHistory(workload.createHistory());
        if (!result.isValid()) {
            throw new AssertionError("invalid history: " + result);
        }
    }
}
