package io.viewstamp.etcd.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells HTTP/2 from HTTP/1 by the first bytes of a connection, after TLS, and then removes itself. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing has no result.
final class ProtocolDetector extends ByteToMessageDecoder {
    private static final long TIMEOUT_SECONDS = 120;

    private final Runnable addHttp2Handlers;
    private final Runnable addHttp1Handlers;
    private @Nullable ScheduledFuture<?> timeout;

    ProtocolDetector(Runnable addHttp2Handlers, Runnable addHttp1Handlers) {
        this.addHttp2Handlers = addHttp2Handlers;
        this.addHttp1Handlers = addHttp1Handlers;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
        int comparedBytes = Math.min(input.readableBytes(), preface.readableBytes());
        boolean matchesPreface = ByteBufUtil.equals(input, input.readerIndex(), preface, 0, comparedBytes);
        if (!matchesPreface || comparedBytes == preface.readableBytes()) {
            (matchesPreface ? addHttp2Handlers : addHttp1Handlers).run();
            context.pipeline().remove(this);
        }
    }

    /** A failed TLS handshake or a reset, which any caller can cause, and which is therefore not logged. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
