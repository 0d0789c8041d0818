package io.viewstamp.replication;

import java.util.Arrays;

/** The storage writes of a replica that are not durable yet, oldest first. There are usually one or two. */
final class PendingWrites {
    /** The sequence of each write, followed by the last op-number that it contains. */
    private long[] values = new long[8];

    private int length;

    void add(long sequence, long opNumber) {
        if (length == values.length) {
            values = Arrays.copyOf(values, 2 * length);
        }
        values[length++] = sequence;
        values[length++] = opNumber;
    }

    /** Removes the writes up to {@code sequence}. Returns the op-number of the last, or {@code defaultOpNumber} if there is none. */
    long removeThrough(long sequence, long defaultOpNumber) {
        int end = 0;
        while (end < length && values[end] <= sequence) {
            end += 2;
        }
        long opNumber = end == 0 ? defaultOpNumber : values[end - 1];
        length -= end;
        System.arraycopy(values, end, values, 0, length);
        return opNumber;
    }

    void clear() {
        length = 0;
    }
}
