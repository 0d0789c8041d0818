package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.timing.DecayingPeak;

/** The largest delays of one node, over two time scales. */
final class DelayPeaks {
    /** A longer delay was an outage. Learning from it would slow the detection of the next outage. */
    private static final long MAX_SAMPLE_NANOS = SECONDS.toNanos(1);

    private final DecayingPeak longTermPeak = new DecayingPeak(SECONDS.toNanos(30));
    private final DecayingPeak currentPeak = new DecayingPeak(SECONDS.toNanos(4));

    void addSample(long delayNanos, long nowNanos) {
        if (delayNanos <= MAX_SAMPLE_NANOS) {
            longTermPeak.addSample(delayNanos, nowNanos);
            currentPeak.addSample(delayNanos, nowNanos);
        }
    }

    /** For heartbeats, whose timeout must outlast rare pauses too. */
    long getLongTermNanos(long nowNanos) {
        return longTermPeak.getPeakNanos(nowNanos);
    }

    /** For traffic probes. It follows delays that recur, so a restart or a failover slows the next detection only for seconds. */
    long getCurrentNanos(long nowNanos) {
        return currentPeak.getPeakNanos(nowNanos);
    }
}
