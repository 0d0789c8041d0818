package io.viewstamp.statemachine.legacy;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.format.ManagedSetState;
import io.viewstamp.statemachine.format.ShardState;
import io.viewstamp.statemachine.shards.ManagedShardSet;
import io.viewstamp.statemachine.shards.Shard;
import io.viewstamp.statemachine.shards.ShardAssignment;
import io.viewstamp.statemachine.shards.Worker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The assignment of feature levels 2 and 3, which each replica computes while it executes an entry. Stored entries
 * replay through it, so its results must never change.
 */
public final class ComputedAssignment extends ShardAssignment {
    /**
     * The most former workers that a shard records. A further one replaces the last, so both the first and the latest
     * worker can get the shard back.
     */
    private static final int MAX_FORMER_WORKERS = 8;

    private final WorkerRanking ranking;
    private final FeatureLevelSource features;
    private final TreeSet<Integer> unassignedIndexes = new TreeSet<>();

    /** The unassigned shards whose last grant failed. They have their own set, because fewer workers may receive them. */
    private final TreeSet<Integer> unassignedFailedIndexes = new TreeSet<>();

    private final Set<Shard> shardsMovedByOperator = new TreeSet<>(Comparator.comparingInt(shard -> shard.index));
    private final WorkerLoads loads;
    private final JoinBatch joins;

    private ComputedAssignment(ManagedShardSet shardSet, FeatureLevelSource features, WorkerLoads loads) {
        super(shardSet);
        this.ranking = new WorkerRanking(replayCost, loads);
        this.features = features;
        this.loads = loads;
        this.joins = new JoinBatch(shardSet, this);
    }

    /** Returns the factory for the sets of one namespace. */
    public static Factory createFactory(FeatureLevelSource features) {
        WorkerLoads loads = new WorkerLoads();
        return shardSet -> new ComputedAssignment(shardSet, features, loads);
    }

    @Override
    protected void onJoin(boolean isFirstMember) {
        joins.addJoin(isFirstMember);
    }

    @Override
    protected void onWorkerCreated(Worker worker) {
        joins.addNewWorker(worker);
    }

    @Override
    protected void beforeGrants() {
        joins.updateAssignment();
    }

    @Override
    protected boolean mayGrant(Shard shard) {
        return true;
    }

    @Override
    protected boolean mustRelease(Shard shard, boolean isSettled) {
        return !isSettled;
    }

    @Override
    protected int[] listAwaitedShards(Worker worker) {
        return ranking.getShards(worker).copyUnsettledIndexes();
    }

    @Override
    protected void onResigned(Shard shard, boolean isStuck, boolean isDeclined) {
        if (isStuck) {
            unassignUntilReturn(shard);
        } else if (isDeclined) {
            offerToOtherWorker(shard);
        }
    }

    @Override
    protected boolean hasCapacityForPin(Worker worker) {
        return worker.hasCapacity();
    }

    @Override
    protected void moveShard(Shard shard, Worker worker, boolean isPinning) {
        assign(shard, worker);
        setFormerWorkers(shard, List.of());
        if (isPinning) {
            setPinnedWorker(shard, worker);
        } else {
            markMovedByOperator(shard);
        }
    }

    @Override
    protected void encodeState(ManagedSetState.Builder state) {
        state.setJoinBatch(joins.encodeState());
    }

    @Override
    protected void restoreState(ManagedSetState state) {
        joins.restoreState(state.getJoinBatch());
    }

    @Override
    protected void encodeShard(Shard shard, ShardState.Builder state) {
        state.setMovedByOperator(shard.isMovedByOperator);
    }

    @Override
    protected void restoreShard(Shard shard, ShardState state) {
        if (state.getMovedByOperator()) {
            markMovedByOperator(shard);
        }
    }

    @Override
    protected void close() {
        joins.endBatch();
    }

    @Override
    protected void addWorker(Worker worker) {
        loads.addWorker(worker);
        ranking.addWorker(worker);
    }

    @Override
    protected void removeWorker(Worker worker) {
        joins.removeWorker(worker);
        setAvailabilityWithoutMoves(worker, Worker.Availability.UNAVAILABLE);
        forEachShard(ranking.getShards(worker).copyIndexes(), shard -> assign(shard, null));
        removeReferences(worker);
        ranking.removeWorker(worker);
        loads.removeWorker(worker);
    }

    @Override
    protected void setCapacity(Worker worker, Worker.Capacity capacity) {
        if (capacity.equals(worker.capacity)) {
            return;
        }
        ranking.setCapacity(worker, capacity);
        forEachShard(ranking.getShards(worker).copyIndexes(), shard -> {
            if (!worker.accepts(shard)) {
                assign(shard, null);
            }
        });
        returnPinnedShards(worker);
    }

    private void enforceMaximum(Worker worker) {
        while (worker.getLoad() > worker.capacity.maxShards()) {
            assign(shards.get(ranking.getShards(worker).getFirstIndex()), null);
        }
    }

    @Override
    protected void setAvailabilityWithoutMoves(Worker worker, Worker.Availability availability) {
        ranking.updateWorker(worker, () -> worker.availability = availability);
    }

