package io.viewstamp.replication;

import static io.viewstamp.replication.Invariants.requireAtMost;

import io.viewstamp.collections.PackedDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The entries in memory: op-numbers above {@link #getBaseOpNumber}, up to {@link #getOpNumber}. Recent entries are the
 * arrays that messages and storage writes share. Older ones are packed, because they live until the next checkpoint.
 *
 * <p>Normal operation asks only about the base, the last packed entry and the recent ones, and so reads no packed data.
 */
final class ReplicaLog {
    /** Added to each entry's length, so that byte limits also bound the number of entries. */
    private static final int ENTRY_OVERHEAD_BYTES = 48;

    private static final int MIN_RECENT_CAPACITY = 8;
    private static final byte[] NO_ENTRY = {};

    private PackedDeque packedEntries = new PackedDeque(1);
    private LongFunction<byte[]> packedEntryReader = packedEntries::get;

    // Two rings of equal length, a power of two. The slot of an entry is its op-number modulo that length.
    private byte[][] recentEntries = new byte[MIN_RECENT_CAPACITY][];
    private long[] recentEndOffsets = new long[MIN_RECENT_CAPACITY];

    private long baseOpNumber;
    private long packedOpNumber;
    private long opNumber;

    // The end offsets of those three entries.
    private long baseOffset;
    private long packedOffset;
    private long endOffset;

    long getBaseOpNumber() {
        return baseOpNumber;
    }

    long getOpNumber() {
        return opNumber;
    }

    byte[] getEntry(long entryOpNumber) {
        requireAtMost("entry opNumber", entryOpNumber, "opNumber", opNumber);
        return entryOpNumber <= packedOpNumber
                ? packedEntries.getOriginal(entryOpNumber)
                : recentEntries[getSlot(entryOpNumber)];
    }

    private int getSlot(long entryOpNumber) {
        return (int) entryOpNumber & (recentEntries.length - 1);
    }

    /** Returns the entries after {@code afterOpNumber} up to {@code lastOpNumber} or about {@code maxBytes}. */
    List<byte[]> getEntries(long afterOpNumber, long lastOpNumber, long maxBytes) {
        var selected = new ArrayList<byte[]>(Math.clamp(lastOpNumber - afterOpNumber, 0, 256));
        long selectedBytes = 0;
        for (long next = afterOpNumber + 1; next <= lastOpNumber; next++) {
            byte[] entry = getEntry(next);
            selected.add(entry);
            selectedBytes += entry.length + ENTRY_OVERHEAD_BYTES;
            if (selectedBytes >= maxBytes) {
                break;
            }
        }
        return selected;
    }

    /** Returns the size of the entries after {@code afterOpNumber}, or the maximum value if some of them are dropped. */
    long getBytesAfter(long afterOpNumber) {
        return afterOpNumber < baseOpNumber ? Long.MAX_VALUE : endOffset - getEndOffset(afterOpNumber);
    }

    /** Returns a byte position that grows with {@code entryOpNumber}, and is that of the base for a dropped entry. */
    long getEndOffset(long entryOpNumber) {
        if (entryOpNumber >= opNumber) {
            return endOffset;
        } else if (entryOpNumber > packedOpNumber) {
            return recentEndOffsets[getSlot(entryOpNumber)];
        } else if (entryOpNumber == packedOpNumber) {
            return packedOffset;
        } else if (entryOpNumber <= baseOpNumber) {
            return baseOffset;
        }
        return packedOffset
                - packedEntries.getBytesFrom(entryOpNumber + 1)
                - (packedOpNumber - entryOpNumber) * ENTRY_OVERHEAD_BYTES;
    }

    void append(byte[] entry) {
        if (opNumber - packedOpNumber == recentEntries.length) {
            resizeRings(2 * recentEntries.length);
        }
        endOffset += entry.length + ENTRY_OVERHEAD_BYTES;
        int slot = getSlot(++opNumber);
        recentEntries[slot] = entry;
        recentEndOffsets[slot] = endOffset;
    }

    private void resizeRings(int capacity) {
        byte[][] entries = new byte[capacity][];
        long[] endOffsets = new long[capacity];
        for (long next = packedOpNumber + 1; next <= opNumber; next++) {
            entries[(int) next & (capacity - 1)] = recentEntries[getSlot(next)];
            endOffsets[(int) next & (capacity - 1)] = recentEndOffsets[getSlot(next)];
        }
        recentEntries = entries;
        recentEndOffsets = endOffsets;
    }

    /** Returns the memory that a burst or a stored log has taken. */
    void shrinkRings() {
        if (recentEntries.length > 16 * Math.max(MIN_RECENT_CAPACITY, opNumber - packedOpNumber)) {
            resizeRings(4 * Integer.highestOneBit((int) Math.max(MIN_RECENT_CAPACITY, opNumber - packedOpNumber)));
        }
    }

    /** Packs the entries up to {@code lastOpNumber}, which can then no longer be truncated. */
    void packThrough(long lastOpNumber) {
        while (packedOpNumber < lastOpNumber) {
            packedEntries.addLast(removeOldestRecentEntry());
        }
    }

    /** As {@link #packThrough}, without a copy. For a stored log, whose arrays are in the old generation already. */
    void packByReferenceThrough(long lastOpNumber) {
        while (packedOpNumber < lastOpNumber) {
            packedEntries.addLastByReference(removeOldestRecentEntry());
        }
    }

    private byte[] removeOldestRecentEntry() {
        byte[] entry = getEntry(packedOpNumber + 1);
        int slot = getSlot(++packedOpNumber);
        recentEntries[slot] = NO_ENTRY;
        packedOffset = recentEndOffsets[slot];
        return entry;
    }

    /** Returns a reader by op-number that {@link #reset} does not affect. */
    LongFunction<byte[]> getPackedEntryReader() {
        return packedEntryReader;
    }

    void truncateAfter(long lastOpNumber) {
        requireAtMost("packedOpNumber", packedOpNumber, "truncation opNumber", lastOpNumber);
        requireAtMost("truncation opNumber", lastOpNumber, "opNumber", opNumber);
        endOffset = getEndOffset(lastOpNumber);
        while (opNumber > lastOpNumber) {
            recentEntries[getSlot(opNumber--)] = NO_ENTRY;
        }
    }

    void dropThrough(long lastOpNumber) {
        packThrough(lastOpNumber);
        baseOffset = getEndOffset(lastOpNumber);
        baseOpNumber = lastOpNumber;
        packedEntries.removeBefore(lastOpNumber + 1);
    }

    void reset(long newBaseOpNumber) {
        packedEntries = new PackedDeque(newBaseOpNumber + 1);
        packedEntryReader = packedEntries::get;
        recentEntries = new byte[MIN_RECENT_CAPACITY][];
        recentEndOffsets = new long[MIN_RECENT_CAPACITY];
        baseOpNumber = newBaseOpNumber;
        packedOpNumber = newBaseOpNumber;
        opNumber = newBaseOpNumber;
        baseOffset = 0;
        packedOffset = 0;
        endOffset = 0;
    }
}
