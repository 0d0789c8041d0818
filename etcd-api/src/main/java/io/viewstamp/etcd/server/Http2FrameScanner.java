package io.viewstamp.etcd.server;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Reads the frame headers before Netty's HTTP/2 decoder does, and reserves the memory of an incomplete header block.
 *
 * <p>It also makes HTTP/2 ignore a RST_STREAM for a stream that the client has not opened. gRPC's C core sends one for a call that
 * expires before its headers are written. etcd ignores it, whereas HTTP/2 would close the connection with all its calls.
 */
final class Http2FrameScanner extends ByteToMessageDecoder {
    /** HTTP/2 requires a receiver to ignore a frame of an unknown type. */
    private static final int UNKNOWN_FRAME_TYPE = 0xF0;

    private static final int TYPE_OFFSET = 3;
    private static final int FLAGS_OFFSET = 4;
    private static final int STREAM_ID_OFFSET = 5;

    /** Netty holds a header block in its input buffer and in a copy. */
    private static final int HEADER_COPY_COUNT = 2;

    private final LongPredicate tryReserveHeaders;

    /** The bytes that precede the next frame header. */
    private int remainingPayloadBytes = Http2CodecUtil.connectionPrefaceBuf().readableBytes();

    private int lastOpenedStreamId;

    /** The size of the frames that have begun of the incomplete header block, or 0. */
    private long headerBlockBytes;

    private boolean frameEndsHeaderBlock;

    Http2FrameScanner(LongPredicate tryReserveHeaders) {
        this.tryReserveHeaders = tryReserveHeaders;
    }

    /** Passes on all of {@code input} except for an incomplete frame header. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        int index = input.readerIndex();
        while (true) {
            int payloadBytes = Math.min(remainingPayloadBytes, input.writerIndex() - index);
            remainingPayloadBytes -= payloadBytes;
            index += payloadBytes;
            if (remainingPayloadBytes == 0 && frameEndsHeaderBlock) {
                headerBlockBytes = 0;
            }
            if (input.writerIndex() - index < FRAME_HEADER_LENGTH) {
                break;
            }
            scanFrameHeader(input, index);
            index += FRAME_HEADER_LENGTH;
        }
        if (!tryReserveHeaders.test(HEADER_COPY_COUNT * headerBlockBytes)) {
            input.skipBytes(input.readableBytes());
        } else if (index > input.readerIndex()) {
            output.add(input.readRetainedSlice(index - input.readerIndex()));
        }
    }

    private void scanFrameHeader(ByteBuf input, int index) {
        remainingPayloadBytes = input.getUnsignedMedium(index);
        byte type = input.getByte(index + TYPE_OFFSET);
        int streamId = input.getInt(index + STREAM_ID_OFFSET) & Integer.MAX_VALUE;
        boolean hasHeaders = type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION;
        headerBlockBytes += hasHeaders ? remainingPayloadBytes : 0;
        frameEndsHeaderBlock = hasHeaders && (input.getByte(index + FLAGS_OFFSET) & Http2Flags.END_HEADERS) != 0;
        if (type == Http2FrameTypes.HEADERS) {
            lastOpenedStreamId = Math.max(lastOpenedStreamId, streamId);
        } else if (type == Http2FrameTypes.RST_STREAM && streamId > lastOpenedStreamId) {
            input.setByte(index + TYPE_OFFSET, UNKNOWN_FRAME_TYPE);
        }
    }
}
