package io.viewstamp.statemachine.planner;

import io.viewstamp.statemachine.shards.Worker.Availability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparators;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import java.util.BitSet;
import java.util.List;

/**
 * The share of the load that each present worker should have, at one moment. A worker that cannot get down to its share
 * because of one shard or of pins, or up to it because it receives nothing, is left out of the mean of the others.
 */
final class LoadShares {
    private static final int MAX_ITERATIONS = 16;

    /** The workers that own shards or may receive some. */
    final List<PlannedWorker> workers;

    /** The shards whose load alone exceeds the share of their worker. */
    final BitSet oversizedIndexes = new BitSet();

    private double loadPerWeight;
    private double maxRatio;

    /** The load besides the pinned shards on the workers whose pinned shards exceed their share. */
    private long excludedMovableLoad;

    /** Takes time linear in the shards and workers of {@code placement}. */
    LoadShares(Placement placement) {
        workers = placement.order.getWorkers().stream()
                .filter(worker -> worker.isAtLeast(Availability.STUCK))
                .toList();
        for (PlannedWorker worker : workers) {
            worker.heaviestShardLoad = 0;
            worker.fixedLoad = 0;
        }
        for (PlannedShard shard : placement.shards) {
            PlannedWorker worker = shard.assignee;
            if (worker != null && shard.moveSource == null) {
                worker.heaviestShardLoad = Math.max(worker.heaviestShardLoad, shard.load);
                worker.fixedLoad += shard.isFixed() ? shard.load : 0;
            }
        }
        excludeOversizedShards(placement, excludeRestrictedWorkers());
        for (PlannedWorker worker : workers) {
            if (!hasOversizedShard(worker)) {
                maxRatio = Math.max(maxRatio, getRatio(worker));
                continue;
            }
            worker.shards.forEachIndex(
                    index -> oversizedIndexes.set(index, placement.shards.get(index).load > getShare(worker)));
        }
    }

    /** Sets the mean without the workers that pins keep above it or limits below it, and returns the other workers. */
    private List<PlannedWorker> excludeRestrictedWorkers() {
        List<PlannedWorker> included = workers;
        for (int iteration = 0; iteration < MAX_ITERATIONS; iteration++) {
            loadPerWeight = divideLoad(sumMovableLoad(included), sumWeights(included));
            List<PlannedWorker> remaining =
                    included.stream().filter(this::canReachShare).toList();
            if (remaining.size() == included.size() || remaining.isEmpty()) {
                break;
            }
            for (PlannedWorker worker : included) {
                excludedMovableLoad += worker.fixedLoad > getShare(worker) ? worker.getLoad() - worker.fixedLoad : 0;
            }
            included = remaining;
        }
        return included;
    }

    private boolean canReachShare(PlannedWorker worker) {
        boolean mayGrow = worker.acceptsMoves() && worker.hasCapacity();
        return worker.fixedLoad <= getShare(worker) && (mayGrow || worker.getLoad() >= getShare(worker));
    }

    /** Leaves out each shard that exceeds the share of the largest remaining worker, with that worker, wherever it is now. */
    private void excludeOversizedShards(Placement placement, List<PlannedWorker> included) {
        long remainingLoad = sumMovableLoad(included);
        long remainingWeight = sumWeights(included);
        loadPerWeight = divideLoad(remainingLoad, remainingWeight);
        if (included.stream().noneMatch(this::hasOversizedShard)) {
            return;
        }
        IntArrayList shardLoads = new IntArrayList();
        included.forEach(
                worker -> worker.shards.forEachIndex(index -> shardLoads.add(placement.shards.get(index).load)));
        IntPriorityQueue loads = new IntHeapPriorityQueue(shardLoads, IntComparators.OPPOSITE_COMPARATOR);
        IntPriorityQueue weights = new IntHeapPriorityQueue(
                included.stream().mapToInt(PlannedWorker::getWeight).toArray(), IntComparators.OPPOSITE_COMPARATOR);
        while (weights.size() > 1 && !loads.isEmpty() && loads.firstInt() > loadPerWeight * weights.firstInt()) {
            remainingLoad -= loads.dequeueInt();
            remainingWeight -= weights.dequeueInt();
            loadPerWeight = divideLoad(remainingLoad, remainingWeight);
        }
    }

    /** Returns the load of {@code included}, plus what the other workers can give to them. */
    private long sumMovableLoad(List<PlannedWorker> included) {
        return included.stream().mapToLong(PlannedWorker::getLoad).sum() + excludedMovableLoad;
    }

    private static long sumWeights(List<PlannedWorker> included) {
        return included.stream().mapToLong(PlannedWorker::getWeight).sum();
    }

    /** The result is positive, so that every ratio is finite. */
    private static double divideLoad(long load, long weight) {
        return (double) Math.max(load, 1) / Math.max(weight, 1);
    }

    double getShare(PlannedWorker worker) {
        return loadPerWeight * worker.getWeight();
    }

    /** Returns the present load of {@code worker} divided by its share. */
    double getRatio(PlannedWorker worker) {
        return worker.getLoad() / getShare(worker);
    }

    boolean hasOversizedShard(PlannedWorker worker) {
        return worker.heaviestShardLoad > getShare(worker);
    }

    /** Returns the highest ratio at the time of construction, among the workers without an oversized shard. */
    double getMaxRatio() {
        return maxRatio;
    }
}
