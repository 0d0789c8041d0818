package io.viewstamp.replication;

import java.util.concurrent.TimeUnit;

/** Advances with ticks, and only briefly across a pause, so that a resumed replica listens before it times out. */
final class ProtocolClock {
    private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private long lastNanoTime;
    private long elapsedNanos;

    ProtocolClock(long nanoTime) {
        lastNanoTime = nanoTime;
    }

    /** @param wasIdle the host may have skipped ticks, so the timers that have started since then get one tick interval */
    void advance(long nanoTime, boolean wasIdle) {
        elapsedNanos += Math.clamp(nanoTime - lastNanoTime, 0, wasIdle ? TICK_INTERVAL_NANOS : MAX_STEP_NANOS);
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
