package io.viewstamp.server.netty;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each busy event loop on the core where the kernel has placed it. Otherwise each wake-up may move a loop, which
 * then loses its cache and often waits behind the loop that woke it. A pinned loop that has to wait for its core is released,
 * so nodes that share a machine need no configuration. See journal/separate-clients.md.
 */
final class CorePinner {
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final Logger LOG = LoggerFactory.getLogger(CorePinner.class);
    private static final long BUSY_NANOS = INTERVAL_NANOS / 2;
    private static final long IDLE_NANOS = INTERVAL_NANOS / 3;
    /** The ratio of the time spent waiting for the core to the time spent running. */
    private static final double MAX_WAIT_RATIO = 0.7;

    private static final int MAX_BACKOFF_INTERVALS = 128;
    private static final int NO_CORE = -1;

    private final KernelThreads threads;
    private final RandomGenerator random;
    private final List<LoopThread> loops = new CopyOnWriteArrayList<>();
    private final BitSet pinnedCores = new BitSet();

    private static final class LoopThread {
        final int id;
        SchedulerStatistics statistics = SchedulerStatistics.ZERO;
        int core = NO_CORE;
        int backoffIntervalCount = 1;
        int remainingIntervalCount;

        LoopThread(int id) {
            this.id = id;
        }
    }

    CorePinner(KernelThreads threads, RandomGenerator random) {
        this.threads = threads;
        this.random = random;
    }

    /** Any thread. */
    void addLoop(int threadId) {
        loops.add(new LoopThread(threadId));
    }

    /** Called every {@link #INTERVAL_NANOS}, by one thread that is no event loop. */
    void updatePins() {
        BitSet inheritableCores = (BitSet) pinnedCores.clone();
        loops.forEach(this::updatePin);
        if (!inheritableCores.isEmpty()) {
            releaseOtherThreads(inheritableCores);
        }
    }

    private void updatePin(LoopThread loop) {
        try {
            SchedulerStatistics previous = loop.statistics;
            loop.statistics = threads.readStatistics(loop.id);
            long runningNanos = loop.statistics.runningNanos() - previous.runningNanos();
            long waitingNanos = loop.statistics.waitingNanos() - previous.waitingNanos();

            boolean contended = waitingNanos > MAX_WAIT_RATIO * runningNanos;
            if (loop.remainingIntervalCount > 0) {
                loop.remainingIntervalCount--;
            } else if (loop.core == NO_CORE) {
                if (runningNanos >= BUSY_NANOS && !contended) {
                    pinLoop(loop, threads.readLastCore(loop.id));
                }
            } else if (contended) {
                releaseLoop(loop);
                // Random, so that two nodes that chose the same core do not try again together.
                loop.backoffIntervalCount = Math.min(2 * loop.backoffIntervalCount, MAX_BACKOFF_INTERVALS);
                loop.remainingIntervalCount = random.nextInt(loop.backoffIntervalCount);
            } else if (runningNanos < IDLE_NANOS) {
                releaseLoop(loop);
            } else {
                loop.backoffIntervalCount = Math.max(1, loop.backoffIntervalCount * 3 / 4);
            }
        } catch (IOException e) {
            LOG.debug("Cannot read the scheduler's data for threadId={}", loop.id, e);
            releaseLoop(loop);
        }
    }

    private void pinLoop(LoopThread loop, int core) {
        BitSet affinity = new BitSet();
        affinity.set(core);
        if (!pinnedCores.get(core) && threads.trySetAffinity(loop.id, affinity)) {
            loop.core = core;
            pinnedCores.set(core);
        }
    }

    private void releaseLoop(LoopThread loop) {
        if (loop.core != NO_CORE) {
            restoreAffinity(loop.id);
            pinnedCores.clear(loop.core);
            loop.core = NO_CORE;
        }
    }

    /** A thread that a pinned loop has started, such as a new WAL writer, has inherited that loop's core. */
    private void releaseOtherThreads(BitSet inheritableCores) {
        try {
            for (int threadId : threads.listThreadIds()) {
                BitSet affinity = threads.getAffinity(threadId);
                if (affinity.cardinality() == 1
                        && affinity.intersects(inheritableCores)
                        && loops.stream().noneMatch(loop -> loop.id == threadId)) {
                    restoreAffinity(threadId);
                }
            }
        } catch (IOException e) {
            LOG.debug("Cannot list the threads of this process", e);
        }
    }

    private void restoreAffinity(int threadId) {
        var _ = threads.trySetAffinity(threadId, threads.getAffinity(KernelThreads.CURRENT_THREAD_ID));
    }
}
