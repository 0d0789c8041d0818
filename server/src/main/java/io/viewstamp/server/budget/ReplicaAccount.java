package io.viewstamp.server.budget;

import java.util.concurrent.atomic.AtomicLong;

/** The entry of one group in the {@link MemoryLedger}. The group's loop writes the usage, and the ledger reads it. */
public final class ReplicaAccount {
    volatile ReplicaUsage usage = ReplicaUsage.NONE;
    volatile String primary = "";
    volatile boolean refusesEntries;
    volatile boolean lacksDiskSpace;
    volatile long unmeasuredBytes;
    final AtomicLong executedBytes = new AtomicLong();

    ReplicaAccount() {}

    /** Publishes the usage; {@code newExecutedBytes} is the size of the commands and of their effects since the last call. */
    public void update(ReplicaUsage newUsage, String newPrimary, long newExecutedBytes) {
        if (newExecutedBytes > 0 || !newUsage.equals(usage) || !newPrimary.equals(primary)) {
            usage = newUsage;
            primary = newPrimary;
            executedBytes.addAndGet(newExecutedBytes);
        }
    }

    /** Tells the primaries whether this replica lacks the memory for its group's log. */
    public void setRefusesEntries(boolean refusesEntries) {
        this.refusesEntries = refusesEntries;
    }

    /** Tells whether the next checkpoint of this replica exceeds the free disk space. */
    public void setLacksDiskSpace(boolean lacksDiskSpace) {
        this.lacksDiskSpace = lacksDiskSpace;
    }

    /** Sets by how much the state may prove larger than its usage, once its checkpoint is decoded. */
    public void setUnmeasuredBytes(long bytes) {
        unmeasuredBytes = bytes;
    }

    public long getUnmeasuredBytes() {
        return unmeasuredBytes;
    }

    public ReplicaUsage getUsage() {
        return usage;
    }
}
