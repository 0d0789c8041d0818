package io.viewstamp.server.netty;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives a busy event loop a minimum interval between iterations, like a network card's interrupt moderation. A loop
 * that wakes for every frame spends most of its core on wake-ups and system calls, and leaves none to the WAL and the
 * garbage collector. The interval follows the rate of incoming frames, and is 0 at the rate of a sequential client.
 */
final class LoopPacer {
    private static final long MIN_FRAMES_PER_SECOND = 15_000;
    private static final long NANOS_PER_EXCESS_FRAME_PER_SECOND = 20;
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
    /** A shorter sleep costs more than it saves. */
    private static final long MIN_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(30);

    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final FastThreadLocal<LoopPacer> CURRENT = new FastThreadLocal<>() {
        @Override
        protected LoopPacer initialValue() {
            return new LoopPacer(System.nanoTime());
        }
    };

    private long windowStartNanos;
    private long frameCount;
    private long intervalNanos;
    private long iterationStartNanos;

    LoopPacer(long nowNanos) {
        windowStartNanos = nowNanos;
        iterationStartNanos = nowNanos;
    }

    static LoopPacer getCurrent() {
        return CURRENT.get();
    }

    void addFrames(int count) {
        frameCount += count;
    }

    /** Called after an iteration's output has been written, so the sleep delays only new input. */
    void finishIteration() {
        long sleepNanos = computeSleepNanos(System.nanoTime());
        if (sleepNanos > 0) {
            LockSupport.parkNanos(sleepNanos);
        }
    }

    long computeSleepNanos(long nowNanos) {
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= RATE_WINDOW_NANOS) {
            long excessRate = TimeUnit.SECONDS.toNanos(frameCount) / windowNanos - MIN_FRAMES_PER_SECOND;
            intervalNanos = Math.clamp(excessRate * NANOS_PER_EXCESS_FRAME_PER_SECOND, 0, MAX_INTERVAL_NANOS);
            windowStartNanos = nowNanos;
            frameCount = 0;
        }
        long remainingNanos = Math.min(intervalNanos, iterationStartNanos + intervalNanos - nowNanos);
        long sleepNanos = remainingNanos < MIN_SLEEP_NANOS ? 0 : remainingNanos;
        iterationStartNanos = nowNanos + sleepNanos;
        return sleepNanos;
    }
}
