package io.viewstamp.server.control.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Combinators for the futures of control workflows. All futures complete on the control event loop and no executor is
 * involved, so continuations run in a deterministic order. Only a {@link ControlException} is ever recovered from; any
 * other exception is a defect and reaches {@link Scheduler#consume}.
 */
public final class Futures {
    private Futures() {}

    /** Runs {@code operation}, and turns a {@link ControlException} that it throws into a failed future. */
    public static <T> CompletableFuture<T> invoke(Supplier<CompletableFuture<T>> operation) {
        try {
            return operation.get();
        } catch (ControlException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    public static <T> CompletableFuture<T> recover(
            CompletableFuture<T> future, Function<ControlException, CompletableFuture<T>> handler) {
        return future.exceptionallyCompose(error -> unwrapCause(error) instanceof ControlException e
                ? handler.apply(e)
                : CompletableFuture.failedFuture(error));
    }

    /** See {@link ControlException#explainIfRetryable}. */
    public static <T> CompletableFuture<T> explainFailure(
            CompletableFuture<T> future, FailureCode code, String context) {
        return recover(future, e -> CompletableFuture.failedFuture(e.explainIfRetryable(code, context)));
    }

    /** Returns a future that is empty if {@code future} fails. */
    public static <T> CompletableFuture<Optional<T>> ignoreFailure(CompletableFuture<T> future) {
        return recover(future.thenApply(Optional::of), _ -> completedFuture(Optional.empty()));
    }

    /** Applies {@code operation} to all inputs in parallel. Fails as soon as one fails; results keep their order. */
    public static <I, T> CompletableFuture<List<T>> runAll(
            Collection<I> inputs, Function<I, CompletableFuture<T>> operation) {
        List<CompletableFuture<T>> futures = inputs.stream().map(operation).toList();
        CompletableFuture<List<T>> result = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
        for (CompletableFuture<T> future : futures) {
            var _ = future.whenComplete((_, error) -> {
                if (error != null) {
                    result.completeExceptionally(error);
                }
            });
        }
        return result;
    }

    /** Returns a future that completes when {@code operation} runs the callback that it was given. */
    public static CompletableFuture<Empty> awaitCallback(Consumer<Runnable> operation) {
        CompletableFuture<Empty> result = new CompletableFuture<>();
        operation.accept(() -> result.complete(Empty.getDefaultInstance()));
        return result;
    }

    public static CompletableFuture<Empty> completeEmpty() {
        return completedFuture(Empty.getDefaultInstance());
    }

    static Throwable unwrapCause(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }
}
