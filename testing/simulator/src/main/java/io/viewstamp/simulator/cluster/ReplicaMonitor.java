package io.viewstamp.simulator.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.FeatureGate;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Request;
import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.replication.Replica;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.simulator.disk.InjectedIoException;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import io.viewstamp.statemachine.format.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Observes every replica, and checks after each step that the members of a group agree. */
public final class ReplicaMonitor {
    /** {@code CheckpointStore} syncs no incomplete file below this size. */
    private static final int MIN_INCOMPLETE_CHECKPOINT_BYTES = 4 << 20;

    /** Stands for an entry that the protocol itself appends, such as the first one of a view. */
    static final byte[] NO_COMMAND = new byte[0];

    /** The longest time without faults from one member's acknowledgement of an entry until another's arrives. */
    private static final long MAX_ACKNOWLEDGEMENT_DELAY_NANOS = 100 * Scheduler.MILLISECOND;

    private final Scheduler scheduler;
    private final ToIntFunction<String> nodeLevels;
    private final Map<Long, Group> groups = new TreeMap<>();
    private final Map<String, byte[]> checkpointsByPosition = new HashMap<>();
    private final LossBudget lossBudget = new LossBudget();
    private final ShutdownInvariant shutdowns = new ShutdownInvariant();
    private final Map<String, Long> lastingFaultStartNanosByNode = new HashMap<>();
    private final Set<String> fullDiskNodes = new TreeSet<>();
    private final Set<String> nodesAllowedToExit = new TreeSet<>();
    private Consumer<String> onTransition = _ -> {};
    private int processCount;

    private Consumer<String> onCommit = _ -> {};
    private BiConsumer<String, ReplicaReport> onReport = (_, _) -> {};

    private static final class Group {
        final Map<Long, byte[]> commandsByOpNumber = new HashMap<>();
        final TreeMap<Long, Configuration> configurationsByEpoch = new TreeMap<>();
        final Map<String, ReplicaReport> reportsByNode = new TreeMap<>();
        final Set<String> supersededNodes = new TreeSet<>();
        /** The nodes that resumed from an old copy. They count as losses, although normal, until they recover. */
        final Set<String> obsoleteNodes = new TreeSet<>();

        /** Those of them whose later run had recovered this group, so that they must recover again. */
        final Set<String> unrecoveredCopyNodes = new TreeSet<>();

        long lastProposalNanos;

        @Nullable
        DecisionInvariant decisions;

        final ProtocolInvariants invariants = new ProtocolInvariants();
        final ReadLeaseInvariant readLeases = new ReadLeaseInvariant();
        final LogPrefixInvariant logPrefix = new LogPrefixInvariant(commandsByOpNumber);
    }

    ReplicaMonitor(Scheduler scheduler, ToIntFunction<String> nodeLevels) {
        this.nodeLevels = nodeLevels;
        this.scheduler = scheduler;
    }

    ShutdownInvariant getShutdowns() {
        return shutdowns;
    }

    /** A node that returns after it was declared lost may exit once. No other fault may end a process. */
    void allowOneExit(String node) {
        nodesAllowedToExit.add(node);
    }

    public void forbidExits() {
        nodesAllowedToExit.clear();
    }

    void checkExit(String node, String message) {
        if (!message.contains("another process has recovered group") || !nodesAllowedToExit.remove(node)) {
            reportViolation(node + " exited: " + message);
        }
    }

    LossBudget getLossBudget() {
        return lossBudget;
    }

    /**
     * Sets the listeners that receive a node's name.
     *
     * @param transitionListener called after each protocol event and status change
     * @param commitListener called when the node is the first to execute a command
     */
    void setListeners(Consumer<String> transitionListener, Consumer<String> commitListener) {
        onTransition = transitionListener;
        onCommit = commitListener;
    }

    /** Sets the listener that receives a node's name and the report of a replica that has changed on it. */
    void setReportListener(BiConsumer<String, ReplicaReport> listener) {
        onReport = listener;
    }

    /** Checks the shard decisions of a group that has started with an empty state. */
    public void checkDecisions(long groupId) {
        Group group = getGroup(groupId);
        group.decisions = new DecisionInvariant(scheduler);
        new TreeMap<>(group.commandsByOpNumber).forEach(group.decisions::checkCommand);
    }

    public Configuration getLatestConfiguration(long groupId) {
        return getGroup(groupId).configurationsByEpoch.lastEntry().getValue();
    }

