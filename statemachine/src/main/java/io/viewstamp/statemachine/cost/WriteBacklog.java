package io.viewstamp.statemachine.cost;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.viewstamp.statemachine.cost.WriteCost.ShardSetSize;
import io.viewstamp.statemachine.keys.KeyRange;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits the writes that a primary has logged and not yet applied. No member has measured their memory, and every read
 * and compaction waits for their execution, so further writes wait before the log, where they can still be refused.
 */
public final class WriteBacklog {
    /**
     * Records up to this length are not tracked by key, because their copies add little to the request that causes
     * them.
     */
    static final int MAX_UNTRACKED_VALUE_BYTES = 512;

    /**
     * The limit on unapplied bytes, separately for small and for large writes, so that large ones delay no session or
     * election.
     */
    private static final long MAX_BYTES = 8L << 20;

    private static final long MAX_SMALL_WRITE_BYTES = 16 * 1024;

    private static final long MAX_RECORD_COUNT = 1 << 20;

    /** A write that processes at most this many records does not wait for {@link #MAX_RECORD_COUNT}. */
    private static final long MAX_SHORT_WRITE_RECORD_COUNT = 256;

    private record UnappliedWrite(
            long opNumber,
            long bytes,
            long recordCount,
            long smallPutBytes,
            Map<ByteString, Integer> largeValues,
            @Nullable ShardSetSize shardSetSize) {}

    /** The longest unapplied record of a key, and the op-number of the last write that stores a large value under it. */
    private record LargestValue(int bytes, long opNumber) {}

    /** The largest unapplied size of a shard set, and the op-number of its last join or resize. */
    private record LargestShardSet(ShardSetSize size, long opNumber) {}

    private final ArrayDeque<UnappliedWrite> writes = new ArrayDeque<>();
    private final TreeMap<ByteString, LargestValue> largestValuesByKey =
            new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    private final TreeMap<String, LargestShardSet> largestShardSetsByName = new TreeMap<>();
    private long smallPutBytes;
    private long smallWriteBytes;
    private long largeWriteBytes;
    private long recordCount;

    public boolean hasCapacity(WriteCost cost) {
        return (cost.getBytes() <= MAX_SMALL_WRITE_BYTES ? smallWriteBytes : largeWriteBytes) < MAX_BYTES
                && (cost.getRecordCount() <= MAX_SHORT_WRITE_RECORD_COUNT || recordCount < MAX_RECORD_COUNT);
    }

    public void addWrite(long opNumber, WriteCost cost) {
        UnappliedWrite write = new UnappliedWrite(
                opNumber,
                cost.getBytes(),
                cost.getRecordCount(),
                cost.getSmallPutBytes(),
                cost.getLargeValues(),
                cost.getShardSetSize());
        writes.add(write);
        countWrite(write, 1);
        ShardSetSize size = write.shardSetSize();
        if (size != null) {
            largestShardSetsByName.merge(
                    size.name(),
                    new LargestShardSet(size, opNumber),
                    (earlier, _) -> new LargestShardSet(earlier.size().mergeMaximums(size), opNumber));
        }
        write.largeValues()
                .forEach((key, bytes) -> largestValuesByKey.merge(
                        key,
                        new LargestValue(bytes, opNumber),
                        (earlier, _) -> new LargestValue(Math.max(earlier.bytes(), bytes), opNumber)));
    }

    public void onApplied(long opNumber) {
        if (!writes.isEmpty() && writes.element().opNumber() == opNumber) {
            UnappliedWrite write = writes.remove();
            countWrite(write, -1);
            ShardSetSize size = write.shardSetSize();
            if (size != null) {
                largestShardSetsByName.computeIfPresent(
                        size.name(), (_, largest) -> largest.opNumber() == opNumber ? null : largest);
            }
            for (ByteString key : write.largeValues().keySet()) {
                largestValuesByKey.computeIfPresent(key, (_, value) -> value.opNumber() == opNumber ? null : value);
            }
        }
    }

    private void countWrite(UnappliedWrite write, int sign) {
        if (write.bytes() <= MAX_SMALL_WRITE_BYTES) {
            smallWriteBytes += sign * write.bytes();
        } else {
            largeWriteBytes += sign * write.bytes();
        }
        recordCount += sign * write.recordCount();
        smallPutBytes += sign * write.smallPutBytes();
    }

    /** Returns the maximums of the unapplied joins and resizes of the set {@code name}, or null if it has none. */
    @Nullable
    ShardSetSize findShardSetSize(String name) {
        LargestShardSet largest = largestShardSetsByName.get(name);
        return largest == null ? null : largest.size();
    }

    /** Returns an upper bound of the length of {@code maxCount} records that unapplied writes may store in {@code range}. */
    long getMaxPutBytes(KeyRange range, long maxCount) {
        long totalBytes = smallPutBytes;
        long maxRecordBytes = MAX_UNTRACKED_VALUE_BYTES;
        ByteString end = range.end == null ? null : UnsafeByteOperations.unsafeWrap(range.end);
        for (Map.Entry<ByteString, LargestValue> entry : largestValuesByKey
                .tailMap(UnsafeByteOperations.unsafeWrap(range.start))
                .entrySet()) {
            if (end != null && ByteString.unsignedLexicographicalComparator().compare(entry.getKey(), end) >= 0) {
                break;
            }
            totalBytes += entry.getValue().bytes();
            maxRecordBytes = Math.max(maxRecordBytes, entry.getValue().bytes());
        }
        return Math.min(totalBytes, maxCount * maxRecordBytes);
    }

    /** Returns the length of the largest record that an unapplied write may store under {@code key}, or 0 if it is small. */
    int getLargestValueBytes(byte[] key) {
        LargestValue value =
                largestValuesByKey.isEmpty() ? null : largestValuesByKey.get(UnsafeByteOperations.unsafeWrap(key));
        return value == null ? 0 : value.bytes();
    }
}
