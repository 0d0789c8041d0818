package io.viewstamp.client.core.flow;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.timing.ExponentialBackoff;
import java.util.random.RandomGenerator;

/**
 * The pause of one queue after a refusal: the node's retry delay, and a backoff. One pause doubles the backoff and eight results halve
 * it, so thousands of clients with one call each settle at one refusal per eight results. See journal/decisions/client-amplification.md.
 */
public final class OverloadBackoff {
    private static final ExponentialBackoff DELAY_NANOS =
            new ExponentialBackoff(5 * MILLISECOND_NANOS, 500 * MILLISECOND_NANOS);
    private static final int RESULTS_PER_DOUBLING = 8;
    private static final int MAX_DEBT = 7 * RESULTS_PER_DOUBLING;

    /** This much time after a pause halves the backoff too. */
    private static final long HALF_LIFE_NANOS = 2 * SECOND_NANOS;

    /** The results that would reset the backoff. */
    private int debt;

    private long endNanos = -HALF_LIFE_NANOS;

    public long getEndNanos() {
        return endNanos;
    }

    /** True during a pause and shortly after it. */
    public boolean isRecent(long nowNanos) {
        return nowNanos - endNanos < HALF_LIFE_NANOS;
    }

    public void recordResult() {
        debt = Math.max(0, debt - 1);
    }

    /** Starts a pause and returns true, unless the refused request was sent before the end of the previous pause. */
    public boolean tryStartPause(long sentNanos, long retryDelayNanos, RandomGenerator random, long nowNanos) {
        if (sentNanos < endNanos) {
            return false;
        }
        debt = (int) Math.max(0, debt - (nowNanos - endNanos) / HALF_LIFE_NANOS * RESULTS_PER_DOUBLING);
        endNanos = nowNanos + retryDelayNanos + DELAY_NANOS.getJitteredDelay(debt / RESULTS_PER_DOUBLING, random);
        debt = Math.min(MAX_DEBT, debt + RESULTS_PER_DOUBLING);
        return true;
    }
}
