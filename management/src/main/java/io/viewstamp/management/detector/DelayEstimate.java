package io.viewstamp.management.detector;

import java.util.concurrent.TimeUnit;

/**
 * The largest recent delay, decaying exponentially. Garbage collection and scheduling delays are rare and heavy-tailed,
 * so a peak predicts the next one better than a mean and variance do.
 */
final class DelayEstimate {
    private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The delays of a node's start do not recur, and must not slow the detection of a failure soon after it. */
    private static final long STARTUP_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long STARTUP_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A longer delay was an outage. Learning from it would slow the detection of the next outage. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private boolean hasSample;
    private long firstSampleNanos;
    private long peakNanos;
    private long peakTimeNanos;

    void addSample(long delayNanos, long nowNanos) {
        if (!hasSample) {
            hasSample = true;
            firstSampleNanos = nowNanos;
        }
        if (delayNanos <= MAX_SAMPLE_NANOS && delayNanos > getPeakNanos(nowNanos)) {
            peakNanos = delayNanos;
            peakTimeNanos = nowNanos;
        }
    }

    long getPeakNanos(long nowNanos) {
        long halfLifeNanos =
                peakTimeNanos - firstSampleNanos < STARTUP_NANOS ? STARTUP_HALF_LIFE_NANOS : HALF_LIFE_NANOS;
        return peakNanos == 0
                ? 0
                : (long)
                        ((double) peakNanos * StrictMath.pow(0.5, (double) (nowNanos - peakTimeNanos) / halfLifeNanos));
    }
}
