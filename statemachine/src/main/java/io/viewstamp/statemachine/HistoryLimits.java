package io.viewstamp.statemachine;

/**
 * How much history the node has memory for at present, in one group. {@link NamespaceOptions#maxHistoryBytes} bounds
 * the first two.
 *
 * @param oldBytes for history of any age within the maximum
 * @param recentBytes for the history of the last {@link NamespaceOptions#getRecentHistoryMillis}
 * @param pinnedBytes for history that a reader needs
 * @param keepsDeletedKeys recently deleted keys may exceed the limits
 */
public record HistoryLimits(long oldBytes, long recentBytes, long pinnedBytes, boolean keepsDeletedKeys) {
    public static final HistoryLimits UNLIMITED = new HistoryLimits(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    public HistoryLimits(long oldBytes, long recentBytes, long pinnedBytes) {
        this(oldBytes, recentBytes, pinnedBytes, true);
    }
}
