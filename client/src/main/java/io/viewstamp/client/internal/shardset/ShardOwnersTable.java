package io.viewstamp.client.internal.shardset;

import io.viewstamp.client.ShardOwner;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.ShardOwnersUpdate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An immutable routing table, indexed by shard. */
public final class ShardOwnersTable implements ShardOwners {
    /** Its shard count differs from every update's, so the first update is always reported. */
    private static final ShardOwnersTable INITIAL = new ShardOwnersTable(0, -1, new ShardOwner[0], List.of());

    private final long revision;
    private final int shardCount;
    private final @Nullable ShardOwner[] owners;
    private final List<Integer> changedShards;

    private ShardOwnersTable(
            long revision, int shardCount, @Nullable ShardOwner[] owners, List<Integer> changedShards) {
        this.revision = revision;
        this.shardCount = shardCount;
        this.owners = owners;
        this.changedShards = changedShards;
    }

    /** Returns a listener that applies each update, and passes the table to {@code listener} if it has changed. */
    public static StreamListener<ShardOwnersUpdate> adaptListener(StreamListener<ShardOwners> listener) {
        return new StreamListener<>() {
            private ShardOwnersTable table = INITIAL;

            @Override
            public void onMessage(ShardOwnersUpdate update) {
                int previousCount = table.shardCount;
                table = table.applyUpdate(update);
                if (table.shardCount != previousCount || !table.changedShards.isEmpty()) {
                    listener.onMessage(table);
                }
            }

            @Override
            public void onError(ViewstampException error) {
                listener.onError(error);
            }
        };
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
        return shard >= 0 && shard < owners.length ? Optional.ofNullable(owners[shard]) : Optional.empty();
    }

    @Override
    public List<Integer> getChangedShards() {
        return changedShards;
    }

    @Override
    public String toString() {
        return "ShardOwners[revision=" + revision + ", shardCount=" + shardCount + ", changedShards=" + changedShards
                + "]";
    }

    private ShardOwnersTable applyUpdate(ShardOwnersUpdate update) {
        int length = update.getOwnersList().stream()
                .mapToInt(entry -> entry.getShard() + 1)
                .reduce(owners.length, Math::max);
        @Nullable ShardOwner[] newOwners = Arrays.copyOf(owners, length);
        List<Integer> changed = new ArrayList<>();
        for (ShardOwnersUpdate.Owner entry : update.getOwnersList()) {
            ShardOwner owner = entry.getToken() == 0
                    ? null
                    : new ShardOwner(
                            entry.getValue().toStringUtf8(),
                            entry.getInstanceId(),
                            entry.getSessionId(),
                            entry.getToken());
            if (!Objects.equals(owner, newOwners[entry.getShard()])) {
                newOwners[entry.getShard()] = owner;
                changed.add(entry.getShard());
            }
        }
        return new ShardOwnersTable(update.getRevision(), update.getShardCount(), newOwners, List.copyOf(changed));
    }
}
