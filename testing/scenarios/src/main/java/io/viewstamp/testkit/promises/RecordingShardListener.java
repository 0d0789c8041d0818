package io.viewstamp.testkit.promises;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.testkit.promises.Event.ShardCallback;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Records the callbacks and grants of one membership, and makes a fenced write in each handoff.
 *
 * <p>A grant lasts until onReleased returns, unless the session's deadline passes first. The witness is a grant of an
 * uncontended election in the same session: while it is held, no deadline has passed.
 */
final class RecordingShardListener implements ShardListener {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(1);

    private final RunRecord record;
    private final RecordingNamespace namespace;
    private final String shardSet;
    private final String workerName;
    private final Leadership witness;
    private final Map<Integer, GrantSampler> samplers = new ConcurrentHashMap<>();
    private volatile long earliestTimeoutNanos = Event.NEVER;
    private volatile boolean blocksReleases;
    private volatile int firstFailingShard = Integer.MAX_VALUE;
    private volatile boolean failedAcquisition;
    private volatile boolean revoked;
    private volatile boolean replaced;

    /** The shards with a preparation that neither a grant nor a discard has followed. */
    private final Set<Integer> preparedShards = ConcurrentHashMap.newKeySet();

    private final AtomicInteger unpreparedGrantCount = new AtomicInteger();
    private final AtomicInteger discardCount = new AtomicInteger();

    /** The result of every preparation. */
    private final CompletableFuture<Void> warmUp;

    RecordingShardListener(
            RunRecord record,
            RecordingNamespace namespace,
            String shardSet,
            String workerName,
            Leadership witness,
            CompletableFuture<Void> warmUp) {
        this.warmUp = warmUp;
        this.record = record;
        this.namespace = namespace;
        this.shardSet = shardSet;
        this.workerName = workerName;
        this.witness = witness;
    }

    @Override
    public CompletionStage<?> onPrepareAsync(int shard) {
        preparedShards.add(shard);
        return warmUp;
    }

    @Override
    public void onDiscard(int shard) {
        preparedShards.remove(shard);
        discardCount.incrementAndGet();
    }

    @Override
    public void onAcquired(int shard, long token) {
        if (!preparedShards.remove(shard) || warmUp.state() != Future.State.SUCCESS) {
            unpreparedGrantCount.incrementAndGet();
        }
        recordCallback(shard, true);
        GrantSampler sampler = new GrantSampler(record, namespace, FencingToken.forShard(shardSet, shard, token));
        sampler.takeSample(this::holdsGrants);
        samplers.put(shard, sampler);
        if (shard >= firstFailingShard) {
            failedAcquisition = true;
            throw new IllegalStateException("injected failure of shard=" + shard);
        }
    }

    @Override
    public void onReleased(int shard) {
        GrantSampler sampler = samplers.remove(shard);
        if (sampler != null) {
            while (blocksReleases) {
                sampler.takeSample(this::holdsGrants);
                Workers.sleepMillis(5);
            }
            // After a release timeout or an eviction the token is stale, and the write must be fenced.
            if (sampler.takeSample(this::holdsGrants) || revoked || earliestTimeoutNanos != Event.NEVER) {
                namespace
                        .putKey(RecordingNamespace.DATA + "shard/" + (100 + shard), sampler.getToken(), WRITE_TIMEOUT)
                        .join();
                sampler.takeSample(this::holdsGrants);
            }
            sampler.recordGrant(true, revoked, Event.NEVER);
        }
        recordCallback(shard, false);
    }

    @Override
    public void onReplaced() {
        replaced = true;
    }

    boolean isReplaced() {
        return replaced;
    }

    boolean hasLostSession() {
        return !witness.isLeader();
    }

    /** Must precede the revocation of the session. */
    void expectRevocation() {
        revoked = true;
    }

    /** Makes onReleased hang. No release may be pending, so that every grant lasts for {@code releaseTimeout} from now. */
    void blockReleases(Duration releaseTimeout) {
        earliestTimeoutNanos = record.getNanos() + releaseTimeout.toNanos();
        blocksReleases = true;
    }

    void failAcquisitionsFrom(int shard) {
        firstFailingShard = shard;
    }

    boolean hasFailedAcquisition() {
        return failedAcquisition;
    }

    int countPreparations() {
        return preparedShards.size();
    }

    int getUnpreparedGrantCount() {
        return unpreparedGrantCount.get();
    }

    int getDiscardCount() {
        return discardCount.get();
    }

    void unblockReleases() {
        blocksReleases = false;
    }

    void sampleOwnership(ShardMembership membership) {
        samplers.forEach((shard, sampler) -> sampler.takeSample(() -> membership
                .getOwnership(shard)
                .filter(grant -> grant.getToken() == sampler.getToken().token())
                .isPresent()));
    }

    private boolean holdsGrants() {
        return witness.isLeader() && record.getNanos() < earliestTimeoutNanos;
    }

    private void recordCallback(int shard, boolean acquired) {
        record.addEvent(new ShardCallback(shardSet + "/" + workerName, shard, acquired));
    }
}
