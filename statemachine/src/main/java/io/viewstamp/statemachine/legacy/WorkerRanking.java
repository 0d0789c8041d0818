package io.viewstamp.statemachine.legacy;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.shards.Shard;
import io.viewstamp.statemachine.shards.Worker;
import io.viewstamp.statemachine.work.ReplayCost;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the worker that should receive a shard, and the one that should give one up, in logarithmic time.
 *
 * <p>The spread is even when the sum of {@code load² / weight} is least. A worker's next shard adds {@code (2 × load +
 * 1) / weight} to that sum, and its last one has added {@code (2 × load - 1) / weight}. This is the Sainte-Laguë
 * method, under which a join never moves a shard between two other workers.
 */
final class WorkerRanking {
    /** How many equally loaded workers are compared by their load in the namespace's other sets. */
    private static final int MAX_COMPARED_TIES = 32;

    private static final Comparator<Worker> BY_RECEIVER_COST = Comparator.<Worker, Worker.Availability>comparing(
                    worker -> worker.availability)
            .thenComparing((first, second) -> compareCosts(first, 1, second, 1));
    private static final Comparator<Worker> BY_DONOR_GAIN = (first, second) -> compareCosts(second, -1, first, -1);
    private static final Comparator<Worker> RECEIVER_ORDER = BY_RECEIVER_COST.thenComparing(Worker.BY_PREFERENCE);
    private static final Comparator<Worker> DONOR_ORDER = BY_DONOR_GAIN.thenComparing(Worker.BY_PREFERENCE.reversed());

    /** The rankings for one accepted shard count. */
    private static final class IndexRange {
        /** The workers with this accepted count that have capacity. */
        final TreeSet<Worker> receivers = new TreeSet<>(RECEIVER_ORDER);

        /** The workers, with any accepted count, that have a movable shard in this range. */
        final TreeSet<Worker> donors = new TreeSet<>(DONOR_ORDER);

        int workerCount;
    }

    private final Map<Worker, AssignedShards> workers = new LinkedHashMap<>();

    /** By accepted shard count. Only members that cannot follow a resize need more than one entry. */
    private final TreeMap<Integer, IndexRange> ranges = new TreeMap<>();

    private final ReplayCost replayCost;

    private final WorkerLoads loads;

    WorkerRanking(ReplayCost replayCost, WorkerLoads loads) {
        this.replayCost = replayCost;
        this.loads = loads;
    }

    AssignedShards getShards(Worker worker) {
        return requireNonNull(workers.get(worker));
    }

    private static int compareCosts(Worker first, int firstOffset, Worker second, int secondOffset) {
        return Long.compare(
                (2L * first.getLoad() + firstOffset) * second.capacity.weight(),
                (2L * second.getLoad() + secondOffset) * first.capacity.weight());
    }

    /** Returns a negative number if the move makes the spread more even, and 0 if it makes no difference. */
    static int evaluateMove(Worker donor, Worker receiver) {
        return compareCosts(receiver, 1, donor, -1);
    }

    void addWorker(Worker worker) {
        workers.put(worker, new AssignedShards());
        retainRange(worker.capacity);
        addToRanges(worker);
    }

    void removeWorker(Worker worker) {
        removeFromRanges(worker);
        workers.remove(worker);
        releaseRange(worker.capacity);
    }

    void setCapacity(Worker worker, Worker.Capacity capacity) {
        retainRange(capacity);
        removeFromRanges(worker);
        releaseRange(worker.capacity);
        worker.capacity = capacity;
        addToRanges(worker);
    }

    private void retainRange(Worker.Capacity capacity) {
        IndexRange range = ranges.computeIfAbsent(capacity.acceptedShardCount(), _ -> new IndexRange());
        if (range.workerCount++ == 0) {
            replayCost.chargeScan(workers.size());
            workers.keySet().forEach(worker -> rankInRange(worker, capacity.acceptedShardCount(), range));
        }
    }

    private void releaseRange(Worker.Capacity capacity) {
        if (--getRange(capacity.acceptedShardCount()).workerCount == 0) {
            ranges.remove(capacity.acceptedShardCount());
        }
    }

