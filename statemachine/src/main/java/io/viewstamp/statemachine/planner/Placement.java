package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.statemachine.shards.ShardSetViews.ShardView;
import io.viewstamp.statemachine.shards.ShardSetViews.WorkerView;
import io.viewstamp.statemachine.shards.Worker.Availability;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The planner's model of one set: the replicated state plus the planner's own changes, whether or not these are logged
 * yet. It keeps its indexes consistent, and has no policy.
 */
final class Placement {
    final WorkerOrder order = new WorkerOrder();
    final List<PlannedShard> shards = new ArrayList<>();

    // Most sets need neither of these, and share an empty instance.
    LimitedHandoffs handoffs = LimitedHandoffs.EMPTY;
    DeclinedShards declines = DeclinedShards.EMPTY;

    /** The shards without an assignee, except for those in {@link #failedIndexes}. */
    final BitSet freeIndexes = new BitSet();

    /** The shards without an assignee whose last grant failed. */
    final BitSet failedIndexes = new BitSet();

    /** The shards that may need a decision. */
    final BitSet changedIndexes = new BitSet();

    /** Workers report loads, so balancing evens out those and not the shard counts. */
    boolean hasLoads;

    private final NamespaceLoads loads;
    private final Long2ObjectOpenHashMap<PlannedWorker> workers = new Long2ObjectOpenHashMap<>(0);

    /** The latest worker with each key. Earlier ones are usually former processes, and count in no other set. */
    private final Map<ByteString, PlannedWorker> linkedWorkers = new HashMap<>();

    private int shardCount;

    /** Of the workers that keep shards. */
    private long totalWeight;

    Placement(NamespaceLoads loads) {
        this.loads = loads;
    }

    int getShardCount() {
        return shardCount;
    }

    void resize(int newShardCount, int electionCount) {
        int firstIndex = Math.min(shardCount, newShardCount);
        int endIndex = Math.max(shardCount, newShardCount);
        shardCount = newShardCount;
        while (shards.size() < electionCount) {
            shards.add(new PlannedShard(shards.size()));
        }
        shards.subList(firstIndex, endIndex).forEach(shard -> place(shard, null, List.of()));
        while (shards.size() > electionCount) {
            PlannedShard shard = shards.removeLast();
            setView(shard, ShardView.UNASSIGNED);
            place(shard, null, List.of());
            changedIndexes.clear(shard.index);
        }
    }

    @Nullable
    PlannedWorker findWorker(long id) {
        return workers.get(id);
    }

    /** Returns the worker of the owner of {@code shard}. */
    @Nullable
    PlannedWorker findOwner(PlannedShard shard) {
        long id = shard.view.getOwnerWorkerId();
        return id == shard.getAssigneeId() ? shard.assignee : findWorker(id);
    }

    Collection<PlannedWorker> getWorkers() {
        return workers.values();
    }

    PlannedWorker addWorker(WorkerView view) {
        PlannedWorker worker = new PlannedWorker(view, order);
        workers.put(view.id(), worker);
        trackMaximum(worker);
        totalWeight += getSharedWeight(view);
        order.addWorker(worker);
        PlannedWorker earlier = linkedWorkers.put(view.key(), worker);
        if (earlier != null) {
            loads.unlinkWorker(earlier);
        }
        loads.linkWorker(worker);
        return worker;
    }

    private static int getSharedWeight(WorkerView view) {
        return view.availability() == Availability.UNAVAILABLE
                ? 0
                : view.capacity().weight();
    }

    /** Returns true if {@code load} is less than the part of {@code worker} in the set's load, with the tolerance of balancing. */
    boolean isBelowShare(PlannedWorker worker, long load) {
        double totalLoad = (double) shardCount * PlannedShard.MEAN_LOAD;
        double maxRatio = hasLoads ? LoadBalancer.RELIEF_START_RATIO : 1;
        return (double) load * totalWeight < maxRatio * totalLoad * worker.getWeight();
    }

    /** Returns the shard count of {@code worker}, with {@code addedCount} more, divided by its part of the set's count. */
    double computeCountRatio(PlannedWorker worker, double addedCount) {
        return (worker.shards.getCount() + addedCount) * totalWeight / ((double) shardCount * worker.getWeight());
    }

    void setView(PlannedWorker worker, WorkerView view) {
        totalWeight += getSharedWeight(view) - getSharedWeight(worker.view);
        if (view.capacity().acceptedShardCount() == worker.getIndexLimit()) {
            WorkerOrder.invalidate(worker);
            worker.setView(view);
        } else {
            order.removeWorker(worker);
            worker.setView(view);
            order.addWorker(worker);
        }
        trackMaximum(worker);
    }

    private void trackMaximum(PlannedWorker worker) {
        if (worker.hasMaximum() && handoffs.equals(LimitedHandoffs.EMPTY)) {
            handoffs = new LimitedHandoffs();
        }
    }

