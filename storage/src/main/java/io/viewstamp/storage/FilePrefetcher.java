package io.viewstamp.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the WAL and then the checkpoints into the page cache, while a starting process is not ready to open its storage.
 * It holds the directory's lock, because a buffered read that races with a direct write can leave a stale page cached.
 * It changes no file, and leaves every error to {@link Storage#open}. See journal/experiments/restart-time.md.
 */
public final class FilePrefetcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FilePrefetcher.class);
    private static final int BUFFER_BYTES = 256 << 10;

    private final DataDirectory directory;
    private final Executor executor;
    private final int readerCount;
    private final CompletableFuture<Void> completion;
    private volatile boolean isClosed;

    /** {@code executor} needs one thread more than {@code readerCount}. */
    public FilePrefetcher(DataDirectory directory, Executor executor, int readerCount) {
        this.directory = directory;
        this.executor = executor;
        this.readerCount = readerCount;
        completion = CompletableFuture.runAsync(this::readDirectory, executor);
    }

    private void readDirectory() {
        try {
            if (directory.findStatus(Manifest.FILE_NAME) == null) {
                return;
            }
            try (Closeable _ = directory.lock()) {
                List<String> names = directory.listFiles();
                Queue<String> queue = new ConcurrentLinkedQueue<>(Stream.concat(
                                names.stream().filter(SegmentPool::isSegmentName),
                                names.stream().filter(CheckpointFile::isCheckpointName))
                        .toList());
                ParallelReads.readAll(executor, Collections.nCopies(readerCount, queue), this::readFiles);
            }
        } catch (IOException e) {
            LOG.debug("Cannot prefetch {}", directory, e);
        }
    }

    /** Returns the number of bytes that it has read. */
    private long readFiles(Queue<String> names) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        long readBytes = 0;
        for (String name = names.poll(); name != null && !isClosed; name = names.poll()) {
            try (DataFile file = directory.openForReading(name)) {
                long sizeBytes = file.getSizeBytes();
                for (long position = 0; position < sizeBytes && !isClosed; position += buffer.length) {
                    int length = (int) Math.min(buffer.length, sizeBytes - position);
                    file.read(position, buffer, 0, length);
                    readBytes += length;
                }
            }
        }
        return readBytes;
    }

    /** Returns once the directory is unlocked. */
    public void stopReading() {
        isClosed = true;
        completion.join();
    }

    @Override
    public void close() {
        stopReading();
    }
}
