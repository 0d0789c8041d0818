package io.viewstamp.storage;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the WAL's syncs while many groups write at a high rate. A sync costs the same CPU time whatever its size, and
 * back-to-back syncs would then carry few records each. The writers of a few groups may be waiting for each of their
 * writes, so they are never delayed. See journal/experiments/separate-clients.md. WAL executor only.
 */
final class SyncPacer {
    static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(1500);

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int MIN_APPENDS_PER_SECOND = 2_000;
    private static final int MIN_GROUP_COUNT = 16;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private long windowStartNanos;
    private long appendCount;
    /** One bit per hash value of the groups that have appended in this window. */
    private long groupBits;

    private boolean active;
    private long batchStartNanos;

    SyncPacer(long nowNanos) {
        windowStartNanos = nowNanos;
        batchStartNanos = nowNanos;
    }

    void addRecord(WalRecord record) {
        if (record instanceof WalRecord.Append append) {
            appendCount++;
            groupBits |= 1L << ((append.groupId() * HASH_MULTIPLIER) >>> 58);
            if (append.metadata() != null) {
                // A view change waits for several syncs in succession.
                startWindow(batchStartNanos, false);
            }
        }
    }

    /** Returns how long the next batch should wait for more records. */
    long computeDelayNanos(long nowNanos) {
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= WINDOW_NANOS) {
            startWindow(
                    nowNanos,
                    TimeUnit.SECONDS.toNanos(appendCount) / windowNanos >= MIN_APPENDS_PER_SECOND
                            && Long.bitCount(groupBits) >= MIN_GROUP_COUNT);
        }
        long delayNanos = active ? Math.clamp(batchStartNanos + INTERVAL_NANOS - nowNanos, 0, INTERVAL_NANOS) : 0;
        batchStartNanos = nowNanos + delayNanos;
        return delayNanos;
    }

    private void startWindow(long startNanos, boolean nowActive) {
        windowStartNanos = startNanos;
        appendCount = 0;
        groupBits = 0;
        active = nowActive;
    }
}