    /** Returns true if the group keeps a majority without {@code nodes}, also once its learners have joined. */
    boolean hasMajorityWithout(long groupId, List<String> nodes) {
        Configuration latest = getLatestConfiguration(groupId);
        long affectedCount = nodes.stream()
                .filter(node -> {
                    ReplicaReport report = getGroup(groupId).reportsByNode.get(node);
                    return latest.members().contains(node)
                            || (report != null && report.status() == ReplicaStatus.LEARNER);
                })
                .count();
        return affectedCount < latest.getQuorumSize();
    }

    /** A node with a full disk works, and syncs entries, until it has to extend a file. Its fault starts then. */
    void onLastingFault(String node, FaultInjector.Fault fault) {
        if (fault == FaultInjector.Fault.DISK_FULL) {
            fullDiskNodes.add(node);
        } else {
            lastingFaultStartNanosByNode.put(node, scheduler.getNowNanos());
        }
    }

    /** Returns true if the group's majority has lasting faults, of which one was too late to prevent its proposal. */
    public boolean wasReconfiguredToFaultyMajority(long groupId) {
        Configuration latest = getLatestConfiguration(groupId);
        LongSummaryStatistics faultStarts = latest.members().stream()
                .filter(lastingFaultStartNanosByNode::containsKey)
                .mapToLong(lastingFaultStartNanosByNode::get)
                .summaryStatistics();
        return faultStarts.getCount() >= latest.getQuorumSize()
                && getGroup(groupId).lastProposalNanos <= faultStarts.getMax() + MAX_ACKNOWLEDGEMENT_DELAY_NANOS;
    }

    /** Describes the members of the group's latest epoch that are not normal in it; empty if there is none. */
    public List<String> listUnrecoveredMembers(long groupId) {
        Group group = getGroup(groupId);
        Configuration latest = getLatestConfiguration(groupId);
        List<String> descriptions = new ArrayList<>();
        for (String member : latest.members()) {
            ReplicaReport report = group.reportsByNode.get(member);
            if (report == null
                    || report.status() != ReplicaStatus.NORMAL
                    || group.unrecoveredCopyNodes.contains(member)
                    || report.configuration().epoch() != latest.epoch()) {
                descriptions.add("group " + groupId + " epoch " + latest.epoch() + " on " + member + ": "
                        + (report == null ? "no replica" : describeReport(report)));
            }
        }
        return descriptions;
    }

    /** Returns the last report of the group's replica on {@code node}, or null. */
    public @Nullable ReplicaReport findReport(long groupId, String node) {
        return getGroup(groupId).reportsByNode.get(node);
    }

    public List<String> listServingNodes(long groupId) {
        return getGroup(groupId).reportsByNode.values().stream()
                .filter(ReplicaReport::serving)
                .map(ReplicaReport::primary)
                .toList();
    }

    /** Returns the last report of every replica, one per line. */
    public String describeReplicas() {
        StringBuilder text = new StringBuilder();
        groups.forEach((groupId, group) -> group.reportsByNode.forEach((node, report) ->
                text.append("\n  group %d on %s: %s".formatted(groupId, node, describeReport(report)))));
        return text.toString();
    }

    private static String describeReport(ReplicaReport report) {
        return "%s epoch=%d view=%d lastNormalView=%d members=%s opNumber=%d commitNumber=%d%s%s"
                .formatted(
                        report.status(),
                        report.configuration().epoch(),
                        report.view(),
                        report.lastNormalView(),
                        report.configuration().members(),
                        report.opNumber(),
                        report.commitNumber(),
                        report.serving() ? " serving" : "",
                        report.stateLost() ? " stateLost" : "");
    }

    void onNodeStopped(String node) {
        shutdowns.onRunEnded(node);
        for (Group group : groups.values()) {
            group.reportsByNode.remove(node);
            group.readLeases.removeReplica(node);
            if (group.supersededNodes.remove(node)) {
                group.invariants.forgetRecovery(node);
            }
        }
    }

