package io.viewstamp.simulator.workload;

import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.spi.SimulatedExecutor;
import io.viewstamp.simulator.cluster.Cluster;
import io.viewstamp.simulator.runtime.Randomness;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedClientRuntime;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process with one client. */
final class ClientProcess {
    final SimulatedProcess process;
    final Scheduler scheduler;
    final SplittableRandom random;
    final ViewstampClient client;

    private final SimulatedClientRuntime runtime;
    private long callbackBlockEndNanos = Long.MIN_VALUE;
    private long callbackDelayEndNanos = Long.MIN_VALUE;

    ClientProcess(Cluster cluster, String host, Duration timeout, SplittableRandom random) {
        this(cluster, host, timeout, random, null);
    }

    ClientProcess(
            Cluster cluster, String host, Duration timeout, SplittableRandom random, @Nullable SimulatedAgent agent) {
        this.random = random;
        scheduler = cluster.getScheduler();
        process = new SimulatedProcess(scheduler, host, random.split());
        runtime = new SimulatedClientRuntime(process, cluster.getNetwork());
        List<String> addresses = cluster.listAddresses();
        client = ViewstampClient.builder()
                .endpoints(Randomness.drawElements(random, addresses, addresses.size()))
                .timeout(timeout)
                .environment(runtime, runtime)
                .random(random.split())
                .sessionRegistrar(agent)
                .callbackExecutor((SimulatedExecutor) this::runCallback)
                .build();
    }

    /** Makes the application slow: callbacks that become due in this period finish late, while the client runs on. */
    void delayCallbacks(long durationNanos) {
        callbackDelayEndNanos = scheduler.getNowNanos() + durationNanos;
    }

    /** Runs no callback for this long, while the client keeps renewing its sessions. */
    void blockCallbacks(long durationNanos) {
        callbackBlockEndNanos = scheduler.getNowNanos() + durationNanos;
    }

    long getNanoTime() {
        return runtime.nanoTime();
    }

    private void runCallback(Runnable callback) {
        if (scheduler.getNowNanos() < callbackBlockEndNanos) {
            runtime.schedule(callback, callbackBlockEndNanos - scheduler.getNowNanos());
        } else if (scheduler.getNowNanos() < callbackDelayEndNanos) {
            scheduleTask(50, 3000, callback);
        } else {
            callback.run();
        }
    }

    /** Runs {@code task} in the process after a random delay, unless the process has ended. */
    void scheduleTask(long minMillis, long maxMillis, Runnable task) {
        runtime.schedule(task, Randomness.drawMillisAsNanos(random, minMillis, maxMillis));
    }

    /** Calls one of the consumers. An untyped error, or an exception from a consumer, fails the run. */
    <T> void onCompletion(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<ViewstampException> onFailure) {
        var _ = future.whenComplete((result, error) -> {
            try {
                switch (error instanceof CompletionException ? error.getCause() : error) {
                    case null -> onSuccess.accept(result);
                    case ViewstampException failure -> onFailure.accept(failure);
                    case CancellationException _ -> {}
                    case Throwable unexpected -> scheduler.reportFailure(unexpected);
                }
            } catch (RuntimeException | AssertionError e) {
                scheduler.reportFailure(e);
            }
        });
    }

    /** For a call whose outcome does not matter. */
    <T> void ignoreOutcome(CompletableFuture<T> future) {
        onCompletion(future, _ -> {}, _ -> {});
    }

    /** Repeats {@code call} until it succeeds. */
    <T> void retryCall(Supplier<CompletableFuture<T>> call, Consumer<T> onSuccess) {
        onCompletion(call.get(), onSuccess, _ -> scheduleTask(50, 200, () -> retryCall(call, onSuccess)));
    }
}
