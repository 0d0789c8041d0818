package io.viewstamp.server.budget;

/** The entry of one group in the {@link MemoryLedger}, which guards its fields. */
public final class ReplicaAccount {
    final long groupId;
    ReplicaUsage usage = ReplicaUsage.NONE;

    /** The sum of the open {@link HeapReservation}s. */
    long reservedBytes;

    /** The replica is loading its stored state after a restart. */
    boolean isRestarting;

    boolean lacksDiskSpace;
    boolean isClosed;

    ReplicaAccount(long groupId) {
        this.groupId = groupId;
    }
}
