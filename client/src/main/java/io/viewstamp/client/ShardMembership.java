package io.viewstamp.client;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One session's membership in a shard set. */
public interface ShardMembership extends AutoCloseable {
    /** Returns the grant of {@code shard}, with its fencing token and deadline, while this worker owns it. */
    Optional<Leadership> getOwnership(int shard);

    default boolean isOwner(int shard) {
        return getOwnership(shard).isPresent();
    }

    /** Returns the owned shards in ascending order. */
    List<Integer> getOwnedShards();

    /**
     * Sets the present load of an owned shard, in any unit that all workers of the set share. The set then balances loads
     * instead of shard counts. The value holds until the next call or the end of the grant. Does not block, and has no
     * effect if this worker does not own {@code shard}.
     *
     * @throws IllegalArgumentException if {@code load} is negative or not finite
     */
    void reportLoad(int shard, double load);

    /** True once a newer process has taken over the instance id. See {@link ShardListener#onReplaced}. */
    boolean isReplaced();

    /**
     * Releases every shard through the listener, then leaves the set. Each shard moves as soon as it is released. Within
     * the {@linkplain ShardOptions#withLeaveTimeout leave timeout}, a shard is released only once its successor has
     * prepared it. Do not wait for the result inside the listener.
     */
    CompletableFuture<Void> leaveAsync();

    /**
     * As {@link #leaveAsync} without waiting for successors, and reports that the application has failed. A set without other workers then stays listed
     * with unowned shards, and a crash loop does not extend the worker's rejoin timeout.
     */
    default CompletableFuture<Void> leaveAfterFailureAsync() {
        return leaveAsync();
    }

    default void leave() {
        Blocking.call(this::leaveAsync);
    }

    @Override
    default void close() {
        leave();
    }
}
