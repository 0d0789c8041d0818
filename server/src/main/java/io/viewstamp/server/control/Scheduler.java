package io.viewstamp.server.control;

import io.viewstamp.protocol.Empty;
import io.viewstamp.server.DataPlane;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Delays, deadlines and retries on the control event loop. A deadline is a value of the node's monotonic clock. */
final class Scheduler {
    private static final ExponentialBackoff BACKOFF_MILLIS = new ExponentialBackoff(10, 250);

    private final DataPlane dataPlane;

    Scheduler(DataPlane dataPlane) {
        this.dataPlane = dataPlane;
    }

    long computeDeadline(long timeoutMillis) {
        return dataPlane.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    }

    /** Returns the earlier of {@code deadlineNanos} and {@code timeoutMillis} from now. */
    long limitDeadline(long deadlineNanos, long timeoutMillis) {
        return computeDeadline(Math.min(timeoutMillis, getRemainingMillis(deadlineNanos)));
    }

    long getRemainingMillis(long deadlineNanos) {
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - dataPlane.getNanoTime()));
    }

    boolean isExpired(long deadlineNanos) {
        return getRemainingMillis(deadlineNanos) == 0;
    }

    void schedule(long delayMillis, Runnable action) {
        dataPlane.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), action);
    }

    CompletableFuture<Empty> sleep(long delayMillis) {
        return Futures.awaitCallback(callback -> schedule(delayMillis, callback));
    }

    /** Repeats {@code attempt} while its failure is retryable; near the deadline, fails with the latest failure. */
    <T> CompletableFuture<T> retry(long deadlineNanos, Supplier<CompletableFuture<T>> attempt) {
        CompletableFuture<T> result = new CompletableFuture<>();
        runAttempt(deadlineNanos, attempt, 0, result);
        return result;
    }

    private <T> void runAttempt(
            long deadlineNanos, Supplier<CompletableFuture<T>> attempt, int retryCount, CompletableFuture<T> result) {
        consume(Futures.invoke(attempt), result::complete, failure -> {
            long delayMillis = BACKOFF_MILLIS.getJitteredDelay(retryCount, dataPlane.getRandom());
            if (!failure.isRetryable()
                    || getRemainingMillis(deadlineNanos) <= delayMillis + BACKOFF_MILLIS.initialDelay()) {
                result.completeExceptionally(failure);
                return;
            }
            schedule(delayMillis, () -> runAttempt(deadlineNanos, attempt, retryCount + 1, result));
        });
    }

    /** Ends a chain of futures. An unexpected exception is thrown on the event loop instead of being lost. */
    <T> void consume(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<ControlException> onFailure) {
        CompletableFuture<Empty> handled = Futures.recover(
                future.thenApply(value -> {
                    onSuccess.accept(value);
                    return Empty.getDefaultInstance();
                }),
                failure -> {
                    onFailure.accept(failure);
                    return Futures.completeEmpty();
                });
        var _ = handled.whenComplete((_, error) -> {
            if (error != null) {
                schedule(0, () -> {
                    throw new IllegalStateException(
                            "a control workflow failed unexpectedly", Futures.unwrapCause(error));
                });
            }
        });
    }
}
