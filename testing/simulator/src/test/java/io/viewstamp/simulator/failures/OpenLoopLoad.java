package io.viewstamp.simulator.failures;

import io.viewstamp.client.Namespace;
import io.viewstamp.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Reads and writes that clients start at a fixed rate, whatever the responses. Every fifth call is a write. */
final class OpenLoopLoad {
    static final Duration TIMEOUT = Duration.ofSeconds(1);
    static final String KEY = "key";
    static final String VALUE = "v".repeat(1000);

    private final Scheduler scheduler;
    private final List<Namespace> namespaces;
    private final String value;
    private final SplittableRandom random;
    private final long intervalNanos;
    private final long endNanos;
    private final int[] successCountsBySecond;
    private final long startNanos;
    private int callCount;

    /** Starts the load, which runs with the simulation. */
    OpenLoopLoad(
            Scheduler scheduler,
            List<ScriptedClient> clients,
            String namespace,
            int callsPerSecond,
            int durationSeconds) {
        this(scheduler, clients, namespace, callsPerSecond, durationSeconds, VALUE);
    }

    OpenLoopLoad(
            Scheduler scheduler,
            List<ScriptedClient> clients,
            String namespace,
            int callsPerSecond,
            int durationSeconds,
            String value) {
        this.scheduler = scheduler;
        this.value = value;
        namespaces = clients.stream()
                .map(client -> client.client.getNamespace(namespace).withTimeout(TIMEOUT))
                .toList();
        random = clients.getFirst().process.getRandom().split();
        intervalNanos = Scheduler.SECOND / callsPerSecond;
        startNanos = scheduler.getNowNanos();
        endNanos = startNanos + durationSeconds * Scheduler.SECOND;
        successCountsBySecond = new int[durationSeconds];
        scheduler.schedule(0, this::startCall);
    }

    private void startCall() {
        if (scheduler.getNowNanos() >= endNanos) {
            return;
        }
        int second = (int) ((scheduler.getNowNanos() - startNanos) / Scheduler.SECOND);
        Namespace namespace = namespaces.get(random.nextInt(namespaces.size()));
        CompletableFuture<?> call = ++callCount % 5 == 0 ? namespace.putAsync(KEY, value) : namespace.getAsync(KEY);
        var _ = call.handle((_, failure) -> successCountsBySecond[second] += failure == null ? 1 : 0);
        scheduler.schedule(intervalNanos, this::startCall);
    }

    /** Returns the successes per second. It omits the first seconds, in which the queues fill, and the last, which they outlast. */
    int getGoodput() {
        return (int) Arrays.stream(successCountsBySecond, 2, successCountsBySecond.length - 1)
                .average()
                .orElseThrow();
    }

    double getSuccessRatio() {
        return (double) Arrays.stream(successCountsBySecond).sum() / callCount;
    }
}
