package io.viewstamp.client.internal.session;

import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.protocol.Limits;

/**
 * Tracks the period from a session's passed deadline to its next timely acknowledgement. One is timely if the next, with
 * the same round trip, arrives before the deadline. A grant that began earlier would end again within a renewal interval.
 */
final class RenewalLateness {
    private final long ttlNanos;

    /** {@link Durations#NEVER} before the first late acknowledgement of a period. */
    private long lastLateNanos = Durations.NEVER;

    private long totalLateNanos;

    RenewalLateness(long ttlNanos) {
        this.ttlNanos = ttlNanos;
    }

    /** {@code wasValid} is true if the deadline had not passed before the acknowledgement moved it to {@code deadlineNanos}. */
    void recordAcknowledgement(boolean wasValid, long deadlineNanos, long nowNanos) {
        if (deadlineNanos - nowNanos > ttlNanos / 3) {
            lastLateNanos = Durations.NEVER;
            totalLateNanos = 0;
        } else if (awaitsTimelyRenewal()) {
            // A longer gap is an outage, in which no other worker could have served the shards.
            totalLateNanos += Math.min(nowNanos - lastLateNanos, ttlNanos);
            lastLateNanos = nowNanos;
        } else if (!wasValid) {
            lastLateNanos = nowNanos;
        }
    }

    boolean awaitsTimelyRenewal() {
        return lastLateNanos != Durations.NEVER;
    }

    /** Returns true if late acknowledgements have kept the session alive for {@link Limits#MAX_LATE_MILLIS}. */
    boolean exceedsLimit() {
        return totalLateNanos >= Limits.MAX_LATE_MILLIS * Durations.MILLISECOND_NANOS;
    }
}
