package io.viewstamp.statemachine.shards;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.format.ShardDecision;
import io.viewstamp.statemachine.format.ShardState;
import io.viewstamp.statemachine.shards.ShardSetViews.OperatorRequest;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The assignment from feature level 4 on. It never chooses a worker: it stores the planner's decisions and the
 * operators' requests, and reports every change to the {@link ShardSetObserver}. Each release request and each grant
 * to another member requires a decision.
 */
final class DecidedAssignment extends ShardAssignment {
    /** The moves without a pin, by shard index. */
    private final Int2ObjectMap<OperatorRequest> moves = new Int2ObjectOpenHashMap<>(0);

    DecidedAssignment(ManagedShardSet shardSet) {
        super(shardSet);
    }

    /** Takes over the shards of {@code source}. A handoff in progress counts as decided. */
    static DecidedAssignment convert(ManagedShardSet shardSet, ShardAssignment source) {
        DecidedAssignment assignment = new DecidedAssignment(shardSet);
        assignment.shards.addAll(source.shards);
        assignment.shardCount = source.shardCount;
        for (Shard shard : assignment.shards) {
            Worker worker = shard.assignee;
            if (worker != null) {
                assignment.setSuccessor(shard, shard.isSettled ? 0 : worker.getMemberId());
                assignment.setMove(shard, shard.isMovedByOperator ? worker.id : 0, 0);
            }
            shard.isSettled = false;
            shard.isMovedByOperator = false;
        }
        return assignment;
    }

    void applyDecision(ShardDecision decision, long opNumber) {
        if (decision.getShard() >= shards.size()) {
            return;
        }
        Shard shard = shards.get(decision.getShard());
        // The planner also reads the shard again if the decision is ignored.
        markShard(shard);
        Worker worker = shardSet.workers.findWorker(decision.getWorkerId());
        if (!isCurrent(decision, worker)) {
            return;
        }
        assign(shard, worker);
        setSuccessor(shard, decision.getGrant() ? decision.getMemberId() : 0);
        setFormerWorkers(shard, findWorkers(decision.getFormerWorkerIdsList(), shard));
        shardSet.preparations.replacePreparations(
                shard, findWorkers(decision.getPreparingWorkerIdsList(), shard), opNumber);
        if (decision.getRelease()) {
            shardSet.handoffs.requestRelease(shard);
        }
    }

    /** Returns the workers of {@code ids} that still exist; none for a shard that a resize has removed. */
    private List<Worker> findWorkers(List<Long> ids, Shard shard) {
        return ids.isEmpty() || shard.index >= shardCount
                ? List.of()
                : ids.stream()
                        .map(shardSet.workers::findWorker)
                        .filter(Objects::nonNull)
                        .toList();
    }

    private boolean isCurrent(ShardDecision decision, @Nullable Worker worker) {
        Election election = shardSet.elections.get(decision.getShard());
        return election.token == decision.getToken()
                && (worker == null
                        ? decision.getWorkerId() == 0
                        : worker.getMemberId() == decision.getMemberId() && decision.getShard() < shardCount);
    }

    @Override
    protected boolean mayGrant(Shard shard) {
        Worker worker = Objects.requireNonNull(shard.assignee);
        return shard.successorId == worker.getMemberId()
                && worker.availability.isAtLeast(Worker.Availability.BACKING_OFF)
                && worker.accepts(shard);
    }

    @Override
    protected boolean mustRelease(Shard shard, boolean isSettled) {
        return false;
    }

    @Override
    protected void onGranted(Shard shard) {
        setSuccessor(shard, 0);
        shard.isDeclined = false;
    }

    @Override
    protected void onResigned(Shard shard, boolean isStuck, boolean isDeclined) {
        shard.isDeclined = isDeclined;
        if (isDeclined && shardSet.table.hasFeatureLevel(FeatureLevel.DECLINED_MOVES)) {
            setMove(shard, 0, 0);
        }
    }

    @Override
    protected int[] listAwaitedShards(Worker worker) {
        return worker.awaitedShards.toIntArray();
    }

    @Override
    protected void addWorker(Worker worker) {
        reportWorker(worker);
    }

    @Override
    protected void removeWorker(Worker worker) {
        forEachShard(worker.assignedShards.toIntArray(), shard -> assign(shard, null));
        removeReferences(worker);
        reportWorker(worker);
    }

