package io.viewstamp.storage;

import io.viewstamp.storage.WatermarkStore.DiskLocation;
import io.viewstamp.storage.WatermarkStore.Watermark;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One run of the WAL, with group commit. Any thread queues a record by reference. A task on the WAL executor encodes
 * all that is queued, syncs it, and schedules itself again if more has arrived.
 */
final class WriteAheadLog implements Closeable {
    /** Rewrites are requested once the WAL is this many times its live bytes, which bounds write amplification. */
    private static final int SPACE_AMPLIFICATION = 3;

    private final StorageOptions options;
    private final StorageEnvironment environment;
    private final StorageListener listener;
    private final TaskRunner tasks;
    private final long runNumber;
    private final long runId;
    private final long diskId;
    private final SegmentPool pool;

    // Written under queueLock.
    private final Object queueLock = new Object();
    private List<Write> queue = new ArrayList<>();
    private long lastWriteSequence;
    private volatile long pendingBytes;
    private volatile boolean scheduled;

    private volatile long syncStartNanos;
    private volatile long lastSyncNanos;
    private final AtomicInteger syncCount = new AtomicInteger();

    // WAL executor only.
    private final FrameWriter writer;
    private final SyncMarker syncMarker;
    private final SyncPacer pacer;
    private final LiveRecords liveRecords = new LiveRecords();
    private final Set<Long> groupIdsWithData = new HashSet<>();

    private InheritedSegments inheritedSegments = new InheritedSegments();
    private int formatVersion;
    private long encodedWriteSequence;
    private long durableWriteSequence;

    private record Write(
            WalRecord record, long sizeBytes, @Nullable Runnable onDurable) {}

    WriteAheadLog(
            StorageOptions options,
            StorageEnvironment environment,
            StorageListener listener,
            TaskRunner tasks,
            long runNumber,
            long diskId) {
        this.diskId = diskId;
        this.options = options;
        this.environment = environment;
        this.listener = listener;
        this.tasks = tasks;
        this.runNumber = runNumber;
        // Never 0, which is what an unused block holds.
        runId = environment.random().nextLong() | 1;
        pool = new SegmentPool(environment.directory(), tasks, runNumber, options.segmentSizeBytes());
        writer = new FrameWriter(options, pool, runId, this::onFrameSynced);
        syncMarker = new SyncMarker(environment.directory(), runId);
        pacer = new SyncPacer(environment.nanoClock().getAsLong());
    }

    /** Writes the initial records on the calling thread, and then replaces the previous run atomically. */
    void startRun(RunStart start) throws IOException {
        List<WalRecord> records = start.records();
        formatVersion = start.formatVersion();
        inheritedSegments = start.inheritedSegments();
        for (RunStart.InheritedGroup group : start.inheritedGroups()) {
            liveRecords.addRecord(group.state(), RecordCodec.estimateSizeBytes(group.state()), group.segmentIndex());
        }
        start.inheritedGroups().forEach(group -> trackGroupData(group.state()));
        records.forEach(this::trackGroupData);
        environment.watermarkStore().storeGroupIds(groupIdsWithData);
        environment
                .watermarkStore()
                .storeDiskLocation(
                        new DiskLocation(diskId, environment.directory().getPath()));
        // The estimate of a rewrite is below its encoded size.
        long minSizeBytes = records.stream()
                .filter(WalRecord.Rewrite.class::isInstance)
                .mapToLong(RecordCodec::estimateSizeBytes)
                .sum();
        pool.skipPrewriting(minSizeBytes / options.segmentSizeBytes());
        writer.openFirstSegment();
        for (WalRecord record : start.tailRecords()) {
            writer.beginRecord();
            RecordCodec.encode(record, writer);
        }
        for (WalRecord record : records) {
            writeRecord(record, RecordCodec.estimateSizeBytes(record));
        }
        writer.finishStart();
        environment.watermarkStore().prepare(new Watermark(runNumber, runId, writer.getSyncedFrameSequence()));
        createManifest().writeTo(environment.directory());
        environment.watermarkStore().activatePrepared();
    }

    /** Queues a record and returns its write sequence. {@code onDurable} runs on the WAL executor. */
    long submit(WalRecord record, @Nullable Runnable onDurable) {
        Write write = new Write(record, RecordCodec.estimateSizeBytes(record), onDurable);
        long writeSequence;
        synchronized (queueLock) {
            writeSequence = ++lastWriteSequence;
            if (tasks.isStopped()) {
                return writeSequence;
            }
            queue.add(write);
            pendingBytes += write.sizeBytes;
            if (scheduled) {
                return writeSequence;
            }
            syncStartNanos = environment.nanoClock().getAsLong();
            scheduled = true;
        }
        tasks.executeOnWal(this::writeBatch);
        return writeSequence;
    }

    /** Stores a manifest that lets later starts inherit this run. */
    void enableInheritance() {
        tasks.executeOnWal(() -> {
            if (formatVersion < Manifest.INHERITING_VERSION) {
                formatVersion = Manifest.INHERITING_VERSION;
                Manifest manifest = createManifest();
                tasks.executeInBackground(() -> manifest.writeTo(environment.directory()));
            }
        });
    }

    boolean isDiskTrusted() {
        return options.trustDisk();
    }

    int getSegmentSizeBytes() {
        return options.segmentSizeBytes();
    }

    long getRunId() {
        return runId;
    }

    /** Called once no task can run. */
    void revokeWatermark() {
        environment.watermarkStore().advance(getSyncedPosition().toRevoked().frameSequence());
    }