    /** Fails the run unless the disk injected {@code failure}. */
    void checkInjectedFailure(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof InjectedIoException) {
                return;
            }
        }
        scheduler.reportFailure(failure);
    }

    private Group getGroup(long groupId) {
        return groups.computeIfAbsent(groupId, _ -> new Group());
    }

    private static int getRequiredLevel(byte[] command) {
        if (command.length == 0) {
            return FeatureLevel.INITIAL;
        }
        try {
            LogEntry entry = LogEntry.parser().parseFrom(command, 1, command.length - 1);
            return Math.max(
                    entry.getFeatureLevel(),
                    FeatureGate.getRequiredLevel(Request.newBuilder().setWrite(entry.getWrite())));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError("a committed command is malformed", e);
        }
    }

    private void checkCommand(String node, long groupId, long opNumber, byte[] command) {
        int nodeLevel = nodeLevels.applyAsInt(node);
        if (nodeLevel < FeatureLevel.CURRENT && getRequiredLevel(command) > nodeLevel) {
            reportViolation(node + " has feature level " + nodeLevel
                    + ", and executed an entry of a higher one in group " + groupId);
        }
        byte[] expected = getGroup(groupId).commandsByOpNumber.putIfAbsent(opNumber, command);
        if (expected == null) {
            String holder = getGroup(groupId).readLeases.findStaleHolder(opNumber);
            if (holder != null) {
                reportViolation(node + " executed opNumber=" + opNumber + " of group " + groupId
                        + " during the read lease of " + holder);
            }
            DecisionInvariant decisions = getGroup(groupId).decisions;
            if (decisions != null) {
                decisions.checkCommand(opNumber, command);
            }
            onCommit.accept(node);
        } else if (!Arrays.equals(expected, command)) {
            reportViolation(node + " executed a different command at opNumber=" + opNumber + " of group " + groupId);
        }
    }

    /**
     * The state machine is deterministic, so checkpoints of one group and op-number are identical. A large file is also synced
     * while it is incomplete, so one content may be a prefix of the other.
     */
    void checkCheckpoint(String fileName, byte[] content) {
        String position = fileName.substring(0, fileName.lastIndexOf('-'));
        byte[] expected = checkpointsByPosition.putIfAbsent(position, content);
        if (expected != null) {
            scheduler.incrementCounter("node.checkpoints_compared");
            int offset = Arrays.mismatch(expected, content);
            boolean isIncomplete =
                    offset == Math.min(expected.length, content.length) && offset >= MIN_INCOMPLETE_CHECKPOINT_BYTES;
            if (isIncomplete && offset == expected.length) {
                checkpointsByPosition.put(position, content);
            } else if (!isIncomplete && offset >= 0) {
                reportViolation("two replicas differ at byte " + offset + " of " + position);
            }
        }
    }

    private void checkReport(String node, long groupId, ReplicaReport report) {
        Group group = getGroup(groupId);
        String violation = group.invariants.findViolation(node, group.reportsByNode.put(node, report), report);
        if (violation != null) {
            reportViolation(node, groupId, violation, report);
        }
        Configuration configuration = report.configuration();
        Configuration expected = group.configurationsByEpoch.putIfAbsent(configuration.epoch(), configuration);
        if (expected != null && !expected.members().equals(configuration.members())) {
            reportViolation("group " + groupId + " has two configurations: " + expected + " and " + configuration);
        }
        if (report.serving()
                && !(report.status() == ReplicaStatus.NORMAL && report.primary().equals(node))) {
            reportViolation(node + " serves group " + groupId + " but is no normal primary: " + report);
        }
        if (report.status() == ReplicaStatus.RECOVERING
                || !configuration.members().contains(node)) {
            group.unrecoveredCopyNodes.remove(node);
        }
        if (report.status() != ReplicaStatus.NORMAL || !group.obsoleteNodes.contains(node)) {
            lossBudget.onReplicaChanged(node, groupId, report);
        }
    }

    private void checkResumption(String node, long groupId) {
        ShutdownInvariant.Resumption resumption = shutdowns.recordResumption(node);
        scheduler.incrementCounter("resumption." + resumption);
        ReplicaReport report = findReport(groupId, node);
        if (report != null && report.status() == ReplicaStatus.RECOVERING) {
            scheduler.incrementCounter("resumption.after_late_confirmation");
            getGroup(groupId).invariants.forgetRecovery(node);
        }
        if (resumption == ShutdownInvariant.Resumption.REPEATED) {
            reportViolation(
                    node + " resumed group " + groupId + " from a shutdown from which an earlier process had resumed");
        } else if (resumption == ShutdownInvariant.Resumption.UNCONFIRMED) {
            reportViolation(node + " resumed group " + groupId + " from an old copy that no witnesses had confirmed");
        } else if (resumption == ShutdownInvariant.Resumption.AFTER_UNWITNESSED_RUN) {
            if (shutdowns.isStartingSuperseded(node, groupId)) {
                getGroup(groupId).unrecoveredCopyNodes.add(node);
            }
            getGroup(groupId).obsoleteNodes.add(node);
            getGroup(groupId).invariants.forgetRecovery(node);
        }
    }

    private void reportViolation(String node, long groupId, String violation, ReplicaReport report) {
        reportViolation(node + " in group " + groupId + " " + violation + ": " + describeReport(report));
    }

    private void reportViolation(String message) {
        scheduler.reportFailure(new AssertionError(message));
    }

    NodeObserver createObserver(SimulatedProcess process) {
        String node = process.getHost();
        Map<Long, Long> lastOpNumbersByGroup = new HashMap<>();
        // A verified group gets every tick, which would hide a clock that stands still while the group sleeps.
        boolean verifiesSleep = ++processCount % 2 == 0;
        return new NodeObserver() {
            @Override
            public boolean shouldVerifySleepingGroups() {
                return verifiesSleep;
            }

            @Override
            public void onCommandExecuted(long groupId, long opNumber, byte[] command) {
                long previous = lastOpNumbersByGroup.getOrDefault(groupId, opNumber);
                for (long skipped = previous + 1; skipped < opNumber; skipped++) {
                    checkCommand(node, groupId, skipped, NO_COMMAND);
                }
                lastOpNumbersByGroup.put(groupId, opNumber);
                checkCommand(node, groupId, opNumber, command);
            }

            @Override
            public void onProtocolEvent(long groupId, ProtocolEvent event) {
                scheduler.incrementCounter("protocol." + event);
                switch (event) {
                    case CHECKPOINT_INSTALLED -> lastOpNumbersByGroup.remove(groupId);
                    case RECONFIGURATION_PROPOSED -> {
                        lossBudget.onReconfigurationProposed(groupId);
                        getGroup(groupId).lastProposalNanos = scheduler.getNowNanos();
                    }
                    case INCARNATION_SUPERSEDED ->
                        getGroup(groupId).supersededNodes.add(node);
                    case RESUMED_FROM_DISK -> checkResumption(node, groupId);
                    case RECOVERY_COMPLETED -> {
                        getGroup(groupId).obsoleteNodes.remove(node);
                        shutdowns.onRecovered(node, groupId);
                    }
                    default -> {}
                }
                if (scheduler.isTracing()) {
                    scheduler.printTrace("group " + groupId + " " + event);
                }
                onTransition.accept(node);
            }

            @Override
            public void onReplicaChanged(long groupId, ReplicaReport report) {
                if (scheduler.isTracing()) {
                    scheduler.printTrace("group " + groupId + " " + describeReport(report));
                }
                checkReport(node, groupId, report);
                onReport.accept(node, report);
                onTransition.accept(node);
            }

            @Override
            public void onReplicaOutput(long groupId, Replica replica) {
                getGroup(groupId).readLeases.setReplica(node, replica);
                String violation = getGroup(groupId).logPrefix.findViolation(node, replica);
                if (violation != null) {
                    reportViolation(node, groupId, violation, replica.getReport());
                }
            }

            @Override
            public void onStartViewCreated(long groupId, Replica primary) {
                getGroup(groupId).logPrefix.recordPrimaryLog(primary);
            }

            @Override
            public void onReplicaFailed(long groupId, Throwable cause) {
                onInternalError(cause);
            }

            @Override
            public void onInternalError(Throwable cause) {
                // A simulated crash unwinds through the node's own handlers.
                if (process.isAlive()) {
                    scheduler.reportFailure(cause);
                }
            }

            @Override
            public void onOpened() {
                shutdowns.onOpened(node);
            }

            @Override
            public void onPeerRunConnected(String peer, long runId) {
                shutdowns.onRunConnected(node, peer, runId);
            }

            @Override
            public void onDepositAccepted(String peer, long runId) {
                shutdowns.onDepositAccepted(node, peer, runId);
            }

            @Override
            public void onClaimAccepted(String peer, long runId) {
                if (!shutdowns.mayConfirm(node, peer, runId)) {
                    reportViolation(node + " confirmed a shutdown of " + peer + " although it had seen a later run");
                }
            }

            @Override
            public void onShutdownConfirmed() {
                shutdowns.onConfirmed(node);
            }

            @Override
            public void onStorageFailed(Throwable cause) {
                if (process.isAlive()) {
                    scheduler.incrementCounter("node.storage_failed");
                    checkInjectedFailure(cause);
                    if (fullDiskNodes.remove(node)) {
                        lastingFaultStartNanosByNode.put(node, scheduler.getNowNanos());
                    }
                    onNodeStopped(node);
                }
            }
        };
    }
}
