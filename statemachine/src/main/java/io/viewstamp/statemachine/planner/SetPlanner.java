package io.viewstamp.statemachine.planner;

import io.viewstamp.statemachine.format.ShardDecision;
import io.viewstamp.statemachine.shards.ShardSetViews.SetView;
import io.viewstamp.statemachine.shards.ShardSetViews.ShardView;
import io.viewstamp.statemachine.shards.ShardSetViews.WorkerView;
import io.viewstamp.statemachine.shards.Worker.Availability;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;

/**
 * Turns the changes of one set into decisions. The result is a function of the calls alone: this class reads neither the
 * state nor a clock. A caller passes the changed views, the set first and the shards last, and then calls {@link #plan}.
 */
final class SetPlanner {
    static final long NEVER = Long.MAX_VALUE;

    /** The moves of an interval share one entry, and those of one owner one resignation. */
    private static final long MOVE_INTERVAL_MILLIS = 20;

    /** Bounds the time for which one call occupies the event loop. */
    private static final int MAX_REVIEWS_PER_CALL = 1024;

    static final int MAX_RANKS_PER_CALL = 256;

    final LoadPlanner loads;
    private final Placement placement;
    private final PlacementRules rules;
    private final CountBalancer balancer;
    private final DuplicateWorkers duplicates = new DuplicateWorkers();
    private final JoinWindow joins = new JoinWindow();
    private final Rollout rollout = new Rollout();
    private final DecisionWriter writer;

    /** The shards to which the rules must be applied again. */
    private final BitSet unreviewedIndexes = new BitSet();

    private final TreeSet<PlannedWorker> changedWorkers = new TreeSet<>(PlannedWorker.BY_PREFERENCE);

    /** The workers that the set had not known before the present join window. */
    private final TreeSet<PlannedWorker> newWorkers = new TreeSet<>(PlannedWorker.BY_PREFERENCE);

    /** The workers whose probation has just begun. One shard shows whether each has recovered. */
    private final TreeSet<PlannedWorker> probationWorkers = new TreeSet<>(PlannedWorker.BY_PREFERENCE);

    private int memberCount;
    private boolean hadNoMember;
    private long nextMoveMillis = Long.MIN_VALUE;
    private long nextPlanMillis = NEVER;

    SetPlanner(NamespaceLoads namespaceLoads) {
        placement = new Placement(namespaceLoads);
        loads = new LoadPlanner(placement);
        rules = new PlacementRules(placement);
        balancer = new CountBalancer(placement);
        writer = new DecisionWriter(placement);
    }

    void updateSet(SetView view) {
        hadNoMember = memberCount == 0;
        memberCount = view.memberCount();
        List<PlannedShard> removedShards = List.copyOf(placement.shards.subList(
                Math.min(view.electionCount(), placement.shards.size()), placement.shards.size()));
        placement.resize(view.shardCount(), view.electionCount());
        removedShards.forEach(writer::onShardRemoved);
        writer.updateSettings(view.settings());
    }

    /** Adds a worker that had joined before this planner started. */
    void restoreWorker(WorkerView view, long nowMillis) {
        PlannedWorker worker = placement.addWorker(view);
        rollout.countMember(worker, 1);
        writer.updateWorker(worker);
        if (view.memberId() != 0) {
            duplicates.addWorker(worker);
            // Workers are restored in the order of their first joins, so this one may still have been waiting.
            if (rollout.hasMixedVersions()) {
                rollout.startWait(worker, nowMillis);
            }
        }
    }

    /** Defers balancing as after one join, because the previous planner may have had an open join window. */
    void deferBalancing(long nowMillis, int shardCount) {
        joins.addJoin(nowMillis, shardCount, false);
    }

