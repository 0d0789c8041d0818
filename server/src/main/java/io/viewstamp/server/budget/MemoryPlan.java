package io.viewstamp.server.budget;

import io.viewstamp.replication.ReceiveWindow;

/**
 * Divides a node's heap, given the {@code usage} of all its replicas. State has priority, and history and logs share
 * what it leaves. See journal/decisions/memory-allocations.md.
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

    /** The most spare memory, which also stays above a state beyond its limit, so that such a node still serves. */
    private static final int MAX_SPARE_PERCENT = 8;

    /** The distance between two receive windows, and the least spare memory. */
    private static final int WINDOW_STEP_PERCENT = 3;

    /** Sessions, elections and locks may enlarge the state up to this. */
    private static final int RESERVE_LIMIT_PERCENT = 80;

    /** Separates the limits for new streams, for the reserve, for loading a state, and for keeping it. */
    private static final int MARGIN_PERCENT = 2;

    /** A restart holds the log twice, as it is read and as it is packed. */
    private static final int MAX_LOG_PERCENT = 35;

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
    long getTargetSpareBytes() {
        return Math.min(
                getPercent(MAX_SPARE_PERCENT),
                getPercent(WINDOW_STEP_PERCENT) + getSlackBytes() - getPercent(MIN_SLACK_PERCENT));
    }

    /** Returns the total at which writes wait, because they outpace the checkpoints, the compactions or the disk. */
    long getThrottleBytes() {
        long stateBytes =
                Math.min(usage.stateBytes() - usage.keptBytes(), getPercent(RESERVE_LIMIT_PERCENT + MARGIN_PERCENT));
        return Math.max(heapBytes - getSlackBytes(), stateBytes + getPercent(MAX_SPARE_PERCENT));
    }

    long getSpareBytes() {
        return Math.max(0, getThrottleBytes() - usage.getTotalBytes());
    }

    /** Excludes what the node frees by itself, which delays writes but must not cause their refusal. */
    long getUsedBytes() {
        return usage.stateBytes();
    }

    long getLimitBytes() {
        return heapBytes - getSlackBytes() - getTargetSpareBytes() - getPercent(FULL_RECLAIMABLE_PERCENT);
    }

    /** Returns by how much sessions, elections and locks may enlarge the state. */
    long getFreeReserveBytes() {
        return getPercent(RESERVE_LIMIT_PERCENT) - usage.stateBytes();
    }

    /** Returns the same for connections and streams. A stream that a client reopens has a higher limit. */
    long getFreeClientBytes(boolean isResumed) {
        return getFreeReserveBytes() + (isResumed ? getPercent(MARGIN_PERCENT) / 2 : -getPercent(MARGIN_PERCENT));
    }

    /**
     * Returns the total beyond which a load is abandoned. The receive window closes before it, and a running node counts
     * all that its restart needs, so a node can load what it has admitted.
     */
    long getMaxTotalBytes() {
        return getPercent(RESERVE_LIMIT_PERCENT + MARGIN_PERCENT + MAX_SPARE_PERCENT + 2 * WINDOW_STEP_PERCENT);
    }

    /** Returns the limit on the states of all replicas at which an unloaded or downloaded one is not loaded. */
    long getLoadLimitBytes() {
        return Math.max(getPercent(RESERVE_LIMIT_PERCENT + MARGIN_PERCENT), heapBytes - getSlackBytes());
    }

    /** Returns the higher limit at which a state that has grown without a reservation is unloaded. */
    long getUnloadLimitBytes() {
        return getLoadLimitBytes() + getPercent(MARGIN_PERCENT);
    }

    private long getReclaimableLimitBytes() {
        return Math.max(getThrottleBytes() - getTargetSpareBytes() - usage.stateBytes(), getPercent(MARGIN_PERCENT));
    }

    long getHistoryLimitBytes() {
        return Math.min(diskLogBytes, getReclaimableLimitBytes() / 3);
    }

    /** Returns the size that checkpoints keep the logs within. */
    long getLogLimitBytes() {
        return Math.min(getMaxLogBytes(), getReclaimableLimitBytes() - getHistoryLimitBytes());
    }

    /** Returns the size of the logs at which writes wait even if the heap has room. */
    private long getMaxLogBytes() {
        return Math.min(diskLogBytes, getPercent(MAX_LOG_PERCENT));
    }

    /** Returns what the pool of unused chunks may keep. */
    long getPoolLimitBytes() {
        return Math.max(0, getReclaimableLimitBytes() + usage.stateBytes() - usage.keptBytes() - usage.getTotalBytes())
                / 2;
    }

    /** History alone only restricts the window, because the compaction that frees it is an entry too. */
    ReceiveWindow getReceiveWindow() {
        long heapExcessBytes =
                Math.min(usage.getTotalBytes() - getThrottleBytes(), usage.logBytes() + usage.transientBytes());
        long excessBytes = Math.max(heapExcessBytes, usage.logBytes() - getMaxLogBytes());
        if (excessBytes < 0) {
            return ReceiveWindow.OPEN;
        } else if (excessBytes < getPercent(WINDOW_STEP_PERCENT)) {
            return ReceiveWindow.RESTRICTED;
        }
        return excessBytes < getPercent(2 * WINDOW_STEP_PERCENT) ? ReceiveWindow.CRITICAL : ReceiveWindow.CLOSED;
    }
}