    Watermark getSyncedPosition() {
        return new Watermark(runNumber, runId, writer.getSyncedFrameSequence());
    }

    long getPendingBytes() {
        return pendingBytes;
    }

    long getSyncAgeNanos() {
        return scheduled ? Math.max(0, environment.nanoClock().getAsLong() - syncStartNanos) : 0;
    }

    long getLastSyncNanos() {
        return lastSyncNanos;
    }

    int getSyncCount() {
        return syncCount.get();
    }

    private void writeBatch() throws IOException {
        long delayNanos = pacer.computeDelayNanos(environment.nanoClock().getAsLong());
        if (delayNanos > 0) {
            environment.nanoSleeper().accept(delayNanos);
            syncStartNanos = environment.nanoClock().getAsLong();
        }
        List<Write> batch;
        synchronized (queueLock) {
            batch = queue;
            queue = new ArrayList<>();
        }
        long batchSizeBytes = 0;
        for (Write write : batch) {
            writeRecord(write.record, write.sizeBytes);
            pacer.addRecord(write.record);
            encodedWriteSequence++;
            batchSizeBytes += write.sizeBytes;
        }
        long retentionLimitIndex = getRetentionLimitIndex();
        for (WalRecord record : liveRecords.relocateNodeRecords(retentionLimitIndex, writer.getSegmentIndex())) {
            writeRecord(record, 0);
        }
        writer.syncFrame();
        if (tasks.isStopped()) {
            return;
        }
        for (Write write : batch) {
            if (write.onDurable != null) {
                write.onDurable.run();
            }
        }
        reclaimSegments();
        liveRecords.requestRewrites(retentionLimitIndex, writer.getSegmentIndex(), listener::onRewriteRequested);
        synchronized (queueLock) {
            pendingBytes -= batchSizeBytes;
            scheduled = !queue.isEmpty();
            if (!scheduled) {
                return;
            }
        }
        tasks.executeOnWal(this::writeBatch);
    }

    /** Returns the id of the group whose first log entry or checkpoint is in {@code record}, or null. */
    private @Nullable Long trackGroupData(WalRecord record) {
        Long groupId = switch (record) {
            case WalRecord.Append append when !append.entries().isEmpty() -> append.groupId();
            case WalRecord.Rewrite rewrite
            when rewrite.checkpointOpNumber() > 0 || !rewrite.entries().isEmpty() -> rewrite.groupId();
            default -> null;
        };
        return groupId != null && groupIdsWithData.add(groupId) ? groupId : null;
    }

    private void writeRecord(WalRecord record, long sizeBytes) throws IOException {
        Long groupId = trackGroupData(record);
        if (groupId != null) {
            environment.watermarkStore().addGroupId(groupId);
        }
        writer.beginRecord();
        liveRecords.addRecord(record, sizeBytes, writer.getSegmentIndex());
        RecordCodec.encode(record, writer);
    }

    /** The watermark advances first: nothing may depend on a frame that a restart would truncate. */
    private void onFrameSynced(long frameSequence) throws IOException {
        if (!tasks.advanceWatermark(frameSequence)) {
            return;
        }
        if (options.trustDisk()) {
            syncMarker.writeSequence(frameSequence);
        }
        if (encodedWriteSequence > durableWriteSequence) {
            durableWriteSequence = encodedWriteSequence;
            listener.onDurable(durableWriteSequence);
        }
        long nowNanos = environment.nanoClock().getAsLong();
        lastSyncNanos = nowNanos - syncStartNanos;
        listener.onSynced(lastSyncNanos);
        syncStartNanos = nowNanos;
        syncCount.incrementAndGet();
    }

    /** Returns the index of the oldest segment that may stay pinned. */
    private long getRetentionLimitIndex() {
        long liveSegmentCount = Math.ceilDiv(liveRecords.getGroupSizeBytes(), options.segmentSizeBytes());
        return writer.getSegmentIndex()
                + 1
                - Math.max(options.retainedSegmentCount(), SPACE_AMPLIFICATION * liveSegmentCount);
    }

    /** Called when every encoded record is durable. A segment is reused only once the manifest excludes it. */
    private void reclaimSegments() {
        long oldestNeededIndex = liveRecords.getOldestSegmentIndex();
        List<String> inheritedFileNames = inheritedSegments.removeSegmentsBefore(oldestNeededIndex);
        if (!inheritedFileNames.isEmpty() || oldestNeededIndex > writer.getOldestSegmentIndex()) {
            List<Integer> segmentNumbers = writer.removeSegmentsBefore(oldestNeededIndex);
            Manifest manifest = createManifest();
            long activeCount = writer.getSegmentIndex() - oldestNeededIndex + 1;
            int maxSpareCount = (int) Math.max(options.retainedSegmentCount(), activeCount);
            tasks.executeInBackground(() -> {
                manifest.writeTo(environment.directory());
                pool.releaseSegments(segmentNumbers, maxSpareCount);
                for (String name : inheritedFileNames) {
                    environment.directory().delete(name);
                }
            });
        }
        if (writer.isSpareNeeded()) {
            pool.prepareSpare();
        }
    }

    private Manifest createManifest() {
        return new Manifest(
                formatVersion,
                options.nodeName(),
                inheritedSegments.listRuns(),
                new WalRun(
                        runNumber,
                        runId,
                        options.blockSizeBytes(),
                        options.segmentSizeBytes(),
                        writer.getOldestFrameSequence(),
                        writer.getSyncedFrameSequence()));
    }

    @Override
    public void close() throws IOException {
        try (syncMarker) {
            writer.close();
        }
    }
}
