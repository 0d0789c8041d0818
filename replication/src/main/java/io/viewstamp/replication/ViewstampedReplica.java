package io.viewstamp.replication;

import io.viewstamp.replication.Metadata.Mode;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Replica}: its start modes, and the entry points that drive the current role. */
public final class ViewstampedReplica implements Replica {
    private final ReplicaHost host;
    private final ReplicaContext context;
    private final ReplicaState state;
    private final Metadata metadata;
    private final Transitions transitions;
    private final StateSource stateSource;
    private final MessageDispatcher dispatcher;
    private long checkpointMillis;
    /** The result of {@link #isIdle} after the last tick. */
    private boolean wasIdle;

    private long notifiedEpoch;
    private long notifiedView;
    private boolean notifiedEpochStart;
    private ReplicaStatus notifiedStatus = ReplicaStatus.RECOVERING;

    /** Null unless this member recovers only because its disk was unverified at the restart. */
    private @Nullable StoredMember unverifiedMember;

    private record StoredMember(long epoch, long incarnation) {}

    private ViewstampedReplica(ReplicaHost host, Metadata metadata) {
        this.host = host;
        this.metadata = metadata;
        context = new ReplicaContext(host, metadata);
        state = context.state;
        transitions = context.transitions;
        stateSource = context.stateSource;
        dispatcher = new MessageDispatcher(context, stateSource);
    }

    /** Starts a member of a new group. The caller guarantees that this node has never run a replica of it. */
    public static Replica startInitial(ReplicaHost host, Configuration configuration) {
        if (configuration.epoch() != 0 || !configuration.members().contains(host.getNodeName())) {
            throw new IllegalArgumentException(host.getNodeName() + " is no initial member of " + configuration);
        }
        return new ViewstampedReplica(host, new Metadata(configuration, Mode.MEMBER)).startEmpty();
    }

    /** Starts an empty learner, or a recovering replica if {@code configuration} already includes this node. */
    public static Replica startLearner(ReplicaHost host, Configuration configuration) {
        if (configuration.members().contains(host.getNodeName())) {
            return startRecovering(host, configuration);
        }
        var metadata = new Metadata(configuration, Mode.LEARNER);
        metadata.learnerIncarnation = Learner.createIncarnation(host.getRandom());
        return new ViewstampedReplica(host, metadata).startEmpty();
    }

    /** Starts a member that has lost its state, or a tombstone if {@code configuration} excludes this node. */
    public static Replica startRecovering(ReplicaHost host, Configuration configuration) {
        boolean member = configuration.members().contains(host.getNodeName());
        var metadata = new Metadata(configuration, member ? Mode.RECOVERING : Mode.RETIRED);
        metadata.stateLost = true;
        var replica = new ViewstampedReplica(host, metadata);
        replica.context.incarnationForgotten = true;
        replica.context.abandonedIncarnations.markPossible();
        return replica.startEmpty();
    }

    /** Restarts a replica from disk and executes its committed log. It recovers unless the disk is current. */
    public static Replica restart(ReplicaHost host, StoredReplica stored) {
        var replica = new ViewstampedReplica(host, Metadata.decode(stored.metadata()));
        replica.state.load(stored);
        replica.context.abandonedIncarnations.markPossible();
        if (stored.condition() == StoredReplica.Condition.UNVERIFIED && replica.metadata.mode == Mode.MEMBER) {
            replica.unverifiedMember = replica.describeMember();
        }
        if (stored.condition() != StoredReplica.Condition.CURRENT) {
            replica.markRecoveryRequired(stored.condition());
        } else {
            replica.context.incarnationConfirmed = false;
            if (replica.metadata.mode == Mode.MEMBER) {
                host.onEvent(ProtocolEvent.RESUMED_FROM_DISK);
            }
        }
        return replica.start(false);
    }

    private StoredMember describeMember() {
        return new StoredMember(
                metadata.configuration.epoch(),
                metadata.incarnations[context.getMembers().indexOf(context.self)]);
    }

    /** Until it chooses an incarnation, a recovery keeps the log and only promises views, so the member has forgotten nothing. */
    @Override
    public void onDiskVerified() {
        if (metadata.mode == Mode.RECOVERING
                && !context.incarnationChosen
                && describeMember().equals(unverifiedMember)) {
            metadata.mode = Mode.MEMBER;
            context.incarnationChosen = true;
            context.incarnationConfirmed = false;
            state.persist();
            host.onEvent(ProtocolEvent.RESUMED_FROM_DISK);
            transitions.resume(false);
            finishStep();
        }
        unverifiedMember = null;
    }

