package io.viewstamp.server.replica;

import io.viewstamp.replication.Checkpoints;
import io.viewstamp.replication.Replica;
import io.viewstamp.server.budget.DiskReservations;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.ReplicaUsage;
import io.viewstamp.server.capacity.DownloadAdmission;
import io.viewstamp.server.capacity.GroupBudget;
import io.viewstamp.server.capacity.MeasuredCheckpoints;
import io.viewstamp.server.capacity.MemberReports;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.Snapshot;
import io.viewstamp.statemachine.serving.NamespaceService;
import io.viewstamp.storage.CheckpointReader;
import io.viewstamp.storage.CheckpointReceiver;
import io.viewstamp.storage.GroupStorage;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint files of one group, and when to write one. A checkpoint is due when the log is about as large as the
 * previous checkpoint, which bounds both the write amplification and the log in memory by the size of the state.
 */
public final class GroupCheckpoints implements Checkpoints, MeasuredCheckpoints {
    /** A rewrite unpacks the log on the event loop. */
    private static final long MAX_REWRITE_BYTES = 8L * 1024 * 1024;

    /** A checkpoint is also due when a replay would process this many records, which takes about a second. */
    private static final long MIN_REPLAY_RECORD_COUNT = 16L << 20;

    /** Processing a record takes about as long as writing and loading this much of a checkpoint. */
    private static final int CHECKPOINT_BYTES_PER_RECORD = 4;

    /** The same in heap, for shards and sessions, which take long to write and load although their encoding is short. */
    private static final int STATE_BYTES_PER_RECORD = 16;

    private static final long CATCH_UP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Of a checkpoint that consists of shards. */
    private static final int MAX_HEAP_TO_FILE_RATIO = 25;

    private static final long DOWNLOAD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ReplicaRunner runner;
    private final CheckpointResources shared;
    private final Loop loop;
    private final HostedState state;
    private final GroupBudget budget;
    private final MemberReports members;
    private final GroupStorage storage;
    private final GroupLog log;
    private final MemoryLedger ledger;
    private final DiskReservations disk;
    private boolean writing;
    private boolean isIdle;
    private long reservedWriteBytes;
    private long reservedDownloadBytes;
    private @Nullable CheckpointReceiver<Runnable> lastReceiver;
    private boolean immediateLoadingRequired;
    private long measuredOpNumber;
    private long checkpointBytes;

    // At the latest snapshot.
    private long snapshotLogBytes;
    private long snapshotRecordCount;
    private long snapshotNanos;

    /** Has yet to apply the entries of a checkpoint that is due. */
    private @Nullable GroupService awaitedService;

    /** Differs between replicas, so that the members of a group do not all write a checkpoint at the same moment. */
    private double thresholdFactor;

    public GroupCheckpoints(
            ReplicaRunner runner,
            CheckpointResources shared,
            GroupStorage storage,
            GroupLog log,
            HostedState state,
            GroupBudget budget,
            MemberReports members) {
        this.runner = runner;
        this.shared = shared;
        this.loop = shared.loop();
        this.storage = storage;
        this.log = log;
        this.state = state;
        this.budget = budget;
        this.members = members;
        this.ledger = shared.ledger();
        this.disk = shared.disk();
        this.thresholdFactor = drawThresholdFactor(loop);
        this.snapshotNanos = loop.getNanoTime();
    }

    private static double drawThresholdFactor(Loop loop) {
        return loop.getRandom().nextDouble(0.75, 1.25);
    }

    /** Starts a checkpoint or rewrites the group's records, if either is due. */
    public void checkpointIfDue(Replica replica, GroupService service) {
        isIdle = false;
        if (writing || service.equals(awaitedService)) {
            return;
        }
        long minLogBytes = shared.minLogBytes();
        long thresholdBytes = (long) (Math.max(minLogBytes, getCheckpointBytes()) * thresholdFactor);
        if (log.isRewriteRequested()) {
            // A rewrite copies the log again in every cycle of the WAL, so a checkpoint is due earlier.
            thresholdBytes = Math.max(minLogBytes / 8, Math.min(getCheckpointBytes() / 2, MAX_REWRITE_BYTES));
        }
        boolean isNeeded = (replica.getLogBytesSinceCheckpoint() >= thresholdBytes
                        || freesMemory(replica, minLogBytes)
                        || shortensReplay(service))
                && replica.getCommitNumber() > log.getCheckpointOpNumber();
        isIdle = !isNeeded && !log.isRewriteRequested();
        boolean due = isNeeded && disk.canReserve(estimateFileBytes(replica), hasObsoleteFiles());
        awaitedService = due ? service : null;
        if (due) {
            long opNumber = replica.getCommitNumber();
            long logBytes = replica.getLogBytesSinceCheckpoint();
            long fileBytes = estimateFileBytes(replica);
            service.runAfterApplied(() -> {
                awaitedService = null;
                if (!shared.slots().tryAcquireSlot()) {
                    return;
                }
                if (disk.tryReserve(fileBytes, hasObsoleteFiles())) {
                    reservedWriteBytes = fileBytes;
                    snapshotLogBytes = logBytes;
                    writeCheckpoint(opNumber, service);
                } else {
                    shared.slots().releaseSlot();
                }
            });
        } else if (log.isRewriteRequested() && shared.storage().getPendingBytes() < MAX_REWRITE_BYTES) {
            // The WAL may ask all groups at once, and each rewrite copies a log.
            replica.rewriteStorage();
        }
    }

