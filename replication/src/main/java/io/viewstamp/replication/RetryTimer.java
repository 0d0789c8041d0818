package io.viewstamp.replication;

/** Schedules retransmissions with exponential backoff. */
final class RetryTimer {
    private final ProtocolClock clock;
    private final long initialMillis;
    private final long maxMillis;
    private long intervalMillis;
    private long startMillis;

    RetryTimer(ProtocolClock clock) {
        this(clock, Timeouts.RETRY_MILLIS, Timeouts.MAX_RETRY_MILLIS);
    }

    RetryTimer(ProtocolClock clock, long initialMillis, long maxMillis) {
        this.clock = clock;
        this.initialMillis = initialMillis;
        this.maxMillis = maxMillis;
        reset();
    }

    void reset() {
        intervalMillis = initialMillis;
        startMillis = clock.getMillis();
    }

    /** Returns true, and starts a longer interval, if the current one has elapsed. */
    boolean pollExpired() {
        if (clock.getMillisSince(startMillis) < intervalMillis) {
            return false;
        }
        intervalMillis = Math.min(2 * intervalMillis, maxMillis);
        startMillis = clock.getMillis();
        return true;
    }
}