    private void markRecoveryRequired(StoredReplica.Condition condition) {
        if (condition != StoredReplica.Condition.UNVERIFIED) {
            context.markStateLost();
        }
        switch (metadata.mode) {
            case MEMBER, RECOVERING -> metadata.mode = Mode.RECOVERING;
            case LEARNER ->
                metadata.learnerIncarnation = Learner.renewIncarnation(metadata.learnerIncarnation, host.getRandom());
            case RETIRING, RETIRED -> {}
        }
        if (condition == StoredReplica.Condition.CORRUPT) {
            // Without its log, the last normal view would let this replica win a view change.
            metadata.lastNormalView = 0;
            state.requestRewrite();
        }
        state.persist();
    }

    private Replica startEmpty() {
        state.requestRewrite();
        state.persist();
        return start(true);
    }

    private Replica start(boolean firstEntry) {
        transitions.resume(firstEntry);
        enterExecutedEpoch();
        state.writeChanges();
        recordStatus();
        return this;
    }

    @Override
    public void onMessage(String sender, Envelope envelope) {
        dispatcher.dispatch(sender, envelope);
        finishStep();
    }

    @Override
    public void onDurable(long writeSequence) {
        state.onDurable(writeSequence);
        context.sendHeldMessages();
        transitions.getRole().onDurable();
        finishStep();
        if (state.isMetadataDurable() && dispatcher.pollSuperseded()) {
            host.onSuperseded();
        }
    }

    @Override
    public void tick() {
        advanceClocks();
        CheckpointDownload download = context.download;
        if (download != null) {
            boolean failed = !download.tick();
            if (failed) {
                host.onEvent(ProtocolEvent.CHECKPOINT_DOWNLOAD_FAILED);
            }
            if (failed || !tryUseDownload(download)) {
                context.discardDownload();
            }
        }
        transitions.getRole().tick();
        if (!isServing()) {
            context.readBarriers.checkTimeout(
                    transitions.getRole() instanceof Backup backup && backup.isPrimaryAnswering());
        }
        context.readBarriers.setCutOff(!isServing() && !context.isQuorumReachable());
        context.lossDeclarations.probeMembers();
        stateSource.releaseExpiredPins();
        state.releaseCommittedEntries();
        trimLog();
        finishStep();
        wasIdle = isIdle();
    }

    @Override
    public boolean isIdle() {
        return transitions.getRole().isIdle()
                && state.isMetadataDurable()
                && context.download == null
                && context.readBarriers.isEmpty()
                && !context.health.hasRecoveringMember()
                && metadata.declaredLost.isEmpty()
                && !stateSource.hasPins()
                && state.log.getBaseOpNumber() == state.getCheckpointOpNumber();
    }

    /** Returns false once {@code download} is obsolete, or installed as a requested one. A transfer installs any other. */
    private boolean tryUseDownload(CheckpointDownload download) {
        if (download.opNumber > state.getCommitNumber()) {
            return true;
        }
        if (!download.isRequested || download.opNumber <= state.getCheckpointOpNumber() || isServing()) {
            return false;
        }
        if (download.isLoaded()) {
            download.installBeforeLog();
        }
        return !download.isLoaded();
    }

    private boolean isServing() {
        return transitions.getRole() instanceof Primary primary && primary.isServing();
    }

    private void advanceClocks() {
        long nanoTime = host.getNanoTime();
        context.readClock.advance(nanoTime, wasIdle);
        if (state.isMetadataDurable() || isServing()) {
            context.clock.advance(nanoTime, wasIdle);
        } else {
            context.clock.skipTo(nanoTime);
        }
    }

    private void trimLog() {
        long baseOpNumber = state.log.getBaseOpNumber();
        if (baseOpNumber == state.getCheckpointOpNumber()) {
            return;
        }
        long maxRetainedBytes = host.getMaxRetainedLogBytes();
        boolean retained = getLogBytes() - getLogBytesSinceCheckpoint() <= maxRetainedBytes;
        if (retained && context.clock.getMillisSince(checkpointMillis) < Timeouts.LOG_TRIM_DELAY_MILLIS) {
            return;
        }

        long opNumber = Math.min(state.getCheckpointOpNumber(), stateSource.getPinnedOpNumber());
        if (retained && transitions.getRole() instanceof Primary primary) {
            opNumber = Math.min(opNumber, primary.getRetainedOpNumber());
        }
        if (opNumber > baseOpNumber) {
            state.log.dropThrough(opNumber);
        }
    }

