package io.viewstamp.storage;

import io.viewstamp.storage.Storage.CheckpointLoader;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the raw bytes of another node's checkpoint file, in order. Used on the group's thread; no callback runs after
 * {@link #close}.
 *
 * @param <T> the decoded content
 */
public final class CheckpointReceiver<T> {
    private final CheckpointStore store;
    private final CheckpointFile file;
    private final CheckpointLoader<T> loader;
    private final GroupStorage group;
    private final Executor groupExecutor;
    private final AtomicInteger queuedTaskCount = new AtomicInteger();
    private boolean verified;
    private boolean closed;

    CheckpointReceiver(
            CheckpointStore store,
            CheckpointFile file,
            CheckpointLoader<T> loader,
            GroupStorage group,
            Executor groupExecutor) {
        this.store = store;
        this.file = file;
        this.loader = loader;
        this.group = group;
        this.groupExecutor = groupExecutor;
    }

    /** Runs {@code onWritten} once the chunk has left memory. */
    public void write(byte[] chunk, Runnable onWritten) {
        requireOpen();
        executeTask(() -> {
            store.appendChunk(file, chunk, 0, chunk.length);
            runCallback(onWritten);
        });
    }

    /** Syncs, verifies and decodes the file in the background. The callback receives null if the file is invalid. */
    public void finish(Consumer<@Nullable T> callback) {
        requireOpen();
        executeTask(() -> {
            T content = store.finishAndLoad(file, loader);
            runCallback(() -> {
                verified = content != null;
                callback.accept(content);
            });
        });
    }

    /** Keeps the verified file, so that {@link GroupStorage#rewrite} may name it, and closes this receiver. */
    public void accept() {
        requireOpen();
        if (!verified) {
            throw new IllegalStateException(file + " has not been verified");
        }
        closed = true;
        group.addCheckpoint(file);
    }

    /** Deletes the file, unless it was accepted. */
    public void close() {
        if (!closed) {
            closed = true;
            store.release(file);
        }
    }

    /** Returns true if this receiver is closed, and the background thread still holds its chunks or callbacks. */
    public boolean isDiscarding() {
        return closed && queuedTaskCount.get() > 0;
    }

    private void executeTask(TaskRunner.Task task) {
        queuedTaskCount.incrementAndGet();
        store.execute(() -> {
            try {
                task.run();
            } finally {
                queuedTaskCount.decrementAndGet();
            }
        });
    }

    private void runCallback(Runnable callback) {
        groupExecutor.execute(() -> {
            if (!closed) {
                callback.run();
            }
        });
    }

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("the receiver of " + file + " is closed");
        }
    }
}
