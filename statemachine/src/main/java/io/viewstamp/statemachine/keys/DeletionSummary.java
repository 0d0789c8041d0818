package io.viewstamp.statemachine.keys;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.CompactedChanges;
import io.viewstamp.statemachine.format.DeletionInterval;
import io.viewstamp.statemachine.format.SnapshotHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Remembers, in bounded memory and beyond compactions, when keys of an interval were deleted. The remaining keys show
 * their own last changes, so the two together can prove that a watch has missed nothing. The summary may report a deletion
 * that did not happen, but omits none.
 */
public final class DeletionSummary {
    private static final int MAX_SIZE_BYTES = 64 * 1024;
    private static final int INTERVAL_OVERHEAD_BYTES = 128;

    /** Each deletion between the two keys, inclusive, is at most at {@code oldRevision} or between the other two revisions. */
    @SuppressWarnings("ArrayRecordComponent") // The keys never change, and intervals are not compared.
    private record Interval(byte[] firstKey, byte[] lastKey, long oldRevision, long firstRevision, long lastRevision) {
        /** Keeps compacted deletions apart from the others, which a watch reads from the history. */
        Interval mergeWith(Interval other, byte[] mergedLastKey, long compactRevision) {
            Interval earlier = lastRevision < other.lastRevision ? this : other;
            Interval later = lastRevision < other.lastRevision ? other : this;
            boolean isCompacted = earlier.lastRevision <= compactRevision;
            return new Interval(
                    firstKey,
                    mergedLastKey,
                    Math.max(later.oldRevision, isCompacted ? earlier.lastRevision : earlier.oldRevision),
                    isCompacted ? later.firstRevision : Math.min(firstRevision, other.firstRevision),
                    later.lastRevision);
        }

        long getDeletionRevisionUpTo(long revision) {
            return Math.min(revision, firstRevision <= revision ? lastRevision : oldRevision);
        }

        int getSizeBytes() {
            return INTERVAL_OVERHEAD_BYTES + firstKey.length + lastKey.length;
        }
    }

    /** Disjoint, by first key. */
    private final TreeMap<byte[], Interval> intervals = new TreeMap<>(Arrays::compareUnsigned);

    private int sizeBytes;

    /** No earlier revision is described; 0 until {@link #startRecording}. */
    private long startRevision;

    public long getStartRevision() {
        return startRevision;
    }

    public void startRecording(long nextRevision) {
        if (startRevision == 0) {
            startRevision = nextRevision;
        }
    }

    /** For revisions that a client has compacted, or that belong to a previous group. */
    public void discardBefore(long revision) {
        if (startRevision != 0) {
            startRevision = Math.max(startRevision, revision);
        }
    }

    void addDeletion(byte[] record, long revision, long compactRevision) {
        if (startRevision == 0) {
            return;
        }
        byte[] key = Records.copyKey(record);
        Interval added = new Interval(key, key, 0, revision, revision);
        Map.Entry<byte[], Interval> floor = intervals.floorEntry(key);
        boolean isCovered = floor != null && Arrays.compareUnsigned(key, floor.getValue().lastKey) <= 0;
        putInterval(isCovered ? floor.getValue().mergeWith(added, floor.getValue().lastKey, compactRevision) : added);
        while (sizeBytes > MAX_SIZE_BYTES && intervals.size() > 1) {
            mergeClosestIntervals(compactRevision);
        }
    }

    private void putInterval(Interval interval) {
        Interval replaced = intervals.put(interval.firstKey, interval);
        sizeBytes += interval.getSizeBytes() - (replaced == null ? 0 : replaced.getSizeBytes());
    }

    /** Closes the half of the gaps whose bounds share the longest prefixes, because watches select prefixes. */
    private void mergeClosestIntervals(long compactRevision) {
        List<Interval> sorted = new ArrayList<>(intervals.values());
        int[] prefixLengths = new int[sorted.size() - 1];
        Arrays.setAll(
                prefixLengths, index -> Arrays.mismatch(sorted.get(index).lastKey, sorted.get(index + 1).firstKey));
        BitSet closedGaps = new BitSet();
        IntStream.range(0, prefixLengths.length)
                .boxed()
                .sorted(Comparator.comparingInt(index -> -prefixLengths[index]))
                .limit(sorted.size() / 2)
                .forEach(closedGaps::set);
        closedGaps.stream().forEach(index -> {
            Interval next = sorted.get(index + 1);
            intervals.remove(next.firstKey);
            sizeBytes -= next.getSizeBytes();
            sorted.set(index + 1, sorted.get(index).mergeWith(next, next.lastKey, compactRevision));
            putInterval(sorted.get(index + 1));
        });
    }

    public CompactedChanges describeRange(KeyRange range, long compactRevision) {
        byte[] floorKey = intervals.floorKey(range.start);
        long deletionRevision = 0;
        for (Interval interval :
                intervals.tailMap(floorKey == null ? range.start : floorKey).values()) {
            if (Arrays.compareUnsigned(interval.firstKey, range.start) > 0 && !range.containsKey(interval.firstKey)) {
                break;
            }
            if (Arrays.compareUnsigned(interval.lastKey, range.start) >= 0) {
                deletionRevision = Math.max(deletionRevision, interval.getDeletionRevisionUpTo(compactRevision));
            }
        }
        return CompactedChanges.newBuilder()
                .setStartRevision(startRevision)
                .setMaxDeletionRevision(deletionRevision)
                .build();
    }

    /** Copies what may change, and returns the task that encodes the copy on any thread. */
    public Consumer<SnapshotHeader.Builder> captureState() {
        long capturedStartRevision = startRevision;
        List<Interval> captured = List.copyOf(intervals.values());
        return header -> {
            header.setDeletionStartRevision(capturedStartRevision);
            captured.forEach(interval -> header.addDeletions(DeletionInterval.newBuilder()
                    .setFirstKey(ByteString.copyFrom(interval.firstKey))
                    .setLastKey(ByteString.copyFrom(interval.lastKey))
                    .setOldRevision(interval.oldRevision)
                    .setFirstRevision(interval.firstRevision)
                    .setLastRevision(interval.lastRevision)));
        };
    }

    public void restoreState(SnapshotHeader header) {
        startRevision = header.getDeletionStartRevision();
        for (DeletionInterval state : header.getDeletionsList()) {
            putInterval(new Interval(
                    state.getFirstKey().toByteArray(),
                    state.getLastKey().toByteArray(),
                    state.getOldRevision(),
                    state.getFirstRevision(),
                    state.getLastRevision()));
        }
    }
}
