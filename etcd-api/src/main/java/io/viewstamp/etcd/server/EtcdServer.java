package io.viewstamp.etcd.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.viewstamp.etcd.EtcdAddress;
import io.viewstamp.etcd.EtcdOptions;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.call.LoopConnections;
import io.viewstamp.etcd.grpc.GrpcConnection;
import io.viewstamp.etcd.keyspace.Forwarder;
import io.viewstamp.etcd.keyspace.NamespaceSelector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The etcd API of one node: its listeners, event loops and embedded clients. */
public final class EtcdServer implements AutoCloseable {
    public static final int MAX_MESSAGE_BYTES = GrpcConnection.MAX_MESSAGE_BYTES;

    private static final long SHUTDOWN_STEP_MILLIS = 500;

    private static final ThreadLocal<LoopConnections> LOOP_CONNECTIONS = new ThreadLocal<>();

    /** The epoll transport accepts one connection per iteration, too few on a busy loop; see journal/experiments/failover.md. */
    private final EventLoopGroup acceptorLoop;

    private final EventLoopGroup loops;
    private final AcceptedConnections connections;
    private final List<LoopConnections> connectionsByLoop = new ArrayList<>();
    private final List<Channel> listeningChannels = new ArrayList<>();

    private EtcdServer(EtcdOptions options) {
        connections = new AcceptedConnections(options, LOOP_CONNECTIONS::get);
        BufferBudget budget = new BufferBudget(options.bufferBudget());
        acceptorLoop = createLoops(1, options.nodeName() + "-etcd-accept");
        loops = createLoops(options.eventLoopCount(), options.nodeName() + "-etcd");
        for (EventExecutor loop : loops) {
            Forwarder forwarder = new Forwarder(options, (EventLoop) loop);
            LoopConnections loopConnections =
                    new LoopConnections((EventLoop) loop, forwarder, budget, options.eventLoopCount());
            connectionsByLoop.add(loopConnections);
            loop.execute(() -> LOOP_CONNECTIONS.set(loopConnections));
        }
    }

    private static EventLoopGroup createLoops(int loopCount, String threadName) {
        return new MultiThreadIoEventLoopGroup(
                loopCount,
                new DefaultThreadFactory(threadName),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Returns once all listeners accept connections. The cluster need not be initialized yet. */
    public static EtcdServer start(EtcdOptions options) throws IOException {
        EtcdServer server = new EtcdServer(options);
        try {
            for (EtcdAddress listener : options.listeners()) {
                server.listeningChannels.add(server.bindListener(options, listener));
            }
            return server;
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    private Channel bindListener(EtcdOptions options, EtcdAddress listener) throws IOException {
        NamespaceSelector selector = new NamespaceSelector(listener.namespace(), options.domain());
        CallRouter router = new CallRouter(selector, options.security() != null, options.auditLog());
        ChannelFuture binding = new ServerBootstrap()
                .group(acceptorLoop, loops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(connections.createInitializer(router))
                .bind(listener.address().host(), listener.address().port())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException("Failed to bind to address " + listener.address(), binding.cause());
        }
        return binding.channel();
    }

    /** Lets short calls finish, then ends all calls and connections. Clients continue on another node. */
    @Override
    public void close() {
        listeningChannels.forEach(channel -> channel.close().awaitUninterruptibly());
        connections.grpcChannels.forEach(
                channel -> channel.pipeline().fireUserEventTriggered(GrpcConnection.Event.SHUTDOWN));
        waitForCalls();
        // A pending write ends as "outcome unknown", before the closing connection would report UNAVAILABLE.
        connectionsByLoop.forEach(LoopConnections::stopCalls);
        waitForCalls();
        for (EventLoopGroup group : List.of(acceptorLoop, loops)) {
            group.shutdownGracefully(0, SHUTDOWN_STEP_MILLIS, TimeUnit.MILLISECONDS)
                    .awaitUninterruptibly();
        }
    }

    private void waitForCalls() {
        connections.grpcChannels.newCloseFuture().awaitUninterruptibly(SHUTDOWN_STEP_MILLIS);
    }
}
