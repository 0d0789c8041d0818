package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.Durations.SECOND_NANOS;

/** The response times of one node. All of its state decays with time, so no past stall affects a later call. */
final class RoundTripEstimator {
    /** Above the usual pause of a healthy process. */
    private static final long MIN_TIMEOUT_NANOS = 25 * MILLISECOND_NANOS;

    private static final long MAX_SAMPLE_NANOS = 2 * SECOND_NANOS;
    private static final double DECAY_TIME_NANOS = 3.0 * SECOND_NANOS;
    private static final double MIN_SAMPLE_WEIGHT = 0.125;

    /** The base follows a longer route by 5 ms per second, which is too slow to absorb a queue. */
    private static final int BASE_GROWTH_DIVISOR = 200;

    private long lastSampleNanos;
    private double meanNanos;
    private double peakNanos;

    /** The shortest recent time in the network; negative before the first sample. */
    private long baseNanos = -1;

    /** Returns how long the request and its response waited in the network. */
    long recordSample(long roundTripNanos, long serverDelayNanos, long nowNanos) {
        long sampleNanos = Math.min(roundTripNanos, MAX_SAMPLE_NANOS);
        long networkNanos = Math.max(0, roundTripNanos - serverDelayNanos);
        double retainedFraction = baseNanos < 0 ? 0 : getRetainedFraction(nowNanos);
        meanNanos += (sampleNanos - meanNanos) * Math.max(MIN_SAMPLE_WEIGHT, 1 - retainedFraction);
        peakNanos = Math.max((double) sampleNanos, peakNanos * retainedFraction);
        // A node overestimates its delay at times, so only a whole round trip bounds the base.
        baseNanos = baseNanos < 0
                ? sampleNanos
                : Math.min(sampleNanos, baseNanos + (nowNanos - lastSampleNanos) / BASE_GROWTH_DIVISOR);
        lastSampleNanos = nowNanos;
        return networkNanos - baseNanos;
    }

    long getMeanNanos() {
        return (long) meanNanos;
    }

    /** Returns the time after which a response is later than the recent ones. */
    long getTimeoutNanos(long nowNanos) {
        long minNanos = Math.max(MIN_TIMEOUT_NANOS, 2 * baseNanos);
        double recentNanos = 1.5 * peakNanos;
        return recentNanos <= minNanos
                ? minNanos
                : Math.max(minNanos, (long) (recentNanos * getRetainedFraction(nowNanos)));
    }

    private double getRetainedFraction(long nowNanos) {
        return Math.exp((lastSampleNanos - nowNanos) / DECAY_TIME_NANOS);
    }
}
