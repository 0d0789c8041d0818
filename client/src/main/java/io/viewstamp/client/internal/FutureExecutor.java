package io.viewstamp.client.internal;

import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;

/**
 * Completes futures on few threads, so that a burst of callbacks cannot starve the I/O threads. It adds threads only while tasks
 * are queued, and none ends or most workers are blocked in I/O.
 */
final class FutureExecutor implements Executor {
    private static final int MIN_THREAD_COUNT = 8;
    private static final long CHECK_INTERVAL_MILLIS = 100;

    /** While tasks end, more threads may only queue at a slow server. */
    private static final int MAX_THREAD_COUNT_WITH_PROGRESS = 256;

    /** Runnable workers that together use less CPU time than this between two checks are blocked in I/O. */
    private static final long MAX_BLOCKED_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS) / 10;

    private final Set<Thread> workers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isCheckScheduled = new AtomicBoolean();
    private final ThreadPoolExecutor pool;
    private final ScheduledExecutorService timer;
    private final ToLongFunction<Thread> cpuClock;

    /** The workers' CPU times at the previous check; empty if that found no queued task. Confined to the timer. */
    private Map<Thread, Long> earlierCpuNanos = Map.of();

    FutureExecutor(ThreadFactory threadFactory) {
        this(threadFactory, FutureExecutor::readCpuNanos);
    }

    /** @param cpuClock returns a thread's CPU time in nanoseconds, or -1 if it is unknown */
    FutureExecutor(ThreadFactory threadFactory, ToLongFunction<Thread> cpuClock) {
        this.cpuClock = cpuClock;
        pool = new ThreadPoolExecutor(
                MIN_THREAD_COUNT,
                MIN_THREAD_COUNT,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                worker -> threadFactory.newThread(() -> runWorker(worker)));
        timer = Executors.newSingleThreadScheduledExecutor(threadFactory);
    }

    @Override
    public void execute(Runnable task) {
        pool.execute(task);
        scheduleCheckIfNeeded();
    }

    private void runWorker(Runnable worker) {
        workers.add(Thread.currentThread());
        try {
            worker.run();
        } finally {
            workers.remove(Thread.currentThread());
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A check that cannot start a thread is repeated.
    private void scheduleCheckIfNeeded() {
        if (!isCheckScheduled.get() && !pool.getQueue().isEmpty() && isCheckScheduled.compareAndSet(false, true)) {
            long completedCount = pool.getCompletedTaskCount();
            timer.schedule(() -> checkProgress(completedCount), CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkProgress(long earlierCompletedCount) {
        try {
            if (pool.getQueue().isEmpty()) {
                earlierCpuNanos = Map.of();
                int threadCount = Math.min(pool.getCorePoolSize(), MIN_THREAD_COUNT + pool.getActiveCount());
                pool.setCorePoolSize(threadCount);
                pool.setMaximumPoolSize(threadCount);
            } else {
                int threadCount = pool.getCorePoolSize() + computeAddedThreadCount(earlierCompletedCount);
                pool.setMaximumPoolSize(threadCount);
                pool.setCorePoolSize(threadCount);
            }
        } finally {
            isCheckScheduled.set(false);
            scheduleCheckIfNeeded();
        }
    }

    private int computeAddedThreadCount(long earlierCompletedCount) {
        List<Thread> threads = List.copyOf(workers);
        int runnableCount = (int) threads.stream()
                .filter(worker -> worker.getState() == Thread.State.RUNNABLE)
                .count();
        // A runnable worker may be computing, which more threads would only slow down.
        int ioCount = measureCpuNanos(threads) < MAX_BLOCKED_CPU_NANOS ? runnableCount : 0;
        int queuedCount = pool.getQueue().size();
        long completedCount = pool.getCompletedTaskCount() - earlierCompletedCount;
        if (completedCount == 0) {
            return 1 + Math.min(threads.size() - runnableCount + ioCount, queuedCount);
        }
        if (completedCount >= queuedCount || 2 * ioCount <= threads.size()) {
            return 0;
        }
        return Math.max(0, Math.min(ioCount, MAX_THREAD_COUNT_WITH_PROGRESS - pool.getCorePoolSize()));
    }

    /** Returns the CPU time of {@code threads} since the previous check, or {@link Long#MAX_VALUE} if it is unknown. */
    private long measureCpuNanos(List<Thread> threads) {
        Map<Thread, Long> cpuNanos = new HashMap<>();
        boolean isKnown = !earlierCpuNanos.isEmpty();
        long usedNanos = 0;
        for (Thread thread : threads) {
            long threadNanos = cpuClock.applyAsLong(thread);
            cpuNanos.put(thread, threadNanos);
            isKnown &= threadNanos >= 0;
            usedNanos += threadNanos - earlierCpuNanos.getOrDefault(thread, 0L);
        }
        earlierCpuNanos = cpuNanos;
        return isKnown ? usedNanos : Long.MAX_VALUE;
    }

    private static long readCpuNanos(Thread thread) {
        try {
            return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
        } catch (UnsupportedOperationException | LinkageError e) {
            // A custom runtime image can lack the module java.management.
            return -1;
        }
    }
}
