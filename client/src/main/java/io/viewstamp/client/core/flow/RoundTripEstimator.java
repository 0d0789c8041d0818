package io.viewstamp.client.core.flow;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.timing.BaseRoundTrip;
import io.viewstamp.timing.DecayingPeak;

/** The response times of one node. All of its state decays with time, so no past stall affects a later call. */
public final class RoundTripEstimator {
    /** Above the usual pause of a healthy process, and above its backlog after a failover, which pings would lengthen. */
    public static final long MIN_TIMEOUT_NANOS = 40 * MILLISECOND_NANOS;

    private static final long MAX_SAMPLE_NANOS = 2 * SECOND_NANOS;
    private static final double DECAY_TIME_NANOS = 3.0 * SECOND_NANOS;
    private static final double MIN_SAMPLE_WEIGHT = 0.125;

    private static final long PEAK_HALF_LIFE_NANOS = 2 * SECOND_NANOS;
    private static final int BASE_GROWTH_MILLIS_PER_SECOND = 5;

    private final DecayingPeak peak = new DecayingPeak(PEAK_HALF_LIFE_NANOS);
    private final BaseRoundTrip base = new BaseRoundTrip(BASE_GROWTH_MILLIS_PER_SECOND);
    private long lastSampleNanos;
    private double meanNanos;

    /** Returns how long the request and its response waited in the network. */
    public long recordSample(long roundTripNanos, long serverDelayNanos, long nowNanos) {
        long sampleNanos = Math.min(roundTripNanos, MAX_SAMPLE_NANOS);
        long networkNanos = Math.max(0, roundTripNanos - serverDelayNanos);
        double retainedFraction = base.hasSample() ? Math.exp((lastSampleNanos - nowNanos) / DECAY_TIME_NANOS) : 0;
        meanNanos += (sampleNanos - meanNanos) * Math.max(MIN_SAMPLE_WEIGHT, 1 - retainedFraction);
        peak.addSample(sampleNanos, nowNanos);
        // A node overestimates its delay at times, so only a whole round trip bounds the base.
        base.addSample(sampleNanos, nowNanos);
        lastSampleNanos = nowNanos;
        return networkNanos - base.getNanos();
    }

    public long getMeanNanos() {
        return (long) meanNanos;
    }

    /** Returns by how much the mean exceeds the shortest recent round trip. */
    public long getMeanQueueDelayNanos() {
        return getMeanNanos() - base.getNanos();
    }

    /** Returns the time after which a response is later than the recent ones. */
    public long getTimeoutNanos(long nowNanos) {
        return Math.max(Math.max(MIN_TIMEOUT_NANOS, 2 * base.getNanos()), peak.getPeakNanos(nowNanos) * 3 / 2);
    }
}
