package io.viewstamp.server.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.viewstamp.security.NodeSecurity;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits the TLS handshakes that clients start during a pause. Each further ClientHello waits, at no cost to the event loops,
 * until the pause ends or its connection closes. Peers are exempt. Thread-safe. See journal/bugs/clients-starve-a-restart.md.
 */
final class HandshakeGate {
    /** About 3 s of one core in a new process. */
    static final int MAX_PAUSED_HANDSHAKE_COUNT = 2048;

    /** One TLS record. A client sends nothing after its ClientHello until that is answered. */
    static final int MAX_WAITING_BYTES = 17 * 1024;

    private final Set<ChannelHandlerContext> waitingContexts = new LinkedHashSet<>();
    private boolean isPaused;
    private int startedCount;

    synchronized void setPaused(boolean paused) {
        isPaused = paused;
        startedCount = 0;
        waitingContexts.forEach(context -> context.executor().execute(() -> startHandshake(context)));
        waitingContexts.clear();
    }

    synchronized boolean isLimitReached() {
        return startedCount == MAX_PAUSED_HANDSHAKE_COUNT;
    }

    private synchronized boolean tryAdmit(ChannelHandlerContext context) {
        if (isLimitReached()) {
            waitingContexts.add(context);
            return false;
        }
        startedCount += isPaused ? 1 : 0;
        return true;
    }

    private synchronized void removeWaitingContext(ChannelHandlerContext context) {
        waitingContexts.remove(context);
    }

    /** The removal passes the buffered input to the next handler. */
    private static void startHandshake(ChannelHandlerContext context) {
        if (!context.isRemoved()) {
            context.pipeline().remove(context.handler());
        }
    }

    /** Returns the handler that precedes the TLS handler of one accepted connection. */
    ChannelHandler createHandler() {
        return new ByteToMessageDecoder() {
            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
                if (NodeSecurity.isPeerHello(input) || tryAdmit(context)) {
                    startHandshake(context);
                } else if (input.readableBytes() > MAX_WAITING_BYTES) {
                    input.skipBytes(input.readableBytes());
                    var _ = context.close();
                }
            }

            @Override
            protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
                input.skipBytes(input.readableBytes());
            }

            @Override
            protected void handlerRemoved0(ChannelHandlerContext context) {
                removeWaitingContext(context);
            }
        };
    }
}
