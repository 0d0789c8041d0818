package io.viewstamp.server.budget;

import io.viewstamp.replication.ReceiveWindow;
import java.io.File;
import java.nio.file.Path;

/** The file system of a data directory at one moment. */
public record DiskSpace(long totalBytes, long freeBytes) {
    public static final DiskSpace UNLIMITED = new DiskSpace(1L << 50, 1L << 50);

    /** Covers the WAL's retained and spare segments. */
    private static final long MIN_FREE_BYTES = 128L << 20;

    /** The WAL keeps three times its live records, and as many spare segments, and a restart copies the records. */
    private static final int LOG_AMPLIFICATION = 8;

    private static final int RESERVED_SEGMENT_COUNT = 4;

    /** A small file system reserves fractions of segments. */
    private static final int MIN_WAL_SEGMENT_COUNT = 32;

    /** Blocks. A file system that reports no size counts as unlimited. */
    public static DiskSpace measureDirectory(Path directory) {
        File file = directory.toFile();
        long totalBytes = file.getTotalSpace();
        return totalBytes == 0 ? UNLIMITED : new DiskSpace(totalBytes, file.getUsableSpace());
    }

    long getUsedBytes() {
        return totalBytes - freeBytes;
    }

    /** Keeps space for a second copy of {@code dataBytes}, which checkpoints and a restart write before they delete. */
    long getLimitBytes(long dataBytes) {
        return Math.max(0, totalBytes - getWalBytes() - dataBytes);
    }

    long getWalBytes() {
        return Math.min(MIN_FREE_BYTES, totalBytes / 4);
    }

    /** Returns how much live log fits beside the next checkpoints, which have {@code checkpointBytes}. */
    long getLogLimitBytes(long checkpointBytes) {
        return Math.max(MIN_FREE_BYTES, freeBytes - checkpointBytes) / LOG_AMPLIFICATION;
    }

    /** Keeps the last WAL segments that fit for deletions. Logs and checkpoints take {@code addedBytes} beyond this measurement. */
    ReceiveWindow getReceiveWindow(long segmentBytes, long addedBytes) {
        long segmentCount =
                (freeBytes - addedBytes) / Math.clamp(getWalBytes() / MIN_WAL_SEGMENT_COUNT, 1, segmentBytes);
        if (segmentCount >= 2 * RESERVED_SEGMENT_COUNT) {
            return ReceiveWindow.OPEN;
        } else if (segmentCount >= RESERVED_SEGMENT_COUNT) {
            return ReceiveWindow.RESTRICTED;
        }
        // The WAL prepares a spare segment ahead of its writes.
        return segmentCount > 1 ? ReceiveWindow.CRITICAL : ReceiveWindow.CLOSED;
    }
}
