package io.viewstamp.etcd.gateway;

import io.netty.buffer.ByteBuf;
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

/** Writes the response to one HTTP request, at once or as a stream of chunks. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpExchange {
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

    ChannelFuture sendResponse(HttpResponseStatus status, JsonResponses.Body body) {
        return sendResponse(status, BodyEncoder.encodeBody(body, context.alloc()));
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
