package io.viewstamp.client;

import io.viewstamp.client.spi.IoThreads;
import io.viewstamp.protocol.FailureCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives the blocking form of an operation from its asynchronous form. Not for use by applications. */
public final class Blocking {

    private Blocking() {}

    /** Starts {@code operation} and waits. An interrupt cancels the wait and is reported as an unknown outcome. */
    public static <T extends @Nullable Object> T call(Supplier<CompletableFuture<T>> operation) {

        CompletableFuture<T> future = IoThreads.startBlockingCall(operation);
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
}
