package io.viewstamp.server.netty;

import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import java.util.Arrays;

/** Splits a byte stream into length-prefixed frames. It copies only frames that span several reads. */
final class FrameDecoder {
    private static final int OVERSIZED_PREFIX_BYTES = 32;

    /** Covers a batch of renewals. */
    private static final int MAX_SMALL_FRAME_BYTES = 128 * 1024;

    private static final byte[] EMPTY = {};

    private final ConnectionHandler handler;
    private int maxFrameBytes = Connection.INITIAL_MAX_FRAME_BYTES;

    private int headerByteCount;
    private long frameBytes;
    private long remainingBytes;
    private boolean oversized;
    private byte[] partialFrame = EMPTY;
    private int partialByteCount;

    FrameDecoder(ConnectionHandler handler) {
        this.handler = handler;
    }

    void setMaxFrameBytes(int maxFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
    }

    boolean hasPartialFrame() {
        return headerByteCount > 0;
    }

    boolean hasPartialLargeFrame() {
        return headerByteCount == Integer.BYTES && frameBytes > MAX_SMALL_FRAME_BYTES;
    }

    /** Consumes at least one byte and at most one frame from {@code [offset, end)}, and returns the next offset. */
    int decodeNext(byte[] buffer, int offset, int end) {
        int position = offset;
        while (headerByteCount < Integer.BYTES) {
            if (position == end) {
                return end;
            }
            frameBytes = (headerByteCount++ == 0 ? 0 : frameBytes << 8) | (buffer[position++] & 0xFF);
            remainingBytes = frameBytes;
            if (headerByteCount == Integer.BYTES) {
                oversized = frameBytes > maxFrameBytes
                        || (frameBytes > Connection.INITIAL_MAX_FRAME_BYTES
                                && !handler.tryReserveFrame((int) frameBytes));
            }
        }
        int length = (int) Math.min(remainingBytes, end - position);

        boolean prefixReported = frameBytes - remainingBytes >= OVERSIZED_PREFIX_BYTES;
        remainingBytes -= length;
        if (remainingBytes == 0) {
            headerByteCount = 0;
        }
        if (oversized) {
            if (!prefixReported) {
                int prefixBytes = (int) Math.min(frameBytes, OVERSIZED_PREFIX_BYTES);
                appendPartial(buffer, position, Math.min(length, prefixBytes - partialByteCount), prefixBytes);
                if (partialByteCount == prefixBytes) {
                    handler.onOversizedFrame(takePartial(), frameBytes);
                }
            }
        } else if (length == frameBytes) {
            handler.onFrame(buffer, position, length);
        } else {
            appendPartial(buffer, position, length, (int) frameBytes);
            if (remainingBytes == 0) {
                handler.onFrame(takePartial(), 0, (int) frameBytes);
            }
        }
        return position + length;
    }

    /** Grows with the bytes that have arrived, so a header alone reserves no memory. */
    private void appendPartial(byte[] buffer, int offset, int length, int totalBytes) {
        int requiredBytes = partialByteCount + length;
        if (requiredBytes > partialFrame.length) {
            partialFrame = Arrays.copyOf(partialFrame, (int) Math.min(totalBytes, requiredBytes * 4L));
        }
        System.arraycopy(buffer, offset, partialFrame, partialByteCount, length);
        partialByteCount = requiredBytes;
    }

    private byte[] takePartial() {
        byte[] frame = partialFrame;
        partialFrame = EMPTY;
        partialByteCount = 0;
        return frame;
    }
}
