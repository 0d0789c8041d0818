package io.viewstamp.statemachine.planner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The shards that balancing by load may take from one worker, sorted by load. Valid until a load changes. */
final class MovableShards {
    private static final int INDEX_BITS = 16;

    private final Placement placement;
    private final PlannedWorker worker;

    /** Each is a shard's load, followed by its index. */
    private final LongArrayList keys = new LongArrayList();

    private long totalLoad;

    MovableShards(Placement placement, PlannedWorker worker, Predicate<PlannedShard> isMovable) {
        this.placement = placement;
        this.worker = worker;
        worker.shards.forEachIndex(index -> {
            PlannedShard shard = placement.shards.get(index);
            if (isMovable.test(shard)) {
                keys.add(toKey(shard));
                totalLoad += shard.load;
            }
        });
        Arrays.sort(keys.elements(), 0, keys.size());
    }

    private static long toKey(PlannedShard shard) {
        return (long) shard.load << INDEX_BITS | shard.index;
    }

    private PlannedShard getShard(int position) {
        return placement.shards.get((char) keys.getLong(position));
    }

    /** Returns the number of shards whose load is at most {@code maxLoad}. */
    private int countShardsUpTo(double maxLoad) {
        long endKey = (long) Math.clamp(maxLoad + 1, 0, Integer.MAX_VALUE) << INDEX_BITS;
        int position = Arrays.binarySearch(keys.elements(), 0, keys.size(), endKey);
        return position >= 0 ? position : -position - 1;
    }

    /** Returns the total of the shards whose load is at most {@code maxLoad}, in time linear in the others. */
    long sumLoadsUpTo(double maxLoad) {
        long sum = totalLoad;
        for (int position = countShardsUpTo(maxLoad); position < keys.size(); position++) {
            sum -= keys.getLong(position) >> INDEX_BITS;
        }
        return sum;
    }

    /** Returns the heaviest shard that {@code receiver} accepts, with a load of at most {@code maxLoad}. */
    @Nullable
    PlannedShard findHeaviestUpTo(double maxLoad, PlannedWorker receiver) {
        return findAccepted(countShardsUpTo(maxLoad) - 1, -1, receiver);
    }

    /** Returns the lightest shard that {@code receiver} accepts, with a load above {@code minLoad}. */
    @Nullable
    PlannedShard findLightestAbove(double minLoad, PlannedWorker receiver) {
        return findAccepted(countShardsUpTo(minLoad), 1, receiver);
    }

    private @Nullable PlannedShard findAccepted(int firstPosition, int increment, PlannedWorker receiver) {
        // Moving an idle shard relieves nobody, so it must even out the counts.
        boolean evensCounts =
                placement.computeCountRatio(worker, -0.5) > 1 && placement.computeCountRatio(receiver, 0.5) < 1;
        int minPosition = evensCounts ? 0 : countShardsUpTo(PlannedShard.MIN_LOAD);
        for (int position = increment > 0 ? Math.max(firstPosition, minPosition) : firstPosition;
                position >= minPosition && position < keys.size();
                position += increment) {
            if (receiver.accepts(getShard(position))) {
                return getShard(position);
            }
        }
        return null;
    }

    void addShardIfAbsent(PlannedShard shard) {
        int position = Arrays.binarySearch(keys.elements(), 0, keys.size(), toKey(shard));
        if (position < 0) {
            keys.add(-position - 1, toKey(shard));
            totalLoad += shard.load;
        }
    }

    void removeShard(PlannedShard shard) {
        keys.removeLong(Arrays.binarySearch(keys.elements(), 0, keys.size(), toKey(shard)));
        totalLoad -= shard.load;
    }
}
