package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.Limits;
import io.viewstamp.statemachine.shards.ShardSetViews.ShardView;
import io.viewstamp.statemachine.shards.ShardSetViews.WorkerView;
import io.viewstamp.statemachine.shards.Worker.Availability;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A worker in the planner's model. Call {@link WorkerOrder#invalidate} before any change that can affect its rank. */
final class PlannedWorker {
    static final Comparator<PlannedWorker> BY_PREFERENCE = Comparator.<PlannedWorker>comparingLong(
                    worker -> worker.view.preference())
            .thenComparingLong(PlannedWorker::getId);

    final WorkerOrder order;
    final ShardTiers shards = new ShardTiers();

    /** The shards that an operator has pinned or moved to this worker. */
    final IntSet targetedIndexes = new IntOpenHashSet(0);

    /** The shards that have this worker among their former workers. */
    final IntSet formerIndexes = new IntOpenHashSet(0);

    WorkerView view;
    NamespaceLoads.Total total = new NamespaceLoads.Total();

    /** The sum of the loads of {@link #shards}. */
    long assignedLoad;

    /** The load that an operator has moved away, minus that moved here. Balancing does not compensate for it. */
    long moveOffset;

    /** Set by {@link LimitedHandoffs}: the shards that its member owns and that are not assigned to it. */
    int outgoingCount;

    final ImbalanceTimer imbalanceTimer = new ImbalanceTimer();

    // LoadShares computes these.

    int heaviestShardLoad;
    long fixedLoad;
    boolean countsInMean;

    /** That of the view, which is two cache misses away. */
    private int weight;

    /** Set by {@link DuplicateWorkers}. */
    boolean isBalancingDeferred;

    /** Set by {@link Rollout}: the worker is new, and waits for the shards of one that leaves. */
    boolean awaitsLeave;

    /** The number of shards that {@link CountBalancer#selectTrialShard} has selected. It may overflow. */
    byte trialCount;

    /** The shard that the worker may prepare on probation, or {@link ShardTiers#NONE}. */
    int trialIndex = ShardTiers.NONE;

    /** Null while {@link WorkerOrder} has not ranked the worker. */
    WorkerOrder.@Nullable Rank rank;

    /** Its {@link #total} lists the worker among those whose rank depends on it. */
    boolean isListedInTotal;

    private ShardView lastShardView = ShardView.UNASSIGNED;

    PlannedWorker(WorkerView view, WorkerOrder order) {
        this.view = view;
        this.weight = view.capacity().weight();
        this.order = order;
    }

    /** Shards that one entry has granted to this worker have equal views, which take more than half of the planner's heap. */
    ShardView shareView(ShardView shardView) {
        lastShardView = shardView.equals(lastShardView) ? lastShardView : shardView;
        return lastShardView;
    }

    long getId() {
        return view.id();
    }

    /** Returns the load that balancing evens out. */
    long getLoad() {
        return assignedLoad + moveOffset;
    }

    int getWeight() {
        return weight;
    }

    /** Only for {@link Placement}. */
    void setView(WorkerView newView) {
        view = newView;
        weight = newView.capacity().weight();
    }

    int getLoadInOtherSets() {
        return total.getShardCount() - shards.getCount();
    }

    String getZone() {
        return view.options().zone();
    }

    int getMaxShards() {
        return view.capacity().maxShards();
    }

    /** Returns the number of indexes, from 0, that the worker accepts. */
    int getIndexLimit() {
        return view.capacity().acceptedShardCount();
    }

    boolean hasMaximum() {
        return getMaxShards() < Limits.MAX_SHARD_COUNT;
    }

    /** Returns true if the worker has capacity once all handoffs have ended. */
    boolean isBelowMaximum() {
        return shards.getCount() < getMaxShards();
    }

    /** Returns the number of further shards that the worker can be granted without a release. */
    int getFreeCapacity() {
        return getMaxShards() - shards.getCount() - outgoingCount;
    }

    boolean hasCapacity() {
        return getFreeCapacity() > 0;
    }

    /** As {@link #hasCapacity}, except that an outgoing {@code shard} needs none to stay. */
    boolean hasCapacityFor(PlannedShard shard) {
        return accepts(shard) && (isServing(shard) ? isBelowMaximum() : hasCapacity());
    }

    /** Returns true if the worker's member, or a predecessor that is not leaving, owns {@code shard} and may keep it. */
    boolean isServing(PlannedShard shard) {
        return shard.isServed() && !shard.view.isOwnerLeaving() && shard.view.getOwnerWorkerId() == getId();
    }

    /** Returns true if {@code shard}, which is not assigned to this worker, can be assigned to it without a release. */
    boolean canKeep(PlannedShard shard) {
        return isServing(shard)
                && isAtLeast(shard.view.ownerId() == view.memberId() ? Availability.STUCK : Availability.BACKING_OFF)
                && hasCapacityFor(shard);
    }

    boolean accepts(PlannedShard shard) {
        return shard.index < getIndexLimit();
    }

    /** Returns true if the worker may receive a shard that another worker could keep. */
    boolean acceptsMoves() {
        return isAtLeast(Availability.AVAILABLE) && !isBalancingDeferred && !awaitsLeave;
    }

    boolean isAtLeast(Availability availability) {
        return view.availability().isAtLeast(availability);
    }
}
