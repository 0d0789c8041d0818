package io.viewstamp.client.internal.concurrent;

import io.viewstamp.client.spi.ClientLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the callbacks of an expired grant if their usual executor does not, because another process is about to get the
 * grant. One thread is started in advance, so they also run while the process cannot start threads.
 */
public final class LossExecutor {
    /** An executor with a free thread starts a task well within this time. */
    private static final long START_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long IDLE_TIMEOUT_SECONDS = 60;

    private final ThreadPoolExecutor threads;
    private final Executor workers;

    public LossExecutor(ThreadFactory threadFactory) {
        threads = new ThreadPoolExecutor(
                1, Integer.MAX_VALUE, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS, new SynchronousQueue<>(), threadFactory);
        workers = new ElasticExecutor(threads);
    }

    /** Starts the permanent thread, unless it runs. Call this before the first grant. */
    public void startThread() {
        threads.prestartCoreThread();
    }

    /** Gives {@code queue} a thread unless it gets one within the start timeout. Runs on {@code loop}. */
    public void ensureStart(ClientLoop loop, CallbackQueue queue) {
        scheduleStart(loop, queue, START_TIMEOUT_NANOS);
    }

    private void scheduleStart(ClientLoop loop, CallbackQueue queue, long delayNanos) {
        if (queue.isWaitingForThread()) {
            loop.schedule(
                    () -> {
                        if (queue.isWaitingForThread()) {
                            workers.execute(queue::runCallbacks);
                            // The request is repeated in case no thread could be started.
                            scheduleStart(loop, queue, 2 * delayNanos);
                        }
                    },
                    delayNanos);
        }
    }
}