    private IndexRange getRange(int acceptedShardCount) {
        return requireNonNull(ranges.get(acceptedShardCount));
    }

    /** Applies a change to the worker's shards or availability. */
    void updateWorker(Worker worker, Runnable change) {
        removeFromRanges(worker);
        change.run();
        addToRanges(worker);
    }

    private void removeFromRanges(Worker worker) {
        for (IndexRange range : ranges.values()) {
            range.receivers.remove(worker);
            range.donors.remove(worker);
        }
    }

    private void addToRanges(Worker worker) {
        replayCost.chargeScan(ranges.size());
        ranges.forEach((acceptedShardCount, range) -> rankInRange(worker, acceptedShardCount, range));
    }

    private void rankInRange(Worker worker, int acceptedShardCount, IndexRange range) {
        if (worker.availability.isAtLeast(Worker.Availability.BACKING_OFF)
                && worker.hasCapacity()
                && worker.capacity.acceptedShardCount() == acceptedShardCount) {
            range.receivers.add(worker);
        }
        if (worker.availability.isAtLeast(Worker.Availability.STUCK)
                && getShards(worker).findMovableIndex(acceptedShardCount) != AssignedShards.NONE) {
            range.donors.add(worker);
        }
    }

    /** Returns the distinct accepted shard counts of the workers. */
    NavigableSet<Integer> getAcceptedShardCounts() {
        return ranges.navigableKeySet();
    }

    /** Returns the best worker that has capacity, accepts {@code index} and is at least that available. */
    @Nullable
    Worker findReceiver(int index, Worker.Availability minAvailability) {
        Worker best = null;
        for (IndexRange range : ranges.tailMap(index, false).values()) {
            replayCost.chargeScan(1);
            Worker candidate = breakTie(range.receivers, BY_RECEIVER_COST, loads::getLoadInOtherSets);
            if (candidate != null && (best == null || RECEIVER_ORDER.compare(candidate, best) < 0)) {
                best = candidate;
            }
        }
        return best != null && best.availability.isAtLeast(minAvailability) ? best : null;
    }

    /** Returns the most loaded worker with a movable shard that {@code receiver} accepts. */
    @Nullable
    Worker findDonor(Worker receiver) {
        return breakTie(
                getRange(receiver.capacity.acceptedShardCount()).donors,
                BY_DONOR_GAIN,
                worker -> -loads.getLoadInOtherSets(worker));
    }

    /** Returns an available worker that has capacity, and accepts the most indexes. */
    @Nullable
    Worker findLeastRestrictedReceiver() {
        for (int indexLimit : ranges.descendingKeySet()) {
            Worker receiver = findReceiver(indexLimit - 1, Worker.Availability.AVAILABLE);
            if (receiver != null) {
                return receiver;
            }
        }
        return null;
    }

    /**
     * Returns an available worker that has a movable shard for {@code receiver}, and accepts more indexes than it: that of {@code shard} if
     * possible, and otherwise the most.
     */
    @Nullable
    Worker findLessRestrictedDonor(Worker receiver, Shard shard) {
        if (ranges.higherKey(shard.index) == null) {
            return null;
        }
        Worker best = receiver;
        for (Worker donor : getRange(receiver.capacity.acceptedShardCount()).donors) {
            replayCost.chargeScan(1);
            if (donor.availability == Worker.Availability.AVAILABLE
                    && donor.capacity.acceptedShardCount() > best.capacity.acceptedShardCount()) {
                best = donor;
                if (donor.accepts(shard)) {
                    break;
                }
            }
        }
        return best.equals(receiver) ? null : best;
    }

    private @Nullable Worker breakTie(
            NavigableSet<Worker> ranked, Comparator<Worker> order, ToIntFunction<Worker> penalty) {
        Worker best = ranked.isEmpty() ? null : ranked.first();
        if (best == null || loads.getTotal(best).workerCount == 1) {
            return best;
        }
        int comparedCount = 0;
        for (Worker worker : ranked) {
            if (++comparedCount > MAX_COMPARED_TIES || order.compare(worker, best) != 0) {
                break;
            }
            if (penalty.applyAsInt(worker) < penalty.applyAsInt(best)) {
                best = worker;
            }
        }
        return best;
    }
}
