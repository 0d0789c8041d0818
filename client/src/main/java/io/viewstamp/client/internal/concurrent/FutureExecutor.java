package io.viewstamp.client.internal.concurrent;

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

/**
 * Completes futures on few threads, so that a burst of callbacks cannot starve the I/O threads. It adds threads only while tasks
 * are queued and none ends.
 */
public final class FutureExecutor implements Executor {
    private static final int MIN_THREAD_COUNT = 8;
    private static final long CHECK_INTERVAL_MILLIS = 100;

    private final Set<Thread> workers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isCheckScheduled = new AtomicBoolean();
    private final ThreadPoolExecutor pool;
    private final ScheduledExecutorService timer;

    public FutureExecutor(ThreadFactory threadFactory) {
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
                int threadCount = Math.min(pool.getCorePoolSize(), MIN_THREAD_COUNT + pool.getActiveCount());
                pool.setCorePoolSize(threadCount);
                pool.setMaximumPoolSize(threadCount);
            } else if (pool.getCompletedTaskCount() == earlierCompletedCount) {
                // A runnable worker may be computing, which more threads would only slow down.
                int waitingCount = (int) workers.stream()
                        .filter(worker -> worker.getState() != Thread.State.RUNNABLE)
                        .count();
                int threadCount = pool.getCorePoolSize()
                        + 1
                        + Math.min(waitingCount, pool.getQueue().size());
                pool.setMaximumPoolSize(threadCount);
                pool.setCorePoolSize(threadCount);
            }
        } finally {
            isCheckScheduled.set(false);
            scheduleCheckIfNeeded();
        }
    }
}
