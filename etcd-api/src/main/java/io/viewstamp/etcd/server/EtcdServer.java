package io.viewstamp.etcd.server;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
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
import io.viewstamp.etcd.call.RequestMeter;
import io.viewstamp.etcd.keyspace.Forwarder;
import io.viewstamp.etcd.keyspace.NamespaceSelector;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The etcd API of one node: its listeners, event loops and embedded clients. */
public final class EtcdServer implements AutoCloseable {
    /** Above the limit of a native request, so that a slightly oversized one gets etcd's error. */
    public static final int MAX_MESSAGE_BYTES = 2 * 1024 * 1024;

    /** A call with more fails. HTTP/2 closes its connection too if it has over a quarter more. */
    static final int MAX_METADATA_BYTES = 64 * 1024;

    private static final int MAX_CALLS_PER_CONNECTION = 16_384;
    private static final long PING_INTERVAL_SECONDS = 30;
    private static final long SHUTDOWN_STEP_MILLIS = 500;

    private static final ThreadLocal<LoopConnections> LOOP_CONNECTIONS = new ThreadLocal<>();

    /** The epoll transport accepts one connection per iteration, too few on a busy loop; see journal/experiments/failover.md. */
    private final EventLoopGroup acceptorLoop;

    private final EventLoopGroup loops;
    private final AcceptedConnections connections;
    private final List<LoopConnections> connectionsByLoop = new ArrayList<>();
    private final List<Server> servers = new ArrayList<>();

    private EtcdServer(EtcdOptions options) {
        GrpcLog.installHandler();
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
                server.servers.add(server.buildServer(options, listener).start());
            }
            return server;
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    private Server buildServer(EtcdOptions options, EtcdAddress listener) {
        NamespaceSelector selector = new NamespaceSelector(listener.namespace(), options.domain());
        CallRouter router = new CallRouter(selector, options.security() != null);
        return NettyServerBuilder.forAddress(new InetSocketAddress(
                        listener.address().host(), listener.address().port()))
                .channelFactory(() -> createListeningChannel(router))
                .addTransportFilter(connections)
                .addStreamTracerFactory(RequestMeter.FACTORY)
                .bossEventLoopGroup(acceptorLoop)
                .workerEventLoopGroup(loops)
                .directExecutor()
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .maxInboundMetadataSize(MAX_METADATA_BYTES)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                .keepAliveTime(PING_INTERVAL_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveTime(1, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .fallbackHandlerRegistry(router)
                .build();
    }

    private ServerChannel createListeningChannel(CallRouter router) {
        ServerChannel channel = Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        channel.pipeline().addFirst(connections.createAcceptHandler(router));
        return channel;
    }

    /** Lets short calls finish, then ends all calls and connections. Clients continue on another node. */
    @Override
    public void close() {
        servers.forEach(Server::shutdown);
        waitForCalls();
        // A pending write ends as "outcome unknown", before the closing connection would report UNAVAILABLE.
        connectionsByLoop.forEach(LoopConnections::stopCalls);
        waitForCalls();
        servers.forEach(Server::shutdownNow);
        for (EventLoopGroup group : List.of(acceptorLoop, loops)) {
            group.shutdownGracefully(0, SHUTDOWN_STEP_MILLIS, TimeUnit.MILLISECONDS)
                    .awaitUninterruptibly();
        }
    }

    private void waitForCalls() {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(SHUTDOWN_STEP_MILLIS);
        try {
            for (Server server : servers) {
                server.awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
