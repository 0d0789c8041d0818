package io.viewstamp.server.replica;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.replication.Checkpoints;
import io.viewstamp.replication.Replica;
import io.viewstamp.server.budget.DiskReservations;
import io.viewstamp.server.budget.HeapReservation;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.ReplicaUsage;
import io.viewstamp.server.capacity.GroupMemory;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.Snapshot;
import io.viewstamp.statemachine.serving.NamespaceService;
import io.viewstamp.statemachine.snapshot.SnapshotSize;
import io.viewstamp.storage.CheckpointReader;
import io.viewstamp.storage.CheckpointReceiver;
import io.viewstamp.storage.GroupStorage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint files of one group, and when to write one. A checkpoint is due when the log is about as large as the
 * previous checkpoint, which bounds both the write amplification and the log in memory by the size of the state.
 * Fast writes to a small state get fewer checkpoints. See journal/experiments/native-clients.md.
 */
public final class GroupCheckpoints implements Checkpoints {
    /** A rewrite unpacks the log on the event loop. */
    private static final long MAX_REWRITE_BYTES = 8L * 1024 * 1024;

    /** A checkpoint is also due when a replay would process this many records, which takes about a second. */
    private static final long MIN_REPLAY_RECORD_COUNT = 16L << 20;

    /** Processing a record takes about as long as writing and loading this much of a checkpoint. */
    private static final int CHECKPOINT_BYTES_PER_RECORD = 4;

    /** The same in heap, for shards and sessions, which take long to write and load although their encoding is short. */
    private static final int STATE_BYTES_PER_RECORD = 16;

    /** Under fast writes, the checkpoints of a group take at most this rate until its log has {@link #MAX_DEFERRED_LOG_BYTES}. */
    private static final long MAX_CHECKPOINT_BYTES_PER_SECOND = 32L * 1024 * 1024;

    /** The WAL recycles this much of its segments. It would have to prewrite further ones, which costs as much as checkpoints. */
    private static final long MAX_DEFERRED_LOG_BYTES = 64L * 1024 * 1024;

    private static final long MAX_DEFERRAL_MILLIS = 1000;

    /** Between the checkpoints that an unloaded member asks for. */
    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long OFFER_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long DOWNLOAD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ReplicaRunner runner;
    private final CheckpointResources shared;
    private final Loop loop;
    private final HostedState state;
    private final GroupMemory memory;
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

    /** The last download could not be decoded beside the present state. */
    private boolean hasDownloadExceededMemory;

    /** A download will replace the state, and the node has no memory for a snapshot that outlives it. */
    private boolean isSnapshotBlocked;

