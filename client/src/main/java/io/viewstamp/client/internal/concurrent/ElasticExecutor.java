package io.viewstamp.client.internal.concurrent;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Runs many short tasks on few threads, although any task may block. While tasks are queued, one more worker is always
 * being started, so no task waits for another to end. Workers start one after another, and a burst is usually over
 * before many have. If no thread can be started, a task waits for a running worker or for the next task's attempt.
 */
public final class ElasticExecutor implements Executor {
    private final Executor threads;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWorkerStarting = new AtomicBoolean();

    /** @param threads runs each worker at once, on a thread of its own */
    public ElasticExecutor(Executor threads) {
        this.threads = threads;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        startWorkerIfNeeded();
    }

    private void startWorkerIfNeeded() {
        if (!tasks.isEmpty() && !isWorkerStarting.get() && isWorkerStarting.compareAndSet(false, true)) {
            try {
                threads.execute(this::runTasks);
            } catch (RuntimeException | Error e) {
                isWorkerStarting.set(false);
                LoggerFactory.getLogger(ElasticExecutor.class)
                        .error("cannot start a thread for callbacks: {}", e.toString());
            }
        }
    }

    private void runTasks() {
        isWorkerStarting.set(false);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            startWorkerIfNeeded();
            // One task's interrupt status must not reach the next task.
            Thread.interrupted();
            SerialExecutor.runListener(task);
        }
    }
}
