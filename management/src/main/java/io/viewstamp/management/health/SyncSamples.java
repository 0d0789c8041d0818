package io.viewstamp.management.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewstamp.management.wire.Heartbeat;

/** Derives the duration of a node's disk syncs from its successive heartbeats. */
final class SyncSamples {
    private int syncCount;

    /** Returns -1 if the disk has been idle since the previous call. */
    long extractDurationNanos(Heartbeat heartbeat) {
        return extractDurationNanos(
                MILLISECONDS.toNanos(Integer.toUnsignedLong(heartbeat.getSyncStallMillis())),
                MILLISECONDS.toNanos(Integer.toUnsignedLong(heartbeat.getLastSyncMillis())),
                heartbeat.getSyncCount());
    }

    long extractDurationNanos(long syncAgeNanos, long lastSyncNanos, int newSyncCount) {
        boolean idle = newSyncCount == syncCount && syncAgeNanos == 0;
        syncCount = newSyncCount;
        return idle ? -1 : Math.max(syncAgeNanos, lastSyncNanos);
    }
}