    @Override
    protected void setAvailability(Worker worker, Worker.Availability availability) {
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
                        ranking.getShards(worker).copyUnsettledIndexes(),
                        features.hasFeatureLevel(FeatureLevel.REVISED_SHARD_ASSIGNMENT)
                                ? this::unassignUntilReturn
                                : shard -> assign(shard, null));
            case STUCK -> forEachShard(ranking.getShards(worker).copyUnsettledIndexes(), this::unassignUntilReturn);
            case RESERVED -> {}
            case UNAVAILABLE -> forEachShard(ranking.getShards(worker).copyIndexes(), this::unassignUntilReturn);
        }
    }

    /** Takes a shard from its assignee, which gets it back when it is next available. */
    private void unassignUntilReturn(Shard shard) {
        Worker worker = requireNonNull(shard.assignee);
        assign(shard, null);
        setFormerWorkers(
                shard,
                Stream.concat(shard.formerWorkers.stream().limit(MAX_FORMER_WORKERS - 1), Stream.of(worker))
                        .toList());
    }

    @Override
    protected void transferPins(Worker source, Worker target) {
        forEachShard(source.pinnedShards.toIntArray(), shard -> setPinnedWorker(shard, target));
        returnPinnedShards(target);
    }

    private void returnPinnedShards(Worker worker) {
        if (worker.availability.isAtLeast(Worker.Availability.PROBATION)) {
            forEachShard(worker.pinnedShards.toIntArray(), shard -> {
                if (worker.accepts(shard) && shard.index < getShardCount()) {
                    assign(shard, worker);
                }
            });
        }
        enforceMaximum(worker);
    }

    private void returnFormerShards(Worker worker) {
        forEachShard(worker.formerShards.toIntArray(), shard -> {
            if (worker.hasCapacity() && worker.accepts(shard) && !AssignedShards.isFixed(shard)) {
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
        int excessLoad = loads.getTotal(donor).shardCount - 1 - loads.getTotal(newWorker).shardCount;
        if (excessLoad > 0 || (excessLoad == 0 && newWorker.preference < donor.preference)) {
            moveOneShard(donor, newWorker);
        }
    }

    /** Moves a shard that its assignee has given up, if another worker can take it without a less even spread. */
    private void offerToOtherWorker(Shard shard) {
        Worker donor = requireNonNull(shard.assignee);
        Worker receiver = ranking.findReceiver(shard.index, Worker.Availability.AVAILABLE);
        if (receiver != null && !AssignedShards.isFixed(shard) && WorkerRanking.evaluateMove(donor, receiver) <= 0) {
            assign(shard, receiver);
        }
    }

    private void moveOneShard(Worker donor, Worker receiver) {
        assign(shards.get(ranking.getShards(donor).findMovableIndex(receiver.capacity.acceptedShardCount())), receiver);
    }

    /** Keeps balancing from moving the shard until {@link #clearOperatorMoves}. */
    private void markMovedByOperator(Shard shard) {
        if (!shard.isMovedByOperator) {
            updateShard(shard, () -> shard.isMovedByOperator = true);
            shardsMovedByOperator.add(shard);
        }
    }

    @Override
    protected void clearOperatorMoves() {
        shardsMovedByOperator.forEach(shard -> updateShard(shard, () -> shard.isMovedByOperator = false));
        shardsMovedByOperator.clear();
    }

    @Override
    protected void setSettled(Shard shard, boolean isSettled) {
        if (shard.isSettled != isSettled) {
            // The worker's rank does not depend on this property.
            Worker worker = requireNonNull(shard.assignee);
            ranking.getShards(worker).remove(shard);
            shard.isSettled = isSettled;
            ranking.getShards(worker).add(shard);
        }
    }

    @Override
    protected void setPinnedWorker(Shard shard, @Nullable Worker worker) {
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

    @Override
    protected void setFormerWorkers(Shard shard, List<Worker> workers) {
        shard.formerWorkers.forEach(worker -> worker.formerShards.remove(shard.index));
        updateShard(shard, () -> shard.formerWorkers = workers);
        workers.forEach(worker -> worker.formerShards.add(shard.index));
    }

    /** Assigns {@code shard} to {@code worker}, or with null leaves it to {@link #assignFreeShards}. */
    @Override
    protected void assign(Shard shard, @Nullable Worker worker) {
        if (shard.isAssignedTo(worker)) {
            return;
        }
        Worker formerAssignee = shard.assignee;
        if (formerAssignee != null) {
            ranking.updateWorker(formerAssignee, () -> {
                ranking.getShards(formerAssignee).remove(shard);
                formerAssignee.assignedShards.remove(shard.index);
            });
            loads.getTotal(formerAssignee).shardCount--;
        }
        shard.assignee = worker;
        shard.isSettled = false;
        shard.isMovedByOperator = false;
        if (worker != null) {
            ranking.updateWorker(worker, () -> {
                ranking.getShards(worker).add(shard);
                worker.assignedShards.add(shard.index);
            });
            loads.getTotal(worker).shardCount++;
        }
        shardsMovedByOperator.remove(shard);
        unassignedIndexes.remove(shard.index);
        unassignedFailedIndexes.remove(shard.index);
        if (worker == null && shard.index < getShardCount()) {
            (shard.hasFailed ? unassignedFailedIndexes : unassignedIndexes).add(shard.index);
        } else {
            shard.hasFailed = false;
        }
        if (worker != null && shard.formerWorkers.contains(worker)) {
            // The later entries had only borrowed the shard from this worker.
            setFormerWorkers(shard, List.copyOf(shard.formerWorkers.subList(0, shard.formerWorkers.indexOf(worker))));
        }
        markShard(shard);
    }

    /** Applies a change to the properties by which the assignee sorts its shards. */
    private void updateShard(Shard shard, Runnable change) {
        Worker worker = shard.assignee;
        if (worker == null) {
            change.run();
            return;
        }
        ranking.updateWorker(worker, () -> {
            ranking.getShards(worker).remove(shard);
            change.run();
            ranking.getShards(worker).add(shard);
        });
    }
}