    void updateWorker(WorkerView view, long nowMillis) {
        PlannedWorker worker = placement.findWorker(view.id());
        if (worker != null && worker.view.equals(view)) {
            return;
        }
        long formerMemberId = worker == null ? 0 : worker.view.memberId();
        if (view.memberId() != 0 && formerMemberId == 0) {
            joins.addJoin(nowMillis, placement.getShardCount(), hadNoMember);
        }
        if (worker == null) {
            worker = placement.addWorker(view);
            newWorkers.add(worker);
        } else {
            if (view.availability() == Availability.PROBATION) {
                probationWorkers.add(worker);
                worker.trialIndex = ShardTiers.NONE;
            }
            if (view.memberId() != formerMemberId) {
                duplicates.removeWorker(worker);
            }
            rollout.countMember(worker, -1);
            placement.setView(worker, view);
        }
        rollout.countMember(worker, 1);
        if (view.memberId() != 0 && formerMemberId == 0) {
            rollout.startWait(worker, nowMillis);
        }
        writer.updateWorker(worker);
        if (view.memberId() != 0 && view.memberId() != formerMemberId) {
            duplicates.addWorker(worker);
        }
        changedWorkers.add(worker);
        worker.shards.forEachIndex(unreviewedIndexes::set);
        worker.targetedIndexes.forEach(unreviewedIndexes::set);
        worker.formerIndexes.forEach(unreviewedIndexes::set);
    }

    void removeWorker(long id) {
        PlannedWorker worker = placement.findWorker(id);
        if (worker != null) {
            changedWorkers.remove(worker);
            newWorkers.remove(worker);
            probationWorkers.remove(worker);
            duplicates.removeWorker(worker);
            rollout.countMember(worker, -1);
            rollout.endWait(worker);
            writer.removeWorker(worker);
            placement.removeWorker(worker);
        }
    }

    /** Returns true while {@link #recordRenewal} can change a decision. */
    boolean awaitsRenewals() {
        return duplicates.awaitsRenewals();
    }

    /** Reports the renewal of a member's session. Returns true if {@link #plan} must be called. */
    boolean recordRenewal(long sessionId) {
        return duplicates.recordRenewal(sessionId);
    }

    /** Adopts the replicated placement of a shard, unless a pending decision is about to replace it. */
    void updateShard(int index, ShardView view, long nowMillis) {
        PlannedShard shard = placement.shards.get(index);
        ShardView formerView = shard.view;
        PlannedWorker formerTarget = placement.findWorker(shard.getTargetId());
        if (formerTarget != null
                && !view.request().equals(shard.view.request())
                && formerTarget.targetedIndexes.size() > formerTarget.getMaxShards()) {
            // Another shard may be waiting for the capacity that this one had.
            formerTarget.targetedIndexes.forEach(unreviewedIndexes::set);
        }
        placement.setView(shard, view);
        if (view.ownerId() != 0 && view.token() != formerView.token() && !formerView.equals(ShardView.UNASSIGNED)) {
            loads.reports.recordGrant(index, nowMillis);
        }
        if (view.isDeclined() && !formerView.isDeclined()) {
            placement.recordDecline(shard, nowMillis);
        }
        if (shard.pendingDecision != null && shard.pendingDecision.getToken() == view.token()) {
            placement.place(shard, shard.assignee, shard.formerWorkerIds);
        } else {
            shard.pendingDecision = null;
            placement.place(shard, placement.findWorker(view.assigneeId()), view.formerWorkerIds());
        }
        if (shard.assignee != null && shard.assignee.shards.getCount() > shard.assignee.getMaxShards()) {
            changedWorkers.add(shard.assignee);
        }
        rules.onViewChanged(shard, formerView);
        writer.onViewChanged(shard, formerView, nowMillis);
        unreviewedIndexes.set(index);
    }

    /** Reports that the entry with {@code decision} was applied. {@link #updateShard} follows with its outcome. */
    void onApplied(ShardDecision decision) {
        if (decision.getShard() < placement.shards.size()) {
            PlannedShard shard = placement.shards.get(decision.getShard());
            if (decision.equals(shard.pendingDecision)) {
                shard.pendingDecision = null;
            }
        }
    }

