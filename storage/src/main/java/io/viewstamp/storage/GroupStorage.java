package io.viewstamp.storage;

import io.viewstamp.storage.Storage.CheckpointLoader;
import io.viewstamp.storage.Storage.CheckpointSource;
import io.viewstamp.storage.StoredGroup.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one group: opaque metadata, a checkpoint, the log after it and a commit number. One thread
 * uses it, and callbacks run later on that thread. Nothing blocks. Arrays and lists must not change after a call.
 */
public final class GroupStorage {
    private final long groupId;
    private final Executor groupExecutor;
    private final WriteAheadLog log;
    private final CheckpointStore store;
    private final Map<Long, CheckpointFile> storedCheckpoints;

    /** The durable files that {@link #rewrite} may name, oldest first. The list holds one reference to each. */
    private final List<CheckpointFile> checkpoints = new ArrayList<>();

    private @Nullable CheckpointFile currentCheckpoint;
    private boolean deleted;

    GroupStorage(
            long groupId,
            Executor groupExecutor,
            WriteAheadLog log,
            CheckpointStore store,
            Map<Long, CheckpointFile> storedCheckpoints) {
        this.groupId = groupId;
        this.groupExecutor = groupExecutor;
        this.log = log;
        this.store = store;
        this.storedCheckpoints = storedCheckpoints;
        currentCheckpoint = storedCheckpoints.get(groupId);
        if (currentCheckpoint != null) {
            checkpoints.add(currentCheckpoint);
        }
    }

    /**
     * Replaces the log from {@code firstOpNumber} on with {@code entries}, and returns the write sequence.
     *
     * @param metadata replaces the stored metadata unless null
     * @param firstOpNumber above the checkpoint's op-number, and at most one above the last stored op-number
     */
    public long append(byte @Nullable [] metadata, long firstOpNumber, List<byte[]> entries, long commitNumber) {
        requireNotDeleted();
        return log.submit(new WalRecord.Append(groupId, metadata, firstOpNumber, entries, commitNumber), null);
    }

    /**
     * Replaces everything, and returns the write sequence; a new group's first write. Once it is durable, the other
     * checkpoints up to the previously named one are deleted, and all of them if {@code checkpointOpNumber} is 0.
     *
     * @param checkpointOpNumber names a stored, written or accepted checkpoint, or is 0 for the initial state
     * @param entries the log from {@code checkpointOpNumber + 1} on
     */
    public long rewrite(byte[] metadata, long checkpointOpNumber, List<byte[]> entries, long commitNumber) {
        requireNotDeleted();
        CheckpointFile named = checkpointOpNumber == 0 ? null : getCheckpoint(checkpointOpNumber);
        long previousOpNumber = currentCheckpoint == null ? 0 : currentCheckpoint.getOpNumber();
        currentCheckpoint = named;
        String fileName = named == null ? "" : named.getName();
        return log.submit(
                new WalRecord.Rewrite(
                        groupId, Condition.CURRENT, metadata, checkpointOpNumber, fileName, entries, commitNumber),
                removeCheckpoints(named == null ? Long.MAX_VALUE : previousOpNumber));
    }

    /** Deletes the group and its checkpoints, and returns the write sequence. The handle is unusable afterwards. */
    public long delete() {
        requireNotDeleted();
        deleted = true;
        currentCheckpoint = null;
        return log.submit(new WalRecord.Deletion(groupId), removeCheckpoints(Long.MAX_VALUE));
    }

    /**
     * Runs {@code source} on the background executor, and {@code onWritten} once the file is durable, unless the group
     * was deleted. From then on {@link #rewrite} may name {@code opNumber}.
     */
    public void writeCheckpoint(long opNumber, CheckpointSource source, Runnable onWritten) {
        requireNotDeleted();
        CheckpointFile file = store.allocateFile(groupId, opNumber);
        store.write(
                file,
                source,
                () -> groupExecutor.execute(() -> {
                    if (addCheckpoint(file)) {
                        onWritten.run();
                    }
                }));
    }

    /** Opens the raw bytes of a checkpoint. They stay readable until the reader is closed, even if it is obsolete. */
    public CheckpointReader openReader(long opNumber) {
        return new CheckpointReader(store, getCheckpoint(opNumber), groupExecutor);
    }

    /**
     * Verifies and decodes a checkpoint on {@code executor}. The callback receives null if the file is invalid, which
     * is then kept in the damaged subdirectory. On an I/O error the storage fails, and the callback does not run.
     */
    public <T> void loadCheckpoint(
            long opNumber, Executor executor, CheckpointLoader<T> loader, Consumer<@Nullable T> callback) {
        CheckpointFile file = getCheckpoint(opNumber);
        file.retain();
        store.execute(executor, () -> {
            T content = store.verifyAndLoad(file, loader);
            if (content == null) {
                store.preserveDamaged(file);
            }
            store.release(file);
            groupExecutor.execute(() -> callback.accept(content));
        });
    }

    /** Starts to receive the bytes of another node's {@link CheckpointReader}; {@code loader} decodes the content. */
    public <T> CheckpointReceiver<T> openReceiver(long opNumber, CheckpointLoader<T> loader) {
        requireNotDeleted();
        return new CheckpointReceiver<>(store, store.allocateFile(groupId, opNumber), loader, this, groupExecutor);
    }

    /** Takes over the caller's reference to {@code file}. Returns false if the group was deleted. */
    boolean addCheckpoint(CheckpointFile file) {
        if (deleted) {
            store.release(file);
            return false;
        }
        checkpoints.add(file);
        return true;
    }

    private CheckpointFile getCheckpoint(long opNumber) {
        for (CheckpointFile file : checkpoints.reversed()) {
            if (file.getOpNumber() == opNumber) {
                return file;
            }
        }
        throw new IllegalArgumentException(
                "groupId=" + groupId + " has no checkpoint at opNumber=" + opNumber + "; it has " + checkpoints);
    }

    /** Forgets all but the current checkpoint up to {@code maxOpNumber}. Returns the action that deletes them. */
    private Runnable removeCheckpoints(long maxOpNumber) {
        storedCheckpoints.remove(groupId);
        List<CheckpointFile> obsolete = checkpoints.stream()
                .filter(file -> file.getOpNumber() <= maxOpNumber && !file.equals(currentCheckpoint))
                .toList();
        checkpoints.removeAll(obsolete);
        obsolete.forEach(store::markObsolete);
        return () -> obsolete.forEach(store::release);
    }

    private void requireNotDeleted() {
        if (deleted) {
            throw new IllegalStateException("groupId=" + groupId + " is deleted");
        }
    }
}
