package io.viewstamp.etcd;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.ssl.SslHandler;
import io.viewstamp.security.Authenticator;
import io.viewstamp.security.NodeSecurity;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Limits the connections of all listeners, and adds TLS to each before gRPC sees it. gRPC's own TLS could not close a
 * connection whose certificate has been revoked, so its client would never present a new one.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing and adding a listener have no result.
final class AcceptedConnections extends ServerTransportFilter {
    static final Attributes.Key<Authenticator> AUTHENTICATOR = Attributes.Key.create("viewstamp-authenticator");

    private static final int MAX_CONNECTION_COUNT = 16_384;

    private record Endpoints(
            @Nullable SocketAddress local, @Nullable SocketAddress remote) {}

    private record SecuredChannel(Channel channel, Authenticator authenticator) {}

    private final @Nullable NodeSecurity security;
    private final AtomicInteger connectionCount = new AtomicInteger();

    /** gRPC reveals only the addresses of a connection. */
    private final Map<Endpoints, SecuredChannel> securedChannels = new ConcurrentHashMap<>();

    AcceptedConnections(@Nullable NodeSecurity security) {
        this.security = security;
    }

    /** Returns the first handler of a listening channel. */
    ChannelHandler createAcceptHandler() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                ((Channel) accepted).pipeline().addFirst(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializeChannel(channel);
                    }
                });
                context.fireChannelRead(accepted);
            }
        };
    }

    private void initializeChannel(Channel channel) {
        boolean admitted = connectionCount.incrementAndGet() <= MAX_CONNECTION_COUNT;
        channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
        if (!admitted) {
            channel.close();
        } else if (security != null) {
            Endpoints endpoints = new Endpoints(channel.localAddress(), channel.remoteAddress());
            SecuredChannel secured = new SecuredChannel(channel, security.secureInboundHttp2(channel));
            securedChannels.put(endpoints, secured);
            channel.closeFuture().addListener(_ -> securedChannels.remove(endpoints, secured));
        }
    }

    /** Adds {@link #AUTHENTICATOR} to the attributes of a TLS connection. */
    @Override
    public Attributes transportReady(Attributes attributes) {
        SecuredChannel secured = securedChannels.get(new Endpoints(
                attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
        if (secured == null || !secured.channel.eventLoop().inEventLoop()) {
            return attributes;
        }
        return attributes.toBuilder()
                .set(AUTHENTICATOR, secured.authenticator)
                .set(
                        Grpc.TRANSPORT_ATTR_SSL_SESSION,
                        secured.channel
                                .pipeline()
                                .get(SslHandler.class)
                                .engine()
                                .getSession())
                .build();
    }
}
