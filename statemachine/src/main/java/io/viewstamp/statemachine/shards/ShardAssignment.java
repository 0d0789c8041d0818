package io.viewstamp.statemachine.shards;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.work.ReplayCost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which worker each shard should be on. It knows no sessions, grants or time, its result is a function of the
 * calls alone, and each call takes logarithmic time per shard that it moves.
 */
final class ShardAssignment {
    /**
     * The most former workers that a shard records. A further one replaces the last, so both the first and the latest
     * worker can get the shard back.
     */
    private static final int MAX_FORMER_WORKERS = 8;

    /** The shards by index. The list is longer than {@link #shardCount} while removed shards wait for their release. */
    final List<Shard> shards = new ArrayList<>();

    private final WorkerRanking ranking;
    private final ReplayCost replayCost;
    private final IntConsumer onAssigneeChanged;
    private final FeatureLevelSource features;
    private final TreeSet<Integer> unassignedIndexes = new TreeSet<>();

    /** The unassigned shards whose last grant failed. They have their own set, because fewer workers may receive them. */
    private final TreeSet<Integer> unassignedFailedIndexes = new TreeSet<>();

    private final Set<Shard> shardsMovedByOperator = new TreeSet<>(Comparator.comparingInt(shard -> shard.index));
    private int shardCount;

    /** Creates an empty assignment. {@code onAssigneeChanged} receives a shard's index, and must not call this object. */
    ShardAssignment(IntConsumer onAssigneeChanged, FeatureLevelSource features, ReplayCost replayCost) {
        this.ranking = new WorkerRanking(replayCost);
        this.replayCost = replayCost;
        this.features = features;
        this.onAssigneeChanged = onAssigneeChanged;
    }

    int getShardCount() {
        return shardCount;
    }

    void resize(int newShardCount) {
        int formerShardCount = shardCount;
        shardCount = newShardCount;
        while (shards.size() < newShardCount) {
            shards.add(new Shard(shards.size()));
        }
        for (Shard shard :
                shards.subList(Math.min(formerShardCount, newShardCount), Math.max(formerShardCount, newShardCount))) {
            assign(shard, null);
            setPinnedWorker(shard, null);
            setFormerWorkers(shard, List.of());
        }
    }

    /** Adds a worker that is {@link Worker.Availability#UNAVAILABLE}. */
    void addWorker(Worker worker) {
        ranking.addWorker(worker);
    }

    void removeWorker(Worker worker) {
        setAvailabilityWithoutMoves(worker, Worker.Availability.UNAVAILABLE);
        forEachShard(worker.shards.copyIndexes(), shard -> assign(shard, null));
        forEachShard(worker.pinnedShards.toIntArray(), shard -> setPinnedWorker(shard, null));
        forEachShard(worker.formerShards.toIntArray(), shard -> removeFormerWorker(shard, worker));
        ranking.removeWorker(worker);
    }

    void setCapacity(Worker worker, Worker.Capacity capacity) {
        if (capacity.equals(worker.capacity)) {
            return;
        }
        ranking.setCapacity(worker, capacity);
        forEachShard(worker.shards.copyIndexes(), shard -> {
            if (!worker.accepts(shard)) {
                assign(shard, null);
            }
        });
        returnPinnedShards(worker);
    }

    private void enforceMaximum(Worker worker) {
        while (worker.getLoad() > worker.capacity.maxShards()) {
            assign(shards.get(worker.shards.getFirstIndex()), null);
        }
    }

    void setAvailabilityWithoutMoves(Worker worker, Worker.Availability availability) {
        ranking.updateWorker(worker, () -> worker.availability = availability);
    }

    void setAvailability(Worker worker, Worker.Availability availability) {
        if (availability == worker.availability) {
            return;
        }
        setAvailabilityWithoutMoves(worker, availability);
        switch (availability) {
            case AVAILABLE -> {
                returnPinnedShards(worker);
                returnFormerShards(worker);
            }
            case PROBATION -> {
                returnPinnedShards(worker);
                // One shard shows whether the worker has recovered, without interrupting its whole share.
                tryBalancingMove(worker);
            }
            case BACKING_OFF ->
                forEachShard(
                        worker.shards.copyUnsettledIndexes(),
                        features.hasFeatureLevel(FeatureLevel.REVISED_SHARD_ASSIGNMENT)
                                ? this::unassignUntilReturn
                                : shard -> assign(shard, null));
            case STUCK -> forEachShard(worker.shards.copyUnsettledIndexes(), this::unassignUntilReturn);
            case RESERVED -> {}
            case UNAVAILABLE -> forEachShard(worker.shards.copyIndexes(), this::unassignUntilReturn);
        }
    }

    /** Takes a shard from its assignee, which gets it back when it is next available. */
    void unassignUntilReturn(Shard shard) {
        Worker worker = requireNonNull(shard.assignee);
        assign(shard, null);
        setFormerWorkers(
                shard,
                Stream.concat(shard.formerWorkers.stream().limit(MAX_FORMER_WORKERS - 1), Stream.of(worker))
                        .toList());
    }

