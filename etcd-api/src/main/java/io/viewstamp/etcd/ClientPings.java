package io.viewstamp.etcd;

import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** HTTP/2 round trips to the client of one connection, with one PING in flight. */
final class ClientPings extends Http2FrameListenerDecorator {
    /** Differs from the payloads of gRPC's own pings. */
    private static final long PAYLOAD = 0x7669657773746D70L;

    private final Http2ConnectionHandler handler;
    private final ChannelHandlerContext context;
    private @Nullable CompletableFuture<Boolean> sentPing;
    private @Nullable CompletableFuture<Boolean> nextPing;

    /** {@code channel} must be open. */
    ClientPings(Channel channel, Http2ConnectionHandler handler) {
        super(handler.decoder().frameListener());
        this.handler = handler;
        context = channel.pipeline().context(handler);
        handler.decoder().frameListener(this);
        var _ = channel.closeFuture().addListener(_ -> {
            failPing(sentPing);
            failPing(nextPing);
        });
    }

    private static void failPing(@Nullable CompletableFuture<Boolean> ping) {
        if (ping != null) {
            ping.completeExceptionally(Status.CANCELLED.asRuntimeException());
        }
    }

    /** Completes once every frame that the client had sent by now has been handled. */
    CompletableFuture<Boolean> startRoundTrip() {
        CompletableFuture<Boolean> ping = nextPing == null ? new CompletableFuture<>() : nextPing;
        nextPing = ping;
        if (sentPing == null) {
            sendNextPing();
        }
        return ping;
    }

    private void sendNextPing() {
        sentPing = nextPing;
        nextPing = null;
        if (sentPing != null) {
            var _ = handler.encoder().writePing(context, false, PAYLOAD, context.newPromise());
            context.flush();
        }
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext readContext, long payload) throws Http2Exception {
        CompletableFuture<Boolean> ping = sentPing;
        if (payload == PAYLOAD && ping != null) {
            sendNextPing();
            ping.complete(true);
        } else {
            super.onPingAckRead(readContext, payload);
        }
    }
}
