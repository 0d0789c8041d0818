package io.viewstamp.etcd.server;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerMethodDefinition;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.viewstamp.etcd.EtcdOptions;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EncodedRequest;
import io.viewstamp.etcd.call.LoopConnections;
import io.viewstamp.etcd.gateway.GatewayHandler;
import io.viewstamp.etcd.grpc.GrpcConnection;
import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.protocol.ConnectionBudget.Permit;
import io.viewstamp.security.NodeSecurity;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Limits the connections of all listeners, adds TLS to each, and passes it to gRPC or, for HTTP/1, to the JSON gateway. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing and adding a listener have no result.
final class AcceptedConnections {
    /** This many connections beyond the budget may wait for the handshake that tells them the reason. Then the oldest is closed. */
    private static final int MAX_REFUSED_CONNECTION_COUNT = 64;

    private static final long REFUSAL_TIMEOUT_SECONDS = 2;

    /** Leaves connections for the embedded clients of all nodes, without which no admitted client could be served. */
    private static final double MAX_UTILIZATION = 0.9;

    /** A connection that has called one of these is not evicted, because its client could lose a lease or a lock. */
    private static final List<String> LEASE_SERVICES = List.of("etcdserverpb.Lease/", "v3lockpb.", "v3electionpb.");

    /** With these, TCP ends the gateway's connection to a dead host within a minute, as gRPC's pings do. */
    private static final int KEEP_ALIVE_IDLE_SECONDS = 30;

    private static final int KEEP_ALIVE_INTERVAL_SECONDS = 10;
    private static final int KEEP_ALIVE_PROBE_COUNT = 3;

    /** The open connections that speak HTTP/2. */
    final ChannelGroup grpcChannels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);

    private final @Nullable NodeSecurity security;
    private final ConnectionBudget budget;
    private final Supplier<LoopConnections> currentLoopConnections;
    private final Queue<ClientConnection> refusedConnections = new ArrayBlockingQueue<>(MAX_REFUSED_CONNECTION_COUNT);

    AcceptedConnections(EtcdOptions options, Supplier<LoopConnections> currentLoopConnections) {
        this.security = options.security();
        this.budget = options.connectionBudget();
        this.currentLoopConnections = currentLoopConnections;
    }

    ChannelHandler createInitializer(CallRouter router) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializeChannel(channel, router);
            }
        };
    }

    private void initializeChannel(Channel channel, CallRouter router) {
        ClientConnection connection = new ClientConnection(
                channel, currentLoopConnections.get(), security == null ? null : security.secureInboundHttp2(channel));
        channel.pipeline().addFirst(connection);
        Permit permit = tryAcquirePermit(connection);
        String refusal = permit != null ? null : budget.getTotal().describeRefusal();
        Function<String, ServerMethodDefinition<EncodedRequest, ?>> findMethod = name -> {
            if (permit != null && LEASE_SERVICES.stream().anyMatch(name::startsWith)) {
                permit.pin();
            }
            return router.getMethod(name);
        };
        channel.pipeline()
                .addLast(new ProtocolDetector(
                        () -> addGrpc(connection, refusal, findMethod),
                        () -> addGateway(connection, refusal, findMethod)));
        if (permit == null) {
            addRefusedConnection(connection);
        }
    }

    private @Nullable Permit tryAcquirePermit(ClientConnection connection) {
        Channel channel = connection.channel;
        String address = String.valueOf(channel.remoteAddress());
        Runnable closeAction = () -> channel.eventLoop().execute(connection::closeChannel);
        Permit vacant = budget.tryAcquire(address, MAX_UTILIZATION, closeAction);
        Permit permit = vacant != null ? vacant : budget.tryAcquireByEviction(address, closeAction);
        if (permit != null) {
            channel.closeFuture().addListener(_ -> permit.release());
        }
        return permit;
    }

    private void addGrpc(
            ClientConnection connection,
            @Nullable String refusal,
            Function<String, ServerMethodDefinition<EncodedRequest, ?>> findMethod) {
        grpcChannels.add(connection.channel);
        connection
                .channel
                .pipeline()
                .addLast(
                        new Http2FrameScanner(connection::tryReserveHeaders),
                        new GrpcConnection(findMethod, createAttributes(connection), refusal));
    }

    private static void addGateway(
            ClientConnection connection,
            @Nullable String refusal,
            Function<String, ServerMethodDefinition<EncodedRequest, ?>> findMethod) {
        Channel channel = connection.channel;
        connection.markAsHttp1();
        // The NIO transport ignores these options.
        channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_IDLE_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEP_ALIVE_INTERVAL_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPCNT, KEEP_ALIVE_PROBE_COUNT);
        new GatewayHandler(findMethod, createAttributes(connection), refusal, GrpcConnection.MAX_METADATA_BYTES)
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

    private static Attributes createAttributes(ClientConnection connection) {
        Attributes.Builder result = Attributes.newBuilder()
                .set(Grpc.TRANSPORT_ATTR_LOCAL_ADDR, connection.channel.localAddress())
                .set(Grpc.TRANSPORT_ATTR_REMOTE_ADDR, connection.channel.remoteAddress())
                .set(ClientConnection.ATTRIBUTE, connection);
        SslHandler tls = connection.channel.pipeline().get(SslHandler.class);
        if (tls != null) {
            result.set(Grpc.TRANSPORT_ATTR_SSL_SESSION, tls.engine().getSession());
        }
        return result.build();
    }
}
