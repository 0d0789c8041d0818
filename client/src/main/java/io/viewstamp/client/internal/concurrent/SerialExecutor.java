package io.viewstamp.client.internal.concurrent;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an application's listeners one at a time and in order, and logs their exceptions. Thread-safe. */
public final class SerialExecutor implements Executor, CallbackQueue {
    private static final Logger LOG = LoggerFactory.getLogger(SerialExecutor.class);

    /** Set during {@link #runWithOwner}. */
    private static final ThreadLocal<@Nullable ExecutorService> THREAD_OWNER = new ThreadLocal<>();

    private final Executor delegate;
    private final Queue<Runnable> tasks = new ArrayDeque<>(2);
    private boolean hasThread;

    public SerialExecutor(Executor delegate) {
        this.delegate = delegate;
    }

    /** Runs {@code task}, whose listeners keep an interrupt status once {@code owner} is shut down, so that it can terminate. */
    public static void runWithOwner(ExecutorService owner, Runnable task) {
        ExecutorService previousOwner = THREAD_OWNER.get();
        THREAD_OWNER.set(owner);
        try {
            task.run();
        } finally {
            THREAD_OWNER.set(previousOwner);
        }
    }

    /**
     * Returns false if {@code listener} threw. Also catches errors, and the checked exceptions of other JVM languages. An
     * earlier listener's interrupt status is cleared for this one, and restored for the executor that owns the thread.
     */
    public static boolean runListener(Runnable listener) {
        boolean wasInterrupted = Thread.interrupted();
        if (wasInterrupted && isThreadOwnerShutDown()) {
            Thread.currentThread().interrupt();
        }
        try {
            listener.run();
            return true;
        } catch (Throwable e) {
            LOG.error("listener threw", e);
            return false;
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static boolean isThreadOwnerShutDown() {
        ExecutorService owner = THREAD_OWNER.get();
        try {
            return owner != null && owner.isShutdown();
        } catch (RuntimeException e) {
            return false; // The managed executors of Jakarta EE reject every lifecycle method.
        }
    }

    @Override
    public void execute(Runnable task) {
        synchronized (this) {
            tasks.add(task);
            if (hasThread || tasks.size() > 1) {
                return;
            }
        }
        delegate.execute(this::runCallbacks);
    }

    @Override
    public synchronized boolean isWaitingForThread() {
        return !hasThread && !tasks.isEmpty();
    }

    @Override
    public void runCallbacks() {
        for (Runnable task = pollFirstTask(); task != null; task = pollTask()) {
            runListener(task);
        }
    }

    private synchronized @Nullable Runnable pollFirstTask() {
        return hasThread ? null : pollTask();
    }

    private synchronized @Nullable Runnable pollTask() {
        Runnable task = tasks.poll();
        hasThread = task != null;
        return task;
    }
}
