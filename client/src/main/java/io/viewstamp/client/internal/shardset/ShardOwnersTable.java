package io.viewstamp.client.internal.shardset;

import io.viewstamp.client.ShardOwner;
import io.viewstamp.client.ShardOwners;
import java.util.AbstractList;
import java.util.List;
import java.util.Optional;

/** An immutable routing table. */
final class ShardOwnersTable implements ShardOwners {
    private final long revision;
    private final int shardCount;
    private final OwnerArray owners;
    private final int[] changedShards;

    ShardOwnersTable(long revision, int shardCount, OwnerArray owners) {
        this(revision, shardCount, owners, new int[0]);
    }

    private ShardOwnersTable(long revision, int shardCount, OwnerArray owners, int[] changedShards) {
        this.revision = revision;
        this.shardCount = shardCount;
        this.owners = owners;
        this.changedShards = changedShards;
    }

    ShardOwnersTable withChangesSince(OwnerArray previousOwners) {
        return new ShardOwnersTable(revision, shardCount, owners, owners.listDifferences(previousOwners));
    }

    OwnerArray getOwners() {
        return owners;
    }

    @Override
    public long getRevision() {
        return revision;
    }

    @Override
    public int getShardCount() {
        return shardCount;
    }

    @Override
    public Optional<ShardOwner> getOwner(int shard) {
        return owners.getOwner(shard);
    }

    @Override
    public List<Integer> getChangedShards() {
        return new AbstractList<>() {
            @Override
            public Integer get(int index) {
                return changedShards[index];
            }

            @Override
            public int size() {
                return changedShards.length;
            }
        };
    }

    @Override
    public String toString() {
        return "ShardOwners[revision=" + revision + ", shardCount=" + shardCount + ", changedShards="
                + getChangedShards() + "]";
    }
}
