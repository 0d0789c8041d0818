package io.viewstamp.testkit.load;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.driver.DriverNamespace.Reply;
import io.viewstamp.testkit.history.CompactHistoryWriter;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.workload.LoadPlan;
import io.viewstamp.testkit.workload.Workload;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** The state that the workers of one event loop share. Used on that loop only. */
final class LoopContext {
    /** The scheduled time of operations that no latency figure includes. */
    static final long UNSCHEDULED = 0;

    static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    static final long STEP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);

    final LoadSettings settings;
    final Workload workload;
    final LoadPlan plan;
    final int loopIndex;
    final EventLoop loop;
    final CompactHistoryWriter history;
    final SplittableRandom random;
    final OwnershipTable ownerships = new OwnershipTable();

    boolean loadRunning;
    boolean closing;
    boolean unavailabilityLogged;
    long expiredSessionCount;
    long failedWatchCount;

    private final Driver driver;
    private final Function<ByteString, String> valueIdentifier;
    private long valueCount;

    LoopContext(
            LoadSettings settings,
            LoadPlan plan,
            Driver driver,
            int loopIndex,
            EventLoop loop,
            CompactHistoryWriter history) {
        this.settings = settings;
        this.workload = settings.workload();
        this.plan = plan;
        this.driver = driver;
        this.loopIndex = loopIndex;
        this.loop = loop;
        this.history = history;
        valueIdentifier = plan.getValues()::identifyValue;
        random = new SplittableRandom(settings.seed() * 1_000_003 + loopIndex);
    }

    DriverClient openClient(int timeoutMillis) {
        return driver.openClient(
                settings.endpoints(), settings.addressTranslations(), loop, Duration.ofMillis(timeoutMillis));
    }

    /** Returns an id that no other write of the run has. */
    long allocateValueId() {
        return ++valueCount * settings.countLoops() + loopIndex;
    }

    Result toResult(Reply response) {
        return response.toResult(valueIdentifier);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failure.
    void schedule(Runnable task, long delayNanos) {
        loop.schedule(
                () -> {
                    try {
                        task.run();
                    } catch (RuntimeException e) {
                        Futures.exitOnFailure(e);
                    }
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
    }

    CompletableFuture<Void> delay(long delayNanos) {
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        schedule(() -> elapsed.complete(null), delayNanos);
        return elapsed;
    }

    /** Repeats {@code attempt} until it succeeds, or fails with its last error after the step timeout. */
    <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> attempt) {
        return retryUntil(attempt, System.nanoTime() + STEP_TIMEOUT_NANOS);
    }

    private <T> CompletableFuture<T> retryUntil(Supplier<CompletableFuture<T>> attempt, long deadlineNanos) {
        return attempt.get()
                .exceptionallyCompose(error -> System.nanoTime() > deadlineNanos
                        ? CompletableFuture.failedFuture(error)
                        : delay(RETRY_DELAY_NANOS).thenCompose(_ -> retryUntil(attempt, deadlineNanos)));
    }

    /** Repeats {@code attempt} in the background until it succeeds or the workers close. */
    void retryInBackground(Supplier<CompletableFuture<?>> attempt) {
        schedule(
                () -> {
                    if (!closing) {
                        attempt.get().exceptionally(_ -> {
                            retryInBackground(attempt);
                            return null;
                        });
                    }
                },
                RETRY_DELAY_NANOS);
    }
}
