package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.ShardLoadReport;
import io.viewstamp.protocol.ShardStatistics;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.shards.ManagedShardSet;
import io.viewstamp.statemachine.shards.Shard;
import io.viewstamp.statemachine.shards.ShardSetViews;
import io.viewstamp.statemachine.shards.ShardSetViews.WorkerView;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.util.BitSet;
import java.util.TreeSet;

/** Collects the changes of one replicated set, and passes their views to its planner. */
final class SetFollower {
    private static final int COST_PER_WORKER = 4;

    final ManagedShardSet shardSet;
    final SetPlanner planner;
    final TreeSet<Long> changedWorkerIds = new TreeSet<>();
    final BitSet changedIndexes = new BitSet();

    final UnservedTimes unservedTimes = new UnservedTimes();
    private final UnservedTimeWriter timeWriter;

    /** The value of {@code has_loads} in the latest plan for the set. */
    boolean hasLoggedLoads;

    /** The workers that had joined before the planner started, and that it has not seen yet. */
    private LongIterator unrestoredIds = LongIterators.EMPTY_ITERATOR;

    private int passedShardCount;

    SetFollower(ManagedShardSet shardSet, NamespaceLoads loads, UnservedTimeWriter timeWriter) {
        this.timeWriter = timeWriter;
        this.shardSet = shardSet;
        this.planner = new SetPlanner(loads);
    }

    /** Starts on a set that is older than the planner. {@link #passChanges} then passes all its workers and shards. */
    void restoreSet(long nowMillis) {
        planner.deferBalancing(nowMillis, shardSet.getShardCount());
        unrestoredIds = LongIterators.wrap(ShardSetViews.listWorkerIds(shardSet));
        changedIndexes.set(0, shardSet.elections.size());
        hasLoggedLoads = ShardSetViews.hasLoads(shardSet);
        if (hasLoggedLoads) {
            planner.loads.reports.enableLoads(nowMillis);
        }
    }

    boolean hasChanges() {
        return hasChangedWorkers() || !changedIndexes.isEmpty();
    }

    private boolean hasChangedWorkers() {
        return unrestoredIds.hasNext() || !changedWorkerIds.isEmpty();
    }

    /** Passes changes at a cost of about {@code maxCost}, in which a shard costs 1, and returns their cost. */
    int passChanges(long nowMillis, int maxCost) {
        planner.updateSet(ShardSetViews.readSet(shardSet));
        if (shardSet.getShardCount() < passedShardCount) {
            unservedTimes.removeShardsFrom(shardSet.getShardCount(), nowMillis);
        }
        passedShardCount = shardSet.getShardCount();
        int cost = 0;
        for (; cost < maxCost && hasChangedWorkers(); cost += COST_PER_WORKER) {
            passNextWorker(nowMillis);
        }
        cost += passShards(nowMillis, maxCost - cost);
        timeWriter.updateSet(this, nowMillis);
        return cost;
    }

    private void passNextWorker(long nowMillis) {
        boolean isRestored = unrestoredIds.hasNext();
        long id = isRestored ? unrestoredIds.nextLong() : changedWorkerIds.removeFirst();
        WorkerView view = ShardSetViews.readWorker(shardSet, id);
        if (view == null) {
            planner.removeWorker(id);
        } else if (isRestored) {
            planner.restoreWorker(view, nowMillis);
        } else {
            planner.updateWorker(view, nowMillis);
        }
    }

    /** The views of shards name workers, so this needs the planner to know them all unless {@code maxShardCount} is 0. */
    private int passShards(long nowMillis, int maxShardCount) {
        int passedCount = 0;
        for (int index = changedIndexes.nextSetBit(0);
                index >= 0 && passedCount < maxShardCount;
                index = changedIndexes.nextSetBit(index + 1)) {
            changedIndexes.clear(index);
            if (index < shardSet.elections.size()) {
                planner.updateShard(index, ShardSetViews.readShard(shardSet, index), nowMillis);
                updateUnservedTime(index, nowMillis);
                passedCount++;
            }
        }
        return passedCount;
    }

    private void updateUnservedTime(int index, long nowMillis) {
        long loggedStartMillis = shardSet.getUnservedSinceMillis(index);
        if (!shardSet.isUnserved(index)) {
            unservedTimes.markServed(index, nowMillis);
        } else if (loggedStartMillis == Shard.NO_TIME) {
            unservedTimes.markUnserved(index, nowMillis);
        } else {
            unservedTimes.restoreUnserved(index, timeWriter.toLocalMillis(loggedStartMillis), nowMillis);
        }
    }

    /** Passes the loads of the shards that {@code session} owns. Requires a valid {@code report}. */
    void passLoads(Session session, ShardLoadReport report, long nowMillis) {
        for (int position = 0; position < report.getShardsCount(); position++) {
            int index = report.getShards(position);
            if (index < shardSet.getShardCount() && session.equals(shardSet.elections.get(index).leader)) {
                planner.loads.recordLoad(index, report.getLoads(position), shardSet.getShardCount(), nowMillis);
            }
        }
    }

    /** Adds this set to the totals in {@code statistics}. */
    void addStatistics(ShardStatistics.Builder statistics, long nowMillis) {
        planner.loads.addStatistics(statistics);
        unservedTimes.addStatistics(statistics, nowMillis);
    }
}
