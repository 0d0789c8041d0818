package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.shards.ManagedShardSet;
import io.viewstamp.statemachine.shards.ShardSetViews;
import io.viewstamp.statemachine.shards.ShardSetViews.WorkerView;
import java.util.BitSet;
import java.util.TreeSet;

/** Collects the changes of one replicated set, and passes their views to its planner. */
final class SetFollower {
    final ManagedShardSet shardSet;
    final SetPlanner planner;
    final TreeSet<Long> changedWorkerIds = new TreeSet<>();
    final BitSet changedIndexes = new BitSet();

    SetFollower(ManagedShardSet shardSet, NamespaceLoads loads) {
        this.shardSet = shardSet;
        this.planner = new SetPlanner(loads);
    }

    /** Starts on a set that is older than the planner: passes its workers, and marks all its shards as changed. */
    void restoreSet(long nowMillis) {
        planner.updateSet(ShardSetViews.readSet(shardSet));
        planner.deferBalancing(nowMillis);
        for (long id : ShardSetViews.listWorkerIds(shardSet)) {
            planner.restoreWorker(requireNonNull(ShardSetViews.readWorker(shardSet, id)), nowMillis);
        }
        changedIndexes.set(0, shardSet.elections.size());
    }

    /** Passes the changed workers and up to {@code maxShardCount} changed shards, and returns the number of those shards. */
    int passChanges(long nowMillis, int maxShardCount) {
        planner.updateSet(ShardSetViews.readSet(shardSet));
        for (long id : changedWorkerIds) {
            WorkerView view = ShardSetViews.readWorker(shardSet, id);
            if (view == null) {
                planner.removeWorker(id);
            } else {
                planner.updateWorker(view, nowMillis);
            }
        }
        changedWorkerIds.clear();
        int passedCount = 0;
        for (int index = changedIndexes.nextSetBit(0);
                index >= 0 && passedCount < maxShardCount;
                index = changedIndexes.nextSetBit(index + 1)) {
            changedIndexes.clear(index);
            if (index < shardSet.elections.size()) {
                planner.updateShard(index, ShardSetViews.readShard(shardSet, index), nowMillis);
                passedCount++;
            }
        }
        return passedCount;
    }
}
