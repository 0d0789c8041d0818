package io.viewstamp.statemachine.keys;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.work.WorkBudget;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a namespace at every revision since the last compaction. The tree holds only current records; an older
 * state is the tree with later changes undone. Changes belong to the next revision until {@link #commit} or {@link
 * #rollBack}.
 */
public final class KeyStore {
    /** A put that shortens a record by more than this moves it into the history as a deletion does, without a second copy. */
    public static final int MAX_COPIED_SHRINKAGE_BYTES = 1024;

    public final KeyTree tree = new KeyTree();
    public final History history = new History(tree);
    public final DeletionSummary deletions = new DeletionSummary();
    public final QueueIndex queues = new QueueIndex(tree);
    public final ListedRevisions listedRevisions = new ListedRevisions(this);
    final HistoryIndex historyIndex = new HistoryIndex(history);

    /** Reads the current keys with their pending changes. {@link KeyReader#freeze} must not be called on it. */
    public final KeyReader liveReader = new KeyReader(this);

    /** The ephemeral keys by session id; derived from the records. */
    private final Long2ObjectOpenHashMap<TreeSet<ByteString>> sessionKeys = new Long2ObjectOpenHashMap<>();

    private final OpenSnapshots snapshots = new OpenSnapshots();

    private long revision;
    private long compactRevision;
    private long storedBytes;

    /** The stored bytes before the first pending change. */
    private long committedStoredBytes;

    /** The heap of the records before the first pending change. */
    private long committedHeapBytes;

    private long heapBytes;
    private int ephemeralKeyCount;
    private int pendingChangeCount;

    /** Returns the current records, which stay unchanged until {@link #releaseSnapshot}. */
    public KeyTree takeSnapshot() {
        KeyTree snapshot = tree.takeSnapshot();
        snapshots.addSnapshot(snapshot, revision);
        return snapshot;
    }

    public void releaseSnapshot(KeyTree snapshot) {
        snapshots.removeSnapshot(snapshot);
    }

    /** Returns the heap that the release of all snapshots would free. */
    public long getRetainedBytes() {
        return snapshots.getRetainedBytes(compactRevision) + history.getRetainedBytes();
    }

    public long getRevision() {
        return revision;
    }

    /** Returns the revision that {@link #commit} would produce. */
    long getPendingRevision() {
        return pendingChangeCount == 0 ? revision : revision + 1;
    }

    /** Returns the number of changes in the history that precede the pending ones. */
    public int getCommittedChangeCount() {
        return history.getChangeCount() - pendingChangeCount;
    }

    public long getCompactRevision() {
        return compactRevision;
    }

    public long getStoredBytes() {
        return storedBytes;
    }

    public long getCommittedStoredBytes() {
        return pendingChangeCount == 0 ? storedBytes : committedStoredBytes;
    }

    /** Returns the heap of the records, including what pending changes have freed, because a rollback needs it again. */
    public long getHeapBytes() {
        return pendingChangeCount == 0 ? heapBytes : Math.max(heapBytes, committedHeapBytes);
    }

    /** Returns by how much the pending changes enlarge the heap of the records; negative if they free some. */
    public long getPendingGrowthBytes() {
        return pendingChangeCount == 0 ? 0 : heapBytes - committedHeapBytes;
    }

    /** Returns the heap of the history, less that of the pending deletions which {@link #getHeapBytes} includes. */
    public long getHistoryHeapBytes() {
        long pendingBytes = history.getBytesFrom(getCommittedChangeCount());
        return history.getBytesFrom(0) - Math.min(pendingBytes, getHeapBytes() - heapBytes);
    }

    public void setRevisions(long revision, long compactRevision) {
        this.revision = revision;
        this.compactRevision = compactRevision;
    }

    public boolean hasSessionKeyIn(long sessionId, KeyRange range) {
        TreeSet<ByteString> keys = sessionKeys.get(sessionId);
        ByteString firstKey = keys == null ? null : keys.ceiling(ByteString.copyFrom(range.start));
        return firstKey != null && range.containsKey(firstKey.toByteArray());
    }

    public Collection<ByteString> getSessionKeys(long sessionId) {
        TreeSet<ByteString> keys = sessionKeys.get(sessionId);
        return keys == null ? List.of() : keys;
    }

    /** Fills an empty store with {@code sortedRecords}, whose keys strictly increase. */
    public void loadSorted(List<byte[]> sortedRecords) {
        tree.loadSorted(sortedRecords);
        sortedRecords.forEach(record -> updateIndexes(null, record));
    }

    /** Stores a record without a change in the history. */
    public void load(byte[] record) {
        updateIndexes(tree.put(Records.copyKey(record), record), record);
    }

    /** Stores a new version of {@code key}, and may overwrite its current record, {@code previous}. */
    public void put(byte[] key, byte @Nullable [] previous, ByteString value, long sessionId) {
        boolean isShared = previous != null && snapshots.isShared(previous);
        byte[] replaced = previous == null ? Records.encodeAbsent(key) : previous;
        boolean isMoved = isShared && isShrunk(replaced, Records.HEADER_BYTES + key.length + value.size());
        addPendingChange(replaced, false, isMoved);
        if (isMoved) {
            snapshots.onRecordDeleted(replaced, revision + 1);
        } else if (isShared) {
            snapshots.onRecordReplaced(replaced);
        } else if (previous != null && Records.canOverwrite(previous, value, sessionId)) {
            Records.overwrite(previous, value, revision + 1);
            return;
        }
        long createRevision = previous == null ? revision + 1 : Records.getCreateRevision(previous);
        long version = previous == null ? 1 : Records.getVersion(previous) + 1;
        byte[] record = Records.encode(key, value, createRevision, revision + 1, version, sessionId);
        updateIndexes(tree.put(key, record), record);
    }

    /** Sets the {@link AdoptionState} of a current record, without a revision or a change in the history. */
    public void setAdoptionState(byte[] record, int state) {
        snapshots.onRecordReplaced(record);
        load(Records.copyWithAdoptionState(record, state));
    }

    private static boolean isShrunk(byte[] previous, int newLength) {
        return previous.length - newLength > MAX_COPIED_SHRINKAGE_BYTES;
    }

    /** Deletes the key of a current record. */
    public void delete(byte[] record) {
        addPendingChange(record, true, snapshots.isShared(record));
        snapshots.onRecordDeleted(record, revision + 1);
        deletions.addDeletion(record, revision + 1, compactRevision);
        removeRecord(record);
    }

    private void addPendingChange(byte[] replaced, boolean isDeletion, boolean isShared) {
        committedStoredBytes = getCommittedStoredBytes();
        committedHeapBytes = pendingChangeCount == 0 ? heapBytes : committedHeapBytes;
        history.append(revision + 1, replaced, isDeletion, isShared);
        pendingChangeCount++;
    }

    /** Returns false if keys remain because {@code budget} is exhausted. */
    public boolean deleteSessionKeys(long sessionId, WorkBudget budget) {
        Collection<ByteString> keys = getSessionKeys(sessionId);
        while (!keys.isEmpty() && !budget.isExhausted()) {
            byte[] record = requireNonNull(tree.get(keys.iterator().next().toByteArray()));
            budget.chargeRecord(record.length);
            delete(record);
        }
        return keys.isEmpty();
    }

    /** Removes records without a revision or history, and returns their heap bytes. */
    public long discardRecordsBefore(ByteString endKey) {
        List<byte[]> records = new ArrayList<>();
        tree.scan(
                KeyRange.startingAt(ByteString.EMPTY),
                false,
                record -> ByteString.unsignedLexicographicalComparator().compare(Records.getKey(record), endKey) < 0
                        && records.add(record));
        long previousBytes = heapBytes;
        records.forEach(this::removeRecord);
        return previousBytes - heapBytes;
    }

    /** Removes a current record without a change in the history. */
    public void removeRecord(byte[] record) {
        tree.remove(Records.copyKey(record));
        updateIndexes(record, null);
    }

    public int getEphemeralKeyCount() {
        return ephemeralKeyCount;
    }

    private void updateIndexes(byte @Nullable [] removed, byte @Nullable [] added) {
        if (removed != null) {
            storedBytes -= removed.length;

            heapBytes -= Records.estimateHeapBytes(removed);
            long sessionId = Records.getSessionId(removed);
            if (sessionId != 0) {
                ephemeralKeyCount--;
                queues.removeEphemeralRecord(removed);
                TreeSet<ByteString> keys = sessionKeys.get(sessionId);
                keys.remove(Records.getKey(removed));
                if (keys.isEmpty()) {
                    sessionKeys.remove(sessionId);
                }
            }
        }
        if (added != null) {
            storedBytes += added.length;

            heapBytes += Records.estimateHeapBytes(added);
            long sessionId = Records.getSessionId(added);
            if (sessionId != 0) {
                ephemeralKeyCount++;
                queues.addEphemeralRecord(added);
                sessionKeys
                        .computeIfAbsent(sessionId, _ -> new TreeSet<>(ByteString.unsignedLexicographicalComparator()))
                        .add(Records.getKey(added));
            }
        }
    }

    /** Takes the next revision if a key changed or {@code electionChanged}, and returns the number of key changes. */
    public int commit(boolean electionChanged) {
        int changeCount = pendingChangeCount;
        if (changeCount > 0 || electionChanged) {
            revision++;
        }
        pendingChangeCount = 0;
        return changeCount;
    }

    /** Returns false if pending changes remain because {@code budget} is exhausted. */
    public boolean rollBack(WorkBudget budget) {
        for (; pendingChangeCount > 0 && !budget.isExhausted(); pendingChangeCount--) {
            History.Change change = history.removeLast();
            if (change.previous == null) {
                removeRecord(change.record);
            } else {
                if (Records.isTombstone(change.record) || isShrunk(change.previous, change.record.length)) {
                    snapshots.onDeletionRolledBack(change.previous);
                }
                load(change.previous);
                budget.chargeRecord(change.previous.length);
            }
        }
        return pendingChangeCount == 0;
    }

    /** Discards the history before {@code targetRevision}, which stays readable and watchable. */
    public void compact(long targetRevision) {
        checkReadable(targetRevision);
        if (targetRevision == compactRevision) {
            throw newCompactedException(targetRevision);
        }
        compactRevision = targetRevision;
        history.removeBefore(targetRevision);
        historyIndex.removeCompactedBlocks();
    }

    static void checkNotFuture(long targetRevision, long revision) {
        if (targetRevision > revision) {
            throw new RequestException(
                    FailureCode.FUTURE_REVISION,
                    "revision=" + targetRevision + " exceeds the current revision " + revision);
        }
    }

    void checkReadable(long targetRevision) {
        checkNotFuture(targetRevision, revision);
        if (targetRevision < compactRevision) {
            throw newCompactedException(targetRevision);
        }
    }

    public RequestException newCompactedException(long targetRevision) {
        return new RequestException(Failure.newBuilder()
                .setCode(FailureCode.COMPACTED)
                .setMessage("revision=" + targetRevision + " is compacted; compact_revision=" + compactRevision)
                .setCompactRevision(compactRevision)
                .build());
    }
}
