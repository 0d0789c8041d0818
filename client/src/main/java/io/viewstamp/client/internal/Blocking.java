package io.viewstamp.client.internal;

import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.spi.IoThreads;
import io.viewstamp.protocol.FailureCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives the blocking form of an operation from its asynchronous form. */
public final class Blocking {
    private static final ThreadLocal<Boolean> IS_STARTING = ThreadLocal.withInitial(() -> false);

    private Blocking() {}

    /** Starts {@code operation} and waits. An interrupt cancels the wait and is reported as an unknown outcome. */
    public static <T extends @Nullable Object> T call(Supplier<CompletableFuture<T>> operation) {
        IoThreads.checkBlockingAllowed();
        CompletableFuture<T> future;
        IS_STARTING.set(true);
        try {
            future = operation.get();
        } finally {
            IS_STARTING.set(false);
        }
        try {
            future.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            if (future.cancel(false)) {
                throw ViewstampException.of(FailureCode.OUTCOME_UNKNOWN, "the waiting thread was interrupted");
            }
        } catch (ExecutionException e) {
            // Reported by join() below.
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof ViewstampException cause) {
                // A new instance carries the stack trace of the caller instead of the I/O thread.
                throw ViewstampException.from(cause.getFailure());
            }
            throw e;
        }
    }

    /** True while {@link #call} starts an operation. Its future has no callbacks, so the I/O thread may complete it. */
    static boolean isStartingCall() {
        return IS_STARTING.get();
    }
}
