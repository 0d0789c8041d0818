package io.viewstamp.client;

import java.util.List;
import java.util.Optional;

/** The owners of a set's shards at one revision. Immutable, so a router can publish it in a volatile field. */
public interface ShardOwners {
    long getRevision();

    /** Returns 0 while the set does not exist. A removed shard, beyond this count, has an owner until its release. */
    int getShardCount();

    Optional<ShardOwner> getOwner(int shard);

    /** Returns, in ascending order, the shards whose owner differs from the previous table; at first, all owned ones. */
    List<Integer> getChangedShards();
}
