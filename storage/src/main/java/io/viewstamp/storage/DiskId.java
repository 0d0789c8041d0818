package io.viewstamp.storage;

import io.viewstamp.storage.WatermarkStore.DiskLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * The file that holds the random, non-zero id of a data directory. Releases before 0.4.0 ignore it. See
 * journal/decisions/disk-identity.md.
 */
@SuppressWarnings("ByteBufferBackingArray")
public final class DiskId {
    public static final String FILE_NAME = "disk-id";

    private static final String TEMPORARY_FILE_NAME = "disk-id.tmp";
    private static final long ABSENT = 0;
    private static final int SIZE_BYTES = Long.BYTES + Checksums.SEAL_SIZE_BYTES;

    private DiskId() {}

    public static String formatId(long diskId) {
        return "%016x".formatted(diskId);
    }

    /**
     * Refuses {@code directory} while the directory that the watermark describes is still at its path. A run in {@code
     * directory} would replace that watermark, and so mark the other directory as an old copy.
     *
     * <p>A directory without data, such as the mount point of a missing volume, has acknowledged nothing. It is never
     * protected, and its watermark is deleted.
     *
     * @return selects the groups for which the watermark can prove {@code directory} old. That of another directory proves it only
     *     for the groups of which that one has held data.
     */
    static LongPredicate checkPreviousDirectory(DataDirectory directory, WatermarkStore store) throws IOException {
        DiskLocation previous = store.readDiskLocation();
        if (previous == null || (previous.diskId() != ABSENT && previous.diskId() == readId(directory))) {
            return _ -> true;
        }
        // Release 0.4.0 stores no group ids, and marks a directory without replicas by the absent id.
        Set<Long> groupIds = previous.diskId() == ABSENT ? Set.of() : store.readGroupIds();
        if (groupIds != null && groupIds.isEmpty()) {
            store.delete();
        } else {
            refuseIfPresent(directory, previous);
        }
        return groupId -> groupIds == null || groupIds.contains(groupId);
    }

    /** Refuses an old copy, which has the id of its original, while the original is still at another path. */
    static void checkOriginalOfOldCopy(DataDirectory copy, WatermarkStore store) throws IOException {
        DiskLocation previous = store.readDiskLocation();
        if (previous != null && !previous.path().equals(copy.getPath())) {
            refuseIfPresent(copy, previous);
        }
    }

    private static void refuseIfPresent(DataDirectory directory, DiskLocation previous) throws StorageRefusedException {
        if (isPresent(directory, previous)) {
            throw new StorageRefusedException(directory + " is not the one that this node used last: "
                    + previous.path() + " still holds disk_id=" + formatId(previous.diskId())
                    + "; start with that path, or rename or delete it to continue without its data");
        }
    }

    /** A disk that fails, or is no longer mounted, must not keep the node from starting on its replacement. */
    private static boolean isPresent(DataDirectory directory, DiskLocation location) {
        try {
            DataDirectory other = directory.findDirectory(location.path());
            return other != null && readId(other) == location.diskId();
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns the id of the directory. One without a valid id, or without a manifest, gets a new id. */
    static long readOrCreateId(DataDirectory directory, StorageEnvironment environment) throws IOException {
        long diskId = directory.findStatus(Manifest.FILE_NAME) == null ? ABSENT : readId(directory);
        if (diskId == ABSENT) {
            diskId = environment.random().nextLong() | 1;
            writeId(directory, diskId);
        }
        return diskId;
    }

    private static long readId(DataDirectory directory) throws IOException {
        DataDirectory.FileStatus status = directory.findStatus(FILE_NAME);
        if (status == null || status.sizeBytes() != SIZE_BYTES) {
            return ABSENT;
        }
        byte[] bytes = new byte[SIZE_BYTES];
        try (DataFile file = directory.openForReading(FILE_NAME)) {
            return file.tryRead(0, bytes, 0, SIZE_BYTES) && Checksums.isSealed(bytes, 0, SIZE_BYTES)
                    ? ByteBuffer.wrap(bytes).getLong()
                    : ABSENT;
        }
    }

    private static void writeId(DataDirectory directory, long diskId) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES).putLong(diskId);
        Checksums.appendSeal(buffer);
        directory.replaceFile(FILE_NAME, TEMPORARY_FILE_NAME, buffer.array());
    }
}
