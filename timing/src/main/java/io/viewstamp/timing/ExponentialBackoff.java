package io.viewstamp.timing;

import java.util.random.RandomGenerator;

/** A delay that doubles with each retry. Results have the unit of {@code initialDelay} and {@code maxDelay}. */
public record ExponentialBackoff(long initialDelay, long maxDelay) {
    public ExponentialBackoff {
        if (initialDelay < 1 || maxDelay < 1) {
            throw new IllegalArgumentException(
                    "initialDelay=" + initialDelay + " and maxDelay=" + maxDelay + " must be positive");
        }
    }

    /** Returns {@code initialDelay * 2^retryCount}, and at most {@code maxDelay}. */
    public long getDelay(int retryCount) {
        return retryCount >= Long.numberOfLeadingZeros(initialDelay)
                ? maxDelay
                : Math.min(initialDelay << retryCount, maxDelay);
    }

    /** Returns a random delay from half of {@link #getDelay} to all of it. */
    public long getJitteredDelay(int retryCount, RandomGenerator random) {
        long delay = getDelay(retryCount);
        return delay - random.nextLong(delay / 2 + 1);
    }
}
