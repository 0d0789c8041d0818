package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.shards.Worker.Availability;
import java.util.Comparator;
import java.util.List;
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

    PlacementRules(Placement placement) {
        this.placement = placement;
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
        for (PlannedShard shard : shards) {
            if (placement.isBelowShare(worker, load)) {
                load += shard.load;
            } else {
                placement.removeFormerWorker(shard, worker.getId());
            }
        }
    }

    void enforceMaximum(PlannedWorker worker) {
        while (worker.shards.getCount() > worker.getMaxShards()) {
            placement.assign(placement.shards.get(worker.shards.findFirstIndex()), null);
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
            case BACKING_OFF -> isServedByWorker(shard, worker) || shard.view.hasPreparation(worker.getId());
            case STUCK -> shard.isSettled();
            case UNAVAILABLE -> false;
        };
        if (!worker.accepts(shard) || (!keepsShard && isCancelledHandoff(shard, worker))) {
            placement.assign(shard, null);
        } else if (!keepsShard) {
            Stream<Long> earlierIds = shard.formerWorkerIds.stream().limit(MAX_FORMER_WORKERS - 1);
            placement.place(
                    shard,
                    null,
                    Stream.concat(earlierIds, Stream.of(worker.getId()))
                            .distinct()
                            .toList());
        }
    }

    private static boolean isServedByWorker(PlannedShard shard, PlannedWorker worker) {
        return shard.isServed() && !shard.view.isOwnerLeaving() && shard.view.getOwnerWorkerId() == worker.getId();
    }

    /** Returns true if {@code worker} was only the successor of a shard, and so does not get it back later. */
    private static boolean isCancelledHandoff(PlannedShard shard, PlannedWorker worker) {
        return shard.isServed() && !shard.view.isOwnerLeaving() && shard.view.getOwnerWorkerId() != worker.getId();
    }

    /** A cancelled handoff leaves the shard with its owner, or with the successor of that owner's instance id. */
    private void returnToOwner(PlannedShard shard) {
        PlannedWorker owner = shard.assignee == null ? placement.findWorker(shard.view.getOwnerWorkerId()) : null;
        if (owner != null
                && isServedByWorker(shard, owner)
                && owner.isAtLeast(
                        shard.view.ownerId() == owner.view.memberId() ? Availability.STUCK : Availability.BACKING_OFF)
                && owner.hasCapacity()
                && owner.accepts(shard)) {
            placement.assign(shard, owner);
        }
    }

    /** Gives a standby a shard that has no assignee, or that has lost its owner before the assignee has prepared it. */
    private void moveToStandby(PlannedShard shard) {
        long assigneeId = shard.getAssigneeId();
        boolean isPreparing = shard.view.hasPreparation(assigneeId) && !shard.view.isPrepared(assigneeId);
        if (shard.assignee != null && (shard.view.ownerId() != 0 || !isPreparing || shard.isFixed())) {
            return;
        }
        PlannedWorker standby = findStandby(shard, true);
        standby = standby == null && shard.assignee == null ? findStandby(shard, false) : standby;
        if (standby != null && !(shard.isServed() && hasWaitingReceiver(shard, standby))) {
            placement.assign(shard, standby);
        }
    }

    private @Nullable PlannedWorker findStandby(PlannedShard shard, boolean isPrepared) {
        for (long id : shard.view.getPreparingIds()) {
            PlannedWorker worker = placement.findWorker(id);
            if (worker != null
                    && shard.view.isPrepared(id) == isPrepared
                    && worker.isAtLeast(shard.view.hasFailed() ? Availability.PROBATION : Availability.BACKING_OFF)
                    && worker.hasCapacity()
                    && worker.accepts(shard)) {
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
        for (long id : shard.formerWorkerIds) {
            PlannedWorker worker = requireNonNull(placement.findWorker(id));
            if (!worker.isAtLeast(Availability.AVAILABLE)) {
                continue;
            }
            if (worker.hasCapacity() && worker.accepts(shard) && !shard.isFixed()) {
                placement.assign(shard, worker);
                return;
            }
            placement.removeFormerWorker(shard, id);
        }
    }

    /** Moves a shard that its assignee has declined, if another worker can take it without a less even spread. */
    private void offerToOtherWorker(PlannedShard shard) {
        PlannedWorker donor = shard.assignee;
        if (donor == null || donor.getId() != shard.view.assigneeId() || shard.isFixed()) {
            return;
        }
        PlannedWorker receiver = placement.order.findReceiver(shard.index, Availability.AVAILABLE);
        if (receiver != null && WorkerOrder.evaluateMove(donor, receiver) <= 0) {
            placement.assign(shard, receiver);
        }
    }
}
