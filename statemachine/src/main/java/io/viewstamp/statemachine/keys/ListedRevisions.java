package io.viewstamp.statemachine.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the revisions of paged lists readable on this replica after an automatic compaction has passed them. Of the
 * compacted changes it keeps only the first of each key after each such revision, so overwrites of the same keys cost
 * nothing more. It is not replicated, and no execution reads it.
 */
public final class ListedRevisions {
    /** Bounds the time of one compaction. A larger one ends the lists. */
    static final int MAX_COMPACTED_CHANGE_COUNT = 128 * 1024;

    /** The heap of a key's objects and of its entry in the map. */
    private static final int KEY_OVERHEAD_BYTES = 160;

    private static final byte[] IGNORED_RECORD = Records.encodeAbsent(new byte[0]);

    /** The readers of the replica. */
    public interface Readers {
        /** Returns the revisions at which a list may request a further page. */
        NavigableSet<Long> getListedRevisions();

        /** Returns those whose reader is known to want a further page. They may take twice {@link #getMaxBytes}. */
        Set<Long> getContinuedRevisions();

        long getMaxBytes();
    }

    /** The state of a key before the change at {@code replacedRevision}; a tombstone if it was absent. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared for equality.
    private record Version(long replacedRevision, byte[] record) {}

    private static final class ChangedKey {
        /** Oldest first. */
        final List<Version> versions = new ArrayList<>(1);

        boolean existsAtCompactRevision;

