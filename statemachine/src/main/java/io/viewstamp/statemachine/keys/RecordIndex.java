package io.viewstamp.statemachine.keys;

import io.viewstamp.statemachine.codec.RecordLayout;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative hash index of a {@link KeyTree}'s records. A hit saves several cache misses per level of the tree. It
 * may forget any record, so it needs no rehashing, and keys with equal hashes cost no more than a search of the tree.
 */
final class RecordIndex {
    private static final int WAY_COUNT = 8;
    private static final int MAX_SLOT_COUNT = 256 * 1024;
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = LOW_BITS << 7;
    private static final byte[] NO_RECORD = {};

    /** Per set, one byte for each way: 0 if it is empty, and otherwise the highest bit and 7 bits of the hash. */
    private final long[] tags;

    private final byte[][] records;

    RecordIndex(int recordCount) {
        records = new byte[computeSlotCount(recordCount)][];
        tags = new long[records.length / WAY_COUNT];
    }

    private static int computeSlotCount(int recordCount) {
        return HashCommon.nextPowerOfTwo(Math.clamp(recordCount * 3L / 2, WAY_COUNT, MAX_SLOT_COUNT));
    }

    boolean isTooSmallFor(int recordCount) {
        return computeSlotCount(recordCount) > records.length;
    }

    static long hashKey(byte[] buffer, int start, int end) {
        long hash = (long) end - start;
        int offset = start;
        for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
            hash = HashCommon.mix(hash ^ (long) RecordLayout.LONGS.get(buffer, offset));
        }
        for (; offset < end; offset++) {
            hash = Long.rotateLeft(hash, Byte.SIZE) ^ (buffer[offset] & 0xFF);
        }
        return HashCommon.murmurHash3(hash);
    }

    byte @Nullable [] findRecord(long hash, byte[] buffer, int start, int end) {
        int slot = findSlot(hash, buffer, start, end);
        return slot < 0 ? null : records[slot];
    }

    /** Adds a record whose key is not in the index. */
    void addRecord(long hash, byte[] record) {
        int set = getSet(hash);
        long emptyWays = ~tags[set] & HIGH_BITS;
        int way = emptyWays == 0 ? (int) (hash >>> Integer.SIZE) & (WAY_COUNT - 1) : getFirstWay(emptyWays);
        setSlot(set * WAY_COUNT + way, getTag(hash), record);
    }

    void removeKey(long hash, byte[] key) {
        int slot = findSlot(hash, key, 0, key.length);
        if (slot >= 0) {
            setSlot(slot, 0, NO_RECORD);
        }
    }

    private int findSlot(long hash, byte[] buffer, int start, int end) {
        int set = getSet(hash);
        for (long ways = findWays(hash); ways != 0; ways &= ways - 1) {
            int slot = set * WAY_COUNT + getFirstWay(ways);
            if (Arrays.equals(
                    records[slot], Records.HEADER_BYTES, Records.getKeyEnd(records[slot]), buffer, start, end)) {
                return slot;
            }
        }
        return -1;
    }

    /** Returns a bit for each way with the tag of {@code hash}, and rarely for another occupied way. */
    private long findWays(long hash) {
        long differences = tags[getSet(hash)] ^ (getTag(hash) * LOW_BITS);
        return (differences - LOW_BITS) & ~differences & HIGH_BITS;
    }

    private void setSlot(int slot, long tag, byte[] record) {
        int shift = slot % WAY_COUNT * Byte.SIZE;
        tags[slot / WAY_COUNT] = (tags[slot / WAY_COUNT] & ~(0xFFL << shift)) | (tag << shift);
        records[slot] = record;
    }

    private int getSet(long hash) {
        return (int) hash & (tags.length - 1);
    }

    private static long getTag(long hash) {
        return (hash >>> (Long.SIZE - 7)) | 0x80;
    }

    private static int getFirstWay(long ways) {
        return Long.numberOfTrailingZeros(ways) / Byte.SIZE;
    }
}
