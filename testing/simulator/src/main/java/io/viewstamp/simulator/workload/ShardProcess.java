package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.simulator.runtime.InjectedListenerException;
import java.time.Duration;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** One process of a worker with an instance id. It joins again after each session's end, until it is replaced. */
final class ShardProcess implements ShardListener {
    final ClientProcess process;
    final String instanceId;
    final String name;

    private final ShardWorkload workload;
    private final Namespace namespace;
    private final Recorder recorder;
    private final ShardOptions options;
    private final Set<Integer> runningShards = new TreeSet<>();
    private final Set<Integer> preparedShards = new TreeSet<>();
    private @Nullable Session session;
    private @Nullable ShardMembership membership;

    final long startNanos;

    /** When the process learned that a join of it had taken effect. */
    long joinNanos = Long.MAX_VALUE;

    /** Until this time, {@link #onAcquired} throws. */
    long failureEndNanos;

    /** Until this time, each preparation fails or never completes. */
    long preparationFailureEndNanos;

    private boolean isStopping;

    ShardProcess(ShardWorkload workload, ClientProcess process, String instanceId, String name, Recorder recorder) {
        this.workload = workload;
        this.process = process;
        this.instanceId = instanceId;
        this.name = name;
        this.recorder = recorder;
        namespace = process.client.getNamespace(workload.namespace);
        options = drawOptions(process.random).withInstanceId(instanceId);
        startNanos = process.scheduler.getNowNanos();
    }

    private static ShardOptions drawOptions(SplittableRandom random) {
        ShardOptions options = ShardOptions.defaults()
                .withWeight(random.nextInt(1, 3))
                .withRejoinTimeout(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(3000)))
                .withReleaseTimeout(Duration.ofMillis(random.nextInt(100, 1000)))
                .withParallelCallbacks(drawPercent(random, 70))
                .withResizeAccepted(drawPercent(random, 80))
                .withPreparation(drawPercent(random, 60))
                .withPreparationTimeout(Duration.ofMillis(random.nextInt(1000, 3000)))
                .withLeaveTimeout(Duration.ofMillis(drawPercent(random, 30) ? 0 : random.nextInt(5000)))
                .withZone("z" + random.nextInt(2))
                .withVersion(drawPercent(random, 80) ? "1" : "2");
        return drawPercent(random, 20) ? options.withMaxShards(random.nextInt(1, 4)) : options;
    }

    void openSession() {
        Duration ttl = Duration.ofMillis(process.random.nextInt(1000, 4000));
        process.retryCall(() -> namespace.openSessionAsync(ttl), opened -> {
            session = opened;
            process.onCompletion(opened.whenEnded(), _ -> {}, _ -> process.scheduleTask(10, 200, this::openSession));
            joinShardSet(opened);
        });
    }

    private void joinShardSet(Session owner) {
        if (owner.isOpen() && !isStopping) {
            process.onCompletion(
                    owner.joinShardSetAsync(
                            ShardWorkload.SHARD_SET, ShardWorkload.INITIAL_SHARD_COUNT, name, options, this),
                    joined -> {
                        joinNanos = Math.min(joinNanos, process.scheduler.getNowNanos());
                        if (owner.isOpen()) {
                            membership = joined;
                            reportLoads();
                        }
                    },
                    _ -> process.scheduleTask(50, 200, () -> joinShardSet(owner)));
        }
    }

    /** Hands the shards over and exits. */
    void stop() {
        isStopping = true;
        if (session == null) {
            workload.terminateProcess(this);
        } else {
            process.onCompletion(
                    session.closeAsync(), _ -> workload.terminateProcess(this), _ -> workload.terminateProcess(this));
        }
    }

    boolean acceptsShard(int shard) {
        return options.isResizeAccepted() || shard < ShardWorkload.INITIAL_SHARD_COUNT;
    }

    /** Returns the token with which the application works on {@code shard}, or 0. */
    long getWorkingToken(int shard) {
        return membership == null || !runningShards.contains(shard)
                ? 0
                : membership.getOwnership(shard).map(Leadership::getToken).orElse(0L);
    }

    boolean hasShards() {
        return !runningShards.isEmpty();
    }

    void reportLoads() {
        for (int shard = 0; membership != null && shard < workload.shardLoads.length; shard++) {
            membership.reportLoad(shard, workload.shardLoads[shard]);
        }
    }

    /** Records the grants that the application would act on now. */
    void sampleOwnership() {
        for (int shard = 0; membership != null && shard < ShardWorkload.MAX_SHARD_COUNT; shard++) {
            membership
                    .getOwnership(shard)
                    .ifPresent(grant -> recorder.recordLeadership(name, namespace.getName(), grant.getFencingToken()));
        }
    }

    boolean isPrepared(int shard) {
        return preparedShards.contains(shard);
    }

    @Override
    public CompletionStage<?> onPrepareAsync(int shard) {
        sampleOwnership();
        checkInvariant(
                !runningShards.contains(shard) && preparedShards.add(shard),
                "prepares shard " + shard + ", which it has prepared or acquired");
        CompletableFuture<Void> warmUp = new CompletableFuture<>();
        if (process.scheduler.getNowNanos() >= preparationFailureEndNanos) {
            process.scheduleTask(1, 800, () -> warmUp.complete(null));
        } else if (process.random.nextBoolean()) {
            process.scheduler.incrementCounter("shards.prepare_failed");
            throw new InjectedListenerException("injected failure of the preparation of shard " + shard);
        }
        return warmUp;
    }

    @Override
    public void onDiscard(int shard) {
        process.scheduler.incrementCounter("shards.discarded");
        checkInvariant(preparedShards.remove(shard), "discards shard " + shard + " without having prepared it");
    }

    @Override
    public void onAcquired(int shard, long token) {
        sampleOwnership();
        reportLoads();
        if (preparedShards.remove(shard)) {
            process.scheduler.incrementCounter("shards.acquired_after_preparation");
        }
        checkInvariant(runningShards.add(shard), "acquires shard " + shard + " twice");
        if (process.scheduler.getNowNanos() < failureEndNanos) {
            process.scheduler.incrementCounter("shards.acquire_failed");
            throw new InjectedListenerException("injected failure of shard " + shard);
        }
    }

    @Override
    public void onReleased(int shard, LossReason reason) {
        sampleOwnership();
        if (isStopping && reason == LossReason.RELEASE_REQUESTED) {
            process.scheduler.incrementCounter("shards.served_while_closing");
        }
        checkInvariant(runningShards.remove(shard), "releases shard " + shard + " without having acquired it");
    }

    @Override
    public void onReplaced() {
        process.scheduler.incrementCounter("shards.replaced");
        checkInvariant(workload.hasPossibleSuccessor(this), "was displaced by a predecessor");
        stop();
    }

    /** The client would catch an exception from a listener. */
    private void checkInvariant(boolean condition, String violation) {
        if (!condition) {
            process.scheduler.reportFailure(new AssertionError(name + " " + violation));
        }
    }
}
