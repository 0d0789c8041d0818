package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.shards.ShardSetViews.ShardView;
import io.viewstamp.statemachine.shards.Worker.Availability;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The moves that do not depend on balance: away from a worker that cannot keep a shard, to the worker that an operator
 * has named, and back to a former worker. The rules read only the present state, so repeating them changes nothing.
 */
final class PlacementRules {
    /** A further former worker replaces the last, so both the first and the latest can get the shard back. */
    private static final int MAX_FORMER_WORKERS = 8;

    private final Placement placement;

    /** The ownerless shards that a prepared standby gets before an unprepared assignee. */
    private final BitSet failoverIndexes = new BitSet(0);

    /** The shards with a former worker whose assignee has prepared them, and that wait for their release or grant. */
    private final BitSet takeoverIndexes = new BitSet(0);

    PlacementRules(Placement placement) {
        this.placement = placement;
    }

    /** Call this after {@code shard} has got a new view, and the placement that follows from it. */
    void onViewChanged(PlannedShard shard, ShardView formerView) {
        if (shard.view.ownerId() != 0) {
            failoverIndexes.clear(shard.index);
        } else if (formerView.ownerId() != 0 || formerView.equals(ShardView.UNASSIGNED)) {
            failoverIndexes.set(shard.index, !isReservedForAssignee(shard, formerView));
        }
    }

    /**
     * Returns true if the assignee of {@code shard}, which has just lost its owner, is its decided successor, that owner
     * itself, or that owner's worker with a rejoin timeout. A new planner knows no owner, and assumes the last case.
     */
    private static boolean isReservedForAssignee(PlannedShard shard, ShardView formerView) {
        PlannedWorker assignee = shard.assignee;
        if (assignee == null) {
            return false;
        }
        long memberId = assignee.view.memberId();
        return (memberId != 0 && (memberId == shard.view.successorId() || memberId == formerView.ownerId()))
                || (assignee.view.hasRejoinTimeout()
                        && (formerView.ownerId() == 0 || formerView.getOwnerWorkerId() == assignee.getId()));
    }

    void reviewShard(PlannedShard shard) {
        // The tier depends on the assignee's member, which may have changed.
        placement.place(shard, shard.assignee, shard.formerWorkerIds);
        leaveUnfitAssignee(shard);
        moveToTarget(shard);
        returnToFormerWorker(shard);
        if (shard.view.isDeclined() && shard.pendingDecision == null) {
            offerToOtherWorker(shard);
        }
        returnToOwner(shard);
        moveToStandby(shard);
        takeoverIndexes.set(
                shard.index,
                !shard.formerWorkerIds.isEmpty()
                        && !shard.isReleasing()
                        && shard.view.isPrepared(shard.getAssigneeId()));
    }

    /**
     * Returns true while standbys take over shards. Balancing cannot move those yet, and would move the standbys' own shards
     * instead, or give other shards to a worker to which these are about to return.
     */
    boolean areStandbysTakingOver() {
        int index = takeoverIndexes.nextSetBit(0);
        return index >= 0 && index < placement.getShardCount();
    }

    /**
     * Limits what a returning worker gets back to its share, which is smaller if others have joined meanwhile. It keeps its
     * claim first to the shards that it has had before any other former worker.
     */
    void limitReturningShards(PlannedWorker worker) {
        if (worker.formerIndexes.isEmpty() || !worker.isAtLeast(Availability.AVAILABLE)) {
            return;
        }
        List<PlannedShard> shards = worker.formerIndexes
                .intStream()
                .sorted()
                .mapToObj(placement.shards::get)
                .sorted(Comparator.comparingInt(shard -> shard.formerWorkerIds.indexOf(worker.getId())))
                .toList();
        long load = worker.getLoad();
        Map<PlannedWorker, Long> donorLoads = new HashMap<>();
        for (PlannedShard shard : shards) {
            PlannedWorker donor = shard.assignee;
            // The nominal share is too small if other workers are limited, so a return that is no less even counts too.
            boolean isEven = donor == null
                    ? placement.order.findOtherReceiver(shard.index, List.of(worker)) == null
                    : (2.0 * load + shard.load) / worker.getWeight()
                            <= (2.0 * donorLoads.computeIfAbsent(donor, PlannedWorker::getLoad) - shard.load)
                                    / donor.getWeight();
            if (isEven || placement.isBelowShare(worker, load)) {
                load += shard.load;
                donorLoads.computeIfPresent(donor, (_, donorLoad) -> donorLoad - shard.load);
            } else {
                placement.removeFormerWorker(shard, worker.getId());
            }
        }
    }

    void enforceMaximum(PlannedWorker worker) {
        while (worker.shards.getCount() > worker.getMaxShards()) {
            PlannedShard shard = placement.shards.get(worker.shards.findFirstIndex());
            placement.assign(shard, null);
            moveToStandby(shard);
        }
    }

    private void leaveUnfitAssignee(PlannedShard shard) {
        PlannedWorker worker = shard.assignee;
        if (worker == null) {
            return;
        }
        boolean keepsShard = switch (worker.view.availability()) {
            case AVAILABLE, PROBATION -> true;
            // A reservation does not cover a shard that the worker was only preparing.
            case RESERVED -> !shard.isServed() || shard.view.getOwnerWorkerId() == worker.getId();
            // One failed preparation cancels no other, and a predecessor keeps its shards until the next attempt.
            case BACKING_OFF -> worker.isServing(shard) || shard.view.hasPreparation(worker.getId());
            case STUCK -> shard.isSettled();
            case UNAVAILABLE -> false;
        };
        if (!worker.accepts(shard) || (!keepsShard && isCancelledHandoff(shard, worker))) {
            placement.assign(shard, null);
        } else if (!keepsShard) {
            placement.assign(shard, null);
            addFormerWorker(shard, worker);
        }
    }

