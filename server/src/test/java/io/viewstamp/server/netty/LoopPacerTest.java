package io.viewstamp.server.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopPacerTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long ITERATION_NANOS = 50_000;

    private SchedulerStatistics statistics = SchedulerStatistics.ZERO;
    private final LoopPacer pacer = new LoopPacer(0, () -> statistics);
    private long waitingNanosPerIteration;
    private int bytesPerRead = 100;
    private long[] windowNumbers = new long[10_000];
    private int nextConnectionIndex;
    private long nowNanos;

    private long runIteration(long readCount, long runningNanos) {
        statistics = new SchedulerStatistics(
                statistics.runningNanos() + runningNanos, statistics.waitingNanos() + waitingNanosPerIteration);
        for (int read = 0; read < readCount; read++) {
            int index = nextConnectionIndex++ % windowNumbers.length;
            windowNumbers[index] = pacer.recordRead(windowNumbers[index], bytesPerRead);
        }
        nowNanos += waitingNanosPerIteration + runningNanos;
        long sleepNanos = pacer.computeSleepNanos(nowNanos);
        nowNanos += sleepNanos;
        return sleepNanos;
    }

    /** Runs iterations for 3 s with reads at a fixed rate, and returns the last sleep. */
    private long runIterations(long readsPerSecond, long runningNanos) {
        long sleepNanos = 0;
        long readCount = nowNanos * readsPerSecond / SECOND_NANOS;
        for (long endNanos = nowNanos + 3 * SECOND_NANOS; nowNanos < endNanos; ) {
            long dueCount = nowNanos * readsPerSecond / SECOND_NANOS;
            sleepNanos = runIteration(dueCount - readCount, runningNanos);
            readCount = dueCount;
        }
        return sleepNanos;
    }

    @Test
    void sleepsOnlyWhileManyIndependentReadsArrive() {
        assertThat(runIterations(1_000, ITERATION_NANOS)).isZero();
        assertThat(runIterations(5_000, ITERATION_NANOS))
                .isBetween(LoopPacer.MAX_RATE_INTERVAL_NANOS * 9 / 10, LoopPacer.MAX_RATE_INTERVAL_NANOS);
        assertThat(runIterations(1_000, ITERATION_NANOS)).isZero();
    }

    @Test
    void doesNotSleepForAFewBusyConnections() {
        windowNumbers = new long[24];
        assertThat(runIterations(1_000_000, ITERATION_NANOS)).isZero();
    }

    @Test
    void doesNotSleepAfterLongIterations() {
        assertThat(runIterations(50_000, LoopPacer.MAX_RATE_INTERVAL_NANOS)).isZero();
    }

    @Test
    void sleepsOnlyWhileABusyLoopWaitsForACore() {
        waitingNanosPerIteration = 1_000_000;
        assertThat(runIterations(100, ITERATION_NANOS)).isZero();
        assertThat(runIterations(1_000, ITERATION_NANOS)).isBetween(5_000_000L, 10_000_000L);
        waitingNanosPerIteration = ITERATION_NANOS / 10;
        assertThat(runIterations(1_000, ITERATION_NANOS)).isZero();
    }

    @Test
    void waitsForACoreDoNotEnlargeFullBatches() {
        waitingNanosPerIteration = 1_000_000;
        assertThat(runIterations(5_000, ITERATION_NANOS)).isLessThan(LoopPacer.MAX_RATE_INTERVAL_NANOS);
    }

    @Test
    void takesTheLatencyOfWakeUpsForNoShortageOfCores() {
        waitingNanosPerIteration = ITERATION_NANOS;
        assertThat(runIterations(1_000, ITERATION_NANOS)).isLessThan(200_000);
    }

    @Test
    void doesNotThrottleCallersThatWaitForEachResponse() {
        windowNumbers = new long[256];
        waitingNanosPerIteration = 750_000;
        while (nowNanos < 10 * SECOND_NANOS) {
            assertThat(runIteration(windowNumbers.length, 250_000)).isZero();
        }
    }

    @Test
    void doesNotSleepAfterAFullRead() {
        assertThat(runIterations(5_000, ITERATION_NANOS)).isPositive();
        bytesPerRead = 64 * 1024;
        assertThat(runIteration(1, ITERATION_NANOS)).isZero();
        assertThat(runIteration(0, ITERATION_NANOS)).isPositive();
    }

    @Test
    void doesNotSleepBeforeContinuedWork() {
        assertThat(runIterations(5_000, ITERATION_NANOS)).isPositive();
        pacer.skipNextSleep();
        assertThat(runIteration(1, ITERATION_NANOS)).isZero();
        assertThat(runIteration(1, ITERATION_NANOS)).isPositive();
    }

    @Test
    void doesNotSleepDuringASuspension() {
        assertThat(runIterations(5_000, ITERATION_NANOS)).isPositive();
        pacer.suspend(nowNanos);
        for (int iteration = 0; iteration < 100; iteration++) {
            assertThat(runIteration(1, ITERATION_NANOS)).isZero();
        }
        assertThat(runIterations(5_000, ITERATION_NANOS)).isPositive();
    }
}
