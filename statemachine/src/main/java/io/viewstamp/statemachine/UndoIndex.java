package io.viewstamp.statemachine;

import java.util.Arrays;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The changes of one range after one revision, by key. Building it scans the history, so the pages of a listing share
 * one index, and each page adds only the changes since the previous page.
 */
final class UndoIndex {
    final long revision;

    private final KeyRange range;

    /** The state at {@link #revision} of each key that has changed since; a tombstone if the key was absent. */
    private final TreeMap<byte[], byte[]> pastRecords = new TreeMap<>(Arrays::compareUnsigned);

    /** 1 for a key that existed at {@link #revision} and no longer does, and -1 for the reverse. */
    private final TreeMap<byte[], Integer> countCorrections = new TreeMap<>(Arrays::compareUnsigned);

    private long indexedRevision;

    UndoIndex(long revision, KeyRange range) {
        this.revision = revision;
        this.range = range;
        this.indexedRevision = revision;
    }

    boolean canAnswer(long targetRevision, KeyRange targetRange) {
        return targetRevision == revision && range.containsRange(targetRange);
    }

    /** Adds the changes that are new since the last call. An index that has seen a pending change must not be kept. */
    void addChanges(History history) {
        for (int index = history.findRevision(indexedRevision + 1); index < history.getChangeCount(); index++) {
            indexedRevision = history.getRevision(index);
            byte[] keyRecord = history.getKeyRecord(index);
            if (range.containsRecord(keyRecord)) {
                addChange(Records.copyKey(keyRecord), history.getChange(index));
            }
        }
    }

    private void addChange(byte[] key, History.Change change) {
        pastRecords.putIfAbsent(key, change.previous == null ? Records.encodeAbsent(key) : change.previous);
        int correction = (change.previous == null ? 0 : 1) - (Records.isTombstone(change.record) ? 0 : 1);
        if (correction != 0) {
            countCorrections.merge(key, correction, (left, right) -> left + right == 0 ? null : left + right);
        }
    }

    RangeView getView(KeyTree tree, KeyRange targetRange) {
        return new RangeView(
                tree,
                targetRange,
                selectRange(pastRecords, targetRange).sequencedValues(),
                selectRange(countCorrections, targetRange).values());
    }

    private static <V> NavigableMap<byte[], V> selectRange(NavigableMap<byte[], V> map, KeyRange range) {
        if (range.end == null) {
            return range.isSingleKey
                    ? map.subMap(range.start, true, range.start, true)
                    : map.tailMap(range.start, true);
        }
        return Arrays.compareUnsigned(range.start, range.end) < 0
                ? map.subMap(range.start, true, range.end, false)
                : Collections.emptyNavigableMap();
    }
}
