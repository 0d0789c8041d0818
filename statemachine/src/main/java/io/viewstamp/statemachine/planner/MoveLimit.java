package io.viewstamp.statemachine.planner;

import java.util.BitSet;

/** Counts the handoffs and preparations in flight, and queues the handoffs that exceed the set's {@code max_moves}. */
final class MoveLimit {
    /** Without a setting, handoffs that need no preparation are unlimited. */
    static final int DEFAULT_MAX_PREPARATIONS = 1024;

    private final BitSet waitingIndexes = new BitSet();

    /** 0 without a setting. */
    private int maxMoves;

    private int preparationCount;
    private int releaseCount;

    void setMaxMoves(int newMaxMoves, BitSet changedIndexes) {
        if (newMaxMoves != maxMoves) {
            maxMoves = newMaxMoves;
            changedIndexes.or(waitingIndexes);
        }
    }

    /** Returns the number of moves that may start now. */
    int getFreeCount() {
        return Math.max(
                0,
                maxMoves == 0
                        ? DEFAULT_MAX_PREPARATIONS - preparationCount
                        : maxMoves - preparationCount - releaseCount);
    }

    /** Returns true if the handoff of {@code shard} may start now, and otherwise queues it. */
    boolean tryStart(PlannedShard shard, boolean needsPreparation) {
        boolean mayStart = getFreeCount() > 0 || (maxMoves == 0 && !needsPreparation);
        waitingIndexes.set(shard.index, !mayStart);
        return mayStart;
    }

    void removeWaitingShard(PlannedShard shard) {
        waitingIndexes.clear(shard.index);
    }

    boolean canAdmitWaitingShard() {
        return !waitingIndexes.isEmpty() && getFreeCount() > 0;
    }

    void admitWaitingShards(BitSet changedIndexes) {
        waitingIndexes.stream().limit(getFreeCount()).forEach(changedIndexes::set);
    }

    /** Call this after each change of the view or the pending decision of {@code shard}. */
    void countMoves(PlannedShard shard) {
        int incompleteCount = 0;
        for (long workerId : shard.listPreparingIds()) {
            incompleteCount += shard.view.isPrepared(workerId) ? 0 : 1;
        }
        boolean awaitsRelease =
                shard.isReleasing() || (shard.isHandoffStarted && shard.view.isPrepared(shard.getAssigneeId()));
        setCounts(shard, incompleteCount, awaitsRelease ? 1 : 0);
    }

    void removeShard(PlannedShard shard) {
        removeWaitingShard(shard);
        setCounts(shard, 0, 0);
    }

    private void setCounts(PlannedShard shard, int shardPreparationCount, int shardReleaseCount) {
        preparationCount += shardPreparationCount - shard.countedPreparations;
        releaseCount += shardReleaseCount - shard.countedReleases;
        shard.countedPreparations = (byte) shardPreparationCount;
        shard.countedReleases = (byte) shardReleaseCount;
    }
}
