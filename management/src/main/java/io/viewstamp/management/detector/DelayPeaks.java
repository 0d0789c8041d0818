package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.timing.DecayingPeak;

/** The largest delays of one node, over two time scales, and the silences for which it was wrongly suspected. */
final class DelayPeaks {
    /** A longer delay was an outage. Learning from it would slow the detection of the next outage. */
    private static final long MAX_SAMPLE_NANOS = SECONDS.toNanos(1);

    /** A renewal has 1.13 s at a TTL of 2 s, which must also cover the view change after a real failure. */
    private static final long MAX_TOLERATED_SILENCE_NANOS = MILLISECONDS.toNanos(700);

    private final DecayingPeak falseSuspicionPeak = new DecayingPeak(SECONDS.toNanos(10));
    private final DecayingPeak longTermPeak = new DecayingPeak(SECONDS.toNanos(30));
    private final DecayingPeak currentPeak = new DecayingPeak(SECONDS.toNanos(4));

    void addSample(long delayNanos, long nowNanos) {
        if (delayNanos <= MAX_SAMPLE_NANOS) {
            longTermPeak.addSample(delayNanos, nowNanos);
            currentPeak.addSample(delayNanos, nowNanos);
        }
    }

    void addFalseSuspicion(long silenceNanos, long nowNanos) {
        if (silenceNanos <= MAX_SAMPLE_NANOS) {
            falseSuspicionPeak.addSample(silenceNanos, nowNanos);
        }
    }

    /** Returns twice the silence of the recent false suspicions, up to a limit. */
    long getToleratedSilenceNanos(long nowNanos) {
        return Math.min(MAX_TOLERATED_SILENCE_NANOS, 2 * falseSuspicionPeak.getPeakNanos(nowNanos));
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
