package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.shards.Worker.Availability;
import java.util.stream.Stream;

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
            case AVAILABLE, PROBATION, RESERVED -> true;
            case BACKING_OFF, STUCK -> shard.isSettled();
            case UNAVAILABLE -> false;
        };
        if (!worker.accepts(shard)) {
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
