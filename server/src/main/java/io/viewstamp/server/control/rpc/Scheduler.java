package io.viewstamp.server.control.rpc;

import io.viewstamp.protocol.Empty;
import io.viewstamp.server.api.ControlRuntime;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Delays, deadlines and retries on the control event loop. A deadline is a value of the node's monotonic clock. */
public final class Scheduler {
    private static final ExponentialBackoff BACKOFF_MILLIS = new ExponentialBackoff(10, 250);

    private final ControlRuntime runtime;

    public Scheduler(ControlRuntime runtime) {
        this.runtime = runtime;
    }

    public long getNanoTime() {
        return runtime.getNanoTime();
    }

    public long getWallClockMicros() {
        return runtime.getWallClockMicros();
    }

    public RandomGenerator getRandom() {
        return runtime.getRandom();
    }

    public long computeDeadline(long timeoutMillis) {
        return runtime.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    }

    /** Returns the earlier of {@code deadlineNanos} and {@code timeoutMillis} from now. */
    public long limitDeadline(long deadlineNanos, long timeoutMillis) {
        return computeDeadline(Math.min(timeoutMillis, getRemainingMillis(deadlineNanos)));
    }

    public long getRemainingMillis(long deadlineNanos) {
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - runtime.getNanoTime()));
    }

    public boolean isExpired(long deadlineNanos) {
        return getRemainingMillis(deadlineNanos) == 0;
    }

    public void schedule(long delayMillis, Runnable action) {
        runtime.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), action);
    }

    public CompletableFuture<Empty> sleep(long delayMillis) {
        return Futures.awaitCallback(callback -> schedule(delayMillis, callback));
    }

    /** Repeats {@code attempt} while its failure is retryable; near the deadline, fails with the latest failure. */
    public <T> CompletableFuture<T> retry(long deadlineNanos, Supplier<CompletableFuture<T>> attempt) {
        CompletableFuture<T> result = new CompletableFuture<>();
        runAttempt(deadlineNanos, attempt, 0, result);
        return result;
    }

    private <T> void runAttempt(
            long deadlineNanos, Supplier<CompletableFuture<T>> attempt, int retryCount, CompletableFuture<T> result) {
        consume(Futures.invoke(attempt), result::complete, failure -> {
            long delayMillis = BACKOFF_MILLIS.getJitteredDelay(retryCount, runtime.getRandom());
            if (!failure.isRetryable()
                    || getRemainingMillis(deadlineNanos) <= delayMillis + BACKOFF_MILLIS.initialDelay()) {
                result.completeExceptionally(failure);
                return;
            }
            schedule(delayMillis, () -> runAttempt(deadlineNanos, attempt, retryCount + 1, result));
        });
    }

    /** Ends a chain of futures. An unexpected exception is thrown on the event loop instead of being lost. */
    public <T> void consume(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<ControlException> onFailure) {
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
