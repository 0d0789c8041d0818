package io.viewstamp.server.capacity;

import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.NamespaceOptions;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides one loop's memory for history among its groups. History that no reader has pinned gets only a fixed budget,
 * because it is also in checkpoints and state transfers, and because the size of a log follows that of its checkpoint.
 */
public final class HistoryBudget {
    /** The old history of all groups takes at most this fraction of the budget, or each group's minimum. */
    private static final int BUDGET_TO_OLD_HISTORY_RATIO = 4;

    private final long unpinnedBudgetBytes;
    private final int loopCount;
    private final AtomicLong nodeHistoryBytes;
    private final NamespaceOptions options;
    private int groupCount;
    private int busyGroupCount;
    private int pinningGroupCount;
    private long unpinnedBytes;
    private long loopBytes;
    private long publishedLoopBytes;
    private HistoryLimits limits;

    /**
     * @param nodeBudgetBytes for the unpinned history of all loops
     * @param nodeHistoryBytes the history of all loops, to which each adds its own
     */
    public HistoryBudget(long nodeBudgetBytes, int loopCount, AtomicLong nodeHistoryBytes, NamespaceOptions options) {
        this.unpinnedBudgetBytes = nodeBudgetBytes / loopCount;
        this.loopCount = loopCount;
        this.nodeHistoryBytes = nodeHistoryBytes;
        this.options = options;
        this.limits = new HistoryLimits(options.getMinHistoryBytes(), options.maxHistoryBytes(), Long.MAX_VALUE);
    }

    /** The part of the sums that one group has added, as of its last tick. */
    public final class Share {
        private int count;
        private int busyCount;
        private int pinningCount;
        private long bytes;
        private long recentBytes;

        public void setHistoryBytes(long historyBytes) {
            clear();
            count = 1;
            busyCount = historyBytes > limits.oldBytes() ? 1 : 0;
            pinningCount = historyBytes > 2 * limits.recentBytes() ? 1 : 0;
            bytes = historyBytes;
            recentBytes = Math.min(historyBytes, limits.recentBytes());
            addToSums(1);
        }

        public void clear() {
            addToSums(-count);
            count = 0;
        }

        private void addToSums(int factor) {
            groupCount += factor;
            busyGroupCount += factor * busyCount;
            pinningGroupCount += factor * pinningCount;
            loopBytes += factor * bytes;
            unpinnedBytes += factor * recentBytes;
        }
    }

    public Share createShare() {
        return new Share();
    }

    /**
     * Recomputes the limits of the groups.
     *
     * @param nodeLimitBytes what the history of all loops may use at present; a loop borrows what others do not use
     */
    public void updateLimits(long nodeLimitBytes) {
        long otherLoopsBytes = nodeHistoryBytes.addAndGet(loopBytes - publishedLoopBytes) - loopBytes;
        publishedLoopBytes = loopBytes;
        long availableBytes = Math.max(nodeLimitBytes / loopCount, nodeLimitBytes - otherLoopsBytes);
        long budgetBytes = Math.min(unpinnedBudgetBytes, availableBytes);
        long recentBytes = computeShare(budgetBytes, busyGroupCount);
        long pinnedBytes = limits.recentBytes() + (availableBytes - unpinnedBytes) / Math.max(1, pinningGroupCount);
        limits = new HistoryLimits(
                computeShare(budgetBytes / BUDGET_TO_OLD_HISTORY_RATIO, groupCount),
                recentBytes,
                Math.max(recentBytes, pinnedBytes));
    }

    private long computeShare(long budgetBytes, int shareCount) {
        return Math.clamp(
                budgetBytes / Math.max(1, shareCount), options.getMinHistoryBytes(), options.maxHistoryBytes());
    }

    HistoryLimits getLimits() {
        return limits;
    }
}
