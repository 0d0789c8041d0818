package io.viewstamp.client;

/**
 * Starts and stops work on shards. Implement {@link #onAcquired} and one of the two {@code onReleased} methods.
 *
 * <p>The calls for one shard alternate and never overlap. Within a client that also holds across memberships and
 * sessions that have the same listener or the same worker name. Calls for different shards run in parallel if the set
 * was joined with {@link ShardOptions}, and otherwise one at a time, even if one hangs.
 */
public interface ShardListener {
    /** Starts work on {@code shard}. If it throws, {@code onReleased} follows and the shard is given up. */
    void onAcquired(int shard, long token);

    /**
     * Stops work on {@code shard}. If {@link LossReason#isHandoff}, the grant stays current, and fenced writes succeed,
     * until this returns or the release timeout elapses. Otherwise another worker may already own the shard.
     */
    default void onReleased(int shard, LossReason reason) {
        onReleased(shard);
    }

    /** Like {@link #onReleased(int, LossReason)}, for a listener that needs no reason. */
    default void onReleased(int shard) {}

    /**
     * Reports that a newer process has taken over this worker's instance id, so this one should exit. It runs once per
     * membership, after its shards are released and it has ended. A join after the takeover ends this way at once.
     */
    default void onReplaced() {}
}
