package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Distinguishes a slow disk, whose long syncs complete, from one that hangs. */
final class SyncHistory {
    /** Half the timeout of a sync, because samples can be a second apart. */
    private static final long MIN_SLOW_SYNC_NANOS = SECONDS.toNanos(1);

    private static final long LIFETIME_NANOS = SECONDS.toNanos(30);

    private long syncAgeNanos;
    private long longestSyncNanos;
    private long expiryNanos;

    /** {@code ageNanos} is that of the sync in progress, or 0. */
    void addSample(long ageNanos, long nowNanos) {
        if (ageNanos < syncAgeNanos && syncAgeNanos >= MIN_SLOW_SYNC_NANOS) {
            longestSyncNanos = Math.max(syncAgeNanos, getLongestSyncNanos(nowNanos));
            expiryNanos = nowNanos + LIFETIME_NANOS;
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
