package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.shards.Worker.Availability;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedCollection;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the best receiver and the best donor of a shard in logarithmic time. A changed worker leaves the sorted sets,
 * and the next query inserts it again, so many changes of one worker cost one insertion.
 *
 * <p>The cost of a placement is the sum of {@code load² / weight}, as in the Sainte-Laguë method. Ties go to the worker
 * with fewer shards in other sets, and then to the preferred one.
 */
final class WorkerOrder {
    /** The sort keys of a worker, copied so that a comparison reads only two objects. */
    record Rank(
            Availability availability,
            double nextShardCost,
            double lastShardCost,
            int shardCountInOtherSets,
            long preference,
            long workerId) {}

    /** The candidates for the indexes below one limit. */
    private static final class Candidates {
        /** The workers with exactly this index limit that have capacity, and accept moves. */
        final TreeMap<Rank, PlannedWorker> receivers = new TreeMap<>(WorkerOrder::compareReceivers);

        /** The other such workers, which receive only free shards. */
        final TreeMap<Rank, PlannedWorker> restrictedReceivers = new TreeMap<>(WorkerOrder::compareReceivers);

        /** All workers that have a movable shard below this limit. */
        final TreeMap<Rank, PlannedWorker> donors = new TreeMap<>(WorkerOrder::compareDonors);

        int workerCount;
    }

    private final Set<PlannedWorker> workers = new LinkedHashSet<>();
    private final SequencedSet<PlannedWorker> unrankedWorkers = new LinkedHashSet<>();

    /** Has several entries only while members cannot follow a resize. */
    private final TreeMap<Integer, Candidates> candidatesByIndexLimit = new TreeMap<>();

    private static int compareReceivers(Rank first, Rank second) {
        int result = first.availability().compareTo(second.availability());
        result = result != 0 ? result : Double.compare(first.nextShardCost(), second.nextShardCost());
        return result != 0 ? result : breakTie(first, second);
    }

    private static int compareDonors(Rank first, Rank second) {
        int result = Double.compare(second.lastShardCost(), first.lastShardCost());
        return result != 0 ? result : -breakTie(first, second);
    }

    private static int breakTie(Rank first, Rank second) {
        int result = Integer.compare(first.shardCountInOtherSets(), second.shardCountInOtherSets());
        result = result != 0 ? result : Long.compare(first.preference(), second.preference());
        return result != 0 ? result : Long.compare(first.workerId(), second.workerId());
    }

    /** Returns the cost of one more average shard, for a sign of 1, or of the last one, for -1. Equal costs are exact. */
    private static double computeMarginalCost(PlannedWorker worker, int sign) {
        return (2.0 * worker.getLoad() + sign * PlannedShard.MEAN_LOAD) / worker.getWeight();
    }

    /** Returns the sign of the change of the cost if an average shard moves from {@code donor} to {@code receiver}. */
    static int evaluateMove(PlannedWorker donor, PlannedWorker receiver) {
        return Double.compare(computeMarginalCost(receiver, 1), computeMarginalCost(donor, -1));
    }

    /** Returns the workers in the order in which they were added. */
    Collection<PlannedWorker> getWorkers() {
        return workers;
    }

    void addWorker(PlannedWorker worker) {
        if (!candidatesByIndexLimit.containsKey(worker.getIndexLimit())) {
            workers.forEach(WorkerOrder::invalidate);
            candidatesByIndexLimit.put(worker.getIndexLimit(), new Candidates());
        }
        getCandidates(worker).workerCount++;
        workers.add(worker);
        unrankedWorkers.add(worker);
    }

    void removeWorker(PlannedWorker worker) {
        invalidate(worker);
        workers.remove(worker);
        unrankedWorkers.remove(worker);
        if (--getCandidates(worker).workerCount == 0) {
            candidatesByIndexLimit.remove(worker.getIndexLimit());
        }
    }

    static void invalidate(PlannedWorker worker) {
        Rank rank = worker.rank;
        if (rank != null) {
            WorkerOrder order = worker.order;
            order.getReceivers(worker).remove(rank);
            order.candidatesByIndexLimit.values().forEach(candidates -> candidates.donors.remove(rank));
            worker.rank = null;
            order.unrankedWorkers.add(worker);
        }
    }

    private Candidates getCandidates(PlannedWorker worker) {
        return requireNonNull(candidatesByIndexLimit.get(worker.getIndexLimit()));
    }

