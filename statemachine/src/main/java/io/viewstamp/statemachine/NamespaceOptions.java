package io.viewstamp.statemachine;

import io.viewstamp.statemachine.work.WorkBudget;

/**
 * The bounds of a namespace's memory. Replicas with different options cannot diverge: the primary logs each
 * compaction, and logs the three limits of clients and responses when it activates the namespace.
 *
 * @param maxHistoryBytes the heap that superseded versions and events may use before the oldest are compacted,
 *     unless a reader has pinned them
 * @param maxHistoryAgeMillis how long a superseded version stays readable
 * @param maxClientCount the size of the client table; the least recently active client is evicted
 * @param maxCachedResultBytes the size of all results that the client table keeps for retries
 * @param maxResponseBytes the keys and values in one response; a range always returns at least one key
 * @param recordsPerStep how many small records a long request processes before it may yield the event loop
 */
public record NamespaceOptions(
        long maxHistoryBytes,
        long maxHistoryAgeMillis,
        int maxClientCount,
        long maxCachedResultBytes,
        int maxResponseBytes,
        int recordsPerStep) {
    public static final NamespaceOptions DEFAULT = new NamespaceOptions(16L << 20, 300_000, 65_536, 64L << 20, 2 << 20);

    public NamespaceOptions {
        checkPositive("maxHistoryBytes", maxHistoryBytes);
        checkPositive("maxHistoryAgeMillis", maxHistoryAgeMillis);
        checkPositive("maxClientCount", maxClientCount);
        checkPositive("maxCachedResultBytes", maxCachedResultBytes);
        checkPositive("maxResponseBytes", maxResponseBytes);
        checkPositive("recordsPerStep", recordsPerStep);
    }

    public NamespaceOptions(
            long maxHistoryBytes,
            long maxHistoryAgeMillis,
            int maxClientCount,
            long maxCachedResultBytes,
            int maxResponseBytes) {
        this(maxHistoryBytes, maxHistoryAgeMillis, maxClientCount, maxCachedResultBytes, maxResponseBytes, 1024);
    }

    public WorkBudget createWorkBudget() {
        return new WorkBudget(recordsPerStep);
    }

    /** Returns the history that a namespace may keep regardless of its age within the maximum, and of its node's memory. */
    public long getMinHistoryBytes() {
        return maxHistoryBytes / 16;
    }

    /** Returns the age up to which history is recent: a watch that fails over resumes within it. */
    public long getRecentHistoryMillis() {
        return maxHistoryAgeMillis / 60;
    }

    /** Returns how long the history is kept for a reader that makes no progress. */
    public long getPinTimeoutMillis() {
        return maxHistoryAgeMillis / 10;
    }

    private static void checkPositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(name + "=" + value + " is not positive");
        }
    }
}
