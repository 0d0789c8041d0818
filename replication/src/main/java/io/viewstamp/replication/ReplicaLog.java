package io.viewstamp.replication;

import static io.viewstamp.replication.Invariants.requireAtMost;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The entries in memory: op-numbers above {@link #getBaseOpNumber}, up to {@link #getOpNumber}. */
final class ReplicaLog {
    /** Added to each entry's length, so that byte limits also bound the number of entries. */
    private static final int ENTRY_OVERHEAD_BYTES = 48;

    private static final int MIN_CAPACITY = 16;

    // Parallel arrays: an entry outlives several young collections, whose cost is per object.
    private final ArrayList<byte[]> entries = new ArrayList<>();
    private long[] endOffsets = new long[MIN_CAPACITY];
    private long baseOpNumber;
    private long baseOffset;

    long getBaseOpNumber() {
        return baseOpNumber;
    }

    long getOpNumber() {
        return baseOpNumber + entries.size();
    }

    byte[] getEntry(long opNumber) {
        return entries.get(getIndex(opNumber));
    }

    /** Returns the entries after {@code afterOpNumber} up to {@code lastOpNumber} or about {@code maxBytes}. */
    List<byte[]> getEntries(long afterOpNumber, long lastOpNumber, long maxBytes) {
        long startOffset = getEndOffset(afterOpNumber);
        var selected = new ArrayList<byte[]>(Math.clamp(lastOpNumber - afterOpNumber, 0, 256));
        for (long opNumber = afterOpNumber + 1; opNumber <= lastOpNumber; opNumber++) {
            selected.add(getEntry(opNumber));
            if (getEndOffset(opNumber) - startOffset >= maxBytes) {
                break;
            }
        }
        return selected;
    }

    /** Returns the size of the entries after {@code opNumber}, or the maximum value if some of them are dropped. */
    long getBytesAfter(long opNumber) {
        if (opNumber < baseOpNumber) {
            return Long.MAX_VALUE;
        }
        return getEndOffset(getOpNumber()) - getEndOffset(Math.min(opNumber, getOpNumber()));
    }

    void append(byte[] entry) {
        if (entries.size() == endOffsets.length) {
            endOffsets = Arrays.copyOf(endOffsets, 2 * endOffsets.length);
        }
        endOffsets[entries.size()] = getEndOffset(getOpNumber()) + entry.length + ENTRY_OVERHEAD_BYTES;
        entries.add(entry);
    }

    void truncateAfter(long opNumber) {
        requireAtMost("baseOpNumber", baseOpNumber, "truncation opNumber", opNumber);
        entries.subList((int) (opNumber - baseOpNumber), entries.size()).clear();
    }

    void dropThrough(long opNumber) {
        baseOffset = getEndOffset(opNumber);
        int droppedCount = (int) (opNumber - baseOpNumber);
        entries.subList(0, droppedCount).clear();
        System.arraycopy(endOffsets, droppedCount, endOffsets, 0, entries.size());
        baseOpNumber = opNumber;
    }

    void reset(long opNumber) {
        entries.clear();
        baseOpNumber = opNumber;
    }

    private long getEndOffset(long opNumber) {
        return opNumber == baseOpNumber ? baseOffset : endOffsets[getIndex(opNumber)];
    }

    private int getIndex(long opNumber) {
        return (int) Objects.checkIndex(opNumber - baseOpNumber - 1, entries.size());
    }
}
