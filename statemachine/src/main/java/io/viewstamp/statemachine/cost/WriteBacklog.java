package io.viewstamp.statemachine.cost;

import java.util.ArrayDeque;

/**
 * Limits the writes that a primary has logged and not yet applied. Every read and compaction waits for their execution,
 * so further writes wait before the log, where they can still be refused.
 */
public final class WriteBacklog {
    /** Applies separately to small and to large writes, so that large ones delay no session or election. */
    private static final long MAX_BYTES = 8L << 20;

    private static final long MAX_SMALL_WRITE_BYTES = 16 * 1024;
    private static final long MAX_RECORD_COUNT = 1 << 20;

    /** A write that processes at most this many records is exempt from {@link #MAX_RECORD_COUNT} and from the pace of lagging backups. */
    private static final long MAX_SHORT_WRITE_RECORD_COUNT = 256;

    private record UnappliedWrite(long opNumber, long bytes, long copiedBytes, long recordCount) {}

    private final ArrayDeque<UnappliedWrite> writes = new ArrayDeque<>(0);
    private long smallWriteBytes;
    private long largeWriteBytes;
    private long copiedBytes;
    private long totalRecordCount;

    public static boolean isShortWrite(long recordCount) {
        return recordCount <= MAX_SHORT_WRITE_RECORD_COUNT;
    }

    public boolean hasCapacity(long bytes, long recordCount) {
        return (bytes <= MAX_SMALL_WRITE_BYTES ? smallWriteBytes : largeWriteBytes) < MAX_BYTES
                && (isShortWrite(recordCount) || totalRecordCount < MAX_RECORD_COUNT);
    }

    /** Returns the heap that the execution of the unapplied writes may add. */
    public long getBytes() {
        return smallWriteBytes + largeWriteBytes;
    }

    /** Returns the part of {@link #getBytes} that puts with {@code keep_value} copy, and that the log therefore lacks. */
    public long getCopiedBytes() {
        return copiedBytes;
    }

    public void addWrite(long opNumber, long bytes, long addedCopyBytes, long recordCount) {
        UnappliedWrite write = new UnappliedWrite(opNumber, bytes, addedCopyBytes, recordCount);
        writes.add(write);
        countWrite(write, 1);
    }

    public void onApplied(long opNumber) {
        if (!writes.isEmpty() && writes.element().opNumber() == opNumber) {
            countWrite(writes.remove(), -1);
        }
    }

    private void countWrite(UnappliedWrite write, int sign) {
        if (write.bytes() <= MAX_SMALL_WRITE_BYTES) {
            smallWriteBytes += sign * write.bytes();
        } else {
            largeWriteBytes += sign * write.bytes();
        }
        copiedBytes += sign * write.copiedBytes();
        totalRecordCount += sign * write.recordCount();
    }
}
