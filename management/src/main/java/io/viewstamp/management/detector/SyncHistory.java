package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Distinguishes a slow disk, whose long syncs complete, from one that hangs. */
final class SyncHistory {
    /** Half the timeout of a sync, because samples can be a second apart. */
    private static final long MIN_SLOW_SYNC_NANOS = SECONDS.toNanos(1);

    private static final long LIFETIME_NANOS = SECONDS.toNanos(30);

    /** A member's disk is idle while the others sync for a view change, so the lifetime must cover several syncs. */
    private static final int LIFETIME_SYNC_COUNT = 8;

    /** A disk that completes this many syncs after its last long one is fast, not idle. */
    private static final int FAST_SYNC_COUNT = 16;

    private int syncCountAtLastLongSync;
    private long lastSyncNanos;
    private long lastSyncEndNanos;
    private long syncAgeNanos;
    private long longestSyncNanos;
    private long expiryNanos;

    /** {@code ageNanos} is that of the sync in progress, or 0. {@code syncCount} counts the completed syncs. */
    void addSample(long ageNanos, int syncCount, long nowNanos) {
        if (ageNanos < syncAgeNanos && syncAgeNanos >= MIN_SLOW_SYNC_NANOS) {
            longestSyncNanos = Math.max(syncAgeNanos, getLongestSyncNanos(nowNanos));
            // One stall, however long, does not extend the lifetime.
            long extendedNanos = LIFETIME_SYNC_COUNT * Math.min(syncAgeNanos, lastSyncNanos);
            boolean repeated = nowNanos - lastSyncEndNanos < extendedNanos;
            expiryNanos = nowNanos + Math.max(LIFETIME_NANOS, repeated ? extendedNanos : 0);
            lastSyncNanos = syncAgeNanos;
            lastSyncEndNanos = nowNanos;
            syncCountAtLastLongSync = syncCount;
        } else if (lastSyncNanos > 0
                && Integer.toUnsignedLong(syncCount - syncCountAtLastLongSync) >= FAST_SYNC_COUNT) {
            expiryNanos = lastSyncEndNanos + LIFETIME_NANOS;
            lastSyncNanos = 0;
        }
        syncAgeNanos = ageNanos;
    }

    /** Returns true if a long sync has completed recently, and the present one has not taken much longer. */
    boolean isSlow(long nowNanos) {
        return syncAgeNanos < 2 * getLongestSyncNanos(nowNanos);
    }

    private long getLongestSyncNanos(long nowNanos) {
        return nowNanos - expiryNanos < 0 ? longestSyncNanos : 0;
    }
}
