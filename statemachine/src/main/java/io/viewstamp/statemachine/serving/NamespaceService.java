package io.viewstamp.statemachine.serving;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ShardStatistics;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.UncommittedChanges;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.LaggingBackups;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.Snapshot;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.GetBatch;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.codec.LogEntries;
import io.viewstamp.statemachine.commands.LogExecutor;
import io.viewstamp.statemachine.elections.Hold;
import io.viewstamp.statemachine.format.HoldLimit;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.keys.KeyDifferences;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyTree;
import io.viewstamp.statemachine.keys.ListedRevisions;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.log.ApplyQueue;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.RenewalRecord;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.snapshot.NamespaceSnapshot;
import io.viewstamp.statemachine.snapshot.SnapshotMeter;
import io.viewstamp.statemachine.snapshot.SnapshotSize;
import io.viewstamp.statemachine.work.WorkBudget;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A namespace: the replicated {@link NamespaceState} and, while this replica serves, a {@link WriteProcessor}. */
public final class NamespaceService implements GroupService {
    private static final long LIST_EXPIRY_INTERVAL_MILLIS = 1000;

    private final ServiceContext context;
    private final NamespaceOptions options;
    private final NamespaceState state;
    private final LogExecutor executor;
    private final HistoryPins pins;
    private final ApplyQueue applyQueue;
    private final RenewalRecord renewalRecord;
    private final LaggingBackups laggingBackups = new LaggingBackups();
    private @Nullable LogEntry suspendedEntry;
    private int servingStopCount;
    private long processedRecordCount;

    /** Null while not serving, and until the entries of earlier views are applied. */
    private @Nullable WriteProcessor primary;

    /** Null until the first read. */
    private @Nullable Reads reads;

    private NamespaceService(ServiceContext context, NamespaceOptions options, NamespaceState state) {
        this.context = context;
        this.options = options;
        this.state = state;
        this.executor = new LogExecutor(state);
        this.pins = new HistoryPins(context, options);
        this.applyQueue = new ApplyQueue(context);
        this.renewalRecord = new RenewalRecord(context, state.sessions, state);
        state.keys.listedRevisions.setReaders(new ListedRevisions.Readers() {
            @Override
            public NavigableSet<Long> getListedRevisions() {
                return pins.getListedRevisions();
            }

            @Override
            public Set<Long> getContinuedRevisions() {
                return pins.getContinuedLists().getRevisions();
            }

            @Override
            public long getMaxBytes() {
                return context.getHistoryLimits().pinnedBytes();
            }
        });
    }

    /** Returns an empty namespace, which serves clients after an {@code activate} command. */
    public static NamespaceService create(ServiceContext context) {
        return create(context, NamespaceOptions.DEFAULT);
    }

    public static NamespaceService create(ServiceContext context, NamespaceOptions options) {
        return new NamespaceService(context, options, new NamespaceState());
    }

    /**
     * Reads the output of {@link Snapshot#writeTo}. May run on any thread, and does not call {@code context}.
     *
     * @throws IOException if {@code input} is truncated or has an unknown format version
     */
    public static NamespaceService restore(ServiceContext context, InputStream input) throws IOException {
        return restore(context, input, NamespaceOptions.DEFAULT);
    }

    public static NamespaceService restore(ServiceContext context, InputStream input, NamespaceOptions options)
            throws IOException {
        return restore(context, input, options, _ -> true);
    }

    /**
     * Reads a snapshot, and passes the growing heap estimate of its state to {@code hasCapacity}. Throws an
     * IOException if that returns false.
     */
    public static NamespaceService restore(
            ServiceContext context, InputStream input, NamespaceOptions options, Predicate<SnapshotSize> hasCapacity)
            throws IOException {
        return new NamespaceService(
                context, options, NamespaceSnapshot.readState(input, new SnapshotMeter(hasCapacity)));
    }

    /** Returns the last heap estimate that {@link #restore} would check, but builds no state. */
    public static SnapshotSize measureSnapshot(InputStream input) throws IOException {
        SnapshotSize[] lastSize = {SnapshotSize.ZERO};
        NamespaceSnapshot.measureState(input, new SnapshotMeter(size -> {
            lastSize[0] = size;
            return true;
        }));
        return lastSize[0];
    }

    @Override
    public void apply(long opNumber, byte[] command) {
        if (applyQueue.canBypass()) {
            long startNanos = context.getNanoTime();
            boolean isApplied = applyStep(opNumber, command);
            applyQueue.onStepFinished(startNanos);
            if (isApplied) {
                return;
            }
        }
        applyQueue.addEntry(() -> applyStep(opNumber, command), command.length);
    }

    @Override
    public void runAfterApplied(Runnable action) {
        applyQueue.runAfterEntries(action);
    }

    @Override
    public boolean isApplying() {
        return !applyQueue.isEmpty();
    }

    @Override
    public long getApplyLagNanos() {
        return applyQueue.getLagNanos();
    }

    @Override
    public LaggingBackups getLaggingBackups() {
        return laggingBackups;
    }

