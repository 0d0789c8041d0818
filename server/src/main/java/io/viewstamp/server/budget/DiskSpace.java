package io.viewstamp.server.budget;

import java.io.File;
import java.nio.file.Path;

/** The file system of a data directory at one moment. */
public record DiskSpace(long totalBytes, long freeBytes) {
    public static final DiskSpace UNLIMITED = new DiskSpace(1L << 50, 1L << 50);

    /** Covers the WAL's retained and spare segments. */
    private static final long MIN_FREE_BYTES = 128L << 20;

    /** The WAL keeps three times its live records, and as many spare segments, and a restart copies the records. */
    private static final int LOG_AMPLIFICATION = 8;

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

    /** Returns how much live log fits beside the next checkpoint, which has {@code checkpointBytes}. */
    long getLogLimitBytes(long checkpointBytes) {
        return Math.max(MIN_FREE_BYTES, freeBytes - checkpointBytes) / LOG_AMPLIFICATION;
    }
}