    /** Returns true if the last call of {@link #checkpointIfDue} found no checkpoint or rewrite needed or running. */
    public boolean isIdle() {
        return isIdle && !log.isRewriteRequested();
    }

    /** Returns true if most of the state has been deleted, or if this node or another member needs the memory. */
    private boolean freesMemory(Replica replica, long minLogBytes) {
        long obsoleteBytes = budget.getObsoleteBytes();
        if (obsoleteBytes + replica.getLogBytesSinceCheckpoint()
                >= ledger.getLogLimits().checkpointBytes()) {
            return true;
        }
        return obsoleteBytes > minLogBytes
                && (obsoleteBytes > budget.getUsage().getSnapshotBytes()
                        || (loop.getNanoTime() - snapshotNanos >= CATCH_UP_INTERVAL_NANOS
                                && members.hasMemberThatRefusesEntries()));
    }

    @Override
    public boolean lacksDiskSpace(Replica replica) {
        return !writing && !fitsOnDisk(replica);
    }

    /** A transfer may keep an earlier file. Without a checkpoint the log reaches its limit, and only small writes proceed. */
    private boolean fitsOnDisk(Replica replica) {
        return ledger.canStoreFile(estimateFileBytes(replica));
    }

    private long estimateFileBytes(Replica replica) {
        ReplicaUsage usage = budget.getUsage();
        return usage.historyBytes()
                + Math.min(usage.stateBytes(), checkpointBytes + replica.getLogBytesSinceCheckpoint());
    }

    @Override
    public DiskReservations getDiskReservations() {
        return disk;
    }

    private boolean hasObsoleteFiles() {
        return shared.storage().hasObsoleteCheckpoints();
    }

    /** A short entry may compare or delete a whole range, so the size of the log does not bound the time of its replay. */
    private boolean shortensReplay(GroupService service) {
        // The count of a state that has replaced an earlier one starts at 0.
        snapshotRecordCount = Math.min(snapshotRecordCount, service.getProcessedRecordCount());
        long checkpointRecordCount = Math.max(
                checkpointBytes / CHECKPOINT_BYTES_PER_RECORD, service.getStateBytes() / STATE_BYTES_PER_RECORD);
        return service.getProcessedRecordCount() - snapshotRecordCount
                >= Math.max(MIN_REPLAY_RECORD_COUNT, checkpointRecordCount) * thresholdFactor;
    }

    @Override
    public long getRewriteBytes(Replica replica) {
        return writing ? Math.max(0, replica.getLogBytesSinceCheckpoint() - snapshotLogBytes) : 0;
    }

    /** Returns the last result of {@link #getCheckpointBytes}. */
    public long getMeasuredBytes() {
        return checkpointBytes;
    }

    @Override
    public long getCheckpointOpNumber() {
        return log.getCheckpointOpNumber();
    }

    @Override
    public long getCheckpointBytes() {
        if (measuredOpNumber != log.getCheckpointOpNumber()) {
            measuredOpNumber = log.getCheckpointOpNumber();
            checkpointBytes = 0;
            if (measuredOpNumber != 0) {
                CheckpointReader reader = storage.openReader(measuredOpNumber);
                checkpointBytes = reader.getSizeBytes();
                reader.close();
            }
        }
        return checkpointBytes;
    }

    private void writeCheckpoint(long opNumber, GroupService service) {
        writing = true;
        thresholdFactor = drawThresholdFactor(loop);
        boolean started = false;
        try {
            Snapshot snapshot = service.takeSnapshot();
            snapshotRecordCount = service.getProcessedRecordCount();
            snapshotNanos = loop.getNanoTime();
            budget.onSnapshotTaken();
            storage.writeCheckpoint(opNumber, snapshot::writeTo, () -> {
                releaseSlot();
                snapshot.release();
                // A state transfer or a reset may have replaced the state in the meantime.
                if (state.hasService(service)) {
                    budget.onCheckpointWritten();
                    runner.callReplica(replica -> replica.onCheckpointWritten(opNumber));
                }
            });
            started = true;
        } finally {
            if (!started) {
                releaseSlot();
            }
        }
    }

    /** Called when the group is deleted, after which a running write or download never reports back. */
    public void releaseReservations() {
        releaseSlot();
        releaseDownloadBytes();
    }

    private void releaseDownloadBytes() {
        disk.releaseBytes(reservedDownloadBytes);
        reservedDownloadBytes = 0;
    }

    private void releaseSlot() {
        if (writing) {
            writing = false;
            disk.onWritten(reservedWriteBytes);
            shared.slots().releaseSlot();
        }
    }

