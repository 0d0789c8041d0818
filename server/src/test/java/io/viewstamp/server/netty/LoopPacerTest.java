package io.viewstamp.server.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopPacerTest {
    private static final long ITERATION_NANOS = 50_000;

    private SchedulerStatistics statistics = SchedulerStatistics.ZERO;
    private final LoopPacer pacer = new LoopPacer(0, () -> statistics);
    private long waitingNanosPerIteration;
    private int inputBytesPerIteration = 1000;
    private int connectionCount = 100;
    private long nowNanos;

    /** Runs iterations for 3 s, and returns the last sleep. */
    private long runIterations(long framesPerSecond, long iterationNanos) {
        long sleepNanos = 0;
        for (long endNanos = nowNanos + 3_000_000_000L; nowNanos < endNanos; ) {
            long nextNanos = nowNanos + sleepNanos + waitingNanosPerIteration + iterationNanos;
            statistics = new SchedulerStatistics(
                    statistics.runningNanos() + iterationNanos, statistics.waitingNanos() + waitingNanosPerIteration);
            pacer.addInput(
                    (int) (nextNanos * framesPerSecond / 1_000_000_000 - nowNanos * framesPerSecond / 1_000_000_000),
                    inputBytesPerIteration);
            pacer.finishRead(inputBytesPerIteration / connectionCount);
            nowNanos = nextNanos;
            sleepNanos = pacer.computeSleepNanos(nowNanos);
        }
        return sleepNanos;
    }

    @Test
    void sleepsOnlyWhileTheFrameRateIsHigh() {
        assertThat(runIterations(10_000, ITERATION_NANOS)).isZero();
        assertThat(runIterations(1_000_000, ITERATION_NANOS)).isBetween(ITERATION_NANOS, 1_000_000L);
        assertThat(runIterations(10_000, ITERATION_NANOS)).isZero();
    }

    @Test
    void doesNotSleepAfterLongIterations() {
        assertThat(runIterations(1_000_000, 2_000_000)).isZero();
    }

    @Test
    void sleepsOnlyWhileABusyLoopWaitsForACore() {
        waitingNanosPerIteration = 2 * ITERATION_NANOS;
        assertThat(runIterations(500, ITERATION_NANOS)).isZero();
        assertThat(runIterations(5_000, ITERATION_NANOS)).isBetween(5_000_000L, 10_000_000L);
        waitingNanosPerIteration = ITERATION_NANOS / 10;
        assertThat(runIterations(5_000, ITERATION_NANOS)).isZero();
    }

    @Test
    void doesNotThrottleCallersThatWaitForEachResponse() {
        int callerCount = 256;
        long unpacedNanos = 1_000_000;
        int iterationCount = 0;
        while (nowNanos < 10_000_000_000L) {
            statistics = new SchedulerStatistics(
                    statistics.runningNanos() + unpacedNanos / 4, statistics.waitingNanos() + unpacedNanos * 3 / 4);
            pacer.addInput(callerCount, inputBytesPerIteration);
            nowNanos += unpacedNanos;
            nowNanos += pacer.computeSleepNanos(nowNanos);
            iterationCount++;
        }
        assertThat(nowNanos / iterationCount).isLessThan(5 * unpacedNanos / 2);
    }

    @Test
    void doesNotSleepWhileOneClientFillsEachRead() {
        waitingNanosPerIteration = 2 * ITERATION_NANOS;
        inputBytesPerIteration = 64 * 1024;
        assertThat(runIterations(5_000, ITERATION_NANOS)).isPositive();
        connectionCount = 1;
        assertThat(runIterations(5_000, ITERATION_NANOS)).isZero();
    }

    @Test
    void doesNotSleepDuringAStateTransfer() {
        waitingNanosPerIteration = 2 * ITERATION_NANOS;
        inputBytesPerIteration = 256 * 1024;
        assertThat(runIterations(5_000, ITERATION_NANOS)).isZero();
    }
}
