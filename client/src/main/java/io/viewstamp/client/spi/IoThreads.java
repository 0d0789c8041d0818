package io.viewstamp.client.spi;

/** Marks the threads that run a {@link ClientLoop}, so that a blocking call on one fails instead of deadlocking. */
public final class IoThreads {
    private static final ThreadLocal<Boolean> IS_IO_THREAD = ThreadLocal.withInitial(() -> false);

    private IoThreads() {}

    public static void markCurrentThread() {
        IS_IO_THREAD.set(true);
    }

    public static boolean isCurrentThread() {
        return IS_IO_THREAD.get();
    }

    /** Throws {@link IllegalStateException} on a marked thread. */
    public static void checkBlockingAllowed() {
        if (IS_IO_THREAD.get()) {
            throw new IllegalStateException(
                    "blocking call on I/O thread " + Thread.currentThread().getName()
                            + " would stall session renewals; use the Async method or another thread");
        }
    }
}