    @Override
    public void flush() {
        // The host requests a flush when it has loaded its state, and with it the duration of the read lease.
        if (transitions.getRole() instanceof Primary primary && primary.resumePostponedCommit()) {
            finishStep();
        }
        context.readBarriers.flush(transitions.getRole());
        // Prepares leave before this replica's own write is durable, so the two overlap.
        transitions.getRole().flush();
        state.writeChanges();
    }

    @Override
    public void onReachabilityChanged() {
        transitions.getRole().tick();
        finishStep();
    }

    @Override
    public void onPeerConnected(String node) {
        if (context.getMembers().contains(node)) {
            transitions.getRole().onPeerConnected(node);
        }
    }

    @Override
    public void probePrimary() {
        if (transitions.getRole() instanceof Backup backup) {
            backup.pingPrimary();
        }
    }

    @Override
    public boolean isAcceptingCommands() {
        return transitions.getRole() instanceof Primary primary && primary.isAcceptingCommands();
    }

    @Override
    public ReceiveWindow getWriteWindow() {
        return transitions.getRole() instanceof Primary primary
                ? primary.getWriteWindow().computeWindow()
                : ReceiveWindow.OPEN;
    }

    @Override
    public String getLimitingMember() {
        return transitions.getRole() instanceof Primary primary
                ? primary.getWriteWindow().getLimitingMember()
                : context.self;
    }

    @Override
    public long submit(byte[] command) {
        if (!LogEntries.isCommand(command)) {
            throw new IllegalArgumentException("a command must not be empty or start with a zero byte");
        }
        if (!(transitions.getRole() instanceof Primary primary && primary.canAppend())) {
            return REJECTED;
        }
        state.append(command);
        primary.getWriteWindow().onAppended(command.length);
        return state.getOpNumber();
    }

    @Override
    public void confirmPrimary(Runnable action) {
        if (transitions.getRole() instanceof Primary primary) {
            primary.confirmView(action);
        }
    }

    @Override
    public void confirmNote(byte[] note, Runnable action) {
        if (transitions.getRole() instanceof Primary primary) {
            primary.confirmNote(note, action);
        }
    }

    @Override
    public void collectNoteSummaries(Consumer<List<byte[]>> consumer) {
        if (transitions.getRole() instanceof Primary primary) {
            primary.collectNoteSummaries(consumer);
        }
    }

    @Override
    public void awaitCurrentState(Runnable action) {
        context.readBarriers.add(action);
    }

    @Override
    public boolean holdsReadLease() {
        return transitions.getRole() instanceof Primary primary && primary.holdsReadLease();
    }

    @Override
    public boolean tryUseReadLease() {
        return transitions.getRole().tryUseReadLease();
    }

    @Override
    public @Nullable BackupView findBackupView() {
        return transitions.getRole() instanceof Backup && state.isMetadataDurable()
                ? new BackupView(metadata.configuration.epoch(), metadata.view, context.getIncarnation())
                : null;
    }

    @Override
    public boolean formsQuorumWith(String node, BackupView view) {
        int index = context.getMembers().indexOf(node);
        return isServing()
                && context.getQuorumSize() == 2
                && index >= 0
                && view.equals(
                        new BackupView(metadata.configuration.epoch(), metadata.view, metadata.incarnations[index]));
    }

    @Override
    public void discardReads() {
        context.readBarriers.discardReads();
    }

    @Override
    public void onCheckpointWritten(long opNumber) {
        if (opNumber > state.getCheckpointOpNumber() && opNumber <= state.getCommitNumber()) {
            // With checkpoints in quick succession, the delay must not postpone trimming forever.
            if (state.log.getBaseOpNumber() == state.getCheckpointOpNumber()) {
                checkpointMillis = context.clock.getMillis();
            }
            state.adoptCheckpoint(opNumber);
            state.writeChanges();
        }
    }

