package io.viewstamp.management.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The recent failures of one peer, over all its processes. Both sums decay exponentially. */
final class FailureHistory {
    /** The failure detector also reports the short stalls of a busy machine. */
    private static final long MIN_OUTAGE_NANOS = MILLISECONDS.toNanos(500);

    private static final long OUTAGE_HALF_LIFE_NANOS = SECONDS.toNanos(60);
    private static final double FLAPPING_OUTAGE_COUNT = 3.5;
    private static final double MAX_OUTAGE_COUNT = 4.5;

    /** More than the present outage alone. */
    private static final double REPEATED_OUTAGE_COUNT = 1.1;

    private final long replacementTimeoutNanos;
    private long outageNanos;
    private double outageCount;

    /** The time for which the peer was failed or slow. It decays only while the peer is neither. */
    private double faultNanos;

    FailureHistory(long replacementTimeoutNanos) {
        this.replacementTimeoutNanos = replacementTimeoutNanos;
    }

    void advanceTime(long elapsedNanos, boolean failed, boolean slow) {
        boolean wasInOutage = isInOutage();
        outageNanos = failed ? outageNanos + elapsedNanos : 0;
        if (!failed) {
            outageCount *= computeDecay(elapsedNanos, OUTAGE_HALF_LIFE_NANOS);
        } else if (isInOutage() && !wasInOutage) {
            outageCount = Math.min(MAX_OUTAGE_COUNT, outageCount + 1);
        }
        faultNanos = isInOutage() || slow
                ? Math.min((double) replacementTimeoutNanos, faultNanos + (double) elapsedNanos)
                : faultNanos * computeDecay(elapsedNanos, 2 * replacementTimeoutNanos);
    }

    boolean isInOutage() {
        return outageNanos >= MIN_OUTAGE_NANOS;
    }

    /** Returns true while the peer is failed or slow, and its recent faults add up to the replacement timeout. */
    boolean isFaultLasting() {
        return faultNanos >= (double) replacementTimeoutNanos;
    }

    boolean isFlapping() {
        return outageCount >= FLAPPING_OUTAGE_COUNT
                || (isInOutage() && isFaultLasting() && outageCount >= REPEATED_OUTAGE_COUNT);
    }

    private static double computeDecay(long elapsedNanos, long halfLifeNanos) {
        return StrictMath.pow(0.5, (double) elapsedNanos / (double) halfLifeNanos);
    }
}
