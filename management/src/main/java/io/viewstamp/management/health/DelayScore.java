package io.viewstamp.management.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.timing.DecayingPeak;

/**
 * Accumulates the time for which one delay of a peer has far exceeded that of other nodes. Normal time subtracts at half
 * the rate, so the score grows if over a third of the samples are slow.
 */
final class DelayScore {
    /** A sample is slow if it exceeds this multiple of the reference by the margin. */
    private static final int SLOW_RATIO = 3;

    private static final long SLOW_SCORE_NANOS = MILLISECONDS.toNanos(1200);
    private static final long MAX_SCORE_NANOS = MILLISECONDS.toNanos(1800);

    /** Bounds the effect of one stall, whatever its length. */
    private static final long MAX_SLOW_SAMPLE_NANOS = MILLISECONDS.toNanos(400);

    private static final long MAX_NORMAL_SAMPLE_NANOS = SECONDS.toNanos(1);
    private static final int SMOOTHING_DIVISOR = 4;

    private final long marginNanos;
    private final DecayingPeak peak = new DecayingPeak(SECONDS.toNanos(4));
    private long smoothedNanos = -1;
    private long scoreNanos;
    private long lastSampleNanos;
    private boolean slow;

    DelayScore(long marginNanos, long nowNanos) {
        this.marginNanos = marginNanos;
        lastSampleNanos = nowNanos;
    }

    /** Returns the moving average of the delay, or -1 before the first sample. */
    long getSmoothedNanos() {
        return smoothedNanos;
    }

    /** Returns the recent peak of the delay, or -1. A lossy link is prompt between its losses. */
    long getPeakNanos(long nowNanos) {
        return smoothedNanos < 0 ? -1 : Math.max(smoothedNanos, peak.getPeakNanos(nowNanos));
    }

    void addDelay(long delayNanos, long nowNanos) {
        smoothedNanos =
                smoothedNanos < 0 ? delayNanos : smoothedNanos + (delayNanos - smoothedNanos) / SMOOTHING_DIVISOR;
        peak.addSample(delayNanos, nowNanos);
    }

    /** A negative {@code referenceNanos} means that there is no other node to compare with. */
    boolean exceedsReference(long delayNanos, long referenceNanos) {
        return referenceNanos >= 0 && delayNanos > SLOW_RATIO * referenceNanos + marginNanos;
    }

    /** Counts the time since the previous sample as slow or as normal. */
    void addSample(boolean slowSample, long nowNanos) {
        long elapsedNanos = nowNanos - lastSampleNanos;
        lastSampleNanos = nowNanos;
        long changeNanos = slowSample
                ? Math.min(elapsedNanos, MAX_SLOW_SAMPLE_NANOS)
                : -Math.min(elapsedNanos, MAX_NORMAL_SAMPLE_NANOS) / 2;
        scoreNanos = Math.clamp(scoreNanos + changeNanos, 0, MAX_SCORE_NANOS);
        slow = scoreNanos >= SLOW_SCORE_NANOS || (slow && scoreNanos > SLOW_SCORE_NANOS / 2);
    }

    boolean isSlow() {
        return slow;
    }

    boolean isAboutToBeSlow() {
        return !slow && scoreNanos > MAX_SLOW_SAMPLE_NANOS;
    }

    boolean hasRecentSlowSample() {
        return scoreNanos > 0;
    }
}
