package io.viewstamp.management.detector;

import java.util.concurrent.TimeUnit;

/**
 * The largest recent delay, decaying exponentially. Garbage collection and scheduling delays are rare and heavy-tailed,
 * so a peak predicts the next one better than a mean and variance do.
 */
final class DelayEstimate {
    /** Short enough that the delays of a node's start do not slow the detection of a failure soon after it. */
    private static final double HALF_LIFE_NANOS = (double) TimeUnit.SECONDS.toNanos(5);

    /** A longer delay was an outage. Learning from it would slow the detection of the next outage. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long peakNanos;
    private long peakTimeNanos;

    void addSample(long delayNanos, long nowNanos) {
        if (delayNanos <= MAX_SAMPLE_NANOS && delayNanos > getPeakNanos(nowNanos)) {
            peakNanos = delayNanos;
            peakTimeNanos = nowNanos;
        }
    }

    long getPeakNanos(long nowNanos) {
        return peakNanos == 0
                ? 0
                : (long) ((double) peakNanos * StrictMath.pow(0.5, (nowNanos - peakTimeNanos) / HALF_LIFE_NANOS));
    }
}
