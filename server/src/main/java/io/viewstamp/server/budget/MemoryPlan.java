package io.viewstamp.server.budget;

/**
 * Divides a node's heap, given the {@code usage} of all its replicas. State has priority, and history and logs share
 * what it leaves. See journal/decisions/budgets.md.
 *
 * @param diskLogBytes the most log, and the most history, that the disk has room for
 */
record MemoryPlan(long heapBytes, ReplicaUsage usage, long diskLogBytes) {
    /** The minimum in the node's JVM options. */
    private static final long YOUNG_GENERATION_BYTES = 48L << 20;

    private static final int ESTIMATION_ERROR_PERCENT = 5;

    // The bounds of the slack, which is for the garbage collector, the guaranteed buffers and wrong estimates.
    private static final int MIN_SLACK_PERCENT = 15;
    private static final int MAX_SLACK_PERCENT = 25;

    /** The history and the logs of a full node. */
    private static final int FULL_RECLAIMABLE_PERCENT = 7;

    /** Stays between a state beyond its limit and the throttling threshold, so that such a node still serves. */
    private static final int MIN_HEADROOM_PERCENT = 8;

    // The bounds of the target of the spare memory.
    private static final int MIN_SPARE_PERCENT = 3;
    private static final int MAX_SPARE_PERCENT = 8;

    /** The node is exhausted when the total is this far above the throttling threshold. */
    private static final int EXHAUSTION_PERCENT = 3;

    /** Sessions, elections and watches may add this much to the limit of the state. */
    private static final int RESERVE_PERCENT = 5;

    /** The limit of a large heap. Release 0.2.0 has filled small ones as far. */
    private static final int MAX_STORED_STATE_PERCENT = 75;

    /** A member catches up until its state and history are this far beyond what any primary admits. */
    private static final int CATCH_UP_PERCENT = 2;

    /** A restart holds the log twice, as it is read and as it is packed. */
    private static final int MAX_LOG_PERCENT = 35;

    private static final int MIN_RECLAIMABLE_PERCENT = 2;

    /** A written byte is in the log, the WAL's queue, a rewrite, the state, the history, and an open snapshot. */
    static final int COPY_COUNT = 6;

    /** Covers the allowances for deletions, and the writes that pass before a node is known to be overcommitted. */
    private static final long OVERCOMMITMENT_MARGIN_BYTES = 2L << 20;

    private long getPercent(int percent) {
        return heapBytes * percent / 100;
    }

    private long getSlackBytes() {
        return Math.clamp(
                YOUNG_GENERATION_BYTES + getPercent(ESTIMATION_ERROR_PERCENT),
                getPercent(MIN_SLACK_PERCENT),
                getPercent(MAX_SLACK_PERCENT));
    }

    /**
     * Returns how far below the throttling threshold compactions and checkpoints keep the total. Like the slack, it is a
     * larger part of a small heap, of which a single write takes more.
     */
    private long getTargetSpareBytes() {
        return Math.min(
                getPercent(MAX_SPARE_PERCENT),
                getPercent(MIN_SPARE_PERCENT) + getSlackBytes() - getPercent(MIN_SLACK_PERCENT));
    }

    /** Returns the total at which writes wait, because they outpace the checkpoints, the compactions or the disk. */
    long getThrottleBytes() {
        return Math.max(heapBytes - getSlackBytes(), usage.stateBytes() + getPercent(MIN_HEADROOM_PERCENT));
    }

    /** Excludes what the node frees by itself, which delays writes but must not cause their refusal. */
    long getUsedBytes() {
        return usage.stateBytes();
    }

    long getLimitBytes() {
        return heapBytes - getSlackBytes() - getTargetSpareBytes() - getPercent(FULL_RECLAIMABLE_PERCENT);
    }

    /** Returns by how much sessions and elections may enlarge the state. */
    long getFreeStateBytes() {
        return getPercent(MAX_STORED_STATE_PERCENT + RESERVE_PERCENT) - usage.stateBytes();
    }

    /** Returns the same for connections and watches, which leave half the reserve to sessions and elections. */
    long getFreeClientBytes() {
        return getFreeStateBytes() - getPercent(RESERVE_PERCENT) / 2;
    }

    /** Returns the same for the streams that clients reopen, which leave half of the margin for catching up. */
    long getFreeResumptionBytes() {
        return getFreeStateBytes() + getPercent(CATCH_UP_PERCENT) / 2;
    }

