package io.viewstamp.server.budget;

/**
 * The heap of one replica, or of all replicas of a node.
 *
 * @param stateBytes the allocation of the keys, sessions, elections and client table, and the streams
 * @param historyBytes freed by a compaction
 * @param overlapBytes the part of the history that fits into the unused allocation, as deleted keys do
 * @param logBytes freed by a checkpoint
 * @param transientBytes freed by work in progress: queued entries, and what only an open snapshot retains
 * @param loadingBytes the part of {@code stateBytes} whose load has not ended, and that the rest of its log may free
 * @param keptBytes the part of {@code stateBytes} that is only reserved, for a state that is unloaded or not loaded yet
 */
public record ReplicaUsage(
        long stateBytes,
        long historyBytes,
        long overlapBytes,
        long logBytes,
        long transientBytes,
        long loadingBytes,
        long keptBytes) {
    public static final ReplicaUsage NONE = ofState(0);

    public ReplicaUsage(long stateBytes, long historyBytes, long overlapBytes, long logBytes, long transientBytes) {
        this(stateBytes, historyBytes, overlapBytes, logBytes, transientBytes, 0, 0);
    }

    static ReplicaUsage ofLoadingState(long stateBytes) {
        return new ReplicaUsage(stateBytes, 0, 0, 0, 0, stateBytes, 0);
    }

    static ReplicaUsage ofKeptState(long stateBytes) {
        return new ReplicaUsage(stateBytes, 0, 0, 0, 0, 0, stateBytes);
    }

    public static ReplicaUsage ofState(long stateBytes) {
        return new ReplicaUsage(stateBytes, 0, 0, 0, 0);
    }

    /** Returns this usage plus {@code factor} times {@code other}. */
    ReplicaUsage add(ReplicaUsage other, int factor) {
        return new ReplicaUsage(
                stateBytes + factor * other.stateBytes,
                historyBytes + factor * other.historyBytes,
                overlapBytes + factor * other.overlapBytes,
                logBytes + factor * other.logBytes,
                transientBytes + factor * other.transientBytes,
                loadingBytes + factor * other.loadingBytes,
                keptBytes + factor * other.keptBytes);
    }

    /** Returns the heap that loading a checkpoint takes. */
    public long getSnapshotBytes() {
        return stateBytes + historyBytes - overlapBytes;
    }

    /** Returns the states that are loaded or have their room reserved. */
    public long getResidentBytes() {
        return stateBytes - loadingBytes;
    }

    /** Returns the heap in use, which excludes {@code keptBytes}. */
    long getTotalBytes() {
        return getSnapshotBytes() - keptBytes + logBytes + transientBytes;
    }
}