    @Override
    public void requestCheckpoint() {
        if (context.download == null && !context.isPrimary(context.self)) {
            context.checkpointRequestId = host.getRandom().nextLong();
            context.send(
                    context.getPrimary(),
                    new Message.GetState(context.checkpointRequestId, Message.GetState.STORED_CHECKPOINT, true));
        }
    }

    @Override
    public void rewriteStorage() {
        state.requestRewrite();
        state.writeChanges();
    }

    @Override
    public long getCheckpointOpNumber() {
        return state.getCheckpointOpNumber();
    }

    @Override
    public long getLogBytesSinceCheckpoint() {
        return state.log.getBytesAfter(state.getCheckpointOpNumber());
    }

    @Override
    public long getLogBytes() {
        return state.log.getBytesAfter(state.log.getBaseOpNumber());
    }

    @Override
    public long getUncommittedLogBytes() {
        return state.log.getBytesAfter(state.getCommitNumber());
    }

    @Override
    public long getCommitNumber() {
        return state.getCommitNumber();
    }

    @Override
    public byte @Nullable [] findCommand(long opNumber) {
        byte[] entry = state.log.getEntry(opNumber);
        return LogEntries.isCommand(entry) ? entry : null;
    }

    @Override
    public byte @Nullable [] findEntry(long opNumber) {
        return opNumber > state.log.getBaseOpNumber() && opNumber <= state.getOpNumber()
                ? state.log.getEntry(opNumber)
                : null;
    }

    @Override
    public NavigableMap<Long, byte[]> getUncommittedCommands() {
        var commands = new TreeMap<Long, byte[]>();
        for (long opNumber = state.getCommitNumber() + 1; opNumber <= state.getOpNumber(); opNumber++) {
            byte[] command = findCommand(opNumber);
            if (command != null) {
                commands.put(opNumber, command);
            }
        }
        return commands;
    }

    @Override
    public Configuration getConfiguration() {
        return metadata.configuration;
    }

    @Override
    public void onConfigurationAnnounced(Configuration configuration) {
        if (configuration.epoch() > metadata.configuration.epoch()) {
            transitions.enterEpoch(configuration);
            finishStep();
        }
    }

    @Override
    public boolean requestReconfiguration(long expectedEpoch, List<String> members) {
        if (expectedEpoch == metadata.configuration.epoch()
                && transitions.getRole() instanceof Primary primary
                && primary.isServing()) {
            primary.requestReconfiguration(members);
            return true;
        }
        return false;
    }

    @Override
    public boolean transferPrimary(String node) {
        boolean started = transitions.getRole() instanceof Primary primary && primary.transferTo(node);
        finishStep();
        return started;
    }

    @Override
    public void declareLost(long epoch, String node) {
        if (epoch == metadata.configuration.epoch() && context.getOtherMembers().contains(node)) {
            context.lossDeclarations.declareLost(node);
        }
    }

    @Override
    public ReplicaReport getReport() {
        Primary primary = transitions.getRole() instanceof Primary role ? role : null;
        return new ReplicaReport(
                metadata.configuration,
                transitions.getStatus(),
                metadata.view,
                metadata.lastNormalView,
                context.getPrimary(),
                primary != null && primary.isServing(),
                state.getOpNumber(),
                state.getCommitNumber(),
                metadata.mode == Mode.RECOVERING && metadata.stateLost,
                metadata.declaredLost,
                primary == null ? List.of() : primary.listSuccessors());
    }

    @Override
    public void close() {
        stateSource.close();
        context.discardDownload();
    }

    /** Runs after the role's own code has returned, because an executed reconfiguration replaces the role. */
    private void finishStep() {
        enterExecutedEpoch();
        if (recordStatus()) {
            host.onStatusChanged();
        }
    }

    private void enterExecutedEpoch() {
        Configuration next = state.getExecutedConfiguration();
        if (next != null) {
            transitions.enterEpoch(next);
        }
    }

    private boolean recordStatus() {
        long epoch = metadata.configuration.epoch();
        ReplicaStatus status = transitions.getStatus();
        boolean changed = epoch != notifiedEpoch
                || metadata.view != notifiedView
                || status != notifiedStatus
                || state.hasEpochStart() != notifiedEpochStart;
        notifiedEpochStart = state.hasEpochStart();
        notifiedEpoch = epoch;
        notifiedView = metadata.view;
        notifiedStatus = status;
        return changed;
    }
}
