package io.viewstamp.server.hosting;

import io.viewstamp.timing.ExponentialBackoff;

/** A delay that doubles with each failure, and starts over after a long time without one. */
public final class Backoff {
    private final ExponentialBackoff backoffNanos;
    private int retryCount;
    private long lastFailureNanos;
    private int totalCount;

    public Backoff(long minDelayNanos, long maxDelayNanos) {
        backoffNanos = new ExponentialBackoff(minDelayNanos, maxDelayNanos);
    }

    /** Records a failure. */
    public long getNextDelayNanos(long nowNanos) {
        boolean recurring = totalCount > 0 && nowNanos - lastFailureNanos < 4 * backoffNanos.maxDelay();
        retryCount = recurring ? retryCount + 1 : 0;
        lastFailureNanos = nowNanos;
        totalCount++;
        return backoffNanos.getDelay(retryCount);
    }

    /** Returns the number of failures so far. */
    int getTotalCount() {
        return totalCount;
    }
}
