package io.viewstamp.testkit.history;

import static io.viewstamp.testkit.history.CompactFormat.CHUNK_BYTES;
import static io.viewstamp.testkit.history.CompactFormat.REGION_BYTES;

import com.google.protobuf.CodedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Appends operations to one memory-mapped file, from one thread. An appended record survives {@code kill -9} of the
 * process, so a write that is appended before it is sent is always known to the checker.
 */
public final class CompactHistoryWriter implements Closeable {
    private final FileChannel channel;
    private final List<ByteBuffer> regions = new ArrayList<>();
    private final Map<String, Chunk> openChunks = new HashMap<>();
    private final byte[] recordBytes = new byte[CHUNK_BYTES / 2];
    private long nextChunkOffset;

    private static final class Chunk {
        final ByteBuffer buffer;
        final long fileOffset;
        long latestScheduledNanos = Long.MIN_VALUE;

        Chunk(ByteBuffer buffer, long fileOffset) {
            this.buffer = buffer;
            this.fileOffset = fileOffset;
        }
    }

    /** Creates a file in {@code directory}; {@code writerName} must be unique there. */
    public CompactHistoryWriter(Path directory, String writerName) throws IOException {
        channel = FileChannel.open(
                directory.resolve(writerName + CompactFormat.FILE_SUFFIX),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
    }

    /** Returns the record's file offset, for {@link #replace}. A record may have at most 8 KiB. */
    public long append(Operation operation) {
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(recordBytes);
            output.writeBoolNoTag(true);
            CompactFormat.encodeOperation(operation, output);
            int length = output.getTotalBytesWritten();
            Chunk chunk = openChunks.get(operation.namespace());
            if (chunk == null || chunk.buffer.remaining() < length) {
                chunk = openChunk(operation.namespace());
            }
            long recordOffset = chunk.fileOffset + chunk.buffer.position();
            chunk.buffer.put(recordBytes, 0, length);
            chunk.latestScheduledNanos = Math.max(chunk.latestScheduledNanos, operation.scheduledNanos());
            chunk.buffer.putLong(CompactFormat.LATEST_SCHEDULED_OFFSET, chunk.latestScheduledNanos);
            VarHandle.releaseFence();
            chunk.buffer.putInt(CompactFormat.USED_BYTES_OFFSET, chunk.buffer.position());
            return recordOffset;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot record " + operation, e);
        }
    }

    /** Appends {@code operation}, then hides the record at {@code recordOffset}. Returns the new record's offset. */
    public long replace(long recordOffset, Operation operation) {
        long newOffset = append(operation);
        VarHandle.releaseFence();
        regions.get((int) (recordOffset / REGION_BYTES)).put((int) (recordOffset % REGION_BYTES), (byte) 0);
        return newOffset;
    }

    private Chunk openChunk(String namespace) throws IOException {
        int regionOffset = (int) (nextChunkOffset % REGION_BYTES);
        if (regionOffset == 0) {
            regions.add(channel.map(FileChannel.MapMode.READ_WRITE, nextChunkOffset, REGION_BYTES));
        }
        byte[] name = namespace.getBytes(StandardCharsets.UTF_8);
        ByteBuffer buffer = regions.getLast().slice(regionOffset, CHUNK_BYTES);
        buffer.position(CompactFormat.NAME_OFFSET).put(name);
        buffer.putInt(CompactFormat.VERSION_OFFSET, CompactFormat.VERSION)
                .putInt(CompactFormat.NAME_LENGTH_OFFSET, name.length)
                .putInt(CompactFormat.USED_BYTES_OFFSET, buffer.position());
        VarHandle.releaseFence();
        buffer.putInt(0, CompactFormat.MAGIC);
        Chunk chunk = new Chunk(buffer, nextChunkOffset);
        openChunks.put(namespace, chunk);
        nextChunkOffset += CHUNK_BYTES;
        return chunk;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
