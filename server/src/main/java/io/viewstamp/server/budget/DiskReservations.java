package io.viewstamp.server.budget;

import java.util.function.Supplier;

/**
 * The disk space of a node's checkpoint files and logs that the latest measurement may not include: bytes that have yet to be
 * written, and bytes that were written after that measurement began. Thread-safe.
 */
public final class DiskReservations {
    private DiskSpace disk = DiskSpace.UNLIMITED;
    private long unwrittenBytes;

    // Cumulative: all written bytes, and those that were written before the latest measurement began.
    private long writtenBytes;
    private long measuredBytes;

    // What the logs have added since the last measurement, and in the interval before, whose writes may still have been
    // queued.
    private long logBytes;
    private long earlierLogBytes;

    /** Calls {@code probe}, which may block, and returns its result. Calls must not overlap. */
    public DiskSpace measureDisk(Supplier<DiskSpace> probe) {
        long earlierBytes;
        synchronized (this) {
            earlierBytes = writtenBytes;
        }
        DiskSpace space = probe.get();
        synchronized (this) {
            disk = space;
            measuredBytes = earlierBytes;
            earlierLogBytes = logBytes;
            logBytes = 0;
        }
        return space;
    }

    /**
     * Returns true if {@code fileBytes} fit beside the other files. While those occupy space temporarily, the file must
     * also leave a margin for the growth of the WAL. Otherwise waiting would free nothing.
     *
     * @param hasObsoleteFiles the storage has a replaced checkpoint whose deletion is not queued yet
     */
    public synchronized boolean canReserve(long fileBytes, boolean hasObsoleteFiles) {
        long reservedBytes = unwrittenBytes + writtenBytes - measuredBytes;
        long marginBytes = reservedBytes > 0 || hasObsoleteFiles ? Math.min(fileBytes, disk.getWalBytes()) / 2 : 0;
        return fileBytes < disk.freeBytes() - getUnmeasuredBytes() - marginBytes;
    }

    synchronized long getUnmeasuredBytes() {
        return unwrittenBytes + writtenBytes - measuredBytes + earlierLogBytes + logBytes;
    }

    synchronized void addLogBytes(long bytes) {
        logBytes += bytes;
    }

    /** Returns false if a file of this size would fill the disk even after the other files are complete. */
    public synchronized boolean canStoreFile(long fileBytes) {
        return fileBytes < disk.freeBytes();
    }

    /** Reserves {@code fileBytes} if {@link #canReserve} allows it. */
    public synchronized boolean tryReserve(long fileBytes, boolean hasObsoleteFiles) {
        boolean fits = canReserve(fileBytes, hasObsoleteFiles);
        if (fits) {
            reserveBytes(fileBytes);
        }
        return fits;
    }

    /** The caller passes each reserved byte to either {@link #onWritten} or {@link #releaseBytes}. */
    public synchronized void reserveBytes(long bytes) {
        unwrittenBytes += bytes;
    }

    /** Keeps {@code bytes} reserved only until the end of the next measurement that begins. */
    public synchronized void onWritten(long bytes) {
        unwrittenBytes -= bytes;
        writtenBytes += bytes;
    }

    public synchronized void releaseBytes(long bytes) {
        unwrittenBytes -= bytes;
    }
}
