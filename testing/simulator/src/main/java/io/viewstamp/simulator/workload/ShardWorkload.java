package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawMillisAsNanos;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.ShardOwner;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.ShardSetAdmin;
import io.viewstamp.client.ShardSetConfiguration;
import io.viewstamp.client.ShardSetOverview;
import io.viewstamp.client.ShardSetStatus;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.simulator.cluster.Cluster;
import io.viewstamp.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A shard set whose workers are deployed, crash, fail and hang while an operator changes it. The history shows whether
 * a shard had two owners; {@link #listMissingConvergence} shows whether the set has settled after the faults.
 */
final class ShardWorkload {
    static final String SHARD_SET = "managed";
    static final int INITIAL_SHARD_COUNT = 5;
    static final int MAX_SHARD_COUNT = 8;

    /** Exceeds the longest release timeout plus the 5 s after which the set reports a shard as stuck. */
    private static final long HANG_NANOS = 7 * Scheduler.SECOND;

    private enum Event {
        DEPLOY,
        RESTART,
        CRASH,
        PAUSE,
        FAILING_ACQUISITIONS,
        FAILING_PREPARATIONS,
        SLOW_RELEASE,
        HUNG_RELEASE,
        LOAD_SHIFT,
        PAUSED_LEAVE,
        CONFIGURE,
        RESIZE,
        MOVE,
        REPEATED_MOVES,
        PIN,
        UNPIN,
        DRAIN,
        EVICT
    }

    final String namespace;

    /** By shard index; empty in a run that balances counts. */
    final double[] shardLoads;

    private final Cluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Recorder recorder;

    /** Each is also the instance id of its processes. */
    private final List<String> hosts;

    private final ClientProcess operator;
    private final Namespace operatorNamespace;
    private final List<ShardProcess> startedProcesses = new ArrayList<>();
    private final List<ShardProcess> runningProcesses = new ArrayList<>();
    private final OwnerTableChecker tableChecker = new OwnerTableChecker(MAX_SHARD_COUNT);
    private @Nullable ShardOwners observedOwners;
    private @Nullable ShardSetStatus status;
    private ShardSetInfo info = ShardSetInfo.getDefaultInstance();
    private boolean faultsActive = true;

    ShardWorkload(Cluster cluster, String namespace, List<String> hosts, ClientProcess operator, Recorder recorder) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.random = operator.random.split();
        this.namespace = namespace;
        this.hosts = hosts;
        this.operator = operator;
        this.operatorNamespace = operator.client.getNamespace(namespace);
        this.recorder = recorder;
        shardLoads = new double[random.nextBoolean() ? MAX_SHARD_COUNT : 0];
        shiftLoads();
    }

    void start() {
        hosts.forEach(this::startProcess);
        operator.retryCall(() -> operatorNamespace.observeShardSetAsync(SHARD_SET, this::onOwnersObserved), _ -> {});
        scheduleEvent();
    }

    private void onOwnersObserved(ShardOwners owners) {
        observedOwners = owners;
        tableChecker.addTable(owners);
    }

    private ShardProcess startProcess(String host) {
        ShardProcess started = new ShardProcess(
                this,
                new ClientProcess(cluster, host, Duration.ofSeconds(3), random.split()),
                host,
                host + ".shards" + startedProcesses.size(),
                recorder);
        startedProcesses.add(started);
        runningProcesses.add(started);
        started.openSession();
        return started;
    }

    /** Ends a process and, like a supervisor, starts another if it was the last of its instance. */
    void terminateProcess(ShardProcess terminated) {
        terminated.process.process.terminate(random.nextBoolean());
        runningProcesses.remove(terminated);
        operator.scheduleTask(1, 1500, () -> {
            if (runningProcesses.stream().noneMatch(running -> running.instanceId.equals(terminated.instanceId))) {
                startProcess(terminated.instanceId);
            }
        });
    }

    /** Returns true if the first join of another process of the instance may have followed that of {@code replaced}. */
    boolean hasPossibleSuccessor(ShardProcess replaced) {
        return startedProcesses.stream()
                .anyMatch(other -> !other.equals(replaced)
                        && other.instanceId.equals(replaced.instanceId)
                        && other.joinNanos >= replaced.startNanos);
    }

    private void scheduleEvent() {
        operator.scheduleTask(50, 1000, () -> {
            if (faultsActive) {
                if (!runningProcesses.isEmpty()) {
                    runEvent(drawElement(random, List.of(Event.values())), drawElement(random, runningProcesses));
                }
                scheduleEvent();
            }
        });
    }

    private void runEvent(Event event, ShardProcess target) {
        scheduler.printTrace("SHARDS " + event + " " + target.name);
        ShardSetAdmin admin = operatorNamespace.getShardSetAdmin(SHARD_SET);
        int shard = random.nextInt(INITIAL_SHARD_COUNT);
        long durationNanos = drawMillisAsNanos(random, 500, 5000);
        switch (event) {
            case DEPLOY -> startProcess(target.instanceId);
            case RESTART -> target.process.scheduleTask(1, 2, target::stop);
            case CRASH -> terminateProcess(target);
            case PAUSE -> target.process.process.pause(durationNanos);
            case FAILING_ACQUISITIONS -> target.failureEndNanos = scheduler.getNowNanos() + durationNanos;
            case FAILING_PREPARATIONS -> {
                ShardProcess failing = random.nextBoolean() ? target : startProcess(target.instanceId);
                failing.preparationFailureEndNanos = scheduler.getNowNanos() + durationNanos;
            }
            // The session expires while its close waits for successors, and the grants must end by the deadline.
            case PAUSED_LEAVE -> {
                runEvent(Event.RESTART, target);
                operator.scheduleTask(3, 100, () -> target.process.process.pause(durationNanos));
            }
            case CONFIGURE ->
                countSuccess(
                        event,
                        admin.configureAsync(ShardSetConfiguration.empty()
                                .withStandbyCount(random.nextInt(3))
                                .withMaxMoves(random.nextInt(3))));
            case SLOW_RELEASE -> {
                target.process.delayCallbacks(durationNanos);
                runEvent(drawElement(random, List.of(Event.DEPLOY, Event.RESTART, Event.DRAIN, Event.RESIZE)), target);
            }
            case HUNG_RELEASE -> {
                if (target.hasShards()) {
                    target.process.blockCallbacks(HANG_NANOS);
                    runEvent(Event.DRAIN, target);
                }
            }
            case LOAD_SHIFT -> shiftLoads();
            case RESIZE -> countSuccess(event, admin.resizeAsync(random.nextInt(1, MAX_SHARD_COUNT + 1)));
            case MOVE -> countSuccess(event, admin.moveShardAsync(shard, target.instanceId));
            // Each handoff races with the next decision, which may then name the earlier grant.
            case REPEATED_MOVES -> {
                for (int count = 0; count < 30; count++) {
                    operator.scheduleTask(
                            1, 100, () -> countSuccess(event, admin.moveShardAsync(shard, drawElement(random, hosts))));
                }
            }
            case PIN -> countSuccess(event, admin.pinShardAsync(shard, target.instanceId));
            case UNPIN -> countSuccess(event, admin.unpinShardAsync(shard));
            case EVICT -> countSuccess(event, admin.evictWorkerAsync(target.instanceId));
            case DRAIN -> {
                countSuccess(event, admin.drainWorkerAsync(target.instanceId));
                operator.scheduleTask(
                        100, 5000, () -> operator.ignoreOutcome(admin.resumeWorkerAsync(target.instanceId)));
            }
        }
    }

    private void shiftLoads() {
        Arrays.setAll(shardLoads, _ -> Math.pow(10, random.nextInt(3)));
        runningProcesses.forEach(ShardProcess::reportLoads);
    }

    private void countSuccess(Event event, CompletableFuture<Long> command) {
        operator.onCompletion(command, _ -> scheduler.incrementCounter("shards." + event + ".OK"), _ -> {});
    }

    void sampleOwnership() {
        runningProcesses.forEach(ShardProcess::sampleOwnership);
    }

    void readStatus() {
        if (!faultsActive) {
            operator.onCompletion(operatorNamespace.getShardSetAsync(SHARD_SET), read -> info = read, _ -> {});
        }
        Consumer<ShardSetStatus> consumer = faultsActive ? tableChecker::addStatus : read -> status = read;
        operator.onCompletion(operatorNamespace.listShardSetsAsync(), this::countStuckWorkers, _ -> {});
        operator.onCompletion(
                operatorNamespace.getShardSetStatusAsync(SHARD_SET), consumer.andThen(this::countLoadMoves), _ -> {});
    }

    private void countLoadMoves(ShardSetStatus read) {
        if (read.statistics().loadMoveCount() > 0) {
            scheduler.incrementCounter("shards.load_move");
        }
    }

    private void countStuckWorkers(List<ShardSetOverview> shardSets) {
        if (shardSets.stream().anyMatch(shardSet -> shardSet.stuckMemberCount() > 0)) {
            scheduler.incrementCounter("shards.stuck_worker");
        }
    }

    void stopFaults() {
        faultsActive = false;
    }

    void terminate() {
        operator.process.terminate(true);
        runningProcesses.forEach(running -> running.process.process.terminate(true));
        runningProcesses.clear();
    }

    /** Describes where the set's status, its workers and its observer disagree, or a shard is not where it belongs. */
    List<String> listMissingConvergence() {
        if (status == null
                || observedOwners == null
                || observedOwners.getShardCount() != status.shards().size()) {
            return List.of("an observed shard count equal to that of status=" + status);
        }
        List<String> missing = new ArrayList<>(tableChecker.getViolations());
        ShardSetStatus current = status;
        long predecessorCount = current.workers().stream()
                .filter(worker -> keepsOnlyUnplaceableShards(worker, current))
                .count();
        if (runningProcesses.size() != hosts.size() + predecessorCount
                || current.workers().size() != hosts.size() + predecessorCount
                || status.workers().stream().filter(ShardWorkload::isSettled).count() != hosts.size()) {
            missing.add("one working process per instance; workers=" + status.workers());
        }
        for (ShardSetStatus.Shard shard : status.shards()) {
            long workingToken = runningProcesses.stream()
                    .mapToLong(running -> running.getWorkingToken(shard.index()))
                    .sum();
            long observedToken = observedOwners
                    .getOwner(shard.index())
                    .map(ShardOwner::token)
                    .orElse(0L);
            if (workingToken != shard.token() || observedToken != shard.token() || !isPlaced(shard, status.workers())) {
                missing.add("the convergence of " + shard + " with workingToken=" + workingToken + " and observedToken="
                        + observedToken);
            }
        }
        for (int index = 0; index < info.getShardsCount(); index++) {
            if (!arePreparationsSettled(index)) {
                missing.add("complete preparations of shard=" + index + " in exactly the processes that the set lists: "
                        + info.getShards(index));
            }
        }
        return missing;
    }

    private boolean arePreparationsSettled(int index) {
        List<ShardSetInfo.Shard.Preparation> preparations =
                info.getShards(index).getPreparationsList();
        Set<String> listedNames = preparations.stream()
                .map(preparation ->
                        info.getMembers(preparation.getWorkerIndex()).getValue().toStringUtf8())
                .collect(Collectors.toSet());
        return preparations.size() <= info.getSettings().getStandbyCount()
                && preparations.stream().allMatch(ShardSetInfo.Shard.Preparation::getComplete)
                && runningProcesses.stream()
                        .allMatch(running -> running.isPrepared(index) == listedNames.contains(running.name));
    }

    /** Unless its successor is drained, a replaced process keeps the shards for which no worker has capacity, and no others. */
    private boolean keepsOnlyUnplaceableShards(ShardSetStatus.Worker worker, ShardSetStatus current) {
        List<ShardSetStatus.Shard> shards = current.shards().stream()
                .filter(shard -> shard.owner().equals(Optional.of(worker)))
                .toList();
        return worker.state() == ShardSetStatus.WorkerState.REPLACED
                && !shards.isEmpty()
                && current.workers().stream()
                        .anyMatch(successor -> isSettled(successor)
                                && !successor.drained()
                                && successor.instanceId().equals(worker.instanceId()))
                && current.workers().stream()
                        .filter(ShardWorkload::isSettled)
                        .noneMatch(other -> shards.stream().anyMatch(shard -> canReceive(other, shard)));
    }

    private static boolean isSettled(ShardSetStatus.Worker worker) {
        return switch (worker.state()) {
            case ACTIVE, DRAINED, BACKING_OFF -> true;
            case STUCK, LEAVING, REPLACED, ABSENT, UNKNOWN -> false;
        };
    }

    private boolean isPlaced(ShardSetStatus.Shard shard, List<ShardSetStatus.Worker> workers) {
        if (shard.state() == ShardSetStatus.ShardState.UNOWNED) {
            return workers.stream().noneMatch(worker -> canReceive(worker, shard));
        }
        return shard.state() == ShardSetStatus.ShardState.OWNED
                && (shard.pinnedWorker().equals(shard.owner())
                        || shard.pinnedWorker()
                                .filter(worker -> canReceive(worker, shard))
                                .isEmpty());
    }

    /** A replaced process may keep shards, but receives none: its worker's maximum is that of the successor. */
    private boolean canReceive(ShardSetStatus.Worker worker, ShardSetStatus.Shard shard) {
        return !worker.drained()
                && worker.state() != ShardSetStatus.WorkerState.REPLACED
                && worker.ownedShardCount() < worker.maxShards().orElse(Integer.MAX_VALUE)
                && runningProcesses.stream()
                        .anyMatch(running -> running.name.equals(worker.name()) && running.acceptsShard(shard.index()));
    }
}
