package io.viewstamp.server.netty;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Gives a busy event loop a minimum interval between iterations, like a network card's interrupt moderation. A loop
 * that wakes for every frame spends most of its core on wake-ups and system calls, and leaves none to the WAL and the
 * garbage collector. The interval follows the rate of incoming frames, and is 0 at the rate of a sequential client.
 *
 * <p>The interval also grows while the loop often waits for a core. On such a machine the scheduler
 * gives every runnable loop the same share, so loops that run small batches starve those that need more than that.
 * Callers that wait for each response send no larger batches after a longer sleep, only fewer. So that interval shrinks
 * whenever the rate of frames has fallen by half since it began.
 */
final class LoopPacer {
    private static final long MIN_FRAMES_PER_SECOND = 15_000;
    private static final long NANOS_PER_EXCESS_FRAME_PER_SECOND = 20;
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    /** A shorter sleep costs more than it saves. */
    private static final long MIN_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(30);

    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long CONTENTION_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long CONTENTION_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final long MAX_CONTENTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    // Ratios of the time spent waiting for a core to the time spent running.
    private static final double LOW_WAIT_RATIO = 0.4;
    private static final double HIGH_WAIT_RATIO = 0.6;
    private static final double SEVERE_WAIT_RATIO = 1.2;

    /** Below this rate an interval of a few milliseconds batches too little to be worth its latency. */
    private static final long MIN_CONTENDED_FRAMES_PER_WINDOW = 150;

    /** After this much input, as in a state transfer, a sleep would only leave full socket buffers waiting. */
    private static final long LARGE_BATCH_BYTES = 128 * 1024;

    /** A client gets one read of at most 64 KiB per iteration. TLS can withhold the last 16 KiB, as an incomplete record. */
    private static final int FULL_READ_BYTES = 44 * 1024;

    private static final FastThreadLocal<LoopPacer> CURRENT = new FastThreadLocal<>() {
        @Override
        protected LoopPacer initialValue() {
            return new LoopPacer(System.nanoTime(), SchedulerStatistics::readForCurrentThread);
        }
    };

    private final Supplier<SchedulerStatistics> statisticsReader;
    private long windowStartNanos;
    private long frameCount;
    private long rateIntervalNanos;
    private long contentionWindowStartNanos;
    private long contentionFrameCount;
    private SchedulerStatistics lastStatistics = SchedulerStatistics.ZERO;
    private long contentionIntervalNanos;

    /** The highest rate of a window since the last one without a contention interval. */
    private long peakFramesPerSecond;

    private long iterationStartNanos;
    private long iterationInputBytes;
    private boolean hasUnreadInput;

    LoopPacer(long nowNanos, Supplier<SchedulerStatistics> statisticsReader) {
        this.statisticsReader = statisticsReader;
        contentionWindowStartNanos = nowNanos;
        windowStartNanos = nowNanos;
        iterationStartNanos = nowNanos;
    }

    static LoopPacer getCurrent() {
        return CURRENT.get();
    }

    void addInput(int newFrameCount, int byteCount) {
        iterationInputBytes += byteCount;
        frameCount += newFrameCount;
        contentionFrameCount += newFrameCount;
    }

    /** Reports the bytes that one connection has delivered in this iteration. */
    void finishRead(int byteCount) {
        hasUnreadInput |= byteCount >= FULL_READ_BYTES;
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
            rateIntervalNanos = Math.clamp(excessRate * NANOS_PER_EXCESS_FRAME_PER_SECOND, 0, MAX_INTERVAL_NANOS);
            windowStartNanos = nowNanos;
            frameCount = 0;
        }
        if (nowNanos - contentionWindowStartNanos >= CONTENTION_WINDOW_NANOS) {
            long framesPerSecond =
                    TimeUnit.SECONDS.toNanos(contentionFrameCount) / (nowNanos - contentionWindowStartNanos);
            peakFramesPerSecond = Math.max(framesPerSecond, contentionIntervalNanos == 0 ? 0 : peakFramesPerSecond);
            contentionIntervalNanos = contentionFrameCount < MIN_CONTENDED_FRAMES_PER_WINDOW
                    ? 0
                    : computeContentionIntervalNanos(framesPerSecond);
            contentionWindowStartNanos = nowNanos;
            contentionFrameCount = 0;
        }
        hasUnreadInput |= iterationInputBytes >= LARGE_BATCH_BYTES;
        long intervalNanos = Math.max(rateIntervalNanos, hasUnreadInput ? 0 : contentionIntervalNanos);
        iterationInputBytes = 0;
        hasUnreadInput = false;
        long remainingNanos = Math.min(intervalNanos, iterationStartNanos + intervalNanos - nowNanos);
        long sleepNanos = remainingNanos < MIN_SLEEP_NANOS ? 0 : remainingNanos;
        iterationStartNanos = nowNanos + sleepNanos;
        return sleepNanos;
    }

    private long computeContentionIntervalNanos(long framesPerSecond) {
        SchedulerStatistics statistics = statisticsReader.get();
        long runningNanos = statistics.runningNanos() - lastStatistics.runningNanos();
        long waitingNanos = statistics.waitingNanos() - lastStatistics.waitingNanos();
        lastStatistics = statistics;
        long stepNanos = 0;
        if (framesPerSecond < peakFramesPerSecond / 2) {
            stepNanos = -CONTENTION_STEP_NANOS - contentionIntervalNanos / 4;
        } else if (waitingNanos > SEVERE_WAIT_RATIO * runningNanos) {
            stepNanos = CONTENTION_STEP_NANOS + contentionIntervalNanos / 2;
        } else if (waitingNanos > HIGH_WAIT_RATIO * runningNanos) {
            stepNanos = CONTENTION_STEP_NANOS;
        } else if (waitingNanos <= LOW_WAIT_RATIO * runningNanos) {
            stepNanos = -CONTENTION_STEP_NANOS - contentionIntervalNanos / 16;
        }
        return Math.clamp(contentionIntervalNanos + stepNanos, 0, MAX_CONTENTION_INTERVAL_NANOS);
    }
}
