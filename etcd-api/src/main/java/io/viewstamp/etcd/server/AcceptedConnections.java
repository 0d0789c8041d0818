package io.viewstamp.etcd.server;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.viewstamp.etcd.EtcdOptions;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.LoopConnections;
import io.viewstamp.etcd.gateway.GatewayHandler;
import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.security.NodeSecurity;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the connections of all listeners, and adds TLS to each before gRPC sees it. gRPC's own TLS could not close a
 * connection whose certificate has been revoked, so its client would never present a new one. A connection that
 * speaks HTTP/1 goes to the JSON gateway instead.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing and adding a listener have no result.
final class AcceptedConnections extends ServerTransportFilter {
    /** This many connections beyond the budget may wait for the handshake that tells them the reason. Then the oldest is closed. */
    private static final int MAX_REFUSED_CONNECTION_COUNT = 64;

    private static final long REFUSAL_TIMEOUT_SECONDS = 2;

    /** Leaves connections for the embedded clients of all nodes, without which no admitted client could be served. */
    private static final double MAX_UTILIZATION = 0.9;

    /** With these, TCP ends the gateway's connection to a dead host within a minute, as gRPC's pings do. */
    private static final int KEEP_ALIVE_IDLE_SECONDS = 30;

    private static final int KEEP_ALIVE_INTERVAL_SECONDS = 10;
    private static final int KEEP_ALIVE_PROBE_COUNT = 3;

    private record Endpoints(
            @Nullable SocketAddress local, @Nullable SocketAddress remote) {}

    private record Admission(ClientConnection connection, boolean isAdmitted) {}

    private final @Nullable NodeSecurity security;
    private final ConnectionBudget budget;
    private final Supplier<LoopConnections> currentLoopConnections;
    private final Queue<ClientConnection> refusedConnections = new ArrayBlockingQueue<>(MAX_REFUSED_CONNECTION_COUNT);

    /** gRPC reveals only the addresses of a connection. */
    private final Map<Endpoints, Admission> admissions = new ConcurrentHashMap<>();

    AcceptedConnections(EtcdOptions options, Supplier<LoopConnections> currentLoopConnections) {
        this.security = options.security();
        this.budget = options.connectionBudget();
        this.currentLoopConnections = currentLoopConnections;
    }

    /** Returns the first handler of a listening channel. */
    ChannelHandler createAcceptHandler(CallRouter router) {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                ((Channel) accepted).pipeline().addFirst(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializeChannel(channel, router);
                    }
                });
                context.fireChannelRead(accepted);
            }
        };
    }

    private void initializeChannel(Channel channel, CallRouter router) {
        // gRPC's initializer would send HTTP/2 frames at once. It has not run yet, because it was added after this one.
        ChannelHandler grpcInitializer = channel.pipeline().removeLast();
        String address = String.valueOf(channel.remoteAddress());
        boolean isAdmitted = budget.tryAcquire(address, MAX_UTILIZATION);
        if (isAdmitted) {
            channel.closeFuture().addListener(_ -> budget.release(address));
        }
        ClientConnection connection = new ClientConnection(
                channel, currentLoopConnections.get(), security == null ? null : security.secureInboundHttp2(channel));
        channel.pipeline().addFirst(connection);
        Endpoints endpoints = new Endpoints(channel.localAddress(), channel.remoteAddress());
        Admission admission = new Admission(connection, isAdmitted);
        admissions.put(endpoints, admission);
        channel.closeFuture().addListener(_ -> admissions.remove(endpoints, admission));
        channel.pipeline()
                .addLast(new ProtocolDetector(
                        () -> channel.pipeline()
                                .addLast(new Http2FrameScanner(connection::tryReserveHeaders), grpcInitializer),
                        () -> addGateway(admission, router)));
        if (!isAdmitted) {
            addRefusedConnection(connection);
        }
    }

    private void addGateway(Admission admission, CallRouter router) {
        Channel channel = admission.connection.channel;
        // The NIO transport ignores these options.
        channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_IDLE_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEP_ALIVE_INTERVAL_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPCNT, KEEP_ALIVE_PROBE_COUNT);
        Attributes addresses = Attributes.newBuilder()
                .set(Grpc.TRANSPORT_ATTR_LOCAL_ADDR, channel.localAddress())
                .set(Grpc.TRANSPORT_ATTR_REMOTE_ADDR, channel.remoteAddress())
                .build();
        String refusal = admission.isAdmitted ? null : budget.getTotal().describeRefusal();
        new GatewayHandler(
                        router::getMethod,
                        addAttributes(addresses, admission.connection),
                        refusal,
                        EtcdServer.MAX_METADATA_BYTES)
                .appendTo(channel.pipeline());
    }

    private void addRefusedConnection(ClientConnection connection) {
        while (!refusedConnections.offer(connection)) {
            ClientConnection oldest = refusedConnections.poll();
            if (oldest != null) {
                oldest.closeChannel();
            }
        }
        connection.channel.closeFuture().addListener(_ -> refusedConnections.remove(connection));
        connection.channel.eventLoop().schedule(connection::closeChannel, REFUSAL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Adds {@link ClientConnection#ATTRIBUTE}, unless the connection is refused or has closed. */
    @Override
    public Attributes transportReady(Attributes attributes) {
        Admission admission = admissions.get(new Endpoints(
                attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
        if (admission == null || !admission.connection.channel.eventLoop().inEventLoop()) {
            return attributes;
        }
        if (!admission.isAdmitted) {
            admission.connection.refuseConnection(budget.getTotal().describeRefusal());
            return attributes;
        }
        return addAttributes(attributes, admission.connection);
    }

    private static Attributes addAttributes(Attributes attributes, ClientConnection connection) {
        Attributes.Builder result = attributes.toBuilder().set(ClientConnection.ATTRIBUTE, connection);
        SslHandler tls = connection.channel.pipeline().get(SslHandler.class);
        if (tls != null) {
            result.set(Grpc.TRANSPORT_ATTR_SSL_SESSION, tls.engine().getSession());
        }
        return result.build();
    }
}
