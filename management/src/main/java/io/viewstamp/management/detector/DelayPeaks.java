package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.timing.DecayingPeak;

/** The largest delays of one node. */
final class DelayPeaks {
    /**
     * No learned deadline allows a longer delay: a renewal has 1.13 s at a TTL of 2 s, which must also cover the view change.
     * Such a delay was an outage, and learning from it would only slow the detection of the next one.
     */
    static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(650);

    /** A probe waits twice as long as the suspect's own delays, and at most {@link #MAX_DELAY_NANOS}. */
    private static final long MAX_TOLERABLE_NANOS = MILLISECONDS.toNanos(350);

    private final DecayingPeak tolerablePeak = new DecayingPeak(SECONDS.toNanos(4));
    private final DecayingPeak longTermPeak = new DecayingPeak(SECONDS.toNanos(30));
    private final DecayingPeak currentPeak = new DecayingPeak(SECONDS.toNanos(4));

    void addSample(long delayNanos, long nowNanos) {
        if (delayNanos <= MAX_DELAY_NANOS) {
            longTermPeak.addSample(delayNanos, nowNanos);
            currentPeak.addSample(delayNanos, nowNanos);
        }
        if (delayNanos <= MAX_TOLERABLE_NANOS) {
            tolerablePeak.addSample(delayNanos, nowNanos);
        }
    }

    /** For the probes of this node itself. Its longer delays cost more than a view change, so they lengthen no deadline. */
    long getTolerableNanos(long nowNanos) {
        return tolerablePeak.getPeakNanos(nowNanos);
    }

    /** For heartbeats, whose timeout must outlast rare pauses too. */
    long getLongTermNanos(long nowNanos) {
        return longTermPeak.getPeakNanos(nowNanos);
    }

    /** For traffic probes. It follows delays that recur, so a restart or a failover slows the next detection only for seconds. */
    long getCurrentNanos(long nowNanos) {
        return currentPeak.getPeakNanos(nowNanos);
    }
}
