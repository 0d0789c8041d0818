package io.viewstamp.statemachine.keys;

import io.viewstamp.statemachine.HistoryPins;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Finds the revision that was current one configured retention period ago. A new primary does not know the age of the
 * history, and so keeps all of it for one period.
 */
final class HistoryRetention {
    private static final int SAMPLES_PER_PERIOD = 60;

    private record Sample(long elapsedMillis, long revision) {}

    private final LongSupplier periodMillis;

    /** Oldest first, all younger than the period, and with distinct revisions. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    private long expiredRevision;

    /** {@code periodMillis} returns 0 while the namespace has no such setting. */
    HistoryRetention(LongSupplier periodMillis) {
        this.periodMillis = periodMillis;
    }

    void tick(long elapsedMillis, long revision) {
        if (getSampleDelayMillis(elapsedMillis, revision) <= 0) {
            samples.addLast(new Sample(elapsedMillis, revision));
        }
        while (getExpiryDelayMillis(elapsedMillis) <= 0) {
            expiredRevision = samples.removeFirst().revision();
        }
    }

    /** Returns the highest revision at which the history may be compacted. */
    long getRetainedRevision() {
        return periodMillis.getAsLong() == 0 ? HistoryPins.NO_REVISION : expiredRevision;
    }

    long getTickDelayMillis(long elapsedMillis, long revision) {
        return Math.min(getSampleDelayMillis(elapsedMillis, revision), getExpiryDelayMillis(elapsedMillis));
    }

    private long getSampleDelayMillis(long elapsedMillis, long revision) {
        Sample last = samples.peekLast();
        if (periodMillis.getAsLong() == 0 || revision == (last == null ? expiredRevision : last.revision())) {
            return Long.MAX_VALUE;
        }
        return last == null ? 0 : last.elapsedMillis() + periodMillis.getAsLong() / SAMPLES_PER_PERIOD - elapsedMillis;
    }

    private long getExpiryDelayMillis(long elapsedMillis) {
        return samples.isEmpty()
                ? Long.MAX_VALUE
                : samples.getFirst().elapsedMillis() + periodMillis.getAsLong() - elapsedMillis;
    }
}
