package io.viewstamp.etcd.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.function.LongPredicate;

/** Decodes HTTP/1 requests, and reserves the memory that it holds for their headers and trailers. */
final class RequestDecoder extends HttpRequestDecoder {
    /** The map entry, name and value of one decoded header. */
    private static final int HEADER_OVERHEAD_BYTES = 160;

    private final LongPredicate tryReserveHeaders;

    /** The size of the header section that has been decoded since the last complete part of a request. */
    private long sectionBytes;

    private long sectionLineCount;

    /** Netty's buffer for one line never shrinks, and doubles when it grows. */
    private long lineBufferBytes;

    private boolean discardsInput;

    RequestDecoder(int maxHeaderBytes, LongPredicate tryReserveHeaders) {
        super(new HttpDecoderConfig().setMaxHeaderSize(maxHeaderBytes));
        this.tryReserveHeaders = tryReserveHeaders;
    }

    /** Decodes nothing more. The channel still reads, so that it notices when the client closes the connection. */
    void discardInput() {
        discardsInput = true;
    }

    boolean discardsInput() {
        return discardsInput;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        if (discardsInput) {
            input.skipBytes(input.readableBytes());
            return;
        }
        int startIndex = input.readerIndex();
        super.decode(context, input, output);
        int decodedBytes = input.readerIndex() - startIndex;
        if (output.isEmpty() || !isBodyChunk(output.getFirst())) {
            lineBufferBytes = Math.max(lineBufferBytes, 2 * (sectionBytes + decodedBytes));
        }
        if (output.isEmpty()) {
            sectionBytes += decodedBytes;
            for (int index = startIndex; index < input.readerIndex(); index++) {
                sectionLineCount += input.getByte(index) == '\n' ? 1 : 0;
            }
        } else {
            sectionBytes = 0;
            sectionLineCount = 0;
        }
        // After any progress, the remaining input may be a body, and is decoded next.
        int partialLineBytes = decodedBytes == 0 ? input.readableBytes() : 0;
        if (!tryReserveHeaders.test(
                lineBufferBytes + sectionBytes + sectionLineCount * HEADER_OVERHEAD_BYTES + partialLineBytes)) {
            freeMemory(context, input, output);
        }
    }

    /** A reset drops the decoded headers at the start of the next decoding, and the removal frees the line buffer. */
    private void freeMemory(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        discardsInput = true;
        input.skipBytes(input.readableBytes());
        reset();
        super.decode(context, input, output);
        context.pipeline().remove(this);
    }

    private static boolean isBodyChunk(Object message) {
        return message instanceof HttpContent chunk && chunk.content().isReadable();
    }
}