    /** The caller must then call {@link #place}. */
    void recordDecline(PlannedShard shard, long nowMillis) {
        declines = declines.equals(DeclinedShards.EMPTY) ? new DeclinedShards() : declines;
        declines.recordDecline(shard.index, shard.view.assigneeId(), nowMillis);
    }

    void removeWorker(PlannedWorker worker) {
        while (worker.shards.getCount() > 0) {
            assign(shards.get(worker.shards.findFirstIndex()), null);
        }
        for (int index : worker.formerIndexes.toIntArray()) {
            removeFormerWorker(shards.get(index), worker.getId());
        }
        if (linkedWorkers.remove(worker.view.key(), worker)) {
            loads.unlinkWorker(worker);
        }
        order.removeWorker(worker);
        workers.remove(worker.getId());
        totalWeight -= getSharedWeight(worker.view);
    }

    /** Removes the shards of this set from the namespace's loads. */
    void close() {
        linkedWorkers.values().forEach(loads::unlinkWorker);
    }

    /** Replaces the view of {@code shard}. The caller must then call {@link #place}. */
    void setView(PlannedShard shard, ShardView view) {
        PlannedWorker formerTarget = findWorker(shard.getTargetId());
        if (formerTarget != null) {
            formerTarget.targetedIndexes.remove(shard.index);
        }
        PlannedWorker assignee = findWorker(view.assigneeId());
        shard.view = assignee == null ? view : assignee.shareView(view);
        PlannedWorker target = findWorker(shard.getTargetId());
        if (target != null) {
            target.targetedIndexes.add(shard.index);
        }
    }

    /** Assigns {@code shard} to {@code worker}, or to none. */
    void assign(PlannedShard shard, @Nullable PlannedWorker worker) {
        // The entries after that of a returning worker had only borrowed the shard from it.
        int position = worker == null ? -1 : shard.formerWorkerIds.indexOf(worker.getId());
        place(
                shard,
                worker,
                position < 0 ? shard.formerWorkerIds : List.copyOf(shard.formerWorkerIds.subList(0, position)));
    }

    void removeFormerWorker(PlannedShard shard, long workerId) {
        place(
                shard,
                shard.assignee,
                shard.formerWorkerIds.stream().filter(id -> id != workerId).toList());
    }

    /** Sets the intended placement of {@code shard}, and updates every index that depends on it or on its view. */
    void place(PlannedShard shard, @Nullable PlannedWorker assignee, List<Long> formerWorkerIds) {
        PlannedWorker previous = shard.assignee;
        setMoveSource(shard, null);
        if (!formerWorkerIds.equals(shard.formerWorkerIds)) {
            shard.formerWorkerIds.forEach(id -> getWorker(id).formerIndexes.remove(shard.index));
            shard.formerWorkerIds = formerWorkerIds;
            formerWorkerIds.forEach(id -> getWorker(id).formerIndexes.add(shard.index));
        }
        shard.assignee = assignee;
        int tier = ShardTiers.computeTier(shard, declines.isDeclined(shard));
        boolean isUnchanged = previous != null && previous.equals(assignee) && shard.tier == tier;
        if (previous != null && !isUnchanged) {
            previous.total.addShards(-1);
            previous.shards.remove(shard);
            previous.assignedLoad -= shard.load;
        }
        if (assignee != null && !isUnchanged) {
            assignee.total.addShards(1);
            assignee.shards.add(shard, tier);
            assignee.assignedLoad += shard.load;
        }
        handoffs.updateShard(shard, findOwner(shard));
        if (shard.isFixed()) {
            setMoveSource(shard, findWorker(shard.view.request().moveSourceId()));
        }
        boolean isFree = assignee == null && shard.index < shardCount;
        freeIndexes.set(shard.index, isFree && !shard.view.hasFailed());
        failedIndexes.set(shard.index, isFree && shard.view.hasFailed());
        changedIndexes.set(shard.index);
    }

    void setLoad(PlannedShard shard, int load) {
        countMove(shard, -1);
        if (shard.assignee != null) {
            WorkerOrder.invalidate(shard.assignee);
            shard.assignee.assignedLoad += load - shard.load;
        }
        shard.load = load;
        countMove(shard, 1);
    }

    private PlannedWorker getWorker(long id) {
        return requireNonNull(findWorker(id));
    }

    private static void setMoveSource(PlannedShard shard, @Nullable PlannedWorker source) {
        countMove(shard, -1);
        shard.moveSource = source;
        countMove(shard, 1);
    }

    private static void countMove(PlannedShard shard, long sign) {
        if (shard.moveSource != null && shard.assignee != null) {
            WorkerOrder.invalidate(shard.moveSource);
            WorkerOrder.invalidate(shard.assignee);
            shard.moveSource.moveOffset += sign * shard.load;
            shard.assignee.moveOffset -= sign * shard.load;
        }
    }
}
