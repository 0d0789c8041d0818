package io.viewstamp.statemachine.planner;

import io.viewstamp.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Smooths the reported loads of one set, and copies them into its {@link Placement} in periodic sweeps. A report only
 * writes to arrays, so it costs no ranking. A set without reports allocates none of them.
 */
final class ShardLoads {
    /** A live client renews at least three times in this time. Without any report for as long, the set balances counts. */
    static final long SET_TIMEOUT_MILLIS = Limits.MAX_CANDIDATE_TTL_MILLIS;

    /** A shard that is not reported for this long counts as average again. */
    private static final int SHARD_TIMEOUT_MILLIS = 10 * 60_000;

    /** Longer than the longest renewal interval. */
    private static final long COVERAGE_INTERVAL_MILLIS = 25_000;

    /** If fewer shards than this get their first report in a coverage interval, the others are not going to be reported. */
    private static final double MIN_COVERAGE_GROWTH = 0.05;

    private static final long MIN_SWEEP_INTERVAL_MILLIS = 1000;
    private static final int SHARDS_PER_INTERVAL_MILLISECOND = 16;
    private static final int MAX_UPDATES_PER_STEP = 2048;

    /** A smaller relative change of a load is not worth ranking its worker again. */
    private static final double MIN_RELATIVE_CHANGE = 0.015;

    /** The mean is falling if it is below this part of its recent maximum. */
    private static final double FALLING_MEAN_RATIO = 0.9;

    /** The fall has ended if the mean exceeds its minimum by this factor. */
    private static final double RISING_MEAN_RATIO = 1.02;

    /** The time in which the mean's maximum decays by a factor of e. */
    private static final double PEAK_DECAY_MILLIS = 120_000;

    private static final int NO_SWEEP = -1;

    private final Placement placement;

    private LoadAverages averages = new LoadAverages();
    private @Nullable LoadRamps ramps;
    private long lastReportMillis;
    private long coverageCheckMillis;
    private int checkedReportCount;
    private boolean isComplete;
    private double meanLoad;

    /** The mean's recent maximum or, during a freeze, its value at the last halving. */
    private double referenceLoad;

    private long referenceMillis;
    private double minFrozenLoad;

    /** {@link SetPlanner#NEVER} unless {@link #areLoadsFrozen}. */
    private long freezeEndMillis = SetPlanner.NEVER;

    private int sweepIndex = NO_SWEEP;
    private long nextSweepMillis = SetPlanner.NEVER;

    ShardLoads(Placement placement) {
        this.placement = placement;
    }

    /** Switches the set from counts to loads. No move for balance is due until {@link #isComplete}. */
    void enableLoads(long nowMillis) {
        placement.hasLoads = true;
        isComplete = false;
        checkedReportCount = 0;
        lastReportMillis = nowMillis;
        coverageCheckMillis = nowMillis + COVERAGE_INTERVAL_MILLIS;
        nextSweepMillis = nowMillis;
    }

    void recordLoad(int index, float load, int shardCount, long nowMillis) {
        float correctedLoad = ramps == null ? load : ramps.correctLoad(index, load, getSmoothedLoad(index), nowMillis);
        averages.addLoad(index, correctedLoad, shardCount, nowMillis);
        lastReportMillis = nowMillis;
    }

    void recordGrant(int index, long nowMillis) {
        if (getSmoothedLoad(index) > 0) {
            ramps = ramps == null ? new LoadRamps() : ramps;
            ramps.startRamp(index, nowMillis);
        }
    }

    /**
     * Returns true while the placement keeps earlier loads: from a fall of the mean until the averages have followed it or it rises, and
     * while it is 0. Each average follows its own reports, so their ratios are arbitrary until then.
     */
    boolean areLoadsFrozen() {
        return freezeEndMillis != SetPlanner.NEVER;
    }

    /** Returns the smoothed load in the workers' unit, or NaN. */
    float getSmoothedLoad(int index) {
        return averages.getAverage(index);
    }

    /** Returns the mean of the reported shards at the last sweep, which is also the load of an unreported one. */
    double getMeanLoad() {
        return meanLoad;
    }

    /** Returns true once this planner has had a report of every shard that is going to have one. */
    boolean isComplete() {
        return isComplete;
    }

    /** Returns when {@link #tryFinishSweep} must be called, or {@link SetPlanner#NEVER}. */
    long getNextSweepMillis() {
        return nextSweepMillis;
    }

