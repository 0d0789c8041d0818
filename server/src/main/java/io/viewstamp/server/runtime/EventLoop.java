package io.viewstamp.server.runtime;

import java.util.concurrent.Executor;

/** Runs tasks one at a time. Tasks that one thread submits run in submission order, never within the call. */
public interface EventLoop extends Executor {
    /** An iteration reads the {@link Connection#deferReads deferred connections} for this long, and leaves the rest to the next. */
    long READ_SLICE_NANOS = 10_000_000;

    /** Runs {@code task} on this loop after the delay. May be called from any thread. */
    void schedule(long delayNanos, Runnable task);

    /** Returns the CPU time that this loop has used, or 0 if that is unknown. May be called from any thread. */
    default long getCpuNanos() {
        return 0;
    }

    /** Returns how long the oldest input of a deferred connection has been left unread. Called on this loop only. */
    default long getUnreadNanos() {
        return 0;
    }

    /** Runs {@code task} after the network events and tasks that are ready now. Called on this loop only. */
    default void executeAfterIteration(Runnable task) {
        execute(task);
    }

    /** Makes a loop that spaces its iterations handle input at once for a short time. Called on this loop only. */
    default void suspendPacing() {}
}
