package io.viewstamp.storage;

import io.viewstamp.storage.Storage.CheckpointLoader;
import io.viewstamp.storage.Storage.CheckpointSource;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The checkpoint files of all groups. Methods that throw {@link IOException} block. */
final class CheckpointStore {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointStore.class);

    /** Bounds the dirty pages that a WAL sync can find queued on the same disk. */
    private static final long SYNC_INTERVAL_BYTES = 4 << 20;

    private final DataDirectory directory;
    private final TaskRunner tasks;
    private final long runNumber;
    private final AtomicLong fileCount = new AtomicLong();

    /** The files being written; background executor only. */
    private final Map<CheckpointFile, DataFile> outputs = new LinkedHashMap<>();

    /** The replaced files whose deletion waits for the WAL or for a reader. */
    private final Set<CheckpointFile> obsoleteFiles = ConcurrentHashMap.newKeySet();

    CheckpointStore(DataDirectory directory, TaskRunner tasks, long runNumber) {
        this.directory = directory;
        this.tasks = tasks;
        this.runNumber = runNumber;
    }

    void execute(TaskRunner.Task task) {
        tasks.executeInBackground(task);
    }

    void execute(Executor executor, TaskRunner.Task task) {
        tasks.execute(executor, task);
    }

    CheckpointFile allocateFile(long groupId, long opNumber) {
        String name = CheckpointFile.NAME_PREFIX + Long.toUnsignedString(groupId) + "-" + opNumber + "-" + runNumber
                + "." + fileCount.incrementAndGet();
        return new CheckpointFile(name, groupId, opNumber);
    }

    /** The caller holds a reference to {@code file}. */
    void markObsolete(CheckpointFile file) {
        obsoleteFiles.add(file);
    }

    boolean hasObsoleteFiles() {
        return !obsoleteFiles.isEmpty();
    }

    /** Drops one reference, and deletes the file after the last. */
    void release(CheckpointFile file) {
        if (file.release()) {
            execute(() -> {
                DataFile output = outputs.remove(file);
                if (output != null) {
                    output.close();
                }
                directory.delete(file.getName());
            });
            obsoleteFiles.remove(file);
        }
    }

    /** Writes a whole file in the background, where {@code onDurable} runs too. */
    void write(CheckpointFile file, CheckpointSource source, Runnable onDurable) {
        execute(() -> {
            CRC32C checksum = new CRC32C();
            OutputStream content = new BufferedOutputStream(
                    new CheckedOutputStream(new ChunkStream(file), checksum), CheckpointFormat.BUFFER_SIZE_BYTES);
            content.write(CheckpointFormat.createHeader(file));
            source.writeTo(content);
            content.flush();
            appendChunk(file, Checksums.createSeal(checksum), 0, Checksums.SEAL_SIZE_BYTES);
            finishFile(file);
            onDurable.run();
        });
    }

    void appendChunk(CheckpointFile file, byte[] chunk, int offset, int length) throws IOException {
        DataFile output = getOutput(file);
        long position = file.getSizeBytes();
        output.write(position, chunk, offset, length);
        file.setSizeBytes(position + length);
        if (position / SYNC_INTERVAL_BYTES != (position + length) / SYNC_INTERVAL_BYTES) {
            output.sync();
        }
    }

    private DataFile getOutput(CheckpointFile file) throws IOException {
        DataFile output = outputs.get(file);
        if (output == null) {
            output = directory.openForWriting(file.getName());
            outputs.put(file, output);
        }
        return output;
    }

    private void finishFile(CheckpointFile file) throws IOException {
        try (DataFile output = getOutput(file)) {
            outputs.remove(file);
            output.sync();
        }
        directory.sync();
    }

    /** Makes a received file durable and decodes it. Returns null if the sender's bytes are invalid. */
    <T> @Nullable T finishAndLoad(CheckpointFile file, CheckpointLoader<T> loader) throws IOException {
        finishFile(file);
        try {
            return verifyAndLoad(file, loader);
        } catch (StorageRefusedException e) {
            LOG.warn("Cannot load received {}", file, e);
            return null;
        }
    }

    /** Returns null if the file is damaged or {@code loader} rejects its content. */
    <T> @Nullable T verifyAndLoad(CheckpointFile file, CheckpointLoader<T> loader) throws IOException {
        if (!CheckpointFormat.verifyFile(directory, file)) {
            LOG.warn("{} has a wrong checksum or header", file);
            return null;
        }
        return CheckpointFormat.loadContent(directory, file, loader);
    }

    void preserveDamaged(CheckpointFile file) throws IOException {
        directory.preserveDamaged(file.getName());
    }

    byte[] readChunk(CheckpointFile file, long offset, int length) throws IOException {
        try (DataFile input = directory.openForReading(file.getName())) {
            byte[] chunk = new byte[length];
            input.read(offset, chunk, 0, length);
            return chunk;
        }
    }

    /** Called once no task can run. */
    void closeFiles() throws IOException {
        for (DataFile output : outputs.values()) {
            output.close();
        }
        outputs.clear();
    }

    private final class ChunkStream extends OutputStream {
        private final CheckpointFile file;

        ChunkStream(CheckpointFile file) {
            this.file = file;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] source, int offset, int length) throws IOException {
            appendChunk(file, source, offset, length);
        }
    }
}
