package io.viewstamp.statemachine;

import static java.util.Objects.requireNonNull;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The changes of keys since the compaction revision, oldest first, in a ring buffer. It is the event log of watches,
 * the undo log of reads at a past revision, and the undo log of a failed transaction.
 */
final class History {
    private static final int MIN_CAPACITY = 16;
    private static final int CHANGE_OVERHEAD_BYTES = 64;

    /** One change of one key. */
    static final class Change {
        final long revision;
        /** A tombstone for a deletion. */
        final byte[] record;

        final byte @Nullable [] previous;

        private Change(byte[] record, byte @Nullable [] previous) {
            this.revision = Records.getModRevision(record);
            this.record = record;
            this.previous = previous;
        }
    }

    // Parallel arrays: a change outlives several young collections, whose cost is per object.
    private byte[] @Nullable [] records = new byte[MIN_CAPACITY][];
    private byte[] @Nullable [] previousRecords = new byte[MIN_CAPACITY][];
    /** The bytes of all earlier changes, from an arbitrary origin. */
    private long[] startOffsetsBytes = new long[MIN_CAPACITY];

    private int head;
    private int size;
    private long endOffsetBytes;

    int getChangeCount() {
        return size;
    }

    Change getChange(int index) {
        int slot = getSlot(index);
        return new Change(requireNonNull(records[slot]), previousRecords[slot]);
    }

    /** Returns the heap that the changes from {@code index} on keep reachable, beyond the current records. */
    long getBytesFrom(int index) {
        return index == size ? 0 : endOffsetBytes - startOffsetsBytes[getSlot(index)];
    }

    void append(byte[] record, byte @Nullable [] previous) {
        if (size == records.length) {
            loadFrom(this, size * 2);
        }
        int slot = getSlot(size++);
        records[slot] = record;
        previousRecords[slot] = previous;
        startOffsetsBytes[slot] = endOffsetBytes;
        endOffsetBytes += CHANGE_OVERHEAD_BYTES
                + (previous == null ? 0 : previous.length)
                + (Records.isTombstone(record) ? record.length : 0);
    }

    Change removeLast() {
        Change change = getChange(size - 1);
        clearSlot(--size);
        endOffsetBytes = startOffsetsBytes[getSlot(size)];
        return change;
    }

    void removeBefore(long revision) {
        int count = findRevision(revision);
        for (int index = 0; index < count; index++) {
            clearSlot(index);
        }
        head = getSlot(count);
        size -= count;
        if (records.length > MIN_CAPACITY && size < records.length / 8) {
            loadFrom(this, Math.max(MIN_CAPACITY, Integer.highestOneBit(size) * 4));
        }
    }

    private int getSlot(int index) {
        return (head + index) & (records.length - 1);
    }

    private void clearSlot(int index) {
        records[getSlot(index)] = null;
        previousRecords[getSlot(index)] = null;
    }

    /** Returns the index of the first change at or after {@code revision}, or the change count. */
    int findRevision(long revision) {
        return findFirst(index -> getChange(index).revision >= revision);
    }

    /** Returns the lowest index from which the changes take at most {@code maxBytes}. */
    int findSuffix(long maxBytes) {
        return findFirst(index -> getBytesFrom(index) <= maxBytes);
    }

    private int findFirst(IntPredicate monotonicCondition) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (monotonicCondition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns a copy that later changes do not affect. */
    History takeSnapshot() {
        History copy = new History();
        copy.loadFrom(this, Math.max(MIN_CAPACITY, Integer.highestOneBit(size) * 2));
        return copy;
    }

    /** Replaces the contents with those of {@code source}, in new arrays whose {@code capacity} is a power of two. */
    private void loadFrom(History source, int capacity) {
        byte[] @Nullable [] newRecords = source.copyRing(source.records, new byte[capacity][]);
        previousRecords = source.copyRing(source.previousRecords, new byte[capacity][]);
        startOffsetsBytes = source.copyRing(source.startOffsetsBytes, new long[capacity]);
        // The length of this array and the head define the slots, so both change last.
        records = newRecords;
        head = 0;
        size = source.size;
        endOffsetBytes = source.endOffsetBytes;
    }

    private <A> A copyRing(A ring, A target) {
        int firstPartLength = Math.min(size, records.length - head);
        System.arraycopy(ring, head, target, 0, firstPartLength);
        System.arraycopy(ring, 0, target, firstPartLength, size - firstPartLength);
        return target;
    }
}
