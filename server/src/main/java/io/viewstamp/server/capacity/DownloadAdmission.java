package io.viewstamp.server.capacity;

import io.viewstamp.server.budget.DiskReservations;
import io.viewstamp.server.budget.MemoryLedger;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Reserves memory for the checkpoints that a replica downloads. An offer has only the size of the file, so the heap of
 * the state is measured while the file is read. Thread-safe.
 */
public final class DownloadAdmission {
    /** After this time a group may have other contents, with another ratio of heap to file size. */
    private static final long RATIO_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final long groupId;
    private final MemoryLedger ledger;
    private final LongSupplier nanoClock;

    private boolean isLastOfferRefused;
    private long lastOfferNanos;
    private long refusingSinceNanos;

    // Of the last file that did not fit.
    private double heapToFileRatio = 1;
    private long rejectionNanos;

    // Of the last file that was read.
    private long measuredOpNumber;
    private long measuredHeapBytes;

    DownloadAdmission(long groupId, MemoryLedger ledger, LongSupplier nanoClock) {
        this.groupId = groupId;
        this.ledger = ledger;
        this.nanoClock = nanoClock;
    }

    /** Returns false unless {@code canStart}, the offered file fits on the disk, and it may fit into the memory. */
    synchronized boolean tryAcceptOffer(long fileBytes, boolean canStart, DiskReservations disk) {
        // A download writes chunk by chunk, so it does not delay the deletion of obsolete files.
        boolean fits = canStart
                && disk.canReserve(fileBytes, false)
                && tryReserve(fileBytes)
                && disk.tryReserve(fileBytes, false);
        if (fits) {
            // This reservation must expire, as the replica may ignore the offer. A receiver makes its own.
            disk.onWritten(fileBytes);
        }
        long nowNanos = nanoClock.getAsLong();
        if (!isRefusingOffers(nowNanos)) {
            refusingSinceNanos = nowNanos;
        }
        isLastOfferRefused = !fits;
        lastOfferNanos = nowNanos;
        return fits;
    }

    private boolean isRefusingOffers(long nowNanos) {
        return isLastOfferRefused && nowNanos - lastOfferNanos < EntryFilter.RESEND_TIMEOUT_NANOS;
    }

    /** As {@link EntryFilter#isStuck}, for a replica that needs a checkpoint. */
    synchronized boolean isStuck(long nowNanos) {
        return isRefusingOffers(nowNanos) && lastOfferNanos - refusingSinceNanos >= EntryFilter.STUCK_TIMEOUT_NANOS;
    }

    /** Returns false if a checkpoint with {@code fileBytes} is known not to fit. A repeated call renews the reservation. */
    public synchronized boolean tryReserve(long fileBytes) {
        long nowNanos = nanoClock.getAsLong();
        double ratio = nowNanos - rejectionNanos < RATIO_LIFETIME_NANOS ? heapToFileRatio : 1;
        return ledger.tryReserveCheckpoint(groupId, (long) Math.ceil(fileBytes * ratio), 0, nowNanos);
    }

    /**
     * Returns false if the part of a downloaded file that has been read does not fit.
     *
     * @param keptBytes the heap of the replica's present state, if that stays in memory until the file is decoded
     */
    public synchronized boolean tryExtendReservation(long opNumber, long fileBytes, long heapBytes, long keptBytes) {
        long nowNanos = nanoClock.getAsLong();
        measuredOpNumber = opNumber;
        measuredHeapBytes = heapBytes;
        if (ledger.tryReserveCheckpoint(groupId, heapBytes, keptBytes, nowNanos)) {
            return true;
        }
        heapToFileRatio = Math.max(1, (double) heapBytes / fileBytes);
        rejectionNanos = nowNanos;
        ledger.releaseReservation(groupId);
        return false;
    }

    /** Returns the heap of the checkpoint at {@code opNumber}, or 0 unless it was the last to be downloaded. */
    synchronized long getHeapBytes(long opNumber) {
        return opNumber == measuredOpNumber ? measuredHeapBytes : 0;
    }
}
