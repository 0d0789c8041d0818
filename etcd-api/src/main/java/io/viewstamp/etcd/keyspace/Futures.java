package io.viewstamp.etcd.keyspace;

import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.FailureCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Callbacks and error handling for futures that complete on an event loop. */
public final class Futures {
    private Futures() {}

    /** Calls {@code onFailure} with the future's own exception, or with one that {@code onSuccess} threw. */
    @SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches a callback.
    public static <T> void onCompletion(
            CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        future.whenComplete((value, error) -> {
            if (error != null) {
                onFailure.accept(unwrapError(error));
                return;
            }
            try {
                onSuccess.accept(value);
            } catch (RuntimeException e) {
                onFailure.accept(e);
            }
        });
    }

    /** Continues with {@code fallback} if {@code future} fails with {@code code}. */
    public static <T> CompletableFuture<T> recoverFrom(
            CompletableFuture<T> future, FailureCode code, Supplier<CompletableFuture<T>> fallback) {
        return future.exceptionallyCompose(
                error -> hasCode(error, code) ? fallback.get() : CompletableFuture.failedFuture(error));
    }

    public static boolean hasCode(Throwable error, FailureCode code) {
        return unwrapError(error) instanceof ViewstampException failure && failure.getCode() == code;
    }

    public static Throwable unwrapError(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }
}
