package io.viewstamp.client;

import java.util.concurrent.CompletableFuture;

/**
 * An operator's commands on one shard set, which need the admin right on its namespace. Each returns the revision at
 * which the new assignment was committed; the handoffs follow. A worker is named by its instance id, or else its
 * name, or else its session id. One client's commands on a namespace run one at a time, in call order, and a command
 * that has timed out never undoes a later one. Simultaneous resizes, moves and evictions of many clients delay each other,
 * so send a large number of those through one client.
 */
public interface ShardSetAdmin {
    /** Changes the shard count. Workers need no restart, and may go on joining with an earlier count. */
    CompletableFuture<Long> resizeAsync(int shardCount);

    default long resize(int shardCount) {
        return Blocking.call(() -> resizeAsync(shardCount));
    }

    /**
     * Changes the settings that {@code configuration} has. They are kept by the set's name, also before its first join and
     * after its last worker has left.
     */
    CompletableFuture<Long> configureAsync(ShardSetConfiguration configuration);

    default long configure(ShardSetConfiguration configuration) {
        return Blocking.call(() -> configureAsync(configuration));
    }

    /** Moves a shard. Balancing may move it again once the set's workers or its count change. */
    CompletableFuture<Long> moveShardAsync(int shard, String worker);

    default long moveShard(int shard, String worker) {
        return Blocking.call(() -> moveShardAsync(shard, worker));
    }

    /** Moves a shard and keeps it there. Other workers own it only while {@code worker} cannot. */
    CompletableFuture<Long> pinShardAsync(int shard, String worker);

    default long pinShard(int shard, String worker) {
        return Blocking.call(() -> pinShardAsync(shard, worker));
    }

    /** Lets balancing move the shard again. */
    CompletableFuture<Long> unpinShardAsync(int shard);

    default long unpinShard(int shard) {
        return Blocking.call(() -> unpinShardAsync(shard));
    }

    /** Moves all shards off a worker, which gets none until it is resumed, also after a restart. */
    CompletableFuture<Long> drainWorkerAsync(String worker);

    default long drainWorker(String worker) {
        return Blocking.call(() -> drainWorkerAsync(worker));
    }

    /** Ends a worker's drain or backoff. */
    CompletableFuture<Long> resumeWorkerAsync(String worker);

    default long resumeWorker(String worker) {
        return Blocking.call(() -> resumeWorkerAsync(worker));
    }

    /** Revokes a worker's session and drops its reservation, pins and drain. Its shards move when its TTL ends. */
    CompletableFuture<Long> evictWorkerAsync(String worker);

    default long evictWorker(String worker) {
        return Blocking.call(() -> evictWorkerAsync(worker));
    }
}
