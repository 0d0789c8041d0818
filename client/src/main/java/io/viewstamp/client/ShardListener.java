package io.viewstamp.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Starts and stops work on shards. Implement {@link #onAcquired} and one of the two {@code onReleased} methods.
 *
 * <p>The calls for one shard alternate and never overlap. Within a client that also holds across memberships and
 * sessions that have the same listener or the same worker name. Calls for different shards run in parallel if the set
 * was joined with {@link ShardOptions}, and otherwise one at a time, even if one hangs. The only exception is an {@code
 * onReleased} that still waits half of the drift margin after a loss: it then runs beside other calls, because another
 * worker is about to get the shard.
 */
public interface ShardListener {
    /**
     * Loads the state of {@code shard} while another worker still serves it, before a handoff or as a standby. It gives no
     * right to write, and {@link #onAcquired} must catch up with the owner's later changes. {@code onAcquired} or {@link
     * #onDiscard} follows. If this throws or outlasts the preparation timeout, the owner keeps the shard.
     *
     * <p>A shard without an owner is granted without a preparation.
     */
    default void onPrepare(int shard) {}

    /**
     * Like {@link #onPrepare}, without blocking a thread: the shard is prepared when the result completes. {@link
     * #onAcquired} or {@link #onDiscard} may be called before that.
     */
    default CompletionStage<?> onPrepareAsync(int shard) {
        onPrepare(shard);
        return CompletableFuture.completedFuture(null);
    }

    /** Drops the state of a preparation that no grant follows, also of a failed one. A leave or a close does not wait for it. */
    default void onDiscard(int shard) {}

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
