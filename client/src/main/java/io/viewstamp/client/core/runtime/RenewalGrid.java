package io.viewstamp.client.core.runtime;

import static io.viewstamp.client.core.runtime.Durations.NEVER;

import java.util.random.RandomGenerator;

/**
 * The times at which one client renews its sessions. Sessions with one TTL share them, so their renewals to one node share a packet.
 * The phase is random and never changes, so neither a common start nor an outage synchronizes different clients.
 */
public final class RenewalGrid {
    private static final int RENEWALS_PER_TTL = 3;

    private final RandomGenerator random;
    private long originNanos = NEVER;

    RenewalGrid(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the first due time after {@code timeNanos}, which is at most a third of {@code ttlNanos} later. */
    public long getNextDueNanos(long timeNanos, long ttlNanos) {
        long intervalNanos = Math.max(1, ttlNanos / RENEWALS_PER_TTL);
        if (originNanos == NEVER) {
            originNanos = timeNanos + (long) (random.nextDouble() * intervalNanos);
        }
        return timeNanos + intervalNanos - Math.floorMod(timeNanos - originNanos, intervalNanos);
    }
}
