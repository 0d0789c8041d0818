package io.viewstamp.statemachine.shards;

import io.viewstamp.statemachine.sessions.Session;

/**
 * Learns which {@link ShardSetViews} may have changed. The calls come while an entry executes, so an observer only
 * records them, and reads the views between entries.
 */
public interface ShardSetObserver {
    ShardSetObserver NONE = new ShardSetObserver() {};

    default void onSetChanged(ManagedShardSet shardSet) {}

    /** The last call for {@code shardSet}. */
    default void onSetDropped(ManagedShardSet shardSet) {}

    /** The worker was added, changed or removed. */
    default void onWorkerChanged(ManagedShardSet shardSet, long workerId) {}

    default void onShardChanged(ManagedShardSet shardSet, int index) {}

    /** The owner of the shard has ended without a release, because its {@code session} has expired. */
    default void onOwnerExpired(ManagedShardSet shardSet, int index, Session session) {}
}
