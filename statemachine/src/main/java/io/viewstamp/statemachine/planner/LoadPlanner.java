package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardStatistics;
import org.jspecify.annotations.Nullable;

/** The part of a {@link SetPlanner} that deals with reported loads: each sweep of them leads to one review of the workers. */
final class LoadPlanner {
    /** The first move for load follows the first report by at least this, so that it rests on more than one. */
    private static final long INITIAL_DELAY_MILLIS = 5000;

    /** Older shares are computed again before a review, because a join window has deferred it. */
    private static final long MAX_SHARES_AGE_MILLIS = 500;

    final ShardLoads reports;
    private final Placement placement;
    private final LoadBalancer balancer;

    /** From the last sweep; null until the reports are complete. */
    private @Nullable LoadShares shares;

    private long sharesMillis;
    private boolean areSharesDue;

    /** The present call has swept or computed the shares. Each takes milliseconds in a large set, and gets its own call. */
    private boolean hasWorked;

    private boolean isReviewDue;

    /** When the first review after the set's switch from counts to loads is due; {@link SetPlanner#NEVER} after it. */
    private long initialReviewMillis = SetPlanner.NEVER;

    LoadPlanner(Placement placement) {
        this.placement = placement;
        this.reports = new ShardLoads(placement);
        this.balancer = new LoadBalancer(placement);
    }

    boolean hasLoads() {
        return placement.hasLoads;
    }

    /**
     * Returns the value of {@code has_loads} for the log. It stays false until the first review, so that a later primary also
     * makes that review without waiting for a lasting imbalance.
     */
    boolean hasReviewedLoads() {
        return hasLoads() && initialReviewMillis == SetPlanner.NEVER;
    }

    /** Requires a report of the shard's owner, and an {@code index} below the set's {@code shardCount}. */
    void recordLoad(int index, float load, int shardCount, long nowMillis) {
        if (!hasLoads()) {
            reports.enableLoads(nowMillis);
            initialReviewMillis = nowMillis + INITIAL_DELAY_MILLIS;
        }
        reports.recordLoad(index, load, shardCount, nowMillis);
    }

    /** Computes the shares after a sweep, or else continues the sweep that is due, if any. */
    void updateLoads(long nowMillis, boolean hasMembers) {
        hasWorked = areSharesDue || nowMillis >= reports.getNextSweepMillis();
        if (areSharesDue) {
            shares = hasLoads() && reports.isComplete() ? new LoadShares(placement) : null;
            sharesMillis = nowMillis;
            areSharesDue = false;
            isReviewDue = true;
        } else {
            areSharesDue = reports.tryFinishSweep(nowMillis, hasMembers);
        }
    }

    /** Makes about {@code maxMoveCount} moves at most. Returns true if no further one is due before the next sweep. */
    boolean tryFinishMoves(int maxMoveCount, long nowMillis) {
        if (shares == null || hasWorked) {
            return !hasWorked;
        }
        if (isReviewDue) {
            shares = nowMillis - sharesMillis <= MAX_SHARES_AGE_MILLIS ? shares : new LoadShares(placement);
            boolean isInitial = nowMillis >= initialReviewMillis;
            initialReviewMillis = isInitial ? SetPlanner.NEVER : initialReviewMillis;
            balancer.reviewWorkers(shares, isInitial, reports.areLoadsFrozen(), nowMillis);
            isReviewDue = false;
        }
        return balancer.tryFinishMoves(maxMoveCount, nowMillis);
    }

    /** Adds this set to the totals in {@code statistics}. */
    void addStatistics(ShardStatistics.Builder statistics) {
        statistics.setLoadMoveCount(statistics.getLoadMoveCount() + balancer.getMoveCount());
        if (shares != null) {
            statistics
                    .setLoadRatio(Math.max(statistics.getLoadRatio(), shares.getMaxRatio()))
                    .setOversizedShardCount(
                            statistics.getOversizedShardCount() + shares.oversizedIndexes.cardinality());
        }
    }

    /** Adds the loads of the shards and workers to the description of this set. */
    void addLoads(ShardSetInfo.Builder info) {
        if (!hasLoads()) {
            return;
        }
        int memberCount = info.getMembersCount();
        double[] workerLoads = new double[memberCount + info.getAbsentWorkersCount()];
        boolean hasReport = false;
        for (int index = 0; index < info.getShardsCount(); index++) {
            ShardSetInfo.Shard.Builder shard = info.getShardsBuilder(index);
            float load = reports.getSmoothedLoad(index);
            if (!Float.isNaN(load)) {
                shard.setLoad(load).setOversized(shares != null && shares.oversizedIndexes.get(index));
                hasReport = true;
            }
            if (shard.hasAssignedWorkerIndex()) {
                workerLoads[shard.getAssignedWorkerIndex()] += shard.hasLoad() ? load : reports.getMeanLoad();
            }
        }
        for (int index = 0; hasReport && index < workerLoads.length; index++) {
            (index < memberCount ? info.getMembersBuilder(index) : info.getAbsentWorkersBuilder(index - memberCount))
                    .setLoad(workerLoads[index]);
        }
    }
}
