package io.viewstamp.server.netty;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Gives an event loop a minimum interval between iterations, like a network card's interrupt moderation, so that requests
 * share wake-ups, hand-overs and writes to peers. A delay enlarges the batches only if callers send independently of their
 * responses; callers that wait for each response would just send less. So the pacer counts only independent reads: those
 * of a connection that has been silent for much longer than a response takes.
 *
 * <p>The interval grows with the rate of such reads, and with the time that the loop waits for a core. On a machine that is
 * short of cores, loops that run small batches would starve the others. See journal/decisions/pacing.md.
 */
final class LoopPacer {
    static final long MAX_RATE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(2500);
    static final long MAX_CONTENTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A read is independent if its connection had none in this window or the previous one. */
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    // Rates of independent reads.
    private static final long MIN_CONTENDED_READS_PER_SECOND = 200;
    private static final long MIN_PACED_READS_PER_SECOND = 1500;
    private static final long FULLY_PACED_READS_PER_SECOND = 3500;

    /** The interval is this multiple of an iteration's wait for a core, less half of its running time. */
    private static final int CONTENTION_FACTOR = 8;

    private static final int SMOOTHING_DIVISOR = 4;
    private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A shorter sleep costs more than it saves. */
    private static final long MIN_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    /** A client gets one read of at most 64 KiB per iteration. TLS can withhold the last 16 KiB, as an incomplete record. */
    private static final int FULL_READ_BYTES = 44 * 1024;

    private final Supplier<SchedulerStatistics> statisticsReader;
    private SchedulerStatistics lastStatistics = SchedulerStatistics.ZERO;
    private long windowNumber;
    private long windowStartNanos;
    private int independentReadCount;
    private int iterationCount;
    private long intervalNanos;
    private long iterationStartNanos;
    private long suspensionEndNanos;
    private boolean hasPendingWork;

    LoopPacer(long nowNanos, Supplier<SchedulerStatistics> statisticsReader) {
        this.statisticsReader = statisticsReader;
        windowStartNanos = nowNanos;
        iterationStartNanos = nowNanos;
        suspensionEndNanos = nowNanos;
    }

    /** Reports one connection's input of this iteration. Returns the {@code lastWindowNumber} of its next read. */
    long recordRead(long lastWindowNumber, int byteCount) {
        if (windowNumber - lastWindowNumber > 1) {
            independentReadCount++;
        }
        hasPendingWork |= byteCount >= FULL_READ_BYTES;
        return windowNumber;
    }

    /** The next iteration continues work that this one has left. */
    void skipNextSleep() {
        hasPendingWork = true;
    }

    /** For an exchange of several round trips in succession, such as a view change. */
    void suspend(long nowNanos) {
        suspensionEndNanos = nowNanos + SUSPENSION_NANOS;
    }

    /** Called between iterations, after the output has been written. */
    long computeSleepNanos(long nowNanos) {
        iterationCount++;
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            finishWindow(nowNanos);
        }
        long remainingNanos = Math.min(intervalNanos, iterationStartNanos + intervalNanos - nowNanos);
        long sleepNanos = remainingNanos < MIN_SLEEP_NANOS || hasPendingWork || suspensionEndNanos - nowNanos > 0
                ? 0
                : remainingNanos;
        hasPendingWork = false;
        iterationStartNanos = nowNanos + sleepNanos;
        return sleepNanos;
    }

    private void finishWindow(long nowNanos) {
        long readsPerSecond = TimeUnit.SECONDS.toNanos(independentReadCount) / (nowNanos - windowStartNanos);
        if (readsPerSecond < MIN_CONTENDED_READS_PER_SECOND) {
            intervalNanos = 0;
            lastStatistics = SchedulerStatistics.ZERO;
        } else {
            long targetNanos =
                    Math.max(computeRateIntervalNanos(readsPerSecond), computeContentionIntervalNanos(readsPerSecond));
            intervalNanos += (targetNanos - intervalNanos) / SMOOTHING_DIVISOR;
        }
        windowNumber++;
        windowStartNanos = nowNanos;
        independentReadCount = 0;
        iterationCount = 0;
    }

    private static long computeRateIntervalNanos(long readsPerSecond) {
        return Math.clamp(
                MAX_RATE_INTERVAL_NANOS
                        * (readsPerSecond - MIN_PACED_READS_PER_SECOND)
                        / (FULLY_PACED_READS_PER_SECOND - MIN_PACED_READS_PER_SECOND),
                0,
                MAX_RATE_INTERVAL_NANOS);
    }

    /** Stops at the batch size of a fully paced loop. A loop that is preempted within its iterations gains nothing beyond. */
    private long computeContentionIntervalNanos(long readsPerSecond) {
        SchedulerStatistics previous = lastStatistics;
        lastStatistics = statisticsReader.get();
        if (previous.equals(SchedulerStatistics.ZERO)) {
            return 0;
        }
        long runningNanos = lastStatistics.runningNanos() - previous.runningNanos();
        long waitingNanos = lastStatistics.waitingNanos() - previous.waitingNanos();
        long batchNanos = MAX_RATE_INTERVAL_NANOS * FULLY_PACED_READS_PER_SECOND / readsPerSecond;
        return Math.clamp(
                CONTENTION_FACTOR * (waitingNanos - runningNanos / 2) / iterationCount,
                0,
                Math.min(batchNanos, MAX_CONTENTION_INTERVAL_NANOS));
    }
}
