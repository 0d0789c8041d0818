package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.timing.DecayingPeak;

/** The largest delays of one node. */
final class DelayPeaks {
    /** A longer delay was an outage. Learning from it would slow the detection of the next outage. */
    private static final long MAX_SAMPLE_NANOS = SECONDS.toNanos(1);

    /** A probe waits twice this long at most. A renewal has 1.13 s at a TTL of 2 s, which must also cover the view change. */
    private static final long MAX_TOLERABLE_NANOS = MILLISECONDS.toNanos(350);

    private final DecayingPeak tolerablePeak = new DecayingPeak(SECONDS.toNanos(4));
    private final DecayingPeak longTermPeak = new DecayingPeak(SECONDS.toNanos(30));
    private final DecayingPeak currentPeak = new DecayingPeak(SECONDS.toNanos(4));

    void addSample(long delayNanos, long nowNanos) {
        if (delayNanos <= MAX_SAMPLE_NANOS) {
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
