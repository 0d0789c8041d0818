package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.statemachine.format.ShardDecision;
import io.viewstamp.statemachine.shards.ShardSetViews.ShardView;
import io.viewstamp.statemachine.shards.Worker.Availability;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the intended assignee of each shard into decisions. An owned shard moves in steps: it waits for the {@link
 * MoveLimit}, its assignee prepares it, the {@link ReleasePacer} selects it, and its owner is asked to release it. An
 * assignee that does not prepare skips the two middle steps, and a shard without an owner skips all. So does a
 * shard whose owner needs its capacity for one without an owner.
 */
final class DecisionWriter {
    /** Bounds the time for which one call occupies the event loop. */
    private static final int MAX_STANDBY_REVIEWS_PER_CALL = 128;

    /** While prepared shards are being released, each delay of the event loop is time for which they are unserved. */
    private static final int MAX_STANDBY_REVIEWS_PER_INTERVAL = 16;

    private static final long STANDBY_INTERVAL_MILLIS = 20;

    /** After an owner has failed, new standbys would delay the grants of its shards in the nodes and in the successors. */
    private static final long FAILURE_STANDBY_DELAY_MILLIS = 250;

    /** Keeps a series of failures from postponing standbys for more than a quarter of the time. */
    private static final long MIN_STANDBY_DELAY_INTERVAL_MILLIS = 4 * FAILURE_STANDBY_DELAY_MILLIS;

    private enum Step {
        /** No handoff is intended, or it has not started. */
        NONE,
        PREPARE,
        /** Also the step of a shard that is free or being released, which needs only the grant. */
        RELEASE
    }

    final MoveLimit limit = new MoveLimit();
    private final Placement placement;
    private final ReleasePacer pacer = new ReleasePacer();

    /** Null in a set without standbys. */
    private @Nullable Standbys standbys;

    private long nextStandbyIntervalMillis = Long.MIN_VALUE;
    private long nextStandbyDelayMillis = Long.MIN_VALUE;

    DecisionWriter(Placement placement) {
        this.placement = placement;
    }

    void updateSettings(ShardSetSettings settings) {
        limit.setMaxMoves(settings.getMaxMoves());
        int standbyCount = settings.getStandbyCount();
        if (standbyCount != (standbys == null ? 0 : standbys.standbyCount)) {
            standbys = standbyCount == 0 ? null : new Standbys(placement, standbyCount);
            placement.changedIndexes.set(0, placement.shards.size());
        }
    }

    void updateWorker(PlannedWorker worker) {
        if (standbys != null) {
            standbys.updateWorker(worker);
        }
    }

    void removeWorker(PlannedWorker worker) {
        if (standbys != null) {
            standbys.removeWorker(worker);
        }
    }

    /** Call this after {@code shard} has got a new view, and the placement that follows from it. */
    void onViewChanged(PlannedShard shard, ShardView formerView, long nowMillis) {
        if (shard.pendingDecision == null) {
            long assigneeId = shard.getAssigneeId();
            shard.isHandoffStarted = shard.view.hasPreparation(assigneeId)
                    && (shard.isHandoffStarted || !shard.view.isPrepared(assigneeId));
        }
        if (!shard.isReleasing()) {
            pacer.onReleaseEnded(shard.index);
        }
        limit.countMoves(shard);
        if (standbys != null) {
            standbys.recordFailure(shard, formerView, nowMillis);
            boolean hasOwnerFailed =
                    formerView.ownerId() != 0 && !formerView.isReleaseRequested() && shard.view.ownerId() == 0;
            if (hasOwnerFailed && nowMillis >= nextStandbyDelayMillis) {
                nextStandbyDelayMillis = nowMillis + MIN_STANDBY_DELAY_INTERVAL_MILLIS;
                nextStandbyIntervalMillis = nowMillis + FAILURE_STANDBY_DELAY_MILLIS;
            }
        }
    }

    void onShardRemoved(PlannedShard shard) {
        pacer.onReleaseEnded(shard.index);
        pacer.setReady(shard, false);
        limit.removeShard(shard);
        countStandbys(shard);
    }

    /** Adds the decision that leads from the logged placement of {@code shard} towards the intended one, if they differ. */
    void addDecision(PlannedShard shard, List<ShardDecision> decisions) {
        addDecision(shard, selectStep(shard), listKeptStandbys(shard), decisions);
        if (standbys != null) {
            standbys.markShard(shard);
        }
    }

    private List<Long> listKeptStandbys(PlannedShard shard) {
        return standbys == null ? List.of() : standbys.listKeptStandbys(shard);
    }

    private void countStandbys(PlannedShard shard) {
        if (standbys != null) {
            standbys.countStandbys(shard);
        }
    }

