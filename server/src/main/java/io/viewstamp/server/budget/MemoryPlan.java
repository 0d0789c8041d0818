package io.viewstamp.server.budget;

/**
 * Divides a node's heap, given the {@code usage} of all its replicas. State has priority, and history and logs share
 * what it leaves. See journal/budgets.md.
 */
record MemoryPlan(long heapBytes, ReplicaUsage usage) {
    /** Writes that add keys are refused at this much state. */
    private static final int STATE_PERCENT = 75;

    /** Sessions, elections, watches and members that catch up may add this much. */
    private static final int RESERVE_PERCENT = 5;

    /** Compactions and checkpoints keep the total below this. */
    private static final int TARGET_PERCENT = 81;

    /** Writes are delayed at this total, because they outpace the checkpoints. */
    private static final int THROTTLE_PERCENT = 85;

    /** Writes are refused at this total. The rest is for buffers and the garbage collector. */
    private static final int MAX_PERCENT = 88;

    private static final int MIN_RECLAIMABLE_PERCENT = 2;

    /** A written byte enters the log and the state, and a second window is granted before the first is measured. */
    private static final int WINDOW_DIVISOR = 4;

    private long getPercent(int percent) {
        return heapBytes * percent / 100;
    }

    /** Includes history and logs only as far as they exceed their own share. */
    long getUsedBytes() {
        return Math.max(usage.stateBytes(), usage.getTotalBytes() - getPercent(MAX_PERCENT - STATE_PERCENT));
    }

    long getLimitBytes() {
        return getPercent(STATE_PERCENT);
    }

    long getReserveBytes() {
        return getPercent(RESERVE_PERCENT);
    }

    /** Returns by how much the state may grow with the reserve. */
    long getFreeStateBytes() {
        return getLimitBytes() + getReserveBytes() - usage.stateBytes();
    }

    /** Returns the same for connections and watches, which leave half the reserve to sessions and elections. */
    long getFreeClientBytes() {
        return getFreeStateBytes() - getReserveBytes() / 2;
    }

    private long getReclaimableLimitBytes() {
        return Math.max(getPercent(TARGET_PERCENT) - usage.stateBytes(), getPercent(MIN_RECLAIMABLE_PERCENT));
    }

    long getHistoryLimitBytes() {
        return getReclaimableLimitBytes() / 3;
    }

    long getLogLimitBytes() {
        return getReclaimableLimitBytes() - getHistoryLimitBytes();
    }

    /** Returns what the pool of unused chunks may keep. */
    long getPoolLimitBytes() {
        return Math.max(0, getReclaimableLimitBytes() - usage.historyBytes() - usage.logBytes()) / 2;
    }

    long getSpareBytes() {
        return Math.max(0, getPercent(THROTTLE_PERCENT) - usage.getTotalBytes());
    }

    boolean isExhausted() {
        return usage.getTotalBytes() >= getPercent(MAX_PERCENT);
    }

    /**
     * Returns what all primaries together may append between two reports. It shrinks with {@code freeBytes}, so that
     * writes in flight exceed the limit by little, but stays open for those that add no state.
     */
    long getWindowBytes(long freeBytes) {
        return Math.min(getSpareBytes(), Math.max(freeBytes, getReserveBytes())) / WINDOW_DIVISOR;
    }
}