    void transferPins(Worker source, Worker target) {
        forEachShard(source.pinnedShards.toIntArray(), shard -> setPinnedWorker(shard, target));
        returnPinnedShards(target);
    }

    private void returnPinnedShards(Worker worker) {
        if (worker.availability.isAtLeast(Worker.Availability.PROBATION)) {
            forEachShard(worker.pinnedShards.toIntArray(), shard -> {
                if (worker.accepts(shard) && shard.index < shardCount) {
                    assign(shard, worker);
                }
            });
        }
        enforceMaximum(worker);
    }

    private void returnFormerShards(Worker worker) {
        forEachShard(worker.formerShards.toIntArray(), shard -> {
            if (worker.hasCapacity() && worker.accepts(shard) && !shard.isFixed()) {
                assign(shard, worker);
            } else {
                removeFormerWorker(shard, worker);
            }
        });
    }

    /**
     * Gives each shard without an assignee to the least loaded worker that has capacity for it. Returns the number of assigned
     * shards, which is at most {@code maxCount}.
     */
    int assignFreeShards(int maxCount) {
        int count = assignShards(unassignedFailedIndexes, Worker.Availability.PROBATION, maxCount);
        // One shard that fails everywhere makes all workers back off, and must not leave the others unowned.
        return count + assignShards(unassignedIndexes, Worker.Availability.BACKING_OFF, maxCount - count);
    }

    /** Starts with the highest indexes, which the fewest workers accept. */
    private int assignShards(NavigableSet<Integer> indexes, Worker.Availability minAvailability, int maxCount) {
        int count = 0;
        for (int indexLimit : ranking.getAcceptedShardCounts().reversed()) {
            for (Integer index = indexes.lower(indexLimit);
                    index != null && count < maxCount;
                    index = indexes.lower(index)) {
                Worker receiver = ranking.findReceiver(index, minAvailability);
                if (receiver == null) {
                    break;
                }
                assign(shards.get(index), receiver);
                count++;
            }
        }
        return count;
    }

    /**
     * Moves one shard if that makes the spread more even, or else frees capacity for an unassigned one. Each call lowers a bounded sum
     * or the number of unassigned shards, so repeated calls end with false.
     */
    boolean improveBalance() {
        for (int indexLimit : ranking.getAcceptedShardCounts()) {
            Worker receiver = ranking.findReceiver(indexLimit - 1, Worker.Availability.AVAILABLE);
            if (receiver != null && tryBalancingMove(receiver)) {
                // The donor may now have capacity for a shard that the receiver does not accept.
                assignFreeShards(1);
                return true;
            }
        }
        return features.hasFeatureLevel(FeatureLevel.REVISED_SHARD_ASSIGNMENT)
                && (tryFreeCapacity(unassignedIndexes) || tryFreeCapacity(unassignedFailedIndexes));
    }

    /**
     * Assigns the first of {@code indexes}, which only full workers accept, through a chain of workers that each pass a shard to
     * one that accepts fewer indexes. Moves nothing unless the chain is complete, because balancing would undo it.
     */
    private boolean tryFreeCapacity(NavigableSet<Integer> indexes) {
        if (indexes.isEmpty()) {
            return false;
        }
        Shard shard = shards.get(indexes.first());
        Worker worker = ranking.findLeastRestrictedReceiver();
        List<Worker> chain = new ArrayList<>();
        while (worker != null && !worker.accepts(shard)) {
            chain.add(worker);
            worker = ranking.findLessRestrictedDonor(worker, shard);
        }
        if (worker == null) {
            return false;
        }
        chain.add(worker);
        for (int index = 1; index < chain.size(); index++) {
            moveOneShard(chain.get(index), chain.get(index - 1));
        }
        assign(shard, worker);
        return true;
    }

    private boolean tryBalancingMove(Worker receiver) {
        Worker donor = ranking.findDonor(receiver);
        if (donor == null || !receiver.hasCapacity() || WorkerRanking.evaluateMove(donor, receiver) >= 0) {
            return false;
        }
        moveOneShard(donor, receiver);
        return true;
    }

    /**
     * Gives a new worker that balancing has left idle the shard of a worker that is busier in other sets, or that this
     * set prefers less. Otherwise the workers that started first would own the shards of every set.
     */
    void applyPreference(Worker newWorker) {
        if (newWorker.getLoad() > 0 || newWorker.availability != Worker.Availability.AVAILABLE) {
            return;
        }
        Worker donor = ranking.findDonor(newWorker);
        if (donor == null || WorkerRanking.evaluateMove(donor, newWorker) > 0) {
            return;
        }
        int excessLoad = donor.total.shardCount - 1 - newWorker.total.shardCount;
        if (excessLoad > 0 || (excessLoad == 0 && newWorker.preference < donor.preference)) {
            moveOneShard(donor, newWorker);
        }
    }

