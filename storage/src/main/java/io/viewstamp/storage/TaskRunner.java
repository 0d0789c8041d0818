package io.viewstamp.storage;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Runs blocking tasks until the first failure or until it is closed. */
final class TaskRunner {
    private final StorageEnvironment environment;
    private final StorageListener listener;
    private final AtomicBoolean failed = new AtomicBoolean();

    /** Tasks hold the read lock, so that none touches the directory after {@link #close} has returned. */
    private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

    private volatile boolean closed;

    @FunctionalInterface
    interface Task {
        void run() throws IOException;
    }

    TaskRunner(StorageEnvironment environment, StorageListener listener) {
        this.environment = environment;
        this.listener = listener;
    }

    void executeOnWal(Task task) {
        execute(environment.walExecutor(), task);
    }

    void executeInBackground(Task task) {
        execute(environment.backgroundExecutor(), task);
    }

    boolean hasFailed() {
        return failed.get();
    }

    boolean isStopped() {
        return closed || failed.get();
    }

    /** Stores a synced position. Returns false, and the sync must not be reported, if a task has failed meanwhile. */
    synchronized boolean advanceWatermark(long frameSequence) {
        if (failed.get()) {
            return false;
        }
        environment.watermarkStore().advance(frameSequence);
        return true;
    }

    void close() {
        closeLock.writeLock().lock();
        try {
            closed = true;
        } finally {
            closeLock.writeLock().unlock();
        }
    }

    void execute(Executor executor, Task task) {
        try {
            executor.execute(() -> runTask(task));
        } catch (RejectedExecutionException e) {
            if (!closed) {
                throw e;
            }
        }
    }

    private void runTask(Task task) {
        closeLock.readLock().lock();
        try {
            if (!isStopped()) {
                task.run();
            }
        } catch (IOException | RuntimeException e) {
            if (failed.compareAndSet(false, true)) {
                // The next start needs the watermark to recognize files that were replaced with old copies.
                if (!(e instanceof FileChangedException)) {
                    deleteWatermark(e);
                }
                listener.onFailure(e);
            }
        } finally {
            closeLock.readLock().unlock();
        }
    }

    /** After an I/O error the disk may not hold what it reported as synced, so the next start must not trust it. */
    private synchronized void deleteWatermark(Exception failure) {
        try {
            environment.watermarkStore().delete();
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
    }
}