    @Override
    public void resetState() {
        state.resetService();
    }

    @Override
    public Reader openReader(long opNumber) {
        CheckpointReader reader = storage.openReader(opNumber);
        Consumer<Runnable> callbackRunner = runner.createCallbackRunner();
        return new Reader() {
            @Override
            public long getSizeBytes() {
                return reader.getSizeBytes();
            }

            @Override
            public void read(long offset, int length, Consumer<byte[]> callback) {
                reader.read(offset, length, chunk -> callbackRunner.accept(() -> callback.accept(chunk)));
            }

            @Override
            public void close() {
                reader.close();
            }
        };
    }

    /** Called after a checkpoint proved invalid, since the source may send the same one again. */
    public void requireImmediateLoading() {
        immediateLoadingRequired = true;
    }

    @Override
    public boolean canStartDownload() {
        if (lastReceiver != null && lastReceiver.isDiscarding()) {
            return false;
        }
        StateLoader loader = state.getLoader();
        boolean isDecoding = loader != null && loader.isStarted() && loader.getPartialService() == null;
        return !(writing || isDecoding) || canDuplicateState();
    }

    private boolean canDuplicateState() {
        long undecodedBytes = state.getLoader() == null ? 0 : MAX_HEAP_TO_FILE_RATIO * getCheckpointBytes();
        return ledger.canDuplicate(Math.max(undecodedBytes, budget.getUsage().getSnapshotBytes()));
    }

    /** Drops the state that a download will replace, unless the node has memory for both. Its checkpoint and log stay. */
    private @Nullable StateLoader unloadUnlessBothFit() {

        if (state.isServing() || canDuplicateState()) {
            return null;
        }
        state.deferLoading(log.getCheckpointOpNumber(), false);
        StateLoader loader = Objects.requireNonNull(state.getLoader());
        loader.setPostponed(true);
        return loader;
    }

    /** Only a replica that has lost its state installs a checkpoint undecoded; an invalid one then replaces nothing. */
    @Override
    public Receiver openReceiver(long opNumber, long sizeBytes) {
        boolean deferred = runner.hasLostState() && !immediateLoadingRequired;
        StateLoader postponedLoader = unloadUnlessBothFit();
        DownloadAdmission admission = budget.getDownloadAdmission();
        long keptBytes =
                deferred || postponedLoader != null ? 0 : budget.getUsage().getSnapshotBytes();
        LongPredicate hasCapacity =
                heapBytes -> admission.tryExtendReservation(opNumber, sizeBytes, heapBytes, keptBytes);
        CheckpointReceiver<Runnable> receiver = storage.openReceiver(opNumber, content -> {
            if (deferred) {
                NamespaceService.measureSnapshot(content, hasCapacity);
                return () -> state.deferLoading(opNumber, true);
            }
            GroupService service = state.getServiceFactory().loadService(content, hasCapacity);
            return () -> state.setService(service);
        });
        lastReceiver = receiver;
        releaseDownloadBytes();
        disk.reserveBytes(sizeBytes);
        reservedDownloadBytes = sizeBytes;
        Consumer<Runnable> callbackRunner = runner.createCallbackRunner();
        long startNanos = loop.getNanoTime();
        shared.downloads().addDownload(sizeBytes, runner::isRecovering, startNanos);
        return new Receiver() {
            private boolean closed;

            @Override
            public void write(byte[] chunk, Runnable onWritten) {
                // Renews the reservation that admitted the offer.
                var _ = admission.tryReserve(sizeBytes);
                int chunkBytes = chunk.length;
                receiver.write(chunk, () -> {
                    if (receiver.equals(lastReceiver)) {
                        long writtenBytes = Math.min(chunkBytes, reservedDownloadBytes);
                        reservedDownloadBytes -= writtenBytes;
                        disk.onWritten(writtenBytes);
                    }
                    reportWritten(onWritten);
                });
            }

            // The replica requests further chunks only after this report.
            private void reportWritten(Runnable onWritten) {
                if (closed) {
                    return;
                }
                if (runner.isRecovering() && shared.downloads().mustWait(sizeBytes, startNanos, loop.getNanoTime())) {
                    loop.schedule(DOWNLOAD_POLL_NANOS, () -> reportWritten(onWritten));
                } else {
                    callbackRunner.accept(onWritten);
                }
            }

            @Override
            public void finish(Consumer<@Nullable Runnable> callback) {
                receiver.finish(replaceState -> callbackRunner.accept(() -> callback.accept(
                        replaceState == null
                                ? null
                                : () -> {
                                    receiver.accept();
                                    budget.onStateReplaced();
                                    replaceState.run();
                                })));
            }

            @Override
            public void close() {
                closed = true;
                receiver.close();
                if (receiver.equals(lastReceiver)) {
                    releaseDownloadBytes();
                }
                if (postponedLoader != null) {
                    postponedLoader.setPostponed(false);
                }
            }
        };
    }
}
