package io.viewstamp.management.detector;

import io.viewstamp.management.Traffic;
import io.viewstamp.timing.BaseRoundTrip;

/**
 * Checks one peer when its replicas stop sending, which finds a silent failure long before its heartbeats time out.
 */
final class TrafficProbe {
    private static final int ROUND_TRIP_GROWTH_MILLIS_PER_SECOND = 1;

    /** A gap after fewer consecutive polls with traffic is usual on a lightly used link. */
    private static final int MIN_BUSY_POLL_COUNT = 3;

    private static final int MIN_CONTINUOUS_POLL_COUNT = 20;

    private final BaseRoundTrip roundTrip = new BaseRoundTrip(ROUND_TRIP_GROWTH_MILLIS_PER_SECOND);
    private long busyPollCount;
    private boolean pending;
    private boolean probedBefore;

    /** What arrives before the response may have been sent before the peer stopped, so the next gap needs a probe too. */
    private boolean unanswered;

    private long startNanos;
    private long ownDelayNanos;

    /** Returns true if a probe is to be sent now. */
    boolean onPoll(Traffic traffic, long nowNanos) {
        boolean silent = traffic == Traffic.AWAITED
                || (traffic == Traffic.NONE && (unanswered || busyPollCount >= MIN_BUSY_POLL_COUNT));
        if (traffic == Traffic.RECEIVED) {
            busyPollCount++;
            cancel();
        } else {
            // After one short gap, a link that had continuous traffic still counts as busy.
            busyPollCount = hasContinuousTraffic() ? MIN_BUSY_POLL_COUNT : 0;
        }
        if (pending || !(silent || (!roundTrip.hasSample() && !probedBefore))) {
            return false;
        }
        pending = roundTrip.hasSample();
        probedBefore = true;
        unanswered = true;
        startNanos = nowNanos;
        ownDelayNanos = 0;
        return true;
    }

    void cancel() {
        pending = false;
    }

    /** Returns by how much the response took longer than the link's round trip. */
    long recordResponse(long sentNanos, long nowNanos) {
        unanswered = unanswered && sentNanos != startNanos;
        long sampleNanos = nowNanos - sentNanos;
        if (sampleNanos < 0) {
            return 0;
        }
        roundTrip.addSample(sampleNanos, nowNanos);
        return sampleNanos - roundTrip.getNanos();
    }

    /** Returns true if the link has had traffic at each of many polls, so that even a short gap is unusual. */
    boolean hasContinuousTraffic() {
        return busyPollCount >= MIN_CONTINUOUS_POLL_COUNT;
    }

    boolean isPending() {
        return pending;
    }

    /** The response may have waited unread for this long. */
    void extendDeadline(long delayNanos) {
        ownDelayNanos += delayNanos;
    }

    /** The response may be late by {@code toleratedStallNanos}, or by one round trip on a link whose jitter may exceed that. */
    long getDeadlineNanos(long toleratedStallNanos) {
        long roundTripNanos = roundTrip.getNanos();
        return startNanos + ownDelayNanos + roundTripNanos + Math.max(roundTripNanos, toleratedStallNanos);
    }
}
