package io.viewstamp.replication;

import java.util.concurrent.TimeUnit;

/** Advances with ticks, and only briefly across a pause, so that a resumed replica listens before it times out. */
final class ProtocolClock {
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private long lastNanoTime;
    private long elapsedNanos;

    ProtocolClock(long nanoTime) {
        lastNanoTime = nanoTime;
    }

    void advance(long nanoTime) {
        elapsedNanos += Math.clamp(nanoTime - lastNanoTime, 0, MAX_STEP_NANOS);
        lastNanoTime = nanoTime;
    }

    /** Lets the time until {@code nanoTime} pass without counting it. */
    void skipTo(long nanoTime) {
        lastNanoTime = nanoTime;
    }

    long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
    }

    long getMillisSince(long startMillis) {
        return getMillis() - startMillis;
    }
}
