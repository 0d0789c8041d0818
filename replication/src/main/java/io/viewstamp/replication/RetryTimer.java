package io.viewstamp.replication;

import io.viewstamp.timing.ExponentialBackoff;

/** Schedules retransmissions with exponential backoff. */
final class RetryTimer {
    private final ProtocolClock clock;
    private final ExponentialBackoff backoffMillis;
    private int retryCount;
    private long startMillis;

    RetryTimer(ProtocolClock clock) {
        this(clock, Timeouts.RETRY_MILLIS, Timeouts.MAX_RETRY_MILLIS);
    }

    RetryTimer(ProtocolClock clock, long initialMillis, long maxMillis) {
        this.clock = clock;
        this.backoffMillis = new ExponentialBackoff(initialMillis, maxMillis);
        reset();
    }

    void reset() {
        retryCount = 0;
        startMillis = clock.getMillis();
    }

    /** Returns true, and starts a longer interval, if the current one has elapsed. */
    boolean pollExpired() {
        if (clock.getMillisSince(startMillis) < backoffMillis.getDelay(retryCount)) {
            return false;
        }
        retryCount++;
        startMillis = clock.getMillis();
        return true;
    }
}
