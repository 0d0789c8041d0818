package io.viewstamp.timing;

/**
 * The largest recent delay, decaying exponentially. Garbage collection and scheduling delays are rare and heavy-tailed,
 * so a peak predicts the next one better than a mean and variance do.
 */
public final class DecayingPeak {
    private static final double LOG_OF_TWO = StrictMath.log(2);

    private final long halfLifeNanos;
    private long peakNanos;
    private long peakTimeNanos;

    public DecayingPeak(long halfLifeNanos) {
        this.halfLifeNanos = halfLifeNanos;
    }

    public void addSample(long delayNanos, long nowNanos) {
        // The tangent of the decay is a lower bound of it, and saves the exponential function for most samples.
        double minPeakNanos = (double) peakNanos * (1 + LOG_OF_TWO * (peakTimeNanos - nowNanos) / halfLifeNanos);
        if (delayNanos >= minPeakNanos && delayNanos > getPeakNanos(nowNanos)) {
            peakNanos = delayNanos;
            peakTimeNanos = nowNanos;
        }
    }

    public long getPeakNanos(long nowNanos) {
        return peakNanos == 0
                ? 0
                : Math.round(
                        (double) peakNanos * StrictMath.exp(LOG_OF_TWO * (peakTimeNanos - nowNanos) / halfLifeNanos));
    }
}
