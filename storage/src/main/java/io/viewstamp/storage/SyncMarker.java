package io.viewstamp.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Records the last synced frame of a trusted disk in a file of its own. Nothing within the WAL reveals that its end was
 * overwritten, and no recovery makes up for that on a trusted disk. WAL executor only.
 */
@SuppressWarnings("ByteBufferBackingArray")
final class SyncMarker implements Closeable {
    static final String FILE_NAME = "synced";
    static final long DAMAGED = -1;

    private static final int SIZE_BYTES = 2 * Long.BYTES + Checksums.SEAL_SIZE_BYTES;

    private final DataDirectory directory;
    private final long runId;
    private @Nullable DataFile file;

    SyncMarker(DataDirectory directory, long runId) {
        this.directory = directory;
        this.runId = runId;
    }

    /** Returns the frame sequence that run {@code runId} has recorded, 0 if there is none, or {@link #DAMAGED}. */
    static long readSequence(DataDirectory directory, long runId) throws IOException {
        DataDirectory.FileStatus status = directory.findStatus(FILE_NAME);
        if (status == null || status.sizeBytes() == 0) {
            return 0;
        }
        ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES);
        try (DataFile input = directory.openForReading(FILE_NAME)) {
            if (status.sizeBytes() != SIZE_BYTES
                    || !input.tryRead(0, buffer.array(), 0, SIZE_BYTES)
                    || !Checksums.isSealed(buffer.array(), 0, SIZE_BYTES)) {
                return DAMAGED;
            }
        }
        return buffer.getLong() == runId ? buffer.getLong() : 0;
    }

    void writeSequence(long frameSequence) throws IOException {
        if (file == null) {
            file = directory.openForWriting(FILE_NAME);
            directory.sync();
        }
        ByteBuffer buffer = ByteBuffer.allocate(SIZE_BYTES).putLong(runId).putLong(frameSequence);
        Checksums.appendSeal(buffer);
        file.write(0, buffer.array(), 0, SIZE_BYTES);
        file.sync();
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
