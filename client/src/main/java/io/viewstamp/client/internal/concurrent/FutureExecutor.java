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
import org.jspecify.annotations.Nullable;

/**
 * Completes futures on few platform threads, so that a burst of callbacks cannot starve the I/O threads.
 *
 * <p>Once a task has been queued for one check interval, virtual threads take the queued tasks: any number of them may
 * block, and only one per core computes. The pool adds platform threads only while none of its tasks ends, which also
 * covers a runtime that has no virtual threads, or whose carrier threads are all occupied.
 */
public final class FutureExecutor implements Executor {
    private static final int MIN_THREAD_COUNT = 8;
    private static final long CHECK_INTERVAL_MILLIS = 100;
    private static final int FIRST_RELEASE_WITH_VIRTUAL_THREADS = 21;

    private final Set<Thread> workers = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isCheckScheduled = new AtomicBoolean();
    private final AtomicBoolean isVirtualWorkerPending = new AtomicBoolean();
    private final ThreadPoolExecutor pool;
    private final ScheduledExecutorService timer;
    private final @Nullable Executor virtualThreads;

    public FutureExecutor(ThreadFactory threadFactory) {
        this(threadFactory, createVirtualThreadExecutor());
    }

    FutureExecutor(ThreadFactory threadFactory, @Nullable Executor virtualThreads) {
        this.virtualThreads = virtualThreads;
        pool = new ThreadPoolExecutor(
                MIN_THREAD_COUNT,
                MIN_THREAD_COUNT,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                worker -> threadFactory.newThread(() -> runWorker(worker)));
        timer = Executors.newSingleThreadScheduledExecutor(threadFactory);
    }

    /** Uses reflection, because the client is compiled for Java 17. */
    private static @Nullable Executor createVirtualThreadExecutor() {
        if (Runtime.version().feature() < FIRST_RELEASE_WITH_VIRTUAL_THREADS) {
            return null;
        }
        try {
            return (Executor)
                    Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create virtual threads on Java " + Runtime.version(), e);
        }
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
            int queuedCount = pool.getQueue().size();
            timer.schedule(
                    () -> checkProgress(completedCount, queuedCount), CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkProgress(long earlierCompletedCount, int earlierQueuedCount) {
        try {
            if (pool.getQueue().isEmpty()) {
                int threadCount = Math.min(pool.getCorePoolSize(), MIN_THREAD_COUNT + pool.getActiveCount());
                pool.setCorePoolSize(threadCount);
                pool.setMaximumPoolSize(threadCount);
                return;
            }
            long completedCount = pool.getCompletedTaskCount() - earlierCompletedCount;
            if (completedCount < earlierQueuedCount && isVirtualWorkerPending.compareAndSet(false, true)) {
                startVirtualWorker();
            }
            if (completedCount == 0) {
                int threadCount = pool.getCorePoolSize() + 1 + (virtualThreads == null ? countReplaceableWorkers() : 0);
                pool.setMaximumPoolSize(threadCount);
                pool.setCorePoolSize(threadCount);
            }
        } finally {
            isCheckScheduled.set(false);
            scheduleCheckIfNeeded();
        }
    }

    /** A worker takes its task only once it has a carrier thread, so no task waits for one. */
    private void startVirtualWorker() {
        if (virtualThreads != null) {
            virtualThreads.execute(() -> {
                Runnable task = pool.getQueue().poll();
                if (task == null) {
                    isVirtualWorkerPending.set(false);
                } else {
                    startVirtualWorker();
                    task.run();
                }
            });
        }
    }

    /** Counts only waiting workers. A runnable one may be computing, which more platform threads would slow down. */
    private int countReplaceableWorkers() {
        long waitingCount = workers.stream()
                .filter(worker -> worker.getState() != Thread.State.RUNNABLE)
                .count();
        return (int) Math.min(waitingCount, pool.getQueue().size());
    }
}
