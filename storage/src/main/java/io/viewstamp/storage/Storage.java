package io.viewstamp.storage;

import io.viewstamp.storage.WatermarkStore.Watermark;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's data directory. Thread-safe. Only {@link #open}, {@link #writeShutdownRecord} and {@link #close} block. All
 * writes share one increasing write sequence, are atomic, and become durable in that order. After a failure, writes
 * are discarded.
 */
public final class Storage implements Closeable {
    private final MonitoredDirectory directory;
    private final Closeable directoryLock;
    private final TaskRunner tasks;
    private final WriteAheadLog log;
    private final CheckpointStore checkpoints;
    private final long diskId;
    private final Map<Long, CheckpointFile> storedCheckpoints = new ConcurrentHashMap<>();
    private volatile boolean isInheritanceEnabled;

    /**
     * An open storage and what it held. The storage keeps no reference to the log entries.
     *
     * @param groups in order of group id
     * @param unverifiedRun null unless the previous run is intact and lacks only the proof that it is current
     */
    public record Opened(
            Storage storage,
            List<StoredGroup> groups,
            SortedMap<String, byte[]> nodeRecords,
            @Nullable UnverifiedRun unverifiedRun) {}

    /** The groups {@code groupIds} would have been current if {@code endPosition} had been confirmed before the opening. */
    public record UnverifiedRun(Watermark endPosition, Set<Long> groupIds) {}

    /** Decodes the content of a checkpoint. */
    @FunctionalInterface
    public interface CheckpointLoader<T> {
        T load(InputStream content) throws IOException;
    }

    /** Encodes the content of a checkpoint. */
    @FunctionalInterface
    public interface CheckpointSource {
        void writeTo(OutputStream content) throws IOException;
    }

    private Storage(
            MonitoredDirectory directory,
            Closeable directoryLock,
            TaskRunner tasks,
            WriteAheadLog log,
            CheckpointStore checkpoints,
            long diskId) {
        this.diskId = diskId;
        this.directory = directory;
        this.directoryLock = directoryLock;
        this.tasks = tasks;
        this.log = log;
        this.checkpoints = checkpoints;
    }

    /**
     * Replays and verifies the directory, and starts a new run of the WAL. That run inherits the synced frames after
     * {@link #enableInheritance}, and copies all other live records. All that is returned is therefore durable,
     * whatever the page cache held, and a torn tail is never appended to.
     *
     * @throws StorageRefusedException if a retry cannot succeed; after another exception, as on a full disk, it can
     */
    public static Opened open(StorageOptions options, StorageEnvironment environment, StorageListener listener)
            throws IOException {
        return open(options, environment, listener, null);
    }

    /** Throws {@link StorageRefusedException} if {@code directory} is in use, or belongs to another node. */
    public static void checkNodeName(DataDirectory directory, String nodeName) throws IOException {
        if (directory.findStatus(Manifest.FILE_NAME) != null) {
            try (Closeable _ = directory.lock()) {
                Recovery.checkNodeName(directory, Manifest.readFrom(directory), nodeName);
            }
        }
    }

    /**
     * Opens the directory as above.
     *
     * @param confirmedPosition the position of a {@link ShutdownRecord} that its witnesses have confirmed; it replaces the
     *     watermark, and must not be passed again once a call has succeeded
     */
    public static Opened open(
            StorageOptions options,
            StorageEnvironment environment,
            StorageListener listener,
            @Nullable Watermark confirmedPosition)
            throws IOException {
        MonitoredDirectory directory = new MonitoredDirectory(environment.directory());
        Closeable directoryLock = directory.lock();
        try {
            directory.trackLockFile();
            LongPredicate isCoveredByWatermark =
                    DiskId.checkPreviousDirectory(environment.directory(), environment.watermarkStore());
            Recovery recovery =
                    Recovery.recoverDirectory(options, environment, confirmedPosition, isCoveredByWatermark);
            if (recovery.isStale()) {
                DiskId.checkOriginalOfOldCopy(environment.directory(), environment.watermarkStore());
            }
            // After the recovery, which frees space on a full disk.
            long diskId = DiskId.readOrCreateId(environment.directory(), environment);
            for (CheckpointFile file : recovery.getCheckpoints().values()) {
                directory.trackStoredFile(file.getName(), file.getSizeBytes());
            }
            RunStart start = recovery.createRunStart();
            for (InheritedSegments.Segment segment : start.inheritedSegments().getSegments()) {
                directory.trackStoredFile(
                        segment.getFileName(), segment.lastFrame().position());
            }
            TaskRunner tasks = new TaskRunner(environment, listener);
            WriteAheadLog log = new WriteAheadLog(
                    options,
                    environment.withDirectory(directory),
                    listener,
                    tasks,
                    recovery.getNextRunNumber(),
                    diskId);
            try {
                log.startRun(start);
                recovery.deleteObsoleteFiles();
            } catch (IOException | RuntimeException e) {
                tasks.close();
                closeAfterFailure(log, e);
                throw e;
            }
            CheckpointStore checkpoints = new CheckpointStore(directory, tasks, recovery.getNextRunNumber());
            Storage storage = new Storage(directory, directoryLock, tasks, log, checkpoints, diskId);
            storage.storedCheckpoints.putAll(recovery.getCheckpoints());
            return new Opened(
                    storage,
                    recovery.getGroups(),
                    Collections.unmodifiableSortedMap(recovery.getNodeRecords()),
                    recovery.findUnverifiedRun());
        } catch (IOException | RuntimeException e) {
            closeAfterFailure(directoryLock, e);
            throw e;
        }
    }

