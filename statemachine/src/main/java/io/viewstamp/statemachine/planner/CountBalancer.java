package io.viewstamp.statemachine.planner;

import io.viewstamp.statemachine.shards.Worker.Availability;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Places free shards, and evens out the shard counts per weight. Each move takes logarithmic time. */
final class CountBalancer {
    /** The multiples of this number, modulo 1, are spread evenly from the first ones on. */
    private static final double INVERSE_GOLDEN_RATIO = 0.618_033_988_749_895;

    /** Among fewer workers, the moves of one interval share their messages anyway. */
    private static final int WORKERS_PER_BATCHED_MOVE = 64;

    private static final int MAX_BATCHED_MOVES = 16;

    private final Placement placement;
    private final WorkerOrder order;

    CountBalancer(Placement placement) {
        this.placement = placement;
        this.order = placement.order;
    }

    /** Gives up to {@code maxCount} free shards to the least loaded workers, and returns their number. */
    int placeFreeShards(int maxCount) {
        int failedCount = placeShards(placement.failedIndexes, Availability.PROBATION, maxCount);
        // One shard that fails everywhere makes all workers back off, and must not leave the others unowned.
        return failedCount + placeShards(placement.freeIndexes, Availability.BACKING_OFF, maxCount - failedCount);
    }

    /** Starts with the indexes that the fewest workers accept, and among those with the heaviest shards. */
    private int placeShards(BitSet indexes, Availability minAvailability, int maxCount) {
        int placedCount = 0;
        for (int indexLimit : order.getIndexLimits().reversed()) {
            int minIndex = Objects.requireNonNullElse(order.getIndexLimits().lower(indexLimit), 0);
            if (indexes.isEmpty()
                    || (order.findReceiver(minIndex, minAvailability) == null && placement.handoffs.isEmpty())) {
                continue;
            }
            List<PlannedShard> shards = new ArrayList<>();
            for (int index = indexes.previousSetBit(indexLimit - 1);
                    index >= minIndex && placedCount + shards.size() < maxCount;
                    index = indexes.previousSetBit(index - 1)) {
                shards.add(placement.shards.get(index));
            }
            shards.sort(Comparator.comparingInt(shard -> -shard.load));
            PlannedWorker receiver = null;
            int batchedCount = 0;
            for (PlannedShard shard : shards) {
                if (receiver == null || !canJoinBatch(receiver, batchedCount)) {
                    receiver = order.findReceiver(shard.index, minAvailability);
                    receiver = receiver == null ? reclaimCapacity(shard, minAvailability) : receiver;
                    batchedCount = 0;
                }
                if (receiver == null) {
                    break;
                }
                placement.assign(shard, receiver);
                batchedCount++;
                placedCount++;
            }
        }
        return placedCount;
    }

    /**
     * Returns a receiver for the free {@code shard} whose capacity a handoff has taken, or null. That handoff is cancelled
     * if possible. Otherwise it ends at the latest when {@code shard} has no owner.
     */
    private @Nullable PlannedWorker reclaimCapacity(PlannedShard shard, Availability minAvailability) {
        Predicate<PlannedWorker> isEligible = worker -> worker.isAtLeast(minAvailability) && worker.accepts(shard);
        LimitedHandoffs.Handoff handoff = placement.handoffs.findCancellableHandoff(isEligible);
        if (handoff == null) {
            return placement.handoffs.findReleasingWorker(isEligible);
        }
        placement.assign(handoff.shard(), handoff.owner());
        return handoff.receiver();
    }

    /**
     * Makes up to {@code maxCount} moves that lower the cost of the placement, or else the number of free shards, and returns
     * their number. Both are bounded, so repeated calls end with 0. In a set with loads, {@link LoadBalancer} makes the moves
     * of the first kind.
     */
    int improvePlacement(int maxCount) {
        int movedCount = placement.hasLoads ? 0 : evenCounts(maxCount);
        if (movedCount > 0) {
            return movedCount;
        }
        return tryPlaceThroughChain(placement.freeIndexes) || tryPlaceThroughChain(placement.failedIndexes) ? 1 : 0;
    }

    private int evenCounts(int maxCount) {
        for (int indexLimit : order.getIndexLimits()) {
            PlannedWorker receiver = order.findMoveReceiver(indexLimit - 1);
            PlannedWorker donor = receiver == null ? null : findGainfulDonor(receiver);
            if (receiver != null && donor != null) {
                int movedCount = moveShards(donor, receiver, maxCount);
                // The donor may now have capacity for shards that the receiver does not accept.
                placeFreeShards(movedCount);
                return movedCount;
            }
        }
        return 0;
    }

    private int moveShards(PlannedWorker donor, PlannedWorker receiver, int maxCount) {
        int movedCount = 0;
        do {
            moveShard(donor, receiver);
            movedCount++;
        } while (movedCount < maxCount
                && canJoinBatch(receiver, movedCount)
                && donor.shards.findMovableIndex(receiver.getIndexLimit()) != ShardTiers.NONE
                && !placement.isBelowShare(donor, donor.getLoad() - PlannedShard.MEAN_LOAD));
        return movedCount;
    }

    /**
     * Returns true if {@code receiver}, which has just got {@code batchedCount} shards, is to get the next one too. A batch
     * shares its messages, and stays within the receiver's share, so that no shard moves twice.
     */
    private boolean canJoinBatch(PlannedWorker receiver, int batchedCount) {
        return batchedCount < Math.min(order.getWorkers().size() / WORKERS_PER_BATCHED_MOVE, MAX_BATCHED_MOVES)
                && !placement.hasLoads
                && receiver.isAtLeast(Availability.AVAILABLE)
                && receiver.hasCapacity()
                && placement.isBelowShare(receiver, receiver.getLoad() + PlannedShard.MEAN_LOAD - 1);
    }

