package io.viewstamp.testkit.load;

import io.viewstamp.testkit.driver.DriverClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Replaces the workers of one event loop: a new client connects and takes over the shards, then the old one closes. */
final class RollingDeploy {
    private final LoopContext context;
    private final List<WorkerHandle> handles;
    private final Map<Integer, DriverClient> clientsByWorker;
    private final Scheduler scheduler;

    /** Updates {@code handles}, which are in the order of {@code scheduler}, and {@code clientsByWorker}. */
    RollingDeploy(
            LoopContext context,
            List<WorkerHandle> handles,
            Map<Integer, DriverClient> clientsByWorker,
            Scheduler scheduler) {
        this.context = context;
        this.handles = handles;
        this.clientsByWorker = clientsByWorker;
        this.scheduler = scheduler;
    }

    /** The workers of all loops begin at equal intervals over {@code durationNanos}, without waiting for each other. */
    CompletableFuture<Void> replaceWorkers(long durationNanos) {
        List<CompletableFuture<Void>> replacements = new ArrayList<>();
        IntStream.range(0, handles.size())
                .boxed()
                .collect(Collectors.groupingBy(index -> handles.get(index).getWorker()))
                .forEach((worker, indexes) ->
                        replacements.add(context.delay(durationNanos / context.workload.workerCount() * worker)
                                .thenCompose(_ -> replaceWorker(worker, indexes))));
        return Futures.awaitAll(replacements);
    }

    private CompletableFuture<Void> replaceWorker(int worker, List<Integer> handleIndexes) {
        DriverClient newClient = context.openClient(context.settings.getCallTimeoutMillis());
        DriverClient oldClient = Objects.requireNonNull(clientsByWorker.put(worker, newClient));
        return Futures.awaitAll(handleIndexes.stream()
                        .map(index -> replaceHandle(index, newClient))
                        .toList())
                .thenCompose(_ -> oldClient.closeAsync());
    }

    private CompletableFuture<Void> replaceHandle(int index, DriverClient newClient) {
        WorkerHandle predecessor = handles.get(index);
        WorkerHandle successor = predecessor.createSuccessor(newClient);
        return successor.connect().thenCompose(_ -> {
            handles.set(index, successor);
            scheduler.replaceHandle(index, successor);
            successor.joinAllElections();
            return predecessor.retire();
        });
    }
}