    /** Adds the releases that are due, and returns the time of the next ones. */
    long addReleases(long nowMillis, int maxCount, List<ShardDecision> decisions) {
        for (PlannedShard shard : placement.handoffs.listBlockingShards(placement.shards)) {
            if (decisions.size() >= maxCount) {
                return nowMillis;
            }
            limit.removeWaitingShard(shard);
            pacer.setReady(shard, false);
            addDecision(shard, Step.RELEASE, listKeptStandbys(shard), decisions);
        }
        for (PlannedShard shard : pacer.selectReleases(nowMillis, maxCount - decisions.size())) {
            addDecision(shard, Step.RELEASE, listKeptStandbys(shard), decisions);
        }
        return pacer.getNextRoundMillis();
    }

    /** Adds the decisions that build or replace standbys, and returns the time of the next ones. */
    long addStandbys(long nowMillis, Standbys.Scope scope, int maxCount, List<ShardDecision> decisions) {
        if (standbys == null) {
            return SetPlanner.NEVER;
        }
        if (nowMillis < nextStandbyIntervalMillis) {
            return nextStandbyIntervalMillis;
        }
        boolean isReleasing = pacer.isActive(nowMillis);
        int maxReviewCount = isReleasing ? MAX_STANDBY_REVIEWS_PER_INTERVAL : MAX_STANDBY_REVIEWS_PER_CALL;
        nextStandbyIntervalMillis = isReleasing ? nowMillis + STANDBY_INTERVAL_MILLIS : nowMillis;
        standbys.setScope(scope);
        standbys.markDueShards(nowMillis);
        for (int count = 0; count < maxReviewCount && decisions.size() < maxCount; count++) {
            // The view of a completed move starts the next call.
            if (limit.getFreeCount(true) == 0) {
                return SetPlanner.NEVER;
            }
            PlannedShard shard = standbys.pollDueShard();
            if (shard == null) {
                return standbys.getNextDueMillis();
            }
            // The view that follows a pending decision makes the shard due again.
            if (shard.isSettled() && shard.pendingDecision == null) {
                addDecision(shard, Step.NONE, standbys.selectStandbys(shard, nowMillis), decisions);
            }
        }
        return nextStandbyIntervalMillis;
    }

    private Step selectStep(PlannedShard shard) {
        PlannedWorker assignee = shard.assignee;
        boolean prepares = assignee != null && assignee.view.options().prepares();
        boolean isPrepared = shard.view.isPrepared(shard.getAssigneeId());
        Step step;
        limit.removeWaitingShard(shard);
        if (shard.isSettled()
                || (assignee == null && canPredecessorKeep(shard))
                || (shard.view.ownerId() == 0 && placement.declines.isGrantDelayed(shard))) {
            step = Step.NONE;
        } else if (shard.view.ownerId() == 0 || shard.isReleasing() || assignee == null) {
            step = Step.RELEASE;
        } else if (prepares && !canPrepare(assignee, shard)) {
            step = Step.NONE;
        } else if (!shard.isHandoffStarted
                && !shard.view.isOwnerLeaving()
                && !limit.tryStart(shard, prepares && !isPrepared)) {
            step = Step.NONE;
        } else {
            step = prepares ? Step.PREPARE : Step.RELEASE;
        }
        shard.isHandoffStarted = step == Step.PREPARE;
        pacer.setReady(shard, step == Step.PREPARE && isPrepared);
        return step;
    }

    /** A worker's maximum limits its latest member, so a predecessor keeps a shard for which no worker has capacity. */
    private boolean canPredecessorKeep(PlannedShard shard) {
        PlannedWorker worker = placement.findWorker(shard.view.getOwnerWorkerId());
        return worker != null
                && shard.isServed()
                && !shard.view.isOwnerLeaving()
                && shard.view.ownerId() != worker.view.memberId()
                && shard.index < placement.getShardCount()
                && worker.isAtLeast(Availability.BACKING_OFF);
    }

    /** A worker that is backing off starts no preparation, and one on probation only its trial, unless the owner leaves. */
    private static boolean canPrepare(PlannedWorker worker, PlannedShard shard) {
        boolean isAllowedOnProbation = shard.index == worker.trialIndex || shard.view.isOwnerLeaving();
        return worker.isAtLeast(isAllowedOnProbation ? Availability.PROBATION : Availability.AVAILABLE)
                || shard.view.hasPreparation(worker.getId());
    }

    private void addDecision(PlannedShard shard, Step step, List<Long> standbyIds, List<ShardDecision> decisions) {
        List<Long> preparingIds = standbyIds;
        long assigneeId = shard.getAssigneeId();
        if (step == Step.PREPARE || shard.listPreparingIds().contains(assigneeId)) {
            preparingIds = new ArrayList<>(standbyIds);
            preparingIds.add(assigneeId);
        }
        ShardDecision decision = shard.createDecision(step == Step.RELEASE, preparingIds);
        if (decision != null) {
            shard.pendingDecision = decision;
            decisions.add(decision);
        }
        limit.countMoves(shard);
        countStandbys(shard);
    }
}
