package io.viewstamp.testkit.load;

import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.workload.AliasTable;
import io.viewstamp.testkit.workload.NamespacePlan;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The workers of one event loop, and the steps of a run on that loop. */
final class GeneratorLoop {
    private static final int CONCURRENT_CONNECTS = 32;
    private static final int CONCURRENT_WATCH_FINISHES = 4096;
    private static final long INTERVAL_UPDATE_NANOS =
            TimeUnit.SECONDS.toNanos(1) / OwnershipTable.REFRESH_STEPS_PER_SECOND;

    private final LoopContext context;
    private final Map<Integer, DriverClient> clientsByIndex = new HashMap<>();
    private final List<WorkerHandle> handles = new ArrayList<>();
    private final Scheduler scheduler;
    private CompletableFuture<Void> deployed = CompletableFuture.completedFuture(null);

    GeneratorLoop(LoopContext context, Map<String, AliasTable> keySamplers) {
        this.context = context;
        LoadSettings settings = context.settings;
        DoubleArrayList rates = new DoubleArrayList();
        for (NamespacePlan namespace : context.plan.getNamespaces()) {
            // The loops that have workers in a namespace share its rate equally.
            long loopCount = namespace.users().stream()
                    .map(user -> settings.getLoopOfWorker(user.worker()))
                    .distinct()
                    .count();
            List<NamespacePlan.User> localUsers = namespace.users().stream()
                    .filter(user -> settings.getLoopOfWorker(user.worker()) == context.loopIndex)
                    .toList();
            AliasTable keySampler = Objects.requireNonNull(keySamplers.get(namespace.name()));
            for (NamespacePlan.User user : localUsers) {
                int clientIndex = context.workload.sharedClients() ? 0 : user.worker();
                DriverClient client = clientsByIndex.computeIfAbsent(
                        clientIndex, _ -> context.openClient(settings.getCallTimeoutMillis()));
                handles.add(new WorkerHandle(context, namespace, user, client, keySampler, 0));
                rates.add(namespace.opsPerSecond() / loopCount / localUsers.size());
            }
        }
        scheduler = new Scheduler(context, handles, rates.toDoubleArray());
        context.schedule(this::updateIntervals, INTERVAL_UPDATE_NANOS);
        if (context.workload.shardChangesPerMinute() > 0 && context.workload.partIndex() == 0) {
            new ShardChurn(context).scheduleResignation();
        }
    }

    /** Runs a step on the loop. Bulk steps cover every {@code shareCount}-th namespace from {@code shareIndex} on. */
    CompletableFuture<Void> submit(GeneratorCommand command, int shareIndex, int shareCount) {
        List<NamespacePlan> all = context.plan.getNamespaces();
        List<NamespacePlan> share = IntStream.iterate(shareIndex, i -> i < all.size(), i -> i + shareCount)
                .mapToObj(all::get)
                .toList();
        return CompletableFuture.completedFuture(command).thenComposeAsync(step -> runStep(step, share), context.loop);
    }

    /** May be called from another thread once a step has completed. */
    long getExpiredSessionCount() {
        return context.expiredSessionCount;
    }

    long getFailedWatchCount() {
        return context.failedWatchCount;
    }

    private CompletableFuture<Void> runStep(GeneratorCommand command, List<NamespacePlan> share) {
        return switch (command.step()) {
            case PRELOAD -> new BulkClient(context).preloadNamespaces(share);
            case CONNECT -> connectWorkers();
            case CAMPAIGN -> runNow(() -> handles.forEach(WorkerHandle::joinElections));
            case START_OPEN_LOOP -> runNow(() -> scheduler.startOpenLoop(command.rateFactor()));
            case CHANGE_RATE -> runNow(() -> scheduler.setRateFactor(command.namespace(), command.rateFactor()));
            case START_CLOSED_LOOP -> runNow(scheduler::startClosedLoop);
            case START_DEPLOY ->
                runNow(() -> deployed = new RollingDeploy(context, handles, clientsByIndex, scheduler)
                        .replaceWorkers(Math.round(1e9 * context.workload.deploySeconds())));
            case FINISH_DEPLOY -> deployed;
            case REPORT_COUNTS -> runNow(() -> {});
            case STOP ->
                scheduler.stop().thenRun(() -> context.ownerships.getGrants().forEach(Ownership::updateInterval));
            case FINISH_WATCHES ->
                Futures.forEachInWindow(
                                context.loop, handles.iterator(), CONCURRENT_WATCH_FINISHES, WorkerHandle::finishWatch)
                        .thenRun(() -> context.closing = true);
            case DISCONNECT ->
                Futures.forEachInWindow(
                        context.loop,
                        clientsByIndex.values().iterator(),
                        CONCURRENT_CONNECTS,
                        DriverClient::closeAsync);
            case READ_BACK -> new BulkClient(context).readBackNamespaces(share);
        };
    }

    /** Connecting in namespace order would send all loops to one node at a time. */
    private CompletableFuture<Void> connectWorkers() {
        List<WorkerHandle> shuffled = new ArrayList<>(handles);
        Collections.shuffle(shuffled, context.random);
        return Futures.forEachInWindow(
                context.loop,
                shuffled.iterator(),
                CONCURRENT_CONNECTS,
                handle -> handle.connect().thenCompose(_ -> handle.startCampaigns(true)));
    }

    private static CompletableFuture<Void> runNow(Runnable action) {
        action.run();
        return CompletableFuture.completedFuture(null);
    }

    private void updateIntervals() {
        context.ownerships.refreshNextIntervals();
        context.schedule(this::updateIntervals, INTERVAL_UPDATE_NANOS);
    }
}