    private void addFormerWorker(PlannedShard shard, PlannedWorker worker) {
        Stream<Long> earlierIds = shard.formerWorkerIds.stream().limit(MAX_FORMER_WORKERS - 1);
        placement.place(
                shard,
                shard.assignee,
                Stream.concat(earlierIds, Stream.of(worker.getId())).distinct().toList());
    }

    /** Returns true if {@code worker} was only the successor of a shard, and so does not get it back later. */
    private static boolean isCancelledHandoff(PlannedShard shard, PlannedWorker worker) {
        return shard.isServed() && !shard.view.isOwnerLeaving() && shard.view.getOwnerWorkerId() != worker.getId();
    }

    /** A cancelled handoff leaves the shard with its owner, or with the successor of that owner's instance id. */
    private void returnToOwner(PlannedShard shard) {
        PlannedWorker owner = shard.assignee == null ? placement.findOwner(shard) : null;
        if (owner != null && owner.canKeep(shard)) {
            placement.assign(shard, owner);
        }
    }

    /**
     * Gives a standby a shard that has no assignee, or that has lost its owner before the assignee has prepared it. That
     * assignee gets it from the standby later.
     */
    private void moveToStandby(PlannedShard shard) {
        PlannedWorker assignee = shard.assignee;
        if (assignee != null && (!failoverIndexes.get(shard.index) || shard.isReadyForGrant() || shard.isFixed())) {
            return;
        }
        PlannedWorker standby = findStandby(shard, true);
        standby = standby == null && assignee == null ? findStandby(shard, false) : standby;
        if (standby != null && !(shard.isServed() && hasWaitingReceiver(shard, standby))) {
            assignToStandby(shard, standby);
            if (assignee != null) {
                addFormerWorker(shard, assignee);
            }
        }
    }

    private void assignToStandby(PlannedShard shard, PlannedWorker standby) {
        if (!standby.hasCapacity()) {
            LimitedHandoffs.Handoff handoff = requireNonNull(placement.handoffs.findCancellableHandoff(standby));
            placement.assign(handoff.shard(), handoff.owner());
        }
        placement.assign(shard, standby);
    }

    private @Nullable PlannedWorker findStandby(PlannedShard shard, boolean isPrepared) {
        for (long id : shard.view.getPreparingIds()) {
            PlannedWorker worker = placement.findWorker(id);
            if (worker != null
                    && shard.view.isPrepared(id) == isPrepared
                    && worker.isAtLeast(shard.view.hasFailed() ? Availability.PROBATION : Availability.BACKING_OFF)
                    && worker.accepts(shard)
                    && (worker.hasCapacity() || placement.handoffs.findCancellableHandoff(worker) != null)) {
                return worker;
            }
        }
        return null;
    }

    /** Returns true if a new worker waits for shards, so that balancing would take this one from {@code standby} again. */
    private boolean hasWaitingReceiver(PlannedShard shard, PlannedWorker standby) {
        PlannedWorker receiver = placement.order.findReceiver(shard.index, Availability.AVAILABLE);
        return receiver != null && receiver.awaitsLeave && WorkerOrder.evaluateMove(standby, receiver) <= 0;
    }

    /** On a full worker, a pinned shard displaces any unpinned one, and a moved shard one that balancing has put there. */
    private void moveToTarget(PlannedShard shard) {
        PlannedWorker target = placement.findWorker(shard.getTargetId());
        if (target == null || shard.isFixed() || !target.isAtLeast(Availability.PROBATION) || !target.accepts(shard)) {
            return;
        }
        int precedingCount =
                shard.view.request().isPinned() ? target.shards.countPinnedShards() : target.shards.countFixedShards();
        if (precedingCount < target.getMaxShards()) {
            placement.assign(shard, target);
            enforceMaximum(target);
        }
    }

    private void returnToFormerWorker(PlannedShard shard) {
        if (shard.isReadyForGrant()) {
            return;
        }
        for (long id : shard.formerWorkerIds) {
            PlannedWorker worker = requireNonNull(placement.findWorker(id));
            if (!worker.isAtLeast(Availability.AVAILABLE)) {
                continue;
            }
            if (worker.hasCapacityFor(shard) && !shard.isFixed()) {
                placement.assign(shard, worker);
                failoverIndexes.set(shard.index, shard.view.ownerId() == 0);
                return;
            }
            placement.removeFormerWorker(shard, id);
        }
    }

    /** Moves a shard that its assignee has declined, if another worker can take it. Balancing then moves another one back. */
    private void offerToOtherWorker(PlannedShard shard) {
        PlannedWorker donor = shard.assignee;
        if (donor == null || donor.getId() != shard.view.assigneeId() || shard.isFixed()) {
            return;
        }
        PlannedWorker standby = findStandby(shard, true);
        List<PlannedWorker> decliners = placement.declines.getDeclinerIds(shard.index).stream()
                .map(placement::findWorker)
                .filter(Objects::nonNull)
                .toList();
        if (standby != null && !decliners.contains(standby)) {
            assignToStandby(shard, standby);
            return;
        }
        // If all have declined it, it goes to the one that did so first.
        PlannedWorker receiver = null;
        for (int count = decliners.size(); receiver == null && count > 0; count--) {
            receiver = placement.order.findOtherReceiver(shard.index, decliners.subList(0, count));
        }
        if (receiver != null) {
            placement.assign(shard, receiver);
        }
    }
}
