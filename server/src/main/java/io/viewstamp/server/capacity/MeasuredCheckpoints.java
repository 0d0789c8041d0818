package io.viewstamp.server.capacity;

import io.viewstamp.replication.Replica;
import io.viewstamp.server.budget.DiskReservations;

/** The checkpoint files of a replica, as its {@link GroupBudget} measures them. */
public interface MeasuredCheckpoints {
    /** Returns 0 without a checkpoint. */
    long getCheckpointOpNumber();

    long getCheckpointBytes();

    /** Returns the size of the entries that will be copied into the WAL when the running checkpoint is durable. */
    long getRewriteBytes(Replica replica);

    boolean lacksDiskSpace(Replica replica);

    /** Returns false while background work holds memory that a download would need, and that it cannot release. */
    boolean canStartDownload();

    DiskReservations getDiskReservations();
}
