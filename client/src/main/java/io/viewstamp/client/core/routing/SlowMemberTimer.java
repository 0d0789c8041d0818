package io.viewstamp.client.core.routing;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.NEVER;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.connection.NodeConnection;
import java.util.random.RandomGenerator;

/**
 * Decides when a spread client leaves a preferred member that is overloaded. Each client draws its own delay, so the member loses
 * about 5% of them per second until it is fast again. See journal/experiments/where-the-time-goes.md.
 */
final class SlowMemberTimer {
    private static final long MAX_QUEUE_DELAY_NANOS = 200 * MILLISECOND_NANOS;

    /** Outlasts a pause or a view change. */
    private static final long MIN_DELAY_NANOS = 2 * SECOND_NANOS;

    private static final long MAX_DELAY_NANOS = 20 * SECOND_NANOS;

    private final RandomGenerator random;
    private long expiryNanos = NEVER;

    SlowMemberTimer(RandomGenerator random) {
        this.random = random;
    }

    static boolean isSlow(NodeConnection connection) {
        return connection.getRoundTrips().getMeanQueueDelayNanos() > MAX_QUEUE_DELAY_NANOS;
    }

    /** Call this after each response of the preferred member. Returns true, and restarts, if the client should leave it. */
    boolean pollExpiry(NodeConnection connection, long nowNanos) {
        if (!isSlow(connection)) {
            expiryNanos = NEVER;
        } else if (expiryNanos == NEVER) {
            expiryNanos = nowNanos + random.nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS);
        } else if (nowNanos >= expiryNanos && !connection.hasTransferredBulkSince(nowNanos - SECOND_NANOS)) {
            // A bulk transfer would explain the delay, and would have to start again on the other member.
            expiryNanos = NEVER;
            return true;
        }
        return false;
    }
}
