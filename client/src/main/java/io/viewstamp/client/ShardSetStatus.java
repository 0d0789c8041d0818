package io.viewstamp.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The workers and shards of a set at one revision.
 *
 * @param workers the members, then the absent workers that have a reservation, a pin or a drain
 * @param shards by index; longer than {@code shardCount} while a removed shard has not been released
 */
public record ShardSetStatus(long revision, int shardCount, List<Worker> workers, List<Shard> shards) {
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
            boolean drained) {}

    /**
     * One shard.
     *
     * @param token 0 without an owner
     * @param assignedWorker its owner once all handoffs are complete
     */
    public record Shard(
            int index,
            ShardState state,
            long token,
            Optional<Worker> owner,
            Optional<Worker> assignedWorker,
            Optional<Worker> pinnedWorker) {}
}
