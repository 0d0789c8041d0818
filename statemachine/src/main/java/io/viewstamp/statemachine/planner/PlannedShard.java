package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.Limits;
import io.viewstamp.statemachine.format.ShardDecision;
import io.viewstamp.statemachine.shards.ShardSetViews.ShardView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard in the planner's model: its replicated state, and the placement that the planner intends. */
final class PlannedShard {
    /** The load of an average shard, and of each shard without a report. */
    static final int MEAN_LOAD = 1000;

    /** Idle shards count a little, or one worker would get them all. */
    static final int MIN_LOAD = MEAN_LOAD / 100;

    static final int MAX_LOAD = MEAN_LOAD * Limits.MAX_SHARD_COUNT;

    final int index;
    ShardView view = ShardView.UNASSIGNED;

    /** The latest decision, while it is not applied and its token is current. */
    @Nullable
    ShardDecision pendingDecision;

    /** The {@link MoveLimit} has admitted the handoff, which is preparing or waits for its release. */
    boolean isHandoffStarted;

    /** What the {@link MoveLimit} counts for this shard. */
    byte countedPreparations;

    byte countedReleases;

    // Placement changes these.

    @Nullable
    PlannedWorker assignee;

    /** The ids of the workers that had to give the shard up. An earlier one has precedence when they return. */
    List<Long> formerWorkerIds = List.of();

    /** Relative to {@link #MEAN_LOAD}. An integer, so that sums do not drift. */
    int load = MEAN_LOAD;

    /** The tier under which the assignee stores the shard. */
    byte tier;

    /** The worker whose {@link PlannedWorker#moveOffset} counts this shard instead of its assignee. */
    @Nullable
    PlannedWorker moveSource;

    PlannedShard(int index) {
        this.index = index;
    }

    long getAssigneeId() {
        return assignee == null ? 0 : assignee.getId();
    }

    /** Returns the id of the worker on which an operator has put the shard, or 0. */
    long getTargetId() {
        return view.request().targetId();
    }

    /** Returns true if balancing must not move the shard. */
    boolean isFixed() {
        return assignee != null && assignee.getId() == getTargetId();
    }

    /** Returns true if the assignee's member owns the shard, and no release is requested or decided. */
    boolean isSettled() {
        return isServed() && view.ownerId() == getAssigneeMemberId();
    }

    private long getAssigneeMemberId() {
        return assignee == null ? 0 : assignee.view.memberId();
    }

    /** Returns true if a release is requested or decided. */
    boolean isReleasing() {
        return view.isReleaseRequested() || (pendingDecision != null && pendingDecision.getRelease());
    }

    /** Returns true if the shard has an owner that may still keep it. */
    boolean isServed() {
        return view.ownerId() != 0 && !isReleasing();
    }

    /** Returns true if the shard has no owner, and its assignee has prepared it. */
    boolean isReadyForGrant() {
        return view.ownerId() == 0 && view.isPrepared(getAssigneeId());
    }

    /** Returns the workers that have a preparation once the pending decision is applied. */
    List<Long> listPreparingIds() {
        return pendingDecision == null ? view.getPreparingIds() : pendingDecision.getPreparingWorkerIdsList();
    }

    /**
     * Returns the decision for the intended placement, or null if that is logged.
     *
     * @param handsOver the owner, if any, is to release the shard, and the assignee to get it
     */
    @Nullable
    ShardDecision createDecision(boolean handsOver, List<Long> preparingIds) {
        long memberId = getAssigneeMemberId();
        long successorId = handsOver ? memberId : 0;
        boolean needsRelease = handsOver && view.ownerId() != 0 && !view.isReleaseRequested();
        if (pendingDecision == null
                && !needsRelease
                && !view.isDeclined()
                && view.assigneeId() == getAssigneeId()
                && view.successorId() == successorId
                && view.formerWorkerIds().equals(formerWorkerIds)
                && view.getPreparingIds().equals(preparingIds)) {
            return null;
        }
        ShardDecision decision = ShardDecision.newBuilder()
                .setShard(index)
                .setToken(view.token())
                .setWorkerId(getAssigneeId())
                .setMemberId(memberId)
                .setRelease(needsRelease)
                .setGrant(successorId != 0)
                .addAllFormerWorkerIds(formerWorkerIds)
                .addAllPreparingWorkerIds(preparingIds)
                .build();
        return decision.equals(pendingDecision) ? null : decision;
    }
}