    /** Moves a shard that its assignee has given up, if another worker can take it without a less even spread. */
    void offerToOtherWorker(Shard shard) {
        Worker donor = requireNonNull(shard.assignee);
        Worker receiver = ranking.findReceiver(shard.index, Worker.Availability.AVAILABLE);
        if (receiver != null && !shard.isFixed() && WorkerRanking.evaluateMove(donor, receiver) <= 0) {
            assign(shard, receiver);
        }
    }

    private void moveOneShard(Worker donor, Worker receiver) {
        assign(shards.get(donor.shards.findMovableIndex(receiver.capacity.acceptedShardCount())), receiver);
    }

    /** Keeps balancing from moving the shard until {@link #clearOperatorMoves}. */
    void markMovedByOperator(Shard shard) {
        if (!shard.isMovedByOperator) {
            updateShard(shard, () -> shard.isMovedByOperator = true);
            shardsMovedByOperator.add(shard);
        }
    }

    void clearOperatorMoves() {
        shardsMovedByOperator.forEach(shard -> updateShard(shard, () -> shard.isMovedByOperator = false));
        shardsMovedByOperator.clear();
    }

    void setSettled(Shard shard, boolean isSettled) {
        if (shard.isSettled != isSettled) {
            // The worker's rank does not depend on this property.
            Worker worker = requireNonNull(shard.assignee);
            worker.shards.remove(shard);
            shard.isSettled = isSettled;
            worker.shards.add(shard);
        }
    }

    void setPinnedWorker(Shard shard, @Nullable Worker worker) {
        Worker formerWorker = shard.pinnedWorker;
        updateShard(shard, () -> shard.pinnedWorker = worker);
        if (worker != null) {
            worker.pinnedShards.add(shard.index);
        }
        if (formerWorker != null && !formerWorker.equals(worker)) {
            formerWorker.pinnedShards.remove(shard.index);
            // A worker that has rejoined with a lower maximum can have more pins than capacity.
            if (formerWorker.pinnedShards.size() >= formerWorker.capacity.maxShards()) {
                returnPinnedShards(formerWorker);
            }
        }
    }

    void setFormerWorkers(Shard shard, List<Worker> workers) {
        shard.formerWorkers.forEach(worker -> worker.formerShards.remove(shard.index));
        updateShard(shard, () -> shard.formerWorkers = workers);
        workers.forEach(worker -> worker.formerShards.add(shard.index));
    }

    private void removeFormerWorker(Shard shard, Worker worker) {
        setFormerWorkers(
                shard,
                shard.formerWorkers.stream()
                        .filter(other -> !other.equals(worker))
                        .toList());
    }

    /** Assigns {@code shard} to {@code worker}, or with null leaves it to {@link #assignFreeShards}. */
    void assign(Shard shard, @Nullable Worker worker) {
        if (shard.isAssignedTo(worker)) {
            return;
        }
        Worker formerAssignee = shard.assignee;
        if (formerAssignee != null) {
            ranking.updateWorker(formerAssignee, () -> formerAssignee.shards.remove(shard));
            formerAssignee.total.shardCount--;
        }
        shard.assignee = worker;
        shard.isSettled = false;
        shard.isMovedByOperator = false;
        if (worker != null) {
            ranking.updateWorker(worker, () -> worker.shards.add(shard));
            worker.total.shardCount++;
        }
        shardsMovedByOperator.remove(shard);
        unassignedIndexes.remove(shard.index);
        unassignedFailedIndexes.remove(shard.index);
        if (worker == null && shard.index < shardCount) {
            (shard.hasFailed ? unassignedFailedIndexes : unassignedIndexes).add(shard.index);
        } else {
            shard.hasFailed = false;
        }
        if (worker != null && shard.formerWorkers.contains(worker)) {
            // The later entries had only borrowed the shard from this worker.
            setFormerWorkers(shard, List.copyOf(shard.formerWorkers.subList(0, shard.formerWorkers.indexOf(worker))));
        }
        onAssigneeChanged.accept(shard.index);
    }

    /** Leaves the shard to a worker that is not backing off. */
    void unassignAfterFailure(Shard shard) {
        shard.hasFailed = true;
        assign(shard, null);
    }

    /** Applies a change to the properties by which the assignee sorts its shards. */
    private void updateShard(Shard shard, Runnable change) {
        Worker worker = shard.assignee;
        if (worker == null) {
            change.run();
            return;
        }
        ranking.updateWorker(worker, () -> {
            worker.shards.remove(shard);
            change.run();
            worker.shards.add(shard);
        });
    }

    private void forEachShard(int[] indexes, Consumer<Shard> action) {
        replayCost.chargeScan(indexes.length);
        for (int index : indexes) {
            action.accept(shards.get(index));
        }
    }
}
