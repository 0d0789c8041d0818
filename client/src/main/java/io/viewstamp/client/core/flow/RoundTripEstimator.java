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

    /** A longer round trip is a stall, which says nothing about the usual ones. */
    private static final long MAX_JITTER_NANOS = 150 * MILLISECOND_NANOS;

    private static final double JITTER_DECAY_PER_SAMPLE = 0.98;
    private static final double JITTER_DECAY_TIME_NANOS = 60.0 * SECOND_NANOS;

    private static final int BASE_GROWTH_MILLIS_PER_SECOND = 5;

    private final DecayingPeak peak = new DecayingPeak(PEAK_HALF_LIFE_NANOS);
    private final BaseRoundTrip base = new BaseRoundTrip(BASE_GROWTH_MILLIS_PER_SECOND);
    private long lastSampleNanos;
    private double meanNanos;

    /** The peak of about the last 30 samples. On a connection with few requests, {@link #peak} covers only two or three. */
    private double jitterNanos;

    /** Returns how long the request and its response waited in the network. */
    public long recordSample(long roundTripNanos, long serverDelayNanos, long nowNanos) {
        long sampleNanos = Math.min(roundTripNanos, MAX_SAMPLE_NANOS);
        long networkNanos = Math.max(0, roundTripNanos - serverDelayNanos);
        double retainedFraction = base.hasSample() ? Math.exp((lastSampleNanos - nowNanos) / DECAY_TIME_NANOS) : 0;
        meanNanos += (sampleNanos - meanNanos) * Math.max(MIN_SAMPLE_WEIGHT, 1 - retainedFraction);
        peak.addSample(sampleNanos, nowNanos);
        recordJitter(sampleNanos, nowNanos);
        // A node overestimates its delay at times, so only a whole round trip bounds the base.
        base.addSample(sampleNanos, nowNanos);
        lastSampleNanos = nowNanos;
        return networkNanos - base.getNanos();
    }

    /** One sample raises the estimate by at most a half. */
    private void recordJitter(long sampleNanos, long nowNanos) {
        jitterNanos = getJitterNanos(nowNanos) * JITTER_DECAY_PER_SAMPLE;
        if (sampleNanos > jitterNanos && sampleNanos <= MAX_JITTER_NANOS) {
            jitterNanos = Math.min((double) sampleNanos, Math.max(MIN_TIMEOUT_NANOS, 1.5 * jitterNanos));
        }
    }

    private double getJitterNanos(long nowNanos) {
        return jitterNanos * Math.max(0, 1 - (nowNanos - lastSampleNanos) / JITTER_DECAY_TIME_NANOS);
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
        long peakNanos = Math.max(peak.getPeakNanos(nowNanos), (long) getJitterNanos(nowNanos));
        return Math.max(Math.max(MIN_TIMEOUT_NANOS, 2 * base.getNanos()), peakNanos * 3 / 2);
    }
}
