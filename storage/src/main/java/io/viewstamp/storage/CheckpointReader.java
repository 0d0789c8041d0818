package io.viewstamp.storage;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reads the raw bytes of a checkpoint file. Used on the group's thread; no callback runs after {@link #close}. */
public final class CheckpointReader {
    private final CheckpointStore store;
    private final CheckpointFile file;
    private final Executor groupExecutor;
    private boolean closed;

    // Background executor only. A file that was damaged after it was opened would fail every transfer, so the
    // sender verifies it too.
    private final CRC32C prefixChecksum = new CRC32C();
    private long prefixSizeBytes;

    CheckpointReader(CheckpointStore store, CheckpointFile file, Executor groupExecutor) {
        this.store = store;
        this.file = file;
        this.groupExecutor = groupExecutor;
        file.retain();
    }

    public long getSizeBytes() {
        return file.getSizeBytes();
    }

    /** Reads exactly {@code length} bytes. On an I/O error the storage fails, and the callback does not run. */
    public void read(long offset, int length, Consumer<byte[]> callback) {
        if (closed || offset < 0 || length < 0 || offset > getSizeBytes() - length) {
            throw new IllegalArgumentException(
                    "cannot read offset=" + offset + " length=" + length + " of " + file + ", closed=" + closed);
        }
        store.execute(() -> {
            byte[] chunk = store.readChunk(file, offset, length);
            verifyChunk(offset, chunk);
            groupExecutor.execute(() -> {
                if (!closed) {
                    callback.accept(chunk);
                }
            });
        });
    }

    private void verifyChunk(long offset, byte[] chunk) throws IOException {
        if (offset != prefixSizeBytes) {
            return;
        }
        prefixChecksum.update(chunk);
        prefixSizeBytes += chunk.length;
        if (prefixSizeBytes == getSizeBytes() && !Checksums.isSealed(prefixChecksum)) {
            throw new IOException("checksum mismatch in " + file);
        }
    }

    public void close() {
        if (!closed) {
            closed = true;
            store.release(file);
        }
    }
}