    private NavigableMap<Rank, PlannedWorker> getReceivers(PlannedWorker worker) {
        return worker.acceptsMoves() ? getCandidates(worker).receivers : getCandidates(worker).restrictedReceivers;
    }

    /** Ranks up to {@code maxCount} changed workers ahead of a query. Returns true if none remains. */
    boolean tryUpdateRanks(int maxCount) {
        for (int count = 0; count < maxCount && !unrankedWorkers.isEmpty(); count++) {
            rankWorker(unrankedWorkers.removeFirst());
        }
        return unrankedWorkers.isEmpty();
    }

    private void updateRanks() {
        tryUpdateRanks(Integer.MAX_VALUE);
    }

    private void rankWorker(PlannedWorker worker) {
        Rank rank = new Rank(
                worker.view.availability(),
                computeMarginalCost(worker, 1),
                computeMarginalCost(worker, -1),
                worker.getLoadInOtherSets(),
                worker.view.preference(),
                worker.getId());
        worker.rank = rank;
        worker.total.addRankedWorker(worker);
        if (worker.isAtLeast(Availability.BACKING_OFF) && worker.hasCapacity()) {
            getReceivers(worker).put(rank, worker);
        }
        candidatesByIndexLimit.forEach((indexLimit, candidates) -> {
            if (worker.isAtLeast(Availability.STUCK) && worker.shards.findMovableIndex(indexLimit) != ShardTiers.NONE) {
                candidates.donors.put(rank, worker);
            }
        });
    }

    NavigableSet<Integer> getIndexLimits() {
        return candidatesByIndexLimit.navigableKeySet();
    }

    /** Returns the best worker that has capacity, and accepts {@code index} and moves. */
    @Nullable
    PlannedWorker findMoveReceiver(int index) {
        updateRanks();
        return findBestReceiver(index, false);
    }

    /** Returns the best worker that has capacity, accepts {@code index} and has at least {@code minAvailability}. */
    @Nullable
    PlannedWorker findReceiver(int index, Availability minAvailability) {
        updateRanks();
        PlannedWorker best = findBestReceiver(index, true);
        return best != null && best.isAtLeast(minAvailability) ? best : null;
    }

    /** Returns the best available worker other than {@code excluded} that has capacity and accepts {@code index}. */
    @Nullable
    PlannedWorker findOtherReceiver(int index, List<PlannedWorker> excluded) {
        updateRanks();
        // The next query ranks them again.
        excluded.forEach(WorkerOrder::invalidate);
        PlannedWorker best = findBestReceiver(index, true);
        return best != null && best.isAtLeast(Availability.AVAILABLE) ? best : null;
    }

    private @Nullable PlannedWorker findBestReceiver(int index, boolean includesRestricted) {
        PlannedWorker best = null;
        for (Candidates candidates :
                candidatesByIndexLimit.tailMap(index, false).values()) {
            best = selectBetter(best, candidates.receivers);
            best = includesRestricted ? selectBetter(best, candidates.restrictedReceivers) : best;
        }
        return best;
    }

    private static @Nullable PlannedWorker selectBetter(
            @Nullable PlannedWorker best, NavigableMap<Rank, PlannedWorker> receivers) {
        return !receivers.isEmpty() && (best == null || compareReceivers(receivers.firstKey(), getRank(best)) < 0)
                ? receivers.firstEntry().getValue()
                : best;
    }

    private static Rank getRank(PlannedWorker worker) {
        return requireNonNull(worker.rank);
    }

    /** Returns the best {@code maxCount} workers other than {@code donor} that have capacity and accept moves. */
    List<PlannedWorker> listMoveReceivers(PlannedWorker donor, int maxCount) {
        updateRanks();
        List<PlannedWorker> best = new ArrayList<>();
        for (Candidates candidates : candidatesByIndexLimit.values()) {
            candidates.receivers.values().stream()
                    .filter(worker -> !worker.equals(donor))
                    .limit(maxCount)
                    .forEach(best::add);
        }
        best.sort(Comparator.comparing(WorkerOrder::getRank, WorkerOrder::compareReceivers));
        return best.subList(0, Math.min(maxCount, best.size()));
    }

    /** Returns the workers with a movable shard that {@code receiver} accepts, the most loaded first. */
    SequencedCollection<PlannedWorker> getDonors(PlannedWorker receiver) {
        updateRanks();
        return getCandidates(receiver).donors.sequencedValues();
    }
}
