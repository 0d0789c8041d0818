package io.viewstamp.server.replica;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Enumeration;

/** Buffers bytes and drops each chunk once it is read, so that a snapshot and the state loaded from it do not add up. */
final class ChunkQueue extends OutputStream {
    private static final int CHUNK_BYTES = 64 * 1024;

    private final ArrayDeque<ByteBuffer> chunks = new ArrayDeque<>();

    @Override
    public void write(int value) {
        getWritableChunk().put((byte) value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        int writtenBytes = 0;
        while (writtenBytes < length) {
            ByteBuffer chunk = getWritableChunk();
            int byteCount = Math.min(length - writtenBytes, chunk.remaining());
            chunk.put(bytes, offset + writtenBytes, byteCount);
            writtenBytes += byteCount;
        }
    }

    private ByteBuffer getWritableChunk() {
        if (chunks.isEmpty() || !chunks.getLast().hasRemaining()) {
            chunks.add(ByteBuffer.allocate(CHUNK_BYTES));
        }
        return chunks.getLast();
    }

    /** Called once, after the last write. */
    @SuppressWarnings("JdkObsolete") // SequenceInputStream takes an Enumeration.
    InputStream openInput() {
        return new SequenceInputStream(new Enumeration<InputStream>() {
            @Override
            public boolean hasMoreElements() {
                return !chunks.isEmpty();
            }

            @Override
            public InputStream nextElement() {
                ByteBuffer chunk = chunks.remove();
                return new ByteArrayInputStream(chunk.array(), chunk.arrayOffset(), chunk.position());
            }
        });
    }
}
