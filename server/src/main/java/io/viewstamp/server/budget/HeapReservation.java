package io.viewstamp.server.budget;

/** The heap of a checkpoint that is being decoded, until its replica's usage includes it. Thread-safe. */
public final class HeapReservation {
    final ReplicaAccount account;

    // Guarded by the ledger.
    long bytes;
    boolean isReleased;

    private final MemoryLedger ledger;

    HeapReservation(MemoryLedger ledger, ReplicaAccount account) {
        this.ledger = ledger;
        this.account = account;
    }

    /** Returns false if {@code totalBytes} do not fit, or after {@link #release}. */
    public boolean tryGrow(long totalBytes) {
        return ledger.tryGrowReservation(this, totalBytes);
    }

    public void release() {
        ledger.releaseReservation(this);
    }
}
