package io.viewstamp.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start of a frame. The WAL is a stream of records cut into frames, and a record may span frames. A frame starts
 * on a block boundary, and is synced before the next is written. So a write never touches a durable sector, and a
 * valid header proves that all earlier frames were complete.
 *
 * @param runId random, so that neither another run's frame nor a client's value passes as a header
 * @param sequence consecutive within a run, which invalidates the earlier content of a recycled segment
 * @param firstRecordOffset where the first record that begins in this payload does, or {@link #NONE}
 * @param nextSegmentNumber in the last frame of a segment, the existing segment that follows; otherwise {@link #NONE}
 */
@SuppressWarnings("ByteBufferBackingArray")
record FrameHeader(
        long runId,
        long sequence,
        int payloadSizeBytes,
        int firstRecordOffset,
        int nextSegmentNumber,
        int payloadChecksum) {

    static final int SIZE_BYTES = 32 + Checksums.SEAL_SIZE_BYTES;
    static final int MAX_FRAME_SIZE_BYTES = 1 << 20;
    static final int NONE = -1;

    /** Returns null unless a valid header of run {@code runId} is at {@code offset}. */
    static @Nullable FrameHeader decode(ByteBuffer buffer, int offset, long runId) {
        if (buffer.getLong(offset) != runId || !Checksums.isSealed(buffer.array(), offset, SIZE_BYTES)) {
            return null;
        }
        buffer.position(offset);
        FrameHeader header = new FrameHeader(
                buffer.getLong(), buffer.getLong(), buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getInt());
        boolean inRange = header.payloadSizeBytes >= 0
                && header.payloadSizeBytes <= MAX_FRAME_SIZE_BYTES
                && header.firstRecordOffset >= NONE
                && header.firstRecordOffset < header.payloadSizeBytes;
        return inRange ? header : null;
    }

    /** Returns true if {@code bytes} is no valid header, but has the {@code runId} or {@code sequence} of one. */
    static boolean isDamagedHeader(byte[] bytes, long runId, long sequence) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return (buffer.getLong(0) == runId || buffer.getLong(Long.BYTES) == sequence)
                && decode(buffer, 0, runId) == null;
    }

    void encode(byte[] frame) {
        Checksums.appendSeal(ByteBuffer.wrap(frame)
                .putLong(runId)
                .putLong(sequence)
                .putInt(payloadSizeBytes)
                .putInt(firstRecordOffset)
                .putInt(nextSegmentNumber)
                .putInt(payloadChecksum));
    }
}
