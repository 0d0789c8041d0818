package io.viewstamp.security;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Delays a connection attempt while many handshakes with the same address are in progress. Thousands of clients in one
 * process would otherwise use its CPU time to start handshakes that time out. See journal/experiments/boringssl.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The promise of the connection attempt reports the outcome.
final class HandshakeLimiter {
    private record Permits(Set<Promise<Boolean>> granted, Set<Promise<Boolean>> waiting) {}

    private final int maxHandshakesPerAddress;
    private final Map<SocketAddress, Permits> permitsByAddress = new HashMap<>();

    HandshakeLimiter(int maxHandshakesPerAddress) {
        this.maxHandshakesPerAddress = maxHandshakesPerAddress;
    }

    /** Returns the handler for one channel, which holds a permit until {@code handshake} ends or the channel closes. */
    ChannelHandler createHandler(Future<?> handshake) {
        return new ChannelOutboundHandlerAdapter() {
            @Override
            public void connect(
                    ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                Promise<Boolean> permit = context.executor().newPromise();
                // A new task, because attempts that fail at once would otherwise recurse through the waiting ones.
                permit.addListener(future -> context.executor().execute(() -> context.connect(remote, local, promise)));
                if (tryAcquirePermit(remote, permit)) {
                    context.connect(remote, local, promise);
                }
                handshake.addListener(future -> releasePermit(remote, permit));
                context.channel().closeFuture().addListener(future -> releasePermit(remote, permit));
            }
        };
    }

    private synchronized boolean tryAcquirePermit(SocketAddress address, Promise<Boolean> permit) {
        Permits permits =
                permitsByAddress.computeIfAbsent(address, key -> new Permits(new HashSet<>(), new LinkedHashSet<>()));
        boolean isGranted = permits.granted.size() < maxHandshakesPerAddress;
        (isGranted ? permits.granted : permits.waiting).add(permit);
        return isGranted;
    }

    private void releasePermit(SocketAddress address, Promise<Boolean> permit) {
        Promise<Boolean> successor = transferPermit(address, permit);
        if (successor != null) {
            successor.setSuccess(true);
        }
    }

    private synchronized @Nullable Promise<Boolean> transferPermit(SocketAddress address, Promise<Boolean> permit) {
        Permits permits = permitsByAddress.get(address);
        if (permits == null || permits.waiting.remove(permit) || !permits.granted.remove(permit)) {
            return null;
        }
        if (permits.waiting.isEmpty()) {
            if (permits.granted.isEmpty()) {
                permitsByAddress.remove(address);
            }
            return null;
        }
        Promise<Boolean> successor = permits.waiting.iterator().next();
        permits.waiting.remove(successor);
        permits.granted.add(successor);
        return successor;
    }
}
