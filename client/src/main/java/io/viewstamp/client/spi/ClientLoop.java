package io.viewstamp.client.spi;

/** The clock and the single thread on which all state of one client changes. */
public interface ClientLoop {
    /** Returns monotonic time, which includes suspensions of the host. Callable from any thread. */
    long nanoTime();

    /** Converts a {@link #nanoTime} value to the scale of {@link System#nanoTime}. Callable from any thread. */
    default long toSystemNanos(long loopNanos) {
        return loopNanos;
    }

    /** Returns the time since the epoch, or 0 if it is unknown. It only orders the processes that use one instance id. */
    default long getWallClockMicros() {
        return 0;
    }

    /** Queues {@code task} in FIFO order; never runs it inside this call. Callable from any thread. */
    void execute(Runnable task);

    /** Runs {@code task} on the loop after {@code delayNanos}. Called on the loop. */
    Timer schedule(Runnable task, long delayNanos);

    /** A scheduled task. */
    interface Timer {
        /** Prevents the task from running. Called on the loop. */
        void cancel();
    }
}