    private static void closeAfterFailure(Closeable resource, Exception failure) {
        try {
            resource.close();
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
    }

    /**
     * Returns the handle of a stored or new group. A group gets another handle only after {@link GroupStorage#delete}.
     *
     * @param groupExecutor the thread that uses the handle; it runs the handle's callbacks
     */
    public GroupStorage openGroup(long groupId, Executor groupExecutor) {
        return new GroupStorage(groupId, groupExecutor, log, checkpoints, storedCheckpoints);
    }

    /**
     * Lets later starts leave the logs where they are. That raises the directory's format version for good, so releases
     * before 0.5.0 refuse it afterwards. Calls after the first are cheap.
     */
    public void enableInheritance() {
        if (!isInheritanceEnabled) {
            isInheritanceEnabled = true;
            log.enableInheritance();
        }
    }

    /** Stores a small value, which the caller must not modify afterwards. Returns the write sequence. */
    public long putNodeRecord(String key, byte[] value) {
        return log.submit(new WalRecord.NodeRecord(key, value), null);
    }

    /**
     * Fails the storage if another process has deleted, renamed, replaced, truncated or overwritten one of its files.
     * Otherwise {@code onVerified} runs. Both happen on {@code executor}.
     */
    public void verifyFiles(Executor executor, Runnable onVerified) {
        tasks.execute(executor, () -> {
            directory.verifyFiles();
            onVerified.run();
        });
    }

    /** Returns the size of the writes that are not durable yet. The caller bounds it by admission control. */
    public long getPendingBytes() {
        return log.getPendingBytes();
    }

    /** Returns true if a new checkpoint may be written before a replaced one is deleted. */
    public boolean hasObsoleteCheckpoints() {
        return checkpoints.hasObsoleteFiles();
    }

    /** Returns how long the sync in progress has taken so far, or 0 if no write is pending. */
    public long getSyncAgeNanos() {
        return log.getSyncAgeNanos();
    }

    /** Returns the duration of the latest completed WAL sync. */
    public long getLastSyncNanos() {
        return log.getLastSyncNanos();
    }

    /** Returns the number of completed WAL syncs, which may wrap around. */
    public int getSyncCount() {
        return log.getSyncCount();
    }

    /** Returns {@link StorageOptions#trustDisk}. */
    public boolean isDiskTrusted() {
        return log.isDiskTrusted();
    }

    /** Returns the {@link DiskId} of the data directory. */
    public long getDiskId() {
        return diskId;
    }

    /** Returns the random, non-zero id of this run of the WAL. */
    public long getRunId() {
        return log.getRunId();
    }

    /**
     * Ends all writing, revokes the watermark and writes a {@link ShutdownRecord}. Returns false, and does neither, if
     * the storage has failed. Only {@link #close} may follow.
     */
    public boolean writeShutdownRecord(SortedMap<String, String> addressesByWitness) throws IOException {
        tasks.close();
        if (tasks.hasFailed()) {
            return false;
        }
        // No start reads the temporary file. If it does not fit on the disk, the watermark remains the proof.
        new ShutdownRecord(log.getSyncedPosition(), addressesByWitness).writeTemporaryFile(directory);
        // In this order: if both proofs existed, a restart by the watermark would leave the record valid for a copy.
        log.revokeWatermark();
        ShutdownRecord.publishTemporaryFile(directory);
        return true;
    }

    /** Waits for running tasks and releases the directory. Writes that are not durable yet may be discarded. */
    @Override
    public void close() throws IOException {
        tasks.close();
        try (directoryLock;
                log) {
            checkpoints.closeFiles();
        }
    }

    public int getSegmentSizeBytes() {
        return log.getSegmentSizeBytes();
    }
}
