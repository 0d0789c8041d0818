package io.viewstamp.management.detector;

import io.viewstamp.management.Traffic;

/** Checks one peer when its replicas stop sending, which finds a silent failure long before its heartbeats time out. */
final class TrafficProbe {
    private static final long UNKNOWN = -1;

    /** The estimate follows a longer route by 1 ms per second, so a peer that keeps stalling does not raise it. */
    private static final int ROUND_TRIP_GROWTH_DIVISOR = 1000;

    private boolean hadTraffic;
    private boolean pending;
    private boolean probedBefore;
    private long startNanos;
    private long ownDelayNanos;
    private long roundTripNanos = UNKNOWN;
    private long lastSampleNanos;

    /** Returns true if a probe is to be sent now. */
    boolean onPoll(Traffic traffic, long nowNanos) {
        boolean silent = traffic == Traffic.AWAITED || (traffic == Traffic.NONE && hadTraffic);
        hadTraffic = traffic == Traffic.RECEIVED;
        pending &= !hadTraffic;
        if (pending || !(silent || (roundTripNanos == UNKNOWN && !probedBefore))) {
            return false;
        }
        pending = roundTripNanos != UNKNOWN;
        probedBefore = true;
        startNanos = nowNanos;
        ownDelayNanos = 0;
        return true;
    }

    void cancel() {
        pending = false;
    }

    /** Returns by how much the response took longer than the link's round trip. */
    long recordResponse(long sentNanos, long nowNanos) {
        long sampleNanos = nowNanos - sentNanos;
        if (sampleNanos < 0) {
            return 0;
        }
        roundTripNanos = roundTripNanos == UNKNOWN
                ? sampleNanos
                : Math.min(sampleNanos, roundTripNanos + (nowNanos - lastSampleNanos) / ROUND_TRIP_GROWTH_DIVISOR);
        lastSampleNanos = nowNanos;
        return sampleNanos - roundTripNanos;
    }

    boolean isPending() {
        return pending;
    }

    /** The response may have waited unread for this long. */
    void extendDeadline(long delayNanos) {
        ownDelayNanos += delayNanos;
    }

    long getDeadlineNanos(long toleratedStallNanos) {
        return startNanos + ownDelayNanos + 2 * roundTripNanos + toleratedStallNanos;
    }
}
