package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.shards.Worker.Availability;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the best receiver and the best donor of a shard in logarithmic time. A changed worker leaves the sorted sets,
 * and the next query inserts it again, so many changes of one worker cost one insertion.
 *
 * <p>The cost of a placement is the sum of {@code load² / weight}, as in the Sainte-Laguë method. Ties go to the worker
 * with fewer shards in other sets, and then to the preferred one.
 */
final class WorkerOrder {
    private static final Comparator<PlannedWorker> TIE_ORDER =
            Comparator.comparingInt(PlannedWorker::getLoadInOtherSets).thenComparing(PlannedWorker.BY_PREFERENCE);
    private static final Comparator<PlannedWorker> RECEIVER_ORDER = Comparator.<PlannedWorker, Availability>comparing(
                    worker -> worker.view.availability())
            .thenComparing((first, second) -> compareMarginalCosts(first, 1, second, 1))
            .thenComparing(TIE_ORDER);
    private static final Comparator<PlannedWorker> BY_LAST_SHARD_COST =
            (first, second) -> compareMarginalCosts(first, -1, second, -1);
    private static final Comparator<PlannedWorker> DONOR_ORDER =
            BY_LAST_SHARD_COST.thenComparing(TIE_ORDER).reversed();

    /** The candidates for the indexes below one limit. */
    private static final class Candidates {
        /** The workers with exactly this index limit that have capacity, and accept moves. */
        final TreeSet<PlannedWorker> receivers = new TreeSet<>(RECEIVER_ORDER);

        /** The other such workers, which receive only free shards. */
        final TreeSet<PlannedWorker> restrictedReceivers = new TreeSet<>(RECEIVER_ORDER);

        /** All workers that have a movable shard below this limit. */
        final TreeSet<PlannedWorker> donors = new TreeSet<>(DONOR_ORDER);

        int workerCount;
    }

    private final Set<PlannedWorker> workers = new LinkedHashSet<>();
    private Set<PlannedWorker> unrankedWorkers = new LinkedHashSet<>();

    /** Has several entries only while members cannot follow a resize. */
    private final TreeMap<Integer, Candidates> candidatesByIndexLimit = new TreeMap<>();

    /** Compares the costs of the next shard, for an offset of 1, or of the last one, for -1. */
    private static int compareMarginalCosts(
            PlannedWorker first, int firstOffset, PlannedWorker second, int secondOffset) {
        return Long.compare(
                (2L * first.getLoad() + firstOffset) * second.view.capacity().weight(),
                (2L * second.getLoad() + secondOffset) * first.view.capacity().weight());
    }

    /** Returns the sign of the change of the cost if one shard moves from {@code donor} to {@code receiver}. */
    static int evaluateMove(PlannedWorker donor, PlannedWorker receiver) {
        return compareMarginalCosts(receiver, 1, donor, -1);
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
        if (worker.isRanked) {
            worker.total.invalidateRanks();
        }
    }

    /** Only for {@link NamespaceLoads.Total}, which lists the ranked workers. */
    void unrank(PlannedWorker worker) {
        getReceivers(worker).remove(worker);
        candidatesByIndexLimit.values().forEach(candidates -> candidates.donors.remove(worker));
        worker.isRanked = false;
        unrankedWorkers.add(worker);
    }

    private Candidates getCandidates(PlannedWorker worker) {
        return requireNonNull(candidatesByIndexLimit.get(worker.getIndexLimit()));
    }

    private NavigableSet<PlannedWorker> getReceivers(PlannedWorker worker) {
        return worker.acceptsMoves() ? getCandidates(worker).receivers : getCandidates(worker).restrictedReceivers;
    }

    private void updateRanks() {
        if (!unrankedWorkers.isEmpty()) {
            unrankedWorkers.forEach(this::rankWorker);
            // Clearing a hash set takes time proportional to the largest size that it ever had.
            unrankedWorkers = new LinkedHashSet<>();
        }
    }

    private void rankWorker(PlannedWorker worker) {
        worker.isRanked = true;
        worker.total.addRankedWorker(worker);
        if (worker.isAtLeast(Availability.BACKING_OFF) && worker.hasCapacity()) {
            getReceivers(worker).add(worker);
        }
        candidatesByIndexLimit.forEach((indexLimit, candidates) -> {
            if (worker.isAtLeast(Availability.STUCK) && worker.shards.findMovableIndex(indexLimit) != ShardTiers.NONE) {
                candidates.donors.add(worker);
            }
        });
    }

    NavigableSet<Integer> getIndexLimits() {
        return candidatesByIndexLimit.navigableKeySet();
    }

    /** Returns the best worker that has capacity, and accepts {@code index} and moves. */
    @Nullable
    PlannedWorker findMoveReceiver(int index) {
        return findBestReceiver(index, false);
    }

    /** Returns the best worker that has capacity, accepts {@code index} and has at least {@code minAvailability}. */
    @Nullable
    PlannedWorker findReceiver(int index, Availability minAvailability) {
        PlannedWorker best = findBestReceiver(index, true);
        return best != null && best.isAtLeast(minAvailability) ? best : null;
    }

    private @Nullable PlannedWorker findBestReceiver(int index, boolean includesRestricted) {
        updateRanks();
        PlannedWorker best = null;
        for (Candidates candidates :
                candidatesByIndexLimit.tailMap(index, false).values()) {
            best = selectBetter(best, candidates.receivers);
            best = includesRestricted ? selectBetter(best, candidates.restrictedReceivers) : best;
        }
        return best;
    }

    private static @Nullable PlannedWorker selectBetter(
            @Nullable PlannedWorker best, NavigableSet<PlannedWorker> receivers) {
        return !receivers.isEmpty() && (best == null || RECEIVER_ORDER.compare(receivers.first(), best) < 0)
                ? receivers.first()
                : best;
    }

    /** Returns the workers with a movable shard that {@code receiver} accepts, the most loaded first. */
    NavigableSet<PlannedWorker> getDonors(PlannedWorker receiver) {
        updateRanks();
        return getCandidates(receiver).donors;
    }
}
