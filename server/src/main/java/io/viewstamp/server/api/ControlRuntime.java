package io.viewstamp.server.api;

import java.util.random.RandomGenerator;

/** The clocks, random source and timers of the control event loop. */
public interface ControlRuntime {
    long getNanoTime();

    long getWallClockMicros();

    RandomGenerator getRandom();

    /** Runs {@code action} on the control event loop after the delay, which may be 0. */
    void schedule(long delayNanos, Runnable action);
}
