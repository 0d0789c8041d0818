package io.viewstamp.statemachine.shards;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.elections.ElectionGroup;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What shard sets of all feature levels share: one election per shard, and the accounting of their heap. */
public abstract sealed class ShardSet implements ElectionGroup permits UnmanagedShardSet, ManagedShardSet {
    /** The heap accounted for a smaller set has no room for a summary, and its scan is as fast as a copy. */
    private static final int MIN_CACHED_SHARD_COUNT = 8;

    public final String name;
    public final ShardSets table;

    /** By shard index. */
    public final List<Election> elections = new ArrayList<>();

    private final TreeMap<Integer, Integer> memberCountByValueBytes = new TreeMap<>();

    /** Not replicated. Null from each change of the set until the next report. */
    @Nullable
    ShardSetSummary cachedSummary;

    ShardSet(String name, ShardSets table) {
        this.name = name;
        this.table = table;
    }

    /** Returns the number of shards, without those that a resize has removed and that are not released yet. */
    public abstract int getShardCount();

    /** Returns true if a join may name this count. */
    public abstract boolean acceptsShardCount(JoinShardSetRequest request);

    /** Returns true if the set holds nothing but the memory of former workers, and may be dropped. */
    public abstract boolean isIdle();

    @Override
    public boolean isReplaceable() {
        return isIdle();
    }

    /** Returns false if clients are told that the set does not exist. */
    public abstract boolean isVisible();

    public abstract boolean isUnused();

    public abstract String getInstanceId(Session session);

    /** Removes a member whose grants have ended. */
    public abstract void removeMember(Session session, boolean isExpired);

    public abstract void onGrantsResumed();

    /** Makes every grant and release request that the preceding changes allow. */
    public abstract void updateGrants(long token);

    public abstract ShardSetInfo toInfo(long revision);

    /** Scans all shards. */
    public abstract ShardSetSummary toSummary();

    /** As {@link #toSummary}, but all calls between two changes share one scan. For reports, not for executing entries. */
    public final ShardSetSummary getSummary() {
        if (elections.size() < MIN_CACHED_SHARD_COUNT) {
            return toSummary();
        }
        if (cachedSummary == null) {
            cachedSummary = toSummary();
        }
        return cachedSummary;
    }

    /** Copies what may change, and returns the task that encodes the copy on any thread. */
    public abstract Supplier<ShardSetState> captureState();

    public abstract void restoreState(ShardSetState state, SessionTable sessions) throws IOException;

    @Override
    public void drop() {
        table.removeShardSet(this);
        while (!elections.isEmpty()) {
            removeLastElection();
        }
    }

    @Override
    public final String getName() {
        return name;
    }

    @Override
    public final List<Election> getShards() {
        return elections;
    }

    final List<Election> getOwnedShards(Session session) {
        // The character 0 follows the slash.
        return table.elections.getElections(session).subMap(name + "/", name + "0").values().stream()
                .filter(election -> equals(election.shardSet))
                .toList();
    }

    @Override
    public final void markDirty() {
        table.markDirty(this);
    }

    /** Returns the growth of the accounted heap with that many shards and a member's value of that size. */
    public final long computeAddedBytes(int shardCount, int valueBytes) {
        return shardCount * computeBytesPerShard(valueBytes) - elections.size() * computeBytesPerShard(0);
    }

    /** Each grant copies its member's value and cannot be refused, so every shard reserves the largest value. */
    public final long computeBytesPerShard(int minValueBytes) {
        int largestValueBytes = memberCountByValueBytes.isEmpty() ? 0 : memberCountByValueBytes.lastKey();
        return ElectionBudget.getEntryBytes(name, ByteString.EMPTY) + Math.max(minValueBytes, largestValueBytes);
    }

    public final void addElections(int shardCount) {
        while (elections.size() < shardCount) {
            elections.add(table.elections.addShard(this, elections.size()));
            table.budget.addBytes(computeBytesPerShard(0));
        }
    }

    final void removeLastElection() {
        table.elections.removeShard(elections.removeLast());
        table.budget.addBytes(-computeBytesPerShard(0));
    }

    public final void registerMember(Session session, ByteString value) {
        table.shardSetsBySession.addValue(session, name, this);
        accountForValue(value, 1);
    }

    public final void unregisterMember(Session session, ByteString value) {
        table.shardSetsBySession.removeValue(session, name);
        accountForValue(value, -1);
    }

    private void accountForValue(ByteString value, int addedCount) {
        long formerBytesPerShard = computeBytesPerShard(0);
        memberCountByValueBytes.merge(value.size(), addedCount, Integer::sum);
        memberCountByValueBytes.remove(value.size(), 0);
        table.budget.addBytes(addedCount * ElectionBudget.getEntryBytes(name, value)
                + elections.size() * (computeBytesPerShard(0) - formerBytesPerShard));
    }

    /** Returns a summary with the counts that follow from the elections. */
    public final ShardSetSummary.Builder summarizeElections() {
        int unownedCount = 0;
        int releasingCount = 0;
        for (Election election : elections) {
            unownedCount += election.leader == null && election.shardIndex < getShardCount() ? 1 : 0;
            releasingCount += election.isReleaseRequested ? 1 : 0;
        }
        return ShardSetSummary.newBuilder()
                .setShardSet(name)
                .setShardCount(getShardCount())
                .setUnownedShardCount(unownedCount)
                .setReleasingShardCount(releasingCount);
    }

    public final Supplier<ShardSetState.Builder> captureElections() {
        List<Election.Capture> captured =
                elections.stream().map(Election::captureState).toList();
        return () -> {
            ShardSetState.Builder state = ShardSetState.newBuilder().setName(name);
            captured.forEach(election -> state.addShards(election.encodeState()));
            return state;
        };
    }
}
