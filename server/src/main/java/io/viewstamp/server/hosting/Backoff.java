package io.viewstamp.server.hosting;

/** A delay that doubles with each failure, and starts over after a long time without one. */
public final class Backoff {
    private final long minDelayNanos;
    private final long maxDelayNanos;
    private long delayNanos;
    private long lastFailureNanos;
    private int totalCount;

    public Backoff(long minDelayNanos, long maxDelayNanos) {
        this.minDelayNanos = minDelayNanos;
        this.maxDelayNanos = maxDelayNanos;
    }

    /** Records a failure. */
    public long getNextDelayNanos(long nowNanos) {
        boolean recurring = totalCount > 0 && nowNanos - lastFailureNanos < 4 * maxDelayNanos;
        delayNanos = recurring ? Math.min(2 * delayNanos, maxDelayNanos) : minDelayNanos;
        lastFailureNanos = nowNanos;
        totalCount++;
        return delayNanos;
    }

    /** Returns the number of failures so far. */
    int getTotalCount() {
        return totalCount;
    }
}