    private boolean isCheckpointRequested;
    private boolean isDownloadRefused;
    private long offerNanos;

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
            GroupMemory memory) {
        this.runner = runner;
        this.shared = shared;
        this.loop = shared.loop();
        this.storage = storage;
        this.log = log;
        this.state = state;
        this.memory = memory;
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
        if (service.getFeatureLevel() >= FeatureLevel.INHERITED_WAL_RUNS) {
            shared.storage().enableInheritance();
        }
        memory.setLacksDiskSpace(!writing && !disk.canStoreFile(estimateFileBytes(replica)));
        if (writing || isSnapshotBlocked || service.equals(awaitedService)) {
            return;
        }
        long minLogBytes = shared.minLogBytes();
        long thresholdBytes = (long) (Math.max(minLogBytes, getCheckpointBytes()) * thresholdFactor);
        if (log.isRewriteRequested()) {
            // A rewrite copies the log again in every cycle of the WAL, so a checkpoint is due earlier.
            thresholdBytes = Math.max(minLogBytes / 8, Math.min(getCheckpointBytes() / 2, MAX_REWRITE_BYTES));
        }
        boolean isNeeded = (replica.getLogBytesSinceCheckpoint() >= thresholdBytes
                        || isCheckpointRequested
                        || freesMemory(replica, minLogBytes)
                        || shortensReplay(service))
                && replica.getCommitNumber() > log.getCheckpointOpNumber();
        isIdle = !isNeeded && !log.isRewriteRequested();
        boolean due =
                isNeeded && !isDeferred(replica) && disk.canReserve(estimateFileBytes(replica), hasObsoleteFiles());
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
        } else {
            rewriteIfRequested(replica);
        }
    }

    /** Writes can fill the log of a nearly full node between two ticks. */
    public void checkpointIfMemoryIsShort(Replica replica) {
        if (!writing && !state.isLoading() && exceedsLogLimit(replica)) {
            checkpointIfDue(replica, state.getService());
        }
    }

    /** Returns true if the last call of {@link #checkpointIfDue} found no checkpoint or rewrite needed or running. */
    public boolean isIdle() {
        return isIdle && !log.isRewriteRequested();
    }

    /** Returns true if a checkpoint would follow the last one too soon, and neither a member nor a resource needs it. */
    private boolean isDeferred(Replica replica) {
        long intervalMillis =
                Math.min(MAX_DEFERRAL_MILLIS, getCheckpointBytes() * 1000 / MAX_CHECKPOINT_BYTES_PER_SECOND);
        return loop.getNanoTime() - snapshotNanos < TimeUnit.MILLISECONDS.toNanos(intervalMillis)
                && replica.getLogBytesSinceCheckpoint() < MAX_DEFERRED_LOG_BYTES
                && !isCheckpointRequested
                && !log.isRewriteRequested()
                && !exceedsLogLimit(replica);
    }

    private boolean exceedsLogLimit(Replica replica) {
        return memory.getObsoleteBytes() + replica.getLogBytesSinceCheckpoint()
                >= ledger.getLogLimits().checkpointBytes();
    }

    /** Returns true if most of the state has been deleted, or if this node needs the memory. */
    private boolean freesMemory(Replica replica, long minLogBytes) {
        return exceedsLogLimit(replica)
                || memory.getObsoleteBytes()
                        > Math.max(minLogBytes, memory.getUsage().getSnapshotBytes());
    }

    /** An unloaded member needs a later checkpoint. It repeats its request. */
    public void requestCheckpoint(Replica replica) {
        isCheckpointRequested = !writing
                && loop.getNanoTime() - snapshotNanos >= REQUEST_INTERVAL_NANOS
                && replica.getCommitNumber() > log.getCheckpointOpNumber();
    }

    @Override
    public boolean tryRequestCheckpoint() {
        if (state.isLoading() || memory.lacksDiskSpace()) {
            return false;
        }
        requestCheckpoint(runner.getReplica());
        return true;
    }

    /** Lets the WAL free its old segments, if it has asked for that. */
    public void rewriteIfRequested(Replica replica) {
        // The WAL may ask all groups at once, and each rewrite copies a log.
        if (log.isRewriteRequested() && shared.storage().getPendingBytes() < MAX_REWRITE_BYTES) {
            replica.rewriteStorage();
        }
    }

    private long estimateFileBytes(Replica replica) {
        ReplicaUsage usage = memory.getUsage();
        return usage.historyBytes()
                + Math.min(usage.stateBytes(), checkpointBytes + replica.getLogBytesSinceCheckpoint());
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

    /** Returns the size of the entries that will be copied into the WAL when the running checkpoint is durable. */
    public long getRewriteBytes(Replica replica) {
        return writing ? Math.max(0, replica.getLogBytesSinceCheckpoint() - snapshotLogBytes) : 0;
    }

    /** Returns the last result of {@link #getCheckpointBytes}. */
    public long getMeasuredBytes() {
        return checkpointBytes;
    }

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
            isCheckpointRequested = false;
            memory.onSnapshotTaken();
            storage.writeCheckpoint(opNumber, snapshot::writeTo, () -> {
                releaseSlot();
                snapshot.release();
                // A state transfer or a reset may have replaced the state in the meantime.
                if (state.hasService(service)) {
                    memory.onCheckpointWritten();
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

    /** A running checkpoint keeps the state in memory that the download would replace. */
    @Override
    public boolean canReceive(long sizeBytes) {
        // A download writes chunk by chunk, so it does not delay the deletion of obsolete files.
        isDownloadRefused = isDiscardingDownload()
                || (writing && !canDuplicateState(sizeBytes))
                || !disk.canReserve(sizeBytes, false);
        offerNanos = loop.getNanoTime();
        return !isDownloadRefused;
    }

    /** The storage queues the deletion of the file before the first chunk is requested. The WAL frees the log only later. */
    @Override
    public boolean canReceiveAfterDiscard(long sizeBytes) {
        long addedBytes = sizeBytes - getCheckpointBytes();
        // No file becomes obsolete after this download, so its growth must leave the other groups their reserve.
        return !writing
                && !isDiscardingDownload()
                && disk.canReserve(addedBytes, false)
                && (addedBytes <= 0 || memory.keepsDiskReserve(addedBytes));
    }

    private boolean isDiscardingDownload() {
        return lastReceiver != null && lastReceiver.isDiscarding();
    }

    /** Returns true while the checkpoint that a member keeps offering has to wait. */
    public boolean isDownloadRefused() {
        return isDownloadRefused && loop.getNanoTime() - offerNanos < OFFER_LIFETIME_NANOS;
    }

    private boolean canDuplicateState(long fileBytes) {
        return memory.canDuplicate(Math.max(fileBytes, memory.getUsage().getSnapshotBytes()));
    }

    /**
     * Decodes the checkpoint before it replaces the state, so that an invalid one replaces nothing. A replica that has lost
     * its state, or has no memory for both, installs it undecoded.
     */
    @Override
    public Receiver openReceiver(long opNumber, long sizeBytes) {
        boolean lacksMemory = state.isUnloaded() || hasDownloadExceededMemory || !canDuplicateState(sizeBytes);
        boolean isDeferred = lacksMemory || (runner.hasLostState() && !immediateLoadingRequired);
        isSnapshotBlocked = lacksMemory;
        isDownloadRefused = false;
        HeapReservation reservation = memory.createReservation();
        long maxStateBytes = memory.getLoadableStateBytes();
        AtomicBoolean exceedsMemory = new AtomicBoolean();
        CheckpointReceiver<Runnable> receiver = storage.openReceiver(opNumber, content -> {
            if (isDeferred) {
                SnapshotSize size = NamespaceService.measureSnapshot(content);
                return () -> state.deferLoading(opNumber, true, size);
            }
            GroupService service = state.getServiceFactory().loadService(content, size -> {
                exceedsMemory.set(size.stateBytes() > maxStateBytes || !reservation.tryGrow(size.totalBytes()));
                return !exceedsMemory.get();
            });
            return () -> state.installService(service);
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
                                    reservation.release();
                                    replaceState.run();
                                    memory.updateAccount();
                                })));
            }

            @Override
            public void close() {
                closed = true;
                hasDownloadExceededMemory = exceedsMemory.get();
                reservation.release();
                receiver.close();
                if (receiver.equals(lastReceiver)) {
                    isSnapshotBlocked = false;
                    releaseDownloadBytes();
                }
            }
        };
    }
}
