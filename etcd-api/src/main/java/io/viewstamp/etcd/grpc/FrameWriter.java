package io.viewstamp.etcd.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes a connection's HTTP/2 frames into one buffer. */
final class FrameWriter {
    /** Holds the response to a put. */
    private static final int INITIAL_BUFFER_BYTES = 256;

    /** Sets the size of HPACK's dynamic table to 0, which satisfies every limit that a client can announce. */
    private static final int EMPTY_TABLE_UPDATE = 0x20;

    private final ByteBufAllocator allocator;
    private @Nullable ByteBuf buffer;
    private boolean hasWrittenHeaders;

    FrameWriter(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    int getBufferedBytes() {
        return buffer == null ? 0 : buffer.readableBytes();
    }

    /** Returns the frames since the last call, or null. The caller releases the buffer. */
    @Nullable
    ByteBuf takeBuffer() {
        ByteBuf frames = buffer;
        buffer = null;
        return frames;
    }

    void writeSettings(Http2Settings settings) {
        ByteBuf output =
                startFrame(settings.size() * Http2CodecUtil.SETTING_ENTRY_LENGTH, Http2FrameTypes.SETTINGS, 0, 0);
        settings.forEach((key, value) -> output.writeChar(key).writeInt(value.intValue()));
    }

    void writeSettingsAck() {
        startFrame(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    }

    void writePing(long payload, boolean isAck) {
        startFrame(Long.BYTES, Http2FrameTypes.PING, isAck ? Http2Flags.ACK : 0, 0)
                .writeLong(payload);
    }

    void writeWindowUpdate(int streamId, int byteCount) {
        startFrame(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, streamId).writeInt(byteCount);
    }

    void writeReset(int streamId, Http2Error error) {
        startFrame(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, streamId).writeInt((int) error.code());
    }

    void writeGoAway(int lastStreamId, Http2Error error, String reason) {
        byte[] reasonBytes = reason.getBytes(UTF_8);
        startFrame(2 * Integer.BYTES + reasonBytes.length, Http2FrameTypes.GO_AWAY, 0, 0)
                .writeInt(lastStreamId)
                .writeInt((int) error.code())
                .writeBytes(reasonBytes);
    }

    void writeHeaders(int streamId, byte[] block, boolean endsStream) {
        int flags = Http2Flags.END_HEADERS | (endsStream ? Http2Flags.END_STREAM : 0);
        ByteBuf output =
                startFrame(block.length + (hasWrittenHeaders ? 0 : 1), Http2FrameTypes.HEADERS, flags, streamId);
        if (!hasWrittenHeaders) {
            hasWrittenHeaders = true;
            output.writeByte(EMPTY_TABLE_UPDATE);
        }
        output.writeBytes(block);
    }

    void writeData(int streamId, ByteString data) {
        ByteBuf output = startFrame(data.size(), Http2FrameTypes.DATA, 0, streamId);
        for (ByteBuffer part : data.asReadOnlyByteBufferList()) {
            output.writeBytes(part);
        }
    }

    private ByteBuf startFrame(int payloadBytes, byte type, int flags, int streamId) {
        int frameBytes = Http2CodecUtil.FRAME_HEADER_LENGTH + payloadBytes;
        if (buffer == null) {
            buffer = allocator.ioBuffer(Math.max(INITIAL_BUFFER_BYTES, frameBytes));
        }
        return buffer.ensureWritable(frameBytes)
                .writeLong((long) payloadBytes << 40 | (long) type << 32 | (long) flags << 24 | streamId >>> Byte.SIZE)
                .writeByte(streamId);
    }
}
