package io.viewstamp.client.spi;

import java.util.function.Supplier;

/** Marks the threads that run a {@link ClientLoop}, so that a blocking call on one fails instead of deadlocking. */
public final class IoThreads {
    private static final ThreadLocal<Boolean> IS_IO_THREAD = ThreadLocal.withInitial(() -> false);

    private static final ThreadLocal<Boolean> IS_STARTING_BLOCKING_CALL = ThreadLocal.withInitial(() -> false);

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

    /** Starts an operation for whose result this thread will wait. */
    public static <T> T startBlockingCall(Supplier<T> operation) {
        checkBlockingAllowed();
        IS_STARTING_BLOCKING_CALL.set(true);
        try {
            return operation.get();
        } finally {
            IS_STARTING_BLOCKING_CALL.set(false);
        }
    }

    /** True inside {@link #startBlockingCall}. The operation's future has no callbacks, so the I/O thread may complete it. */
    public static boolean isStartingBlockingCall() {
        return IS_STARTING_BLOCKING_CALL.get();
    }
}
