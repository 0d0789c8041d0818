package io.viewstamp.server.hosting;

import io.viewstamp.statemachine.NamespaceOptions;

/**
 * Divides one loop's memory for history among its busy groups. Without it, the heap needed under a high write rate is
 * the number of groups times the maximum history, and as much again for logs, whose size follows that of checkpoints.
 */
final class HistoryBudget {
    private final long budgetBytes;
    private final NamespaceOptions options;
    private int busyGroupCount;
    private long limitBytes;

    HistoryBudget(long budgetBytes, NamespaceOptions options) {
        this.budgetBytes = budgetBytes;
        this.options = options;
        this.limitBytes = options.maxHistoryBytes();
    }

    /** Called for each group between two calls of {@link #updateLimit}. */
    void addGroup(long historyBytes) {
        busyGroupCount += historyBytes > options.getMinHistoryBytes() ? 1 : 0;
    }

    void updateLimit() {
        limitBytes = Math.clamp(
                budgetBytes / Math.max(1, busyGroupCount), options.getMinHistoryBytes(), options.maxHistoryBytes());
        busyGroupCount = 0;
    }

    long getLimitBytes() {
        return limitBytes;
    }
}
