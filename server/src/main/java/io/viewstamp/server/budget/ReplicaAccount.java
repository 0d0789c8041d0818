package io.viewstamp.server.budget;

/** The entry of one group in the {@link MemoryLedger}, which guards its fields. */
public final class ReplicaAccount {
    final long groupId;
    ReplicaUsage usage = ReplicaUsage.NONE;

    /** The sum of the open {@link HeapReservation}s. */
    long reservedBytes;

    /** An upper estimate of the stored state that a restart is loading, or 0. */
    long restartBytes;

    boolean lacksDiskSpace;
    boolean isClosed;

    ReplicaAccount(long groupId) {
        this.groupId = groupId;
    }
}
