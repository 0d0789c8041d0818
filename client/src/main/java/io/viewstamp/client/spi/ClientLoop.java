package io.viewstamp.client.spi;

/** The clock and the single thread on which all state of one client changes. */
public interface ClientLoop {
    /** Returns monotonic time, which includes suspensions of the host. Callable from any thread. */
    long nanoTime();

    /** Converts a {@link #nanoTime} value to the scale of {@link System#nanoTime}. Callable from any thread. */
    default long toSystemNanos(long loopNanos) {
        return loopNanos;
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
