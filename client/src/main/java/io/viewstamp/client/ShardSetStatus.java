package io.viewstamp.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;

/**
 * The workers and shards of a set at one revision.
 *
 * @param workers the members, then the absent workers that have a reservation, a pin or a drain
 * @param shards by index; longer than {@code shardCount} while a removed shard has not been released
 * @param keyHashing see {@link ShardOptions#withKeyHashing}
 * @param standbyCount the configured number of standbys per shard
 */
public record ShardSetStatus(
        long revision,
        int shardCount,
        List<Worker> workers,
        List<Shard> shards,
        boolean keyHashing,
        int standbyCount,
        Statistics statistics) {
    /**
     * What the namespace's present primary has observed. A shard is unserved from its release request or its owner's end until
     * its next grant. The end of an expired session counts from its last renewal.
     *
     * @param loadRatio the highest load per weight divided by the mean, without oversized shards; empty without loads
     * @param loadMoveCount the moves that balancing by load has started
     * @param unservedTime the sum over all shards
     */
    public record Statistics(OptionalDouble loadRatio, long loadMoveCount, Duration unservedTime) {}

    /** Only an active worker is given shards. */
    public enum WorkerState {
        ACTIVE,
        DRAINED,
        /** Its {@code onAcquired} has failed recently. */
        BACKING_OFF,
        /** One of its releases has timed out and has not finished. */
        STUCK,
        LEAVING,
        /** A successor has joined with its instance id. */
        REPLACED,
        ABSENT,
        /** A state of a newer server. */
        UNKNOWN
    }

    /** A shard has an owner in the first three states. */
    public enum ShardState {
        OWNED,
        RELEASING,
        /** Releasing 5 s after the release timeout. */
        STUCK,
        /** No worker has capacity for it, or the first joins are being batched. */
        UNOWNED,
        /** Kept for an absent worker until its rejoin timeout. */
        RESERVED,
        /** Assigned, but the grant is delayed, for example for the TTL of a revoked owner. */
        WAITING
    }

    /**
     * A member, or an absent worker.
     *
     * @param instanceId empty if it has none
     * @param sessionId 0 if it is absent
     * @param assignedShardCount what it owns once all handoffs are complete; if it is absent, its reserved shards
     * @param drained also true where {@code state} is another
     * @param zone empty if it has none, like {@code version}
     * @param load the sum over its assigned shards; empty if the set has no loads
     */
    public record Worker(
            String name,
            String instanceId,
            long sessionId,
            WorkerState state,
            int weight,
            OptionalInt maxShards,
            Duration rejoinTimeout,
            int ownedShardCount,
            int assignedShardCount,
            boolean drained,
            String zone,
            String version,
            OptionalDouble load,
            int standbyShardCount,
            int preparingShardCount) {}

    /**
     * One shard.
     *
     * @param token 0 without an owner
     * @param assignedWorker its owner once all handoffs are complete
     * @param standbys the other workers that have prepared it
     * @param load the moving average of the reports; empty without one
     * @param oversized its load alone exceeds its worker's share
     * @param unservedTime zero while it is served; see {@link Statistics}
     */
    public record Shard(
            int index,
            ShardState state,
            long token,
            Optional<Worker> owner,
            Optional<Worker> assignedWorker,
            Optional<Worker> pinnedWorker,
            List<Worker> standbys,
            OptionalDouble load,
            boolean oversized,
            Duration unservedTime) {}
}