    /**
     * Returns at most {@code maxCount} decisions, which the caller must log in order.
     *
     * @param pausesMoves no shard is to leave an owner that can keep it, and no standby is to be built
     */
    List<ShardDecision> plan(long nowMillis, int maxCount, boolean pausesMoves) {
        nextPlanMillis = nowMillis;
        writer.limit.startRound(nowMillis, pausesMoves);
        placement.declines.removeExpired(nowMillis, unreviewedIndexes::set);
        if (!placement.order.tryUpdateRanks(MAX_RANKS_PER_CALL) || !tryReviewChanges()) {
            return List.of();
        }
        loads.updateLoads(nowMillis, memberCount > 0);
        boolean hasPlaceableShards =
                !joins.delaysPlacement(nowMillis) && balancer.placeFreeShards(maxCount) == maxCount;
        List<ShardDecision> decisions = new ArrayList<>();
        if (!hasPlaceableShards) {
            probationWorkers.stream()
                    .filter(worker -> worker.view.availability() == Availability.PROBATION)
                    .forEach(balancer::selectTrialShard);
            probationWorkers.clear();
            if (placement.changedIndexes.cardinality() <= maxCount) {
                nextPlanMillis = balanceCounts(nowMillis);
            }
        }
        writer.limit.admitWaitingShards(placement.changedIndexes);
        BitSet changedIndexes = placement.changedIndexes;
        for (int index = changedIndexes.nextSetBit(0);
                index >= 0 && decisions.size() < maxCount;
                index = changedIndexes.nextSetBit(index + 1)) {
            PlannedShard shard = placement.shards.get(index);
            // A free shard that a later call places needs only one decision.
            if (!hasPlaceableShards || shard.assignee != null) {
                changedIndexes.clear(index);
                writer.addDecision(shard, decisions);
            }
        }
        if (!changedIndexes.isEmpty() || writer.limit.canAdmitWaitingShard()) {
            nextPlanMillis = nowMillis;
            return decisions;
        }
        nextPlanMillis = Math.min(nextPlanMillis, writer.addReleases(nowMillis, maxCount, decisions));
        if (!joins.isColdStart(nowMillis)) {
            nextPlanMillis = Math.min(
                    nextPlanMillis, writer.addStandbys(nowMillis, selectStandbyScope(nowMillis), maxCount, decisions));
        }
        nextPlanMillis = Math.min(nextPlanMillis, writer.limit.getNextChangeMillis(nowMillis));
        nextPlanMillis = Math.min(nextPlanMillis, placement.declines.getNextExpiryMillis());
        return decisions;
    }

    private Standbys.Scope selectStandbyScope(long nowMillis) {
        if (joins.isOpen(nowMillis)) {
            return Standbys.Scope.MISSING;
        }
        return rollout.hasMixedVersions() ? Standbys.Scope.ZONES : Standbys.Scope.SPREAD;
    }

    /** Returns when {@link #plan} must be called again if no view changes, or {@link #NEVER}. */
    long getNextPlanMillis() {
        return Math.min(nextPlanMillis, loads.reports.getNextSweepMillis());
    }

    void close() {
        placement.close();
    }

    private boolean tryReviewChanges() {
        changedWorkers.forEach(rules::limitReturningShards);
        int index = unreviewedIndexes.length();
        for (int count = 0; count < MAX_REVIEWS_PER_CALL && !unreviewedIndexes.isEmpty(); count++) {
            index = unreviewedIndexes.previousSetBit(index - 1);
            unreviewedIndexes.clear(index);
            if (index < placement.getShardCount()) {
                rules.reviewShard(placement.shards.get(index));
            } else if (index < placement.shards.size()) {
                placement.place(placement.shards.get(index), null, List.of());
            }
        }
        if (!unreviewedIndexes.isEmpty()) {
            return false;
        }
        changedWorkers.forEach(rules::enforceMaximum);
        changedWorkers.clear();
        return true;
    }

    /** Makes the balancing moves that are due, and returns the time of the next ones. */
    private long balanceCounts(long nowMillis) {
        if (joins.isOpen(nowMillis)) {
            return joins.getNextChangeMillis(nowMillis);
        }
        long waitEndMillis = rollout.endWaits(nowMillis);
        if (nowMillis < nextMoveMillis) {
            return nextMoveMillis;
        }
        int maxMoveCount = writer.limit.getBalancingCount();
        if (maxMoveCount == 0 || rules.areStandbysTakingOver()) {
            return waitEndMillis;
        }
        boolean areLoadsBalanced = loads.tryFinishMoves(maxMoveCount, nowMillis);
        for (int moveCount = 0; areLoadsBalanced && moveCount < maxMoveCount; ) {
            int addedCount = balancer.improvePlacement(maxMoveCount - moveCount);
            if (addedCount == 0) {
                if (newWorkers.isEmpty()) {
                    return waitEndMillis;
                }
                balancer.spreadTo(newWorkers.removeFirst());
            }
            moveCount += Math.max(1, addedCount);
        }
        nextMoveMillis = nowMillis + MOVE_INTERVAL_MILLIS;
        return nextMoveMillis;
    }
}