    /**
     * Selects the one shard that a {@code receiver} on probation prepares or acquires: one that already waits for it, or else
     * one whose move lowers the cost. Successive calls select different shards, because the cause of the failures may be a
     * shard and not the worker.
     */
    void selectTrialShard(PlannedWorker receiver) {
        double fraction = (Byte.toUnsignedInt(receiver.trialCount) * INVERSE_GOLDEN_RATIO) % 1;
        IntArrayList waitingIndexes = new IntArrayList();
        receiver.shards.forEachIndex(index -> {
            PlannedShard shard = placement.shards.get(index);
            if (shard.isServed() && !shard.isSettled() && !shard.view.hasPreparation(receiver.getId())) {
                waitingIndexes.add(index);
            }
        });
        if (waitingIndexes.isEmpty()) {
            PlannedWorker donor = findGainfulDonor(receiver);
            if (donor == null) {
                return;
            }
            receiver.trialIndex = donor.shards.findMovableIndex(receiver.getIndexLimit(), fraction);
        } else {
            receiver.trialIndex = waitingIndexes.getInt((int) (fraction * waitingIndexes.size()));
        }
        receiver.trialCount++;
        placement.assign(placement.shards.get(receiver.trialIndex), receiver);
    }

    /** Returns the best donor, if the move of one shard from it to {@code receiver} lowers the cost. */
    private @Nullable PlannedWorker findGainfulDonor(PlannedWorker receiver) {
        // The most loaded worker may have only an oversized shard, whose move gains nothing.
        PlannedWorker donor = !placement.hasLoads
                ? findBestDonor(receiver)
                : order.getDonors(receiver).stream()
                        .filter(worker -> worker.shards.getCount() > 1)
                        .findFirst()
                        .orElse(null);
        return donor != null && receiver.hasCapacity() && WorkerOrder.evaluateMove(donor, receiver) < 0 ? donor : null;
    }

    /**
     * Gives an idle {@code newWorker} the shard of a worker that is busier in other sets, or less preferred in this one.
     * Otherwise the workers that started first would own the shards of every small set.
     */
    void spreadTo(PlannedWorker newWorker) {
        if (placement.hasLoads
                && placement.getShardCount() >= order.getWorkers().size()) {
            // LoadBalancer has a shard for each worker.
            return;
        }
        PlannedWorker donor =
                newWorker.shards.getCount() == 0 && newWorker.acceptsMoves() ? findBestDonor(newWorker) : null;
        if (donor != null && WorkerOrder.evaluateMove(donor, newWorker) <= 0) {
            int excessCount = donor.total.getShardCount() - 1 - newWorker.total.getShardCount();
            if (excessCount > 0 || (excessCount == 0 && PlannedWorker.BY_PREFERENCE.compare(newWorker, donor) < 0)) {
                moveShard(donor, newWorker);
            }
        }
    }

    /**
     * Places the first of {@code indexes}, which only full workers accept, through a chain of workers that each pass a
     * shard to one with a lower index limit. Moves nothing unless the chain is complete, because balancing would undo it.
     */
    private boolean tryPlaceThroughChain(BitSet indexes) {
        if (indexes.isEmpty() || order.getIndexLimits().higher(indexes.nextSetBit(0)) == null) {
            return false;
        }
        PlannedShard shard = placement.shards.get(indexes.nextSetBit(0));
        List<PlannedWorker> chain = new ArrayList<>();
        for (PlannedWorker worker = findChainStart(); worker != null; worker = findNextInChain(worker, shard)) {
            chain.add(worker);
            if (worker.accepts(shard)) {
                for (int position = 1; position < chain.size(); position++) {
                    moveShard(chain.get(position), chain.get(position - 1));
                }
                placement.assign(shard, worker);
                return true;
            }
        }
        return false;
    }

    /** Returns the available worker with capacity that has the highest index limit. */
    private @Nullable PlannedWorker findChainStart() {
        PlannedWorker receiver = null;
        for (int indexLimit : order.getIndexLimits()) {
            PlannedWorker candidate = order.findMoveReceiver(indexLimit - 1);
            receiver = candidate == null ? receiver : candidate;
        }
        return receiver;
    }

    /** Returns an available donor for {@code receiver} that accepts {@code shard}, or else has the highest index limit. */
    private @Nullable PlannedWorker findNextInChain(PlannedWorker receiver, PlannedShard shard) {
        PlannedWorker best = null;
        for (PlannedWorker donor : order.getDonors(receiver)) {
            if (donor.isAtLeast(Availability.AVAILABLE)
                    && donor.getIndexLimit() > (best == null ? receiver : best).getIndexLimit()) {
                if (donor.accepts(shard)) {
                    return donor;
                }
                best = donor;
            }
        }
        return best;
    }

    private @Nullable PlannedWorker findBestDonor(PlannedWorker receiver) {
        SequencedCollection<PlannedWorker> donors = order.getDonors(receiver);
        return donors.isEmpty() ? null : donors.getFirst();
    }

    private void moveShard(PlannedWorker donor, PlannedWorker receiver) {
        placement.assign(placement.shards.get(donor.shards.findMovableIndex(receiver.getIndexLimit())), receiver);
    }
}
