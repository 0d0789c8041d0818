package io.viewstamp.statemachine;

import java.util.Arrays;
import java.util.function.Predicate;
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

        /** The bytes of all earlier changes, from an arbitrary origin. */
        private final long startOffsetBytes;

        private Change(byte[] record, byte @Nullable [] previous, long startOffsetBytes) {
            this.revision = Records.getModRevision(record);
            this.record = record;
            this.previous = previous;
            this.startOffsetBytes = startOffsetBytes;
        }
    }

    private Change[] ring = new Change[MIN_CAPACITY];
    private int head;
    private int size;
    private long endOffsetBytes;

    int getChangeCount() {
        return size;
    }

    Change getChange(int index) {
        return ring[(head + index) & (ring.length - 1)];
    }

    /** Returns the heap that the changes from {@code index} on keep reachable, beyond the current records. */
    long getBytesFrom(int index) {
        return index == size ? 0 : endOffsetBytes - getChange(index).startOffsetBytes;
    }

    void append(byte[] record, byte @Nullable [] previous) {
        if (size == ring.length) {
            ring = copyChanges(size * 2);
            head = 0;
        }
        ring[(head + size++) & (ring.length - 1)] = new Change(record, previous, endOffsetBytes);
        endOffsetBytes += CHANGE_OVERHEAD_BYTES
                + (previous == null ? 0 : previous.length)
                + (Records.isTombstone(record) ? record.length : 0);
    }

    Change removeLast() {
        Change change = getChange(size - 1);
        clearSlot(--size);
        endOffsetBytes = change.startOffsetBytes;
        return change;
    }

    void removeBefore(long revision) {
        int count = findRevision(revision);
        for (int index = 0; index < count; index++) {
            clearSlot(index);
        }
        head = (head + count) & (ring.length - 1);
        size -= count;
        if (ring.length > MIN_CAPACITY && size < ring.length / 8) {
            ring = copyChanges(Math.max(MIN_CAPACITY, Integer.highestOneBit(size) * 4));
            head = 0;
        }
    }

    private void clearSlot(int index) {
        int slot = (head + index) & (ring.length - 1);
        Arrays.fill(ring, slot, slot + 1, null);
    }

    /** Returns the index of the first change at or after {@code revision}, or the change count. */
    int findRevision(long revision) {
        return findFirst(change -> change.revision >= revision);
    }

    /** Returns the lowest index from which the changes take at most {@code maxBytes}. */
    int findSuffix(long maxBytes) {
        return findFirst(change -> endOffsetBytes - change.startOffsetBytes <= maxBytes);
    }

    private int findFirst(Predicate<Change> monotonicCondition) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (monotonicCondition.test(getChange(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns the changes, oldest first, in a new array of {@code length} elements. */
    Change[] copyChanges(int length) {
        Change[] copy = new Change[length];
        int firstPartLength = Math.min(size, ring.length - head);
        System.arraycopy(ring, head, copy, 0, firstPartLength);
        System.arraycopy(ring, 0, copy, firstPartLength, size - firstPartLength);
        return copy;
    }
}