    @Override
    public boolean applyStep(long opNumber, byte[] command) {
        if (reads != null) {
            reads.beforeApplyStep();
        }
        WorkBudget budget = options.createWorkBudget();
        // Reads and the loading of a snapshot charge replayCost too, but a replay does not repeat them.
        long initialRecordCount = state.replayCost.getRecordCount();
        int initialLevel = state.featureLevel;
        long initialCompactRevision = state.keys.getCompactRevision();
        if (primary == null) {
            applyAsBackup(opNumber, command, budget);
        } else {
            primary.apply(opNumber, budget);
        }
        processedRecordCount += budget.getChargedCount() + state.replayCost.getRecordCount() - initialRecordCount;
        if (reads != null) {
            reads.afterApplyStep();
        }
        if (state.keys.getCompactRevision() != initialCompactRevision) {
            removeCompactedPins();
        }
        if (state.featureLevel != initialLevel) {
            // The renewals of a lower level may have had no notes.
            renewalRecord.restart();
        }
        updateLocalTimers();
        return !state.isSuspended();
    }

    private void removeCompactedPins() {
        pins.removePinsBefore(state.keys.getCompactRevision(), state.keys.listedRevisions::containsRevision);
    }

    /** Applies the effects of the last entry to the timers that each replica keeps on its own clock. */
    private void updateLocalTimers() {
        for (Session session : state.effects.openedSessions) {
            renewalRecord.onSessionOpened(session);
        }
        HoldLimit limit = state.effects.holdLimit;
        Hold hold = limit == null ? null : state.elections.findHold(limit.getHoldId());
        if (limit != null && hold != null) {
            hold.limitTimer(context.getNanoTime(), limit.getRemainingMillis());
        }
        state.shardSets.timers.setDeadlines(context);
        if (state.effects.grants.addedHold != null) {
            state.effects.grants.addedHold.pollTimer(context.getNanoTime());
            // An activation can add this hold before the other.
            Hold lockHold = state.lockWait.findHold();
            if (lockHold != null) {
                lockHold.pollTimer(context.getNanoTime());
            }
        }
    }

    private void applyAsBackup(long opNumber, byte[] command, WorkBudget budget) {
        KeyWrite write = suspendedEntry == null ? KeyWrite.tryDecode(command) : null;
        if (write != null) {
            executor.applyKeyWrite(write);
            return;
        }
        LogEntry entry = suspendedEntry == null ? LogEntries.decode(command) : suspendedEntry;
        executor.apply(opNumber, entry, budget);
        suspendedEntry = state.isSuspended() ? entry : null;
    }

    @Override
    public void startServing() {
        if (primary != null) {
            throw new IllegalStateException("startServing was called while serving");
        }
        int stopCount = servingStopCount;
        runAfterApplied(() -> {
            if (stopCount == servingStopCount) {
                primary = new WriteProcessor(
                        context, options, state, executor, pins, applyQueue, renewalRecord, laggingBackups);
            }
        });
    }

    private WriteProcessor getWriteProcessor() {
        if (primary == null) {
            throw RequestException.newOverloaded("the primary is changing");
        }
        return primary;
    }

    @Override
    public void stopServing() {
        servingStopCount++;
        WriteProcessor stopped = primary;
        primary = null;
        if (stopped != null) {
            stopped.stop();
        }
    }

    @Override
    public void stopReads() {
        Reads stopped = reads;
        reads = null;
        if (stopped != null) {
            stopped.stop(Failure.newBuilder()
                    .setCode(FailureCode.NOT_PRIMARY)
                    .setMessage("this replica cannot confirm that its state is current")
                    .setRoute(context.getRoute())
                    .build());
        }
    }

    @Override
    public void recordNote(byte[] note) {
        renewalRecord.recordNote(note);
    }

    @Override
    public void recordRenewal(RenewSessionsRequest renewal) {
        renewalRecord.recordRenewal(renewal.getSessionsList());
    }

    @Override
    public byte[] summarizeNotes() {
        return renewalRecord.createSummary();
    }

    @Override
    public void onNotesMissed() {
        renewalRecord.restart();
    }

    @Override
    public int getFeatureLevel() {
        return primary == null ? state.featureLevel : primary.getLoggedFeatureLevel();
    }

    @Override
    public long getReadLeaseMillis() {
        return state.configuration.getReadLeaseMillis();
    }

    @Override
    public boolean tryHandle(ClientRequest request, Caller caller) {
        try {
            validateRequest(request, caller);
            if (WriteProcessor.canHandle(request)) {
                return getWriteProcessor().tryHandle(request, caller);
            } else {
                if (reads == null) {
                    reads = new Reads(context, options, state, pins, applyQueue, this::getWriteProcessor);
                }
                reads.handle(request, caller);
            }
        } catch (RequestException exception) {
            caller.sendFailure(request.id(), exception.getFailure());
        }
        return true;
    }

    @Override
    public boolean tryReadRecord(GetBatch batch, int index) {
        if (!applyQueue.isEmpty() || !state.isActive()) {
            return false;
        }
        Reads.readRecord(state.keys, batch, index);
        return true;
    }

