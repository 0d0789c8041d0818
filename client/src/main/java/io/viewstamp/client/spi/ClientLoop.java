package io.viewstamp.client.spi;

/** The clock and the single thread on which all state of one client changes. */
public interface ClientLoop {
    /** Returns monotonic time. Callable from any thread. */
    long nanoTime();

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
