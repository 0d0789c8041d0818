package io.viewstamp.server.budget;

/**
 * The heap of one replica.
 *
 * @param stateBytes keys, sessions, elections, the client table and streams, which only clients can free
 * @param historyBytes freed by a compaction
 * @param logBytes freed by a checkpoint
 * @param transientBytes freed by work in progress: queued entries, and what only an open snapshot retains
 */
public record ReplicaUsage(long stateBytes, long historyBytes, long logBytes, long transientBytes) {
    public static final ReplicaUsage NONE = new ReplicaUsage(0, 0, 0, 0);

    ReplicaUsage add(ReplicaUsage other) {
        return new ReplicaUsage(
                stateBytes + other.stateBytes,
                historyBytes + other.historyBytes,
                logBytes + other.logBytes,
                transientBytes + other.transientBytes);
    }

    /** Returns the part that a checkpoint contains. */
    public long getSnapshotBytes() {
        return stateBytes + historyBytes;
    }

    long getTotalBytes() {
        return stateBytes + historyBytes + logBytes + transientBytes;
    }
}
