package io.viewstamp.timing;

/** The shortest recent round trip. It follows a longer route slowly, so that neither a queue nor a stall raises it. */
public final class BaseRoundTrip {
    private static final int MILLIS_PER_SECOND = 1000;

    private final int growthMillisPerSecond;
    private boolean hasSample;
    private long baseNanos;
    private long lastSampleNanos;

    public BaseRoundTrip(int growthMillisPerSecond) {
        this.growthMillisPerSecond = growthMillisPerSecond;
    }

    public void addSample(long roundTripNanos, long nowNanos) {
        long growthNanos = (nowNanos - lastSampleNanos) / MILLIS_PER_SECOND * growthMillisPerSecond;
        baseNanos = hasSample ? Math.min(roundTripNanos, baseNanos + growthNanos) : roundTripNanos;
        hasSample = true;
        lastSampleNanos = nowNanos;
    }

    public boolean hasSample() {
        return hasSample;
    }

    /** Returns 0 before the first sample. */
    public long getNanos() {
        return baseNanos;
    }
}
