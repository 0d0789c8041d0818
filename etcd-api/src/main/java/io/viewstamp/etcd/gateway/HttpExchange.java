package io.viewstamp.etcd.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.function.LongConsumer;

/** Writes the response to one HTTP request, at once or as a stream of chunks. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpExchange {
    /** Netty's own growth would allocate up to 4 MiB more than a body needs. */
    private static final int MAX_GROWTH_BYTES = 128 * 1024;

    private final ChannelHandlerContext context;
    private final HttpVersion version;
    private final boolean isHeadRequest;
    private boolean isStreaming;
    private boolean isFinished;
    private boolean closesConnection;

    HttpExchange(ChannelHandlerContext context, HttpVersion version, boolean isHeadRequest) {
        this.context = context;
        this.version = version;
        this.isHeadRequest = isHeadRequest;
    }

    /** Returns true once the socket has accepted the whole response. */
    boolean isFinished() {
        return isFinished;
    }

    boolean isStreaming() {
        return isStreaming;
    }

    void closeConnectionAfterResponse() {
        closesConnection = true;
    }

    /** @param reserveBytes receives the size of the growing buffer, and throws to discard it */
    ByteBuf encodeBody(JsonResponses.Body body, LongConsumer reserveBytes) {
        ByteBuf buffer = context.alloc().compositeBuffer(Integer.MAX_VALUE);
        try {
            body.writeTo(new ByteBufOutputStream(buffer) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    if (length > buffer.writableBytes()) {
                        buffer.capacity(buffer.writerIndex() + length + Math.min(buffer.capacity(), MAX_GROWTH_BYTES));
                    }
                    super.write(bytes, offset, length);
                    reserveBytes.accept(buffer.capacity());
                }
            });
            return buffer;
        } catch (RuntimeException e) {
            buffer.release();
            throw e;
        }
    }

    ChannelFuture sendResponse(HttpResponseStatus status, JsonResponses.Body body) {
        return sendResponse(status, encodeBody(body, _ -> {}));
    }

    ChannelFuture sendResponse(HttpResponseStatus status, ByteBuf body) {
        HttpResponse response = new DefaultFullHttpResponse(version, status, body);
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        HttpUtil.setContentLength(response, body.readableBytes());
        if (isHeadRequest) {
            body.skipBytes(body.readableBytes());
        }
        return finishResponse(response);
    }

    ChannelFuture sendChunk(ByteBuf chunk) {
        if (!isStreaming) {
            isStreaming = true;
            HttpResponse response = new DefaultHttpResponse(version, HttpResponseStatus.OK);
            response.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
            // HTTP/1.0 has no chunks, so there the end of the connection ends the stream.
            HttpUtil.setTransferEncodingChunked(response, !version.equals(HttpVersion.HTTP_1_0));
            context.write(response);
        }
        return context.writeAndFlush(new DefaultHttpContent(chunk)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    ChannelFuture finishStream() {
        return finishResponse(LastHttpContent.EMPTY_LAST_CONTENT);
    }

    private ChannelFuture finishResponse(Object lastMessage) {
        return context.writeAndFlush(lastMessage).addListener(write -> {
            isFinished = true;
            if (closesConnection || !write.isSuccess()) {
                context.close();
            }
        });
    }
}
