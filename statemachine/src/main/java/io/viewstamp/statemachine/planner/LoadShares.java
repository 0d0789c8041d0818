package io.viewstamp.statemachine.planner;

import io.viewstamp.statemachine.shards.Worker.Availability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparators;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The share of the load that each present worker should have, at one moment. A worker that cannot get down to its share
 * because of one shard or of pins, or up to it because it receives nothing, is left out of the mean of the others.
 *
 * <p>The passes over all workers and shards read only those two objects, because cache misses dominate their time.
 */
final class LoadShares {
    private static final int MAX_ITERATIONS = 16;

    /** The workers that own shards or may receive some. */
    final List<PlannedWorker> workers = new ArrayList<>();

    /** The shards whose load alone exceeds the share of their worker. */
    final BitSet oversizedIndexes = new BitSet();

    /** Of the workers and shards that count in the mean. */
    private long includedLoad;

    private long includedWeight;
    private double loadPerWeight;
    private double maxRatio;

    /** Takes time linear in the shards and workers of {@code placement}. */
    LoadShares(Placement placement) {
        List<PlannedWorker> restrictedWorkers = new ArrayList<>();
        for (PlannedWorker worker : placement.order.getWorkers()) {
            worker.heaviestShardLoad = 0;
            worker.fixedLoad = 0;
            worker.countsInMean = worker.isAtLeast(Availability.STUCK);
            if (worker.countsInMean) {
                workers.add(worker);
                includedLoad += worker.getLoad();
                includedWeight += worker.getWeight();
                if (!mayGrow(worker) || !worker.targetedIndexes.isEmpty()) {
                    restrictedWorkers.add(worker);
                }
            }
        }
        for (PlannedShard shard : placement.shards) {
            PlannedWorker worker = shard.assignee;
            if (worker != null && shard.moveSource == null) {
                worker.heaviestShardLoad = Math.max(worker.heaviestShardLoad, shard.load);
                worker.fixedLoad += ShardTiers.isFixedTier(shard.tier) ? shard.load : 0;
            }
        }
        updateMean();
        excludeRestrictedWorkers(restrictedWorkers);
        if (workers.stream().anyMatch(this::hasOversizedShard)) {
            excludeOversizedShards(placement);
        }
        for (PlannedWorker worker : workers) {
            if (hasOversizedShard(worker)) {
                worker.shards.forEachIndex(
                        index -> oversizedIndexes.set(index, placement.shards.get(index).load > getShare(worker)));
            } else {
                maxRatio = Math.max(maxRatio, getRatio(worker));
            }
        }
    }

    private static boolean mayGrow(PlannedWorker worker) {
        return worker.acceptsMoves() && worker.isBelowMaximum();
    }

    /** Leaves out the workers that pins keep above their share, or limits below it. Each exclusion changes the shares. */
    private void excludeRestrictedWorkers(List<PlannedWorker> restrictedWorkers) {
        long formerWeight = -1;
        for (int iteration = 0; iteration < MAX_ITERATIONS && includedWeight != formerWeight; iteration++) {
            formerWeight = includedWeight;
            for (PlannedWorker worker : restrictedWorkers) {
                if (!worker.countsInMean || worker.getWeight() == includedWeight) {
                    continue;
                }
                if (worker.fixedLoad > getShare(worker)) {
                    excludeWorker(worker, worker.fixedLoad);
                } else if (worker.getLoad() < getShare(worker) && !mayGrow(worker)) {
                    excludeWorker(worker, worker.getLoad());
                }
            }
            updateMean();
        }
    }

    private void excludeWorker(PlannedWorker worker, long keptLoad) {
        worker.countsInMean = false;
        includedLoad -= keptLoad;
        includedWeight -= worker.getWeight();
    }

    /** Leaves out each shard that exceeds the share of the largest remaining worker, with that worker, wherever it is now. */
    private void excludeOversizedShards(Placement placement) {
        IntArrayList shardLoads = new IntArrayList(placement.shards.size());
        for (PlannedShard shard : placement.shards) {
            if (shard.assignee != null && shard.assignee.countsInMean) {
                shardLoads.add(shard.load);
            }
        }
        int[] workerWeights = workers.stream()
                .filter(worker -> worker.countsInMean)
                .mapToInt(PlannedWorker::getWeight)
                .toArray();
        IntPriorityQueue loads = new IntHeapPriorityQueue(shardLoads, IntComparators.OPPOSITE_COMPARATOR);
        IntPriorityQueue weights = new IntHeapPriorityQueue(workerWeights, IntComparators.OPPOSITE_COMPARATOR);
        while (weights.size() > 1 && !loads.isEmpty() && loads.firstInt() > loadPerWeight * weights.firstInt()) {
            includedLoad -= loads.dequeueInt();
            includedWeight -= weights.dequeueInt();
            updateMean();
        }
    }

    /** The mean is positive, so that every ratio is finite. */
    private void updateMean() {
        loadPerWeight = (double) Math.max(includedLoad, 1) / Math.max(includedWeight, 1);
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
