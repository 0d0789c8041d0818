package io.viewstamp.server.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CorePinnerTest {
    private static final BitSet ALL_CORES = BitSet.valueOf(new long[] {0b1111});
    private static final int LOOP_ID = 11;
    private static final int OTHER_ID = 12;
    private static final int CORE = 2;

    private final FakeThreads threads = new FakeThreads();
    private final CorePinner pinner = new CorePinner(threads, new SplittableRandom(1));

    /** All threads have the same statistics, and last ran on {@link #CORE}. */
    private static final class FakeThreads implements KernelThreads {
        final Map<Integer, BitSet> affinities = new HashMap<>();
        SchedulerStatistics statistics = SchedulerStatistics.ZERO;

        @Override
        public List<Integer> listThreadIds() {
            return List.of(LOOP_ID, OTHER_ID);
        }

        @Override
        public SchedulerStatistics readStatistics(int threadId) {
            return statistics;
        }

        @Override
        public int readLastCore(int threadId) {
            return CORE;
        }

        @Override
        public BitSet getAffinity(int threadId) {
            return affinities.getOrDefault(threadId, ALL_CORES);
        }

        @Override
        public boolean trySetAffinity(int threadId, BitSet cores) {
            affinities.put(threadId, cores);
            return true;
        }
    }

    @BeforeEach
    void addLoop() {
        pinner.addLoop(LOOP_ID);
    }

    /** Returns true if the loop is pinned after the interval. */
    private boolean runInterval(int runningPercent, int waitingPercent) {
        threads.statistics = new SchedulerStatistics(
                threads.statistics.runningNanos() + CorePinner.INTERVAL_NANOS * runningPercent / 100,
                threads.statistics.waitingNanos() + CorePinner.INTERVAL_NANOS * waitingPercent / 100);
        pinner.updatePins();
        return !threads.getAffinity(LOOP_ID).equals(ALL_CORES);
    }

    @Test
    void pinsALoopOnlyWhileItIsBusy() {
        assertThat(runInterval(40, 0)).isFalse();
        assertThat(runInterval(60, 5)).isTrue();
        assertThat(threads.getAffinity(LOOP_ID).stream()).containsExactly(CORE);
        assertThat(runInterval(40, 0)).isTrue();
        assertThat(runInterval(2, 0)).isFalse();
    }

    @Test
    void pinsOnlyOneLoopToACore() {
        pinner.addLoop(OTHER_ID);
        assertThat(runInterval(60, 5)).isTrue();
        assertThat(threads.getAffinity(OTHER_ID)).isEqualTo(ALL_CORES);
    }

    @Test
    void doesNotPinALoopWhileCoresAreShort() {
        assertThat(runInterval(55, 45)).isFalse();
    }

    @Test
    void rarelyPinsALoopThatWaitsWheneverItIsPinned() {
        int pinnedCount = 0;
        boolean pinned = false;
        for (int count = 0; count < 1000; count++) {
            pinned = runInterval(55, pinned ? 45 : 5);
            pinnedCount += pinned ? 1 : 0;
        }
        assertThat(pinnedCount).isBetween(1, 50);
        assertThat(IntStream.range(0, 1000).filter(_ -> runInterval(60, 5)).count())
                .isGreaterThan(850);
    }

    @Test
    void releasesAThreadThatInheritedTheCoreOfALoop() {
        assertThat(runInterval(60, 5)).isTrue();
        threads.affinities.put(OTHER_ID, threads.getAffinity(LOOP_ID));
        assertThat(runInterval(60, 5)).isTrue();
        assertThat(threads.getAffinity(OTHER_ID)).isEqualTo(ALL_CORES);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void linuxMovesAThreadToItsCore() throws Exception {
        LinuxThreads linux = new LinuxThreads();
        BitSet affinity = new BitSet();
        affinity.set(linux.getAffinity(KernelThreads.CURRENT_THREAD_ID).length() - 1);
        FutureTask<Integer> task = new FutureTask<>(() -> {
            int threadId = LinuxThreads.readCurrentThreadId();
            assertThat(linux.listThreadIds()).contains(threadId);
            assertThat(linux.trySetAffinity(threadId, affinity)).isTrue();
            assertThat(linux.getAffinity(threadId)).isEqualTo(affinity);
            return linux.readLastCore(threadId);
        });
        Thread.ofPlatform().start(task);
        assertThat(task.get()).isEqualTo(affinity.nextSetBit(0));
    }
}
