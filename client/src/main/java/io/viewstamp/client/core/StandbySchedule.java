package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.SECOND_NANOS;

import java.util.random.RandomGenerator;

/**
 * Decides when a namespace in use opens or pings its standby connection, which leads to the primary of the next view.
 * Without one, all clients of a failed primary connect during the failover. See journal/failover.md.
 */
final class StandbySchedule {
    /** Spares short-lived clients the connection, and keeps it out of the failover that has just changed the route. */
    private static final long MIN_DELAY_NANOS = 5 * SECOND_NANOS;

    private static final long MAX_DELAY_NANOS = 25 * SECOND_NANOS;

    /** A firewall may drop an idle connection silently, which a failover would take seconds to detect. */
    private static final long CHECK_INTERVAL_NANOS = 45 * SECOND_NANOS;

    /** How long after a check the connection stays open. */
    static final long KEEP_OPEN_NANOS = 2 * CHECK_INTERVAL_NANOS;

    private long nextCheckNanos;

    /** Called for each new route. */
    void restart(RandomGenerator random, long nowNanos) {
        nextCheckNanos = nowNanos + random.nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    }

    boolean tryStartCheck(long nowNanos) {
        if (nowNanos < nextCheckNanos) {
            return false;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        return true;
    }
}