    /** Runs one bounded step of the sweep that is due, if any. Returns true if that step has completed it. */
    boolean tryFinishSweep(long nowMillis, boolean hasMembers) {
        if (nowMillis < nextSweepMillis) {
            return false;
        }
        if (sweepIndex == NO_SWEEP) {
            // The loads of a stopped deployment are the best estimate for its restart.
            lastReportMillis = hasMembers ? lastReportMillis : nowMillis;
            startSweep(nowMillis);
        }
        for (int count = 0; sweepIndex < placement.shards.size(); sweepIndex++) {
            if (tryUpdateLoad(placement.shards.get(sweepIndex)) && ++count == MAX_UPDATES_PER_STEP) {
                return false;
            }
        }
        sweepIndex = NO_SWEEP;
        nextSweepMillis = placement.hasLoads
                ? nowMillis + MIN_SWEEP_INTERVAL_MILLIS + placement.shards.size() / SHARDS_PER_INTERVAL_MILLISECOND
                : SetPlanner.NEVER;
        return true;
    }

    private void startSweep(long nowMillis) {
        sweepIndex = 0;
        if (nowMillis - lastReportMillis > SET_TIMEOUT_MILLIS) {
            placement.hasLoads = false;
            averages = new LoadAverages();
            ramps = null;
        }
        averages.removeLoads(placement.getShardCount(), nowMillis - SHARD_TIMEOUT_MILLIS);
        double totalLoad = 0;
        int reportedCount = 0;
        for (int index = 0; index < placement.getShardCount(); index++) {
            float load = averages.getAverage(index);
            if (!Float.isNaN(load)) {
                totalLoad += load;
                reportedCount++;
            }
        }
        meanLoad = reportedCount == 0 ? 0 : totalLoad / reportedCount;
        if (!isComplete && reportedCount > 0) {
            checkCoverage(reportedCount, nowMillis);
        }
        updateFreeze(isComplete && reportedCount > 0, nowMillis);
    }

    private void updateFreeze(boolean isMeanKnown, long nowMillis) {
        if (!isMeanKnown) {
            endFreeze(0, nowMillis);
        } else if (!areLoadsFrozen()) {
            double peakLoad = referenceLoad * Math.exp(Math.min(0, referenceMillis - nowMillis) / PEAK_DECAY_MILLIS);
            if (meanLoad < FALLING_MEAN_RATIO * peakLoad) {
                freezeEndMillis = nowMillis + LoadAverages.MEMORY_MILLIS;
                minFrozenLoad = meanLoad;
            } else if (meanLoad >= peakLoad) {
                endFreeze(meanLoad, nowMillis);
            }
        } else {
            minFrozenLoad = Math.min(minFrozenLoad, meanLoad);
            if (meanLoad == 0) {
                freezeEndMillis = nowMillis + LoadAverages.MEMORY_MILLIS;
            } else if (meanLoad < referenceLoad / 2) {
                // The last remainders of a deep fall have the most arbitrary ratios, so each halving extends the
                // freeze.
                freezeEndMillis = Math.max(freezeEndMillis, nowMillis + LoadAverages.MEMORY_MILLIS / 2);
                referenceLoad = meanLoad;
            } else if (nowMillis >= freezeEndMillis
                    || (minFrozenLoad > 0 && meanLoad > RISING_MEAN_RATIO * minFrozenLoad)) {
                endFreeze(meanLoad, nowMillis);
            }
        }
    }

    private void endFreeze(double newReferenceLoad, long nowMillis) {
        freezeEndMillis = SetPlanner.NEVER;
        referenceLoad = newReferenceLoad;
        referenceMillis = nowMillis;
    }

    private void checkCoverage(int reportedCount, long nowMillis) {
        isComplete = placement.shards.stream()
                .noneMatch(shard -> shard.view.ownerId() != 0 && Float.isNaN(getSmoothedLoad(shard.index)));
        if (nowMillis >= coverageCheckMillis) {
            isComplete |= reportedCount - checkedReportCount < MIN_COVERAGE_GROWTH * placement.getShardCount();
            checkedReportCount = reportedCount;
            coverageCheckMillis = nowMillis + COVERAGE_INTERVAL_MILLIS;
        }
    }

    private boolean tryUpdateLoad(PlannedShard shard) {
        float smoothedLoad = getSmoothedLoad(shard.index);
        int load;
        if (Float.isNaN(smoothedLoad)) {
            load = PlannedShard.MEAN_LOAD;
        } else if (meanLoad == 0 || areLoadsFrozen()) {
            return false;
        } else {
            double relativeLoad = smoothedLoad / meanLoad * PlannedShard.MEAN_LOAD;
            if (Math.abs(relativeLoad - shard.load) < MIN_RELATIVE_CHANGE * shard.load) {
                return false;
            }
            load = Math.clamp(Math.round(relativeLoad), PlannedShard.MIN_LOAD, PlannedShard.MAX_LOAD);
        }
        if (load == shard.load) {
            return false;
        }
        placement.setLoad(shard, load);
        return true;
    }
}