    /** Returns the same for the entries that a member has missed. */
    long getFreeCatchUpBytes() {
        return getPercent(MAX_STORED_STATE_PERCENT + RESERVE_PERCENT + CATCH_UP_PERCENT) - usage.stateBytes();
    }

    long getExhaustionMarginBytes() {
        return getPercent(EXHAUSTION_PERCENT);
    }

    private long getReclaimableLimitBytes() {
        return Math.max(
                getThrottleBytes() - getTargetSpareBytes() - usage.stateBytes(), getPercent(MIN_RECLAIMABLE_PERCENT));
    }

    long getHistoryLimitBytes() {
        return Math.min(diskLogBytes, getReclaimableLimitBytes() / 3);
    }

    /** Returns the size that checkpoints keep the logs within. */
    long getLogLimitBytes() {
        return Math.min(getMaxLogBytes(), getReclaimableLimitBytes() - getHistoryLimitBytes());
    }

    /** Counts the snapshots and queues too, which also wait for the disk. */
    boolean exceedsLogLimit() {
        return usage.logBytes() + usage.transientBytes() >= getLogLimitBytes();
    }

    /** Returns the size of the logs at which writes wait even if the heap has room. */
    private long getMaxLogBytes() {
        return Math.min(diskLogBytes, getPercent(MAX_LOG_PERCENT));
    }

    /** Returns what the pool of unused chunks may keep. */
    long getPoolLimitBytes() {
        return Math.max(0, getReclaimableLimitBytes() + usage.stateBytes() - usage.getTotalBytes()) / 2;
    }

    long getSpareBytes() {
        return Math.max(0, getThrottleBytes() - usage.getTotalBytes());
    }

    /** Returns a lower bound of {@link #getSpareBytes} once no checkpoint or compaction is due. */
    long getSettledSpareBytes() {
        return Math.max(getSpareBytes(), (getThrottleBytes() - usage.stateBytes()) / 3);
    }

    private long getFreeLogBytes() {
        return Math.max(0, getMaxLogBytes() - usage.logBytes());
    }

    MemoryPressure.Level getPressureLevel() {
        if (getReceivableBytes(0) <= 0) {
            return MemoryPressure.Level.EXHAUSTED;
        }
        return getSpareBytes() < getTargetSpareBytes() / 2 || getFreeLogBytes() < getMaxLogBytes() / 4
                ? MemoryPressure.Level.THROTTLING
                : MemoryPressure.Level.NORMAL;
    }

    /** Returns true once the writes that pass a closed window have used their margin beyond the exhaustion. */
    boolean isOvercommitted() {
        return getFreeOvercommitmentBytes(0) <= 0;
    }

    /** Returns the size of the entries that would bring this node as far as a primary takes a member that its quorum needs. */
    long getReceivableBytesForQuorum() {
        return getFreeOvercommitmentBytes(OVERCOMMITMENT_MARGIN_BYTES);
    }

    private long getFreeOvercommitmentBytes(long marginBytes) {
        long freeBytes = marginBytes + getThrottleBytes() + getPercent(2 * EXHAUSTION_PERCENT) - usage.getTotalBytes();
        return Math.min(
                Math.ceilDiv(freeBytes, COPY_COUNT),
                marginBytes + getPercent(MAX_LOG_PERCENT + 2 * EXHAUSTION_PERCENT) - usage.logBytes());
    }

    /** Returns the window while checkpoints that are not decoded yet may take all the free memory. */
    long getLoadingWindowBytes() {
        return getPercent(1) / 4;
    }

    /** Returns the size of the entries that would exhaust the node, if it had {@code addedBytes} more in its heap. */
    long getReceivableBytes(long addedBytes) {
        return Math.min(
                (getThrottleBytes() + getPercent(EXHAUSTION_PERCENT) - usage.getTotalBytes() - addedBytes) / COPY_COUNT,
                getMaxLogBytes() + getMaxLogBytes() / 8 - usage.logBytes());
    }

    /**
     * Returns what all primaries together may append between two updates; a second window is used before the first is
     * measured. It shrinks with {@code freeBytes}, so that writes in flight exceed the limit by little, but stays open
     * for those that add no state.
     */
    long getWindowBytes(long freeBytes) {
        long writableBytes = Math.min(getSpareBytes() / COPY_COUNT, getFreeLogBytes());
        return Math.min(writableBytes, Math.max(freeBytes, getPercent(RESERVE_PERCENT)) / 2) / 2;
    }
}