        /** Returns null if the key has not changed between {@code revision} and the compaction revision. */
        byte @Nullable [] findRecord(long revision) {
            for (Version version : versions) {
                if (version.replacedRevision() > revision) {
                    return version.record();
                }
            }
            return null;
        }
    }

    private final KeyStore keys;
    private final NavigableSet<Long> revisions = new TreeSet<>();
    private final NavigableMap<byte[], ChangedKey> changedKeys = new TreeMap<>(Arrays::compareUnsigned);
    private @Nullable Readers readers;
    private long heapBytes;

    // The maxima since the revisions were last empty. A limit that shrinks must not end a continued list.
    private long peakLimitBytes;
    private long peakVersionBytes;

    ListedRevisions(KeyStore keys) {
        this.keys = keys;
    }

    public void setReaders(Readers readers) {
        this.readers = readers;
    }

    public boolean isEmpty() {
        return revisions.isEmpty();
    }

    public boolean containsRevision(long revision) {
        return revisions.contains(revision);
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns the heap bytes if the whole history were compacted, and each of its changes were the first of its key. */
    public long estimateBytesAfterCompaction() {
        return heapBytes
                + keys.history.getBytesFrom(0)
                + (long) (KEY_OVERHEAD_BYTES - History.CHANGE_OVERHEAD_BYTES) * keys.history.getChangeCount();
    }

    /** Must precede each compaction that no client has asked for. */
    public void beforeCompaction(long targetRevision) {
        if (readers == null) {
            return;
        }
        NavigableSet<Long> listed = readers.getListedRevisions();
        retainRevisions(listed);
        revisions.addAll(listed.subSet(keys.getCompactRevision(), targetRevision));
        if (revisions.isEmpty()) {
            clear();
            return;
        }
        int startIndex = keys.history.findRevision(Math.max(keys.getCompactRevision(), revisions.first()) + 1);
        int endIndex = keys.history.findRevision(targetRevision + 1);
        long maxBytes = readers.getMaxBytes();
        peakLimitBytes = Math.max(peakLimitBytes, maxBytes);
        boolean fits = endIndex - startIndex <= MAX_COMPACTED_CHANGE_COUNT;
        boolean hasOnlyContinuedLists = false;
        for (int index = startIndex; fits && index < endIndex; index++) {
            addChange(index);
            if (heapBytes > maxBytes && !hasOnlyContinuedLists) {
                hasOnlyContinuedLists = true;
                retainRevisions(readers.getContinuedRevisions());
            }
            fits = !revisions.isEmpty() && heapBytes / 2 - peakVersionBytes <= peakLimitBytes;
        }
        if (!fits) {
            clear();
        }
    }

    private void addChange(int index) {
        long revision = keys.history.getRevision(index);
        byte[] key = Records.copyKey(keys.history.getKeyRecord(index));
        if (revision <= revisions.first()) {
            return;
        }
        ChangedKey changed = changedKeys.computeIfAbsent(key, _ -> new ChangedKey());
        changed.existsAtCompactRevision = !keys.history.isDeletion(index);
        if (changed.versions.isEmpty()
                || isListedBetween(changed.versions.getLast().replacedRevision(), revision)) {
            Version version = new Version(revision, keys.history.getReplacedRecord(index));
            changed.versions.add(version);
            heapBytes += estimateHeapBytes(key, version);
            peakVersionBytes = Math.max(peakVersionBytes, estimateHeapBytes(key, version));
        }
    }

    private static long estimateHeapBytes(byte[] key, Version version) {
        return (long) KEY_OVERHEAD_BYTES + key.length + version.record().length;
    }

    private boolean isListedBetween(long startRevision, long endRevision) {
        Long listed = revisions.ceiling(startRevision);
        return listed != null && listed < endRevision;
    }

    /** Frees what only finished or abandoned lists have needed. */
    public void removeUnlistedRevisions() {
        if (readers != null && !revisions.isEmpty()) {
            retainRevisions(readers.getListedRevisions());
        }
    }

    private void retainRevisions(Set<Long> listed) {
        if (!revisions.retainAll(listed)) {
            return;
        }
        changedKeys.entrySet().removeIf(entry -> {
            long startRevision = 0;
            for (Iterator<Version> iterator = entry.getValue().versions.iterator(); iterator.hasNext(); ) {
                Version version = iterator.next();
                if (!isListedBetween(startRevision, version.replacedRevision())) {
                    iterator.remove();
                    heapBytes -= estimateHeapBytes(entry.getKey(), version);
                }
                startRevision = version.replacedRevision();
            }
            return entry.getValue().versions.isEmpty();
        });
    }

    public void clear() {
        revisions.clear();
        changedKeys.clear();
        heapBytes = 0;
        peakLimitBytes = 0;
        peakVersionBytes = 0;
    }

    Overlay openOverlay(KeyRange range, long revision, boolean descending) {
        return new Overlay(range, revision, descending);
    }

    /** Turns the records of a range at the compaction revision into those at a listed revision. */
    final class Overlay {
        private final long revision;
        private final long compactRevision = keys.getCompactRevision();
        private final boolean descending;
        private final NavigableMap<byte[], ChangedKey> rangeKeys;
        private Map.@Nullable Entry<byte[], ChangedKey> nextEntry;
        private byte @Nullable [] nextBaseRecord;

        Overlay(KeyRange range, long revision, boolean descending) {
            this.revision = revision;
            this.descending = descending;
            NavigableMap<byte[], ChangedKey> ascending = selectRange(range);
            rangeKeys = descending ? ascending.descendingMap() : ascending;
            nextEntry = rangeKeys.firstEntry();
        }

        private NavigableMap<byte[], ChangedKey> selectRange(KeyRange range) {
            if (range.isSingleKey) {
                return changedKeys.subMap(range.start, true, range.start, true);
            }
            if (range.end == null) {
                return changedKeys.tailMap(range.start, true);
            }
            byte[] end = Arrays.compareUnsigned(range.start, range.end) <= 0 ? range.end : range.start;
            return changedKeys.subMap(range.start, true, end, false);
        }

        /** Throws a {@code RequestException} after a further compaction, or once the list has ended. */
        void checkCurrent() {
            if (compactRevision != keys.getCompactRevision() || !revisions.contains(revision)) {
                throw keys.newCompactedException(revision);
            }
        }

        int getCountCorrection() {
            int correction = 0;
            for (ChangedKey changed : rangeKeys.values()) {
                byte[] record = changed.findRecord(revision);
                if (record != null) {
                    correction += (Records.isTombstone(record) ? 0 : 1) - (changed.existsAtCompactRevision ? 1 : 0);
                }
            }
            return correction;
        }

        /** As {@link RangeView#pollRecord}, whose records at the compaction revision {@code base} returns. */
        byte @Nullable [] pollRecord(Supplier<byte @Nullable []> base) {
            byte[] baseRecord = nextBaseRecord != null ? nextBaseRecord : base.get();
            nextBaseRecord = null;
            if (nextEntry == null || (baseRecord != null && Records.isTombstone(baseRecord))) {
                return baseRecord;
            }
            int order = baseRecord == null
                    ? 1
                    : Records.compareToKey(baseRecord, nextEntry.getKey()) * (descending ? -1 : 1);
            if (order < 0) {
                return baseRecord;
            }
            byte[] record = nextEntry.getValue().findRecord(revision);
            nextEntry = rangeKeys.higherEntry(nextEntry.getKey());
            nextBaseRecord = order == 0 && record != null ? null : baseRecord;
            return record == null ? IGNORED_RECORD : record;
        }
    }
}
