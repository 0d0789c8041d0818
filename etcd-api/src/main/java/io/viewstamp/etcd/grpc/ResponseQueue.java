package io.viewstamp.etcd.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The output of one call that is not in a frame yet. */
final class ResponseQueue {
    private final int streamId;
    private final Deque<ByteString> messages = new ArrayDeque<>(1);

    /** The written part of the first of {@link #messages}. */
    private int offsetBytes;

    /** The stream's flow-control window minus the client's initial window, which SETTINGS can change at any time. */
    private long windowOffsetBytes;

    private boolean hasMessages;
    private boolean hasWrittenHeaders;
    private byte @Nullable [] trailers;

    ResponseQueue(int streamId) {
        this.streamId = streamId;
    }

    void addMessage(ByteString message) {
        byte[] prefix = new byte[RequestAssembler.PREFIX_BYTES];
        ByteBuffer.wrap(prefix).putInt(1, message.size());
        messages.add(UnsafeByteOperations.unsafeWrap(prefix).concat(message));
        hasMessages = true;
    }

    /** Returns true if {@link #addMessage} has ever been called. */
    boolean hasMessages() {
        return hasMessages;
    }

    void setTrailers(byte[] block) {
        trailers = block;
    }

    boolean hasOutput() {
        return !messages.isEmpty() || trailers != null;
    }

    boolean hasPartialMessage() {
        return offsetBytes > 0;
    }

    long getWindowOffsetBytes() {
        return windowOffsetBytes;
    }

    void increaseWindow(int byteCount) {
        windowOffsetBytes += byteCount;
    }

    /** Writes a DATA frame of up to {@code maxBytes} and the header blocks that are due. Returns the frame's payload size. */
    int writeFrames(FrameWriter frames, int maxBytes) {
        if (hasMessages && !hasWrittenHeaders) {
            hasWrittenHeaders = true;
            frames.writeHeaders(streamId, ResponseHeaders.INITIAL_BLOCK, false);
        }
        ByteString message = messages.peek();
        int byteCount = message == null ? 0 : Math.min(maxBytes, message.size() - offsetBytes);
        if (message != null && byteCount > 0) {
            frames.writeData(streamId, message.substring(offsetBytes, offsetBytes + byteCount));
            windowOffsetBytes -= byteCount;
            offsetBytes += byteCount;
            if (offsetBytes == message.size()) {
                messages.remove();
                offsetBytes = 0;
            }
        }
        if (messages.isEmpty() && trailers != null) {
            frames.writeHeaders(streamId, trailers, true);
            trailers = null;
        }
        return byteCount;
    }

    void discardOutput() {
        messages.clear();
        trailers = null;
    }
}