    private void validateRequest(ClientRequest request, Caller caller) {
        try {
            RequestValidator.validate(request, caller);
        } catch (RequestException exception) {
            // After any other code, a client may conclude that the writes behind this one have not executed.
            FailureCode code = exception.getFailure().getCode();
            boolean isFinalResult = code == FailureCode.INVALID_ARGUMENT || code == FailureCode.LIMIT_EXCEEDED;
            if (isFinalResult && primary != null && request.getBodyCase() == Request.BodyCase.WRITE) {
                primary.skipRequestNumber(request.toMessage().getWrite());
            }
            throw exception;
        }
    }

    @Override
    public void onCallerClosed(Caller caller) {
        if (reads != null) {
            reads.onCallerClosed(caller);
        }
    }

    @Override
    public void onCallerWritable(Caller caller) {
        if (reads != null) {
            reads.onCallerWritable(caller);
        }
    }

    @Override
    public void tick() {
        state.keys.listedRevisions.removeUnlistedRevisions();
        removeCompactedPins();
        if (primary != null) {
            primary.tick();
        }
        if (reads != null) {
            reads.tick();
        }
    }

    @Override
    public long getTickDelayMillis() {
        if (isApplying()) {
            // A backup's ticks report its lag.
            return 0;
        }
        long delayMillis = Math.min(
                primary == null ? Long.MAX_VALUE : primary.getTickDelayMillis(),
                reads == null ? Long.MAX_VALUE : reads.getTickDelayMillis());
        return state.keys.listedRevisions.isEmpty() ? delayMillis : Math.min(delayMillis, LIST_EXPIRY_INTERVAL_MILLIS);
    }

    @Override
    public Snapshot takeSnapshot() {
        return createSnapshot(true);
    }

    @Override
    public Snapshot takeSnapshotFor(Collection<byte[]> commands) {
        return createSnapshot(commands.stream().anyMatch(NamespaceService::readsHistory));
    }

    private static boolean readsHistory(byte[] command) {
        return TxnOperations.containsOperation(
                LogEntries.decode(command).getWrite().getCommand().getTxn(),
                operation -> operation.getRange().getRevision() != 0);
    }

    private Snapshot createSnapshot(boolean includesHistory) {
        if (state.isSuspended()) {
            throw new IllegalStateException("takeSnapshot was called between the steps of an entry");
        }
        return new NamespaceSnapshot(state, includesHistory);
    }

    @Override
    public long getStateBytes() {
        return state.estimateHeapBytes();
    }

    @Override
    public long getTransientBytes() {
        return state.keys.getRetainedBytes()
                + applyQueue.getQueuedBytes()
                + (primary == null ? 0 : primary.getUnappliedCopyBytes());
    }

    @Override
    public long getProcessedRecordCount() {
        return processedRecordCount;
    }

    @Override
    public long getAllocatedBytes() {
        return state.allocationLimit.isLimited()
                ? state.allocationLimit.getAllocation().getStateBytes()
                : 0;
    }

    @Override
    public NamespaceConfiguration getConfiguration() {
        return state.configuration;
    }

    @Override
    public NamespaceInfo getInfo() {
        return state.getInfo(context.getNanoTime(), true);
    }

    @Override
    public NamespaceInfo getInfoWithoutShardTotals() {
        return state.getInfo(context.getNanoTime(), false);
    }

    @Override
    public @Nullable ShardStatistics computeShardStatistics() {
        return primary == null || state.shardSets.getShardSetCount() == 0
                ? null
                : primary.getPlanScheduler().computeStatistics();
    }

    @Override
    public long discardKeysBefore(ByteString endKey) {
        return state.keys.discardRecordsBefore(endKey);
    }

    @Override
    public UncommittedChanges applyAndListChanges(SortedMap<Long, byte[]> commandsByOpNumber) {
        KeyTree previous = state.keys.takeSnapshot();
        NamespaceSettings previousSettings = exportSettings();
        applyAll(commandsByOpNumber);
        UncommittedChanges changes = KeyDifferences.listChanges(previous, state.keys.tree);
        state.keys.releaseSnapshot(previous);
        return changes.toBuilder()
                .setChangesSettings(!exportSettings().equals(previousSettings))
                .build();
    }

    @Override
    public NamespaceSettings exportSettings() {
        return Reads.exportSettings(state);
    }

    @Override
    public List<KeyValue> exportKeys(ByteString fromKey, int maxBytes) {
        List<KeyValue> keyValues = new ArrayList<>();
        long[] exportedBytes = {0};
        state.keys.tree.scan(KeyRange.startingAt(fromKey), false, record -> {
            if (Records.getSessionId(record) != 0) {
                return true;
            }
            exportedBytes[0] += record.length;
            return (keyValues.isEmpty() || exportedBytes[0] <= maxBytes)
                    && keyValues.add(Records.toKeyValue(record, true));
        });
        return keyValues;
    }

    @Override
    public long getHistoryBytes() {
        return state.keys.getHistoryHeapBytes() + state.keys.listedRevisions.getHeapBytes();
    }

    @Override
    public boolean isDelayingPutsForList() {
        return primary != null && primary.isDelayingPutsForList();
    }

    @Override
    public HistoryPins getHistoryPins() {
        return pins;
    }
}
