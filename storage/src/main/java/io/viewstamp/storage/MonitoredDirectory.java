package io.viewstamp.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the files that a storage relies on, so that {@link #verifyFiles} detects another process's changes. Writes and
 * syncs cannot: they succeed on an open file that has been deleted. See journal/experiments/data-directory-faults.md.
 *
 * <p>Each writer of a file must write it sequentially. A file's entry is removed before this process reopens, replaces
 * or deletes the file, so a concurrent verification needs no lock, and never delays a write.
 */
final class MonitoredDirectory implements DataDirectory {
    /** Covers a frame header, the fixed part of a manifest, and the seal of a checkpoint. */
    private static final int SAMPLE_SIZE_BYTES = 64;

    private static final int MAX_CHECKPOINTS_PER_VERIFICATION = 1024;

    private static final Sample EMPTY_SAMPLE = new Sample(0, new byte[0], 0);

    private final DataDirectory directory;
    private final NavigableMap<String, TrackedFile> filesByName = new ConcurrentSkipListMap<>();

    /** The checkpoint after which the next verification continues. */
    private volatile String lastVerifiedCheckpoint = CheckpointFile.NAME_PREFIX;

    /** The file holds {@code bytes} at {@code position}, and has at least {@code minFileSizeBytes}. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Sample(long position, byte[] bytes, long minFileSizeBytes) {}

    private static final class TrackedFile {
        /** Null unless the file is open. Some file systems change the key of a closed file. */
        volatile @Nullable Object openFileKey;

        volatile Sample syncedSample = EMPTY_SAMPLE;
        /** A writer keeps adding valid samples to an overwritten file, so the previous one is compared again. */
        volatile Sample verifiedSample = EMPTY_SAMPLE;

        volatile @Nullable FileStatus verifiedStatus;
    }

    MonitoredDirectory(DataDirectory directory) {
        this.directory = directory;
    }

    /** Tracks a file of an earlier run, by a sample at {@code samplePosition} or, if that is too late, at its end. */
    void trackStoredFile(String name, long samplePosition) throws IOException {
        try (DataFile file = directory.openForReading(name)) {
            long sizeBytes = file.getSizeBytes();
            byte[] sample = new byte[(int) Math.min(sizeBytes, SAMPLE_SIZE_BYTES)];
            long position = Math.min(samplePosition, sizeBytes - sample.length);
            file.read(position, sample, 0, sample.length);
            TrackedFile tracked = new TrackedFile();
            tracked.syncedSample = new Sample(position, sample, sizeBytes);
            tracked.verifiedStatus = requireStatus(name);
            filesByName.put(name, tracked);
        }
    }

    /**
     * Throws {@link FileChangedException} if a tracked file is not as this process left it. If there are very many
     * checkpoints, each call covers the next part of them.
     */
    void verifyFiles() throws IOException {
        String endOfCheckpoints = CheckpointFile.NAME_PREFIX + Character.MAX_VALUE;
        List<Map.Entry<String, TrackedFile>> checkpoints =
                filesByName.subMap(lastVerifiedCheckpoint, false, endOfCheckpoints, false).entrySet().stream()
                        .limit(MAX_CHECKPOINTS_PER_VERIFICATION)
                        .toList();
        lastVerifiedCheckpoint = checkpoints.size() < MAX_CHECKPOINTS_PER_VERIFICATION
                ? CheckpointFile.NAME_PREFIX
                : checkpoints.getLast().getKey();
        verifyFiles(filesByName.headMap(CheckpointFile.NAME_PREFIX).entrySet());
        verifyFiles(checkpoints);
        verifyFiles(filesByName.tailMap(endOfCheckpoints).entrySet());
    }

    private void verifyFiles(Collection<Map.Entry<String, TrackedFile>> entries) throws IOException {
        for (Map.Entry<String, TrackedFile> entry : entries) {
            try {
                verifyFile(entry.getKey(), entry.getValue());
            } catch (IOException e) {
                if (entry.getValue().equals(filesByName.get(entry.getKey()))) {
                    throw e;
                }
            }
        }
    }

    private void verifyFile(String name, TrackedFile tracked) throws IOException {
        Sample sample = tracked.syncedSample;
        FileStatus status = verifyStatus(name, tracked);
        // The lock file has no sample. Closing a descriptor of it would release the lock.
        if (sample.bytes().length == 0 || status.equals(tracked.verifiedStatus)) {
            return;
        }
        try (DataFile file = directory.openForBlockReading(name)) {
            if (!containsSample(file, tracked.verifiedSample) || !containsSample(file, sample)) {
                throw createFailure(name, "overwritten");
            }
            tracked.verifiedSample = sample;
            tracked.verifiedStatus = status;
        } catch (FileSystemException e) {
            // Only the opening throws this type, as at the descriptor limit. The next verification repeats it.
        }
    }

    private static boolean containsSample(DataFile file, Sample sample) throws IOException {
        byte[] actual = new byte[sample.bytes().length];
        file.read(sample.position(), actual, 0, actual.length);
        return Arrays.equals(actual, sample.bytes());
    }

    private FileStatus verifyStatus(String name, TrackedFile tracked) throws IOException {
        long minSizeBytes = tracked.syncedSample.minFileSizeBytes();
        FileStatus status = requireStatus(name);
        Object openFileKey = tracked.openFileKey;
        if (openFileKey != null && !Objects.equals(openFileKey, status.fileKey())) {
            throw createFailure(name, "replaced");
        }
        if (status.sizeBytes() < minSizeBytes) {
            throw createFailure(name, "truncated");
        }
        return status;
    }

    private FileStatus requireStatus(String name) throws IOException {
        FileStatus status = directory.findStatus(name);
        if (status == null) {
            throw createFailure(name, "deleted or renamed");
        }
        return status;
    }

    private FileChangedException createFailure(String name, String change) {
        return new FileChangedException("file " + name + " of " + directory + " was " + change + " while in use");
    }

    /** Verifies the file first, because creating or replacing it would conceal its deletion. */
    private void untrackFile(String name) throws IOException {
        TrackedFile tracked = filesByName.remove(name);
        if (tracked != null) {
            verifyStatus(name, tracked);
        }
    }

    @Override
    public Closeable lock() throws IOException {
        return directory.lock();
    }

    /** Tracks the lock file, if the directory has one. Without it, a second process could lock the directory. */
    void trackLockFile() throws IOException {
        FileStatus status = directory.findStatus(LOCK_FILE_NAME);
        if (status != null) {
            TrackedFile tracked = new TrackedFile();
            tracked.openFileKey = status.fileKey();
            filesByName.put(LOCK_FILE_NAME, tracked);
        }
    }

    @Override
    public String getPath() {
        return directory.getPath();
    }

    @Override
    public @Nullable DataDirectory findDirectory(String path) {
        return directory.findDirectory(path);
    }

    @Override
    public List<String> listFiles() throws IOException {
        return directory.listFiles();
    }

    @Override
    public @Nullable FileStatus findStatus(String name) throws IOException {
        return directory.findStatus(name);
    }

    @Override
    public DataFile openForReading(String name) throws IOException {
        return directory.openForReading(name);
    }

    @Override
    public DataFile openForBlockReading(String name) throws IOException {
        return directory.openForBlockReading(name);
    }

    @Override
    public DataFile openForWriting(String name) throws IOException {
        if (name.equals(SyncMarker.FILE_NAME)) {
            // It is overwritten in place, and holds no data.
            return directory.openForWriting(name);
        }
        untrackFile(name);
        return trackOutput(name, directory.openForWriting(name));
    }

    @Override
    public DataFile openForBlockWriting(String name) throws IOException {
        untrackFile(name);
        return trackOutput(name, directory.openForBlockWriting(name));
    }

    private DataFile trackOutput(String name, DataFile output) throws IOException {
        try {
            FileStatus status = requireStatus(name);
            TrackedFile tracked = new TrackedFile();
            tracked.openFileKey = status.fileKey();
            tracked.syncedSample = new Sample(0, EMPTY_SAMPLE.bytes(), status.sizeBytes());
            filesByName.put(name, tracked);
            return new SamplingFile(output, tracked);
        } catch (IOException e) {
            output.close();
            throw e;
        }
    }

    @Override
    public void rename(String source, String target) throws IOException {
        untrackFile(target);
        TrackedFile tracked = filesByName.remove(source);
        directory.rename(source, target);
        if (tracked != null) {
            filesByName.put(target, tracked);
        }
    }

    @Override
    public void delete(String name) throws IOException {
        filesByName.remove(name);
        directory.delete(name);
    }

    @Override
    public void preserveDamaged(String name) throws IOException {
        filesByName.remove(name);
        directory.preserveDamaged(name);
    }

    @Override
    public void sync() throws IOException {
        directory.sync();
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    /** Publishes the start of the last write at each sync. */
    private static final class SamplingFile implements DataFile {
        private final DataFile file;
        private final TrackedFile tracked;
        private Sample writtenSample;

        SamplingFile(DataFile file, TrackedFile tracked) {
            this.file = file;
            this.tracked = tracked;
            writtenSample = tracked.syncedSample;
        }

        @Override
        public long getSizeBytes() throws IOException {
            return file.getSizeBytes();
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            file.read(position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            file.write(position, source, offset, length);
            writtenSample = new Sample(
                    position,
                    Arrays.copyOfRange(source, offset, offset + Math.min(length, SAMPLE_SIZE_BYTES)),
                    Math.max(writtenSample.minFileSizeBytes(), position + length));
        }

        @Override
        public void sync() throws IOException {
            file.sync();
            tracked.syncedSample = writtenSample;
        }

        @Override
        public void close() throws IOException {
            tracked.openFileKey = null;
            file.close();
        }
    }
}
