package io.viewstamp.statemachine.planner;

import java.util.BitSet;

/**
 * Counts the handoffs and preparations in flight, and queues the handoffs that exceed the set's {@code max_moves} or what
 * the service can complete without delaying renewals. See journal/decisions/cheap-loss.md.
 */
final class MoveLimit {
    /** Applies without a {@code max_moves}. */
    static final int DEFAULT_MAX_PREPARATIONS = 1024;

    /** Applies with any {@code max_moves}. Bounds the resignations that can wait in front of another request. */
    static final int MAX_RECENT_RELEASES = 1024;

    /** An older release waits for its application, which costs the service nothing, and is no longer recent. */
    static final long RECENT_RELEASE_MILLIS = 1000;

    private static final long PAUSE_CHECK_INTERVAL_MILLIS = 100;

    private final BitSet waitingPreparations = new BitSet();
    private final BitSet waitingReleases = new BitSet();
    private final BitSet recentReleases = new BitSet();

    /** 0 without a setting. */
    private int maxMoves;

    private int preparationCount;
    private int releaseCount;
    private int recentReleaseCount;
    private long recentEndMillis = Long.MIN_VALUE;
    private boolean isPaused;

    void setMaxMoves(int newMaxMoves) {
        maxMoves = newMaxMoves;
    }

    /** No move starts while {@code pausesMoves} holds. */
    void startRound(long nowMillis, boolean pausesMoves) {
        isPaused = pausesMoves;
        if (nowMillis >= recentEndMillis || recentReleaseCount == 0) {
            recentEndMillis = nowMillis + RECENT_RELEASE_MILLIS;
            recentReleases.clear();
            recentReleaseCount = 0;
        }
    }

    /** Returns when more moves may start although none has ended, or {@link SetPlanner#NEVER}. */
    long getNextChangeMillis(long nowMillis) {
        if (isPaused) {
            return nowMillis + PAUSE_CHECK_INTERVAL_MILLIS;
        }
        return recentReleaseCount == 0 ? SetPlanner.NEVER : recentEndMillis;
    }

    /** Returns the number of moves that may start now. */
    int getFreeCount(boolean needsPreparation) {
        int freeCount = maxMoves == 0 ? Integer.MAX_VALUE : maxMoves - preparationCount - releaseCount;
        if (!needsPreparation) {
            freeCount = Math.min(freeCount, MAX_RECENT_RELEASES - recentReleaseCount);
        } else if (maxMoves == 0) {
            freeCount = DEFAULT_MAX_PREPARATIONS - preparationCount;
        }
        return isPaused ? 0 : Math.max(0, freeCount);
    }

    /** Returns the number of moves that balancing may add. A move that has to wait costs a second decision. */
    int getBalancingCount() {
        return isPaused ? 0 : Math.max(0, MAX_RECENT_RELEASES - recentReleaseCount - waitingReleases.cardinality());
    }

    /** Returns true if the handoff of {@code shard} may start now, and otherwise queues it. */
    boolean tryStart(PlannedShard shard, boolean needsPreparation) {
        boolean mayStart = getFreeCount(needsPreparation) > 0;
        (needsPreparation ? waitingPreparations : waitingReleases).set(shard.index, !mayStart);
        return mayStart;
    }

    void removeWaitingShard(PlannedShard shard) {
        waitingPreparations.clear(shard.index);
        waitingReleases.clear(shard.index);
    }

    boolean canAdmitWaitingShard() {
        return (!waitingPreparations.isEmpty() && getFreeCount(true) > 0)
                || (!waitingReleases.isEmpty() && getFreeCount(false) > 0);
    }

    void admitWaitingShards(BitSet changedIndexes) {
        waitingPreparations.stream().limit(getFreeCount(true)).forEach(changedIndexes::set);
        waitingReleases.stream().limit(getFreeCount(false)).forEach(changedIndexes::set);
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
        if (shardReleaseCount > shard.countedReleases) {
            recentReleases.set(shard.index);
            recentReleaseCount++;
        } else if (shardReleaseCount == 0 && recentReleases.get(shard.index)) {
            recentReleases.clear(shard.index);
            recentReleaseCount--;
        }
        preparationCount += shardPreparationCount - shard.countedPreparations;
        releaseCount += shardReleaseCount - shard.countedReleases;
        shard.countedPreparations = (byte) shardPreparationCount;
        shard.countedReleases = (byte) shardReleaseCount;
    }
}