    @Override
    protected void setCapacity(Worker worker, Worker.Capacity capacity) {
        worker.capacity = capacity;
        reportWorker(worker);
    }

    @Override
    protected void setAvailability(Worker worker, Worker.Availability availability) {
        if (availability != worker.availability) {
            worker.availability = availability;
            shardSet.handoffs.markAwaitedShards(worker);
        }
        reportWorker(worker);
    }

    @Override
    protected void setAvailabilityWithoutMoves(Worker worker, Worker.Availability availability) {
        worker.availability = availability;
    }

    private void reportWorker(Worker worker) {
        shardSet.table.observer.onWorkerChanged(shardSet, worker.id);
    }

    @Override
    protected void assign(Shard shard, @Nullable Worker worker) {
        setSuccessor(shard, 0);
        if (shard.assignee != null) {
            shard.assignee.assignedShards.remove(shard.index);
        }
        shard.assignee = worker;
        if (worker != null) {
            worker.assignedShards.add(shard.index);
        }
        shard.hasFailed &= worker == null && shard.index < shardCount;
        shard.isDeclined = false;
        markShard(shard);
    }

    void setSuccessor(Shard shard, long memberId) {
        shard.successorId = memberId;
        if (shard.assignee != null && memberId != 0) {
            shard.assignee.awaitedShards.add(shard.index);
        } else if (shard.assignee != null) {
            shard.assignee.awaitedShards.remove(shard.index);
        }
    }

    @Override
    protected void setPinnedWorker(Shard shard, @Nullable Worker worker) {
        if (shard.pinnedWorker != null) {
            shard.pinnedWorker.pinnedShards.remove(shard.index);
        }
        shard.pinnedWorker = worker;
        if (worker != null) {
            worker.pinnedShards.add(shard.index);
        }
        markShard(shard);
    }

    @Override
    protected void setFormerWorkers(Shard shard, List<Worker> workers) {
        shard.formerWorkers.forEach(worker -> worker.formerShards.remove(shard.index));
        shard.formerWorkers = workers.isEmpty() ? List.of() : workers;
        workers.forEach(worker -> worker.formerShards.add(shard.index));
        markShard(shard);
    }

    @Override
    protected void transferPins(Worker source, Worker target) {
        forEachShard(source.pinnedShards.toIntArray(), shard -> setPinnedWorker(shard, target));
    }

    @Override
    protected boolean hasCapacityForPin(Worker worker) {
        return worker.pinnedShards.size() < worker.capacity.maxShards();
    }

    @Override
    protected void moveShard(Shard shard, Worker worker, boolean isPinning) {
        setFormerWorkers(shard, List.of());
        if (isPinning) {
            setPinnedWorker(shard, worker);
            setMove(shard, 0, 0);
        } else if (moves.containsKey(shard.index)) {
            setMove(shard, worker.id, moves.get(shard.index).moveSourceId());
        } else {
            setMove(shard, worker.id, shard.assignee == null ? 0 : shard.assignee.id);
        }
    }

    @Override
    protected void clearOperatorMoves() {
        forEachShard(moves.keySet().toIntArray(), shard -> {
            setMove(shard, 0, 0);
            markShard(shard);
        });
    }

    private void setMove(Shard shard, long targetId, long sourceId) {
        if (targetId == 0) {
            moves.remove(shard.index);
        } else {
            moves.put(shard.index, new OperatorRequest(targetId, false, sourceId));
        }
    }

    OperatorRequest getOperatorRequest(Shard shard) {
        return shard.pinnedWorker != null
                ? new OperatorRequest(shard.pinnedWorker.id, true, 0)
                : moves.getOrDefault(shard.index, OperatorRequest.NONE);
    }

    @Override
    protected void encodeShard(Shard shard, ShardState.Builder state) {
        OperatorRequest move = moves.getOrDefault(shard.index, OperatorRequest.NONE);
        state.setSuccessorId(shard.successorId)
                .setDeclined(shard.isDeclined)
                .setMoveTargetId(move.targetId())
                .setMoveSourceId(move.moveSourceId());
    }

    @Override
    protected void restoreShard(Shard shard, ShardState state) {
        setSuccessor(shard, state.getSuccessorId());
        setMove(shard, state.getMoveTargetId(), state.getMoveSourceId());
        shard.isDeclined = state.getDeclined();
    }
}
