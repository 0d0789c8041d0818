package io.viewstamp.monitoring;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewstamp.security.Authenticator;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.server.Node;
import io.viewstamp.server.api.NodeObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** The HTTP listener of one node. It may start before the node, and then reports that as live and not ready. */
public final class MonitoringServer implements AutoCloseable {
    private final EventLoopGroup loop;
    private final NodeQueries queries = new NodeQueries();
    private final EventMetrics events = new EventMetrics();
    private int port;

    private MonitoringServer(String nodeName) {
        loop = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory(nodeName + "-http", true), NioIoHandler.newFactory());
    }

    /** Returns once the listener accepts connections. */
    public static MonitoringServer start(MonitoringOptions options) throws IOException {
        MonitoringServer server = new MonitoringServer(options.nodeName());
        server.bindPort(options);
        return server;
    }

    private void bindPort(MonitoringOptions options) throws IOException {
        Router router = new Router(options, queries, new MetricsExporter(events, options.security()));
        ConnectionTable connections = new ConnectionTable();
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                // A client may shut down its output after the request.
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        NodeSecurity security = options.security();
                        Authenticator authenticator =
                                security == null ? Authenticator.NONE : security.secureInbound(channel);
                        channel.pipeline()
                                .addLast(
                                        HttpConnection.createCodec(),
                                        new HttpConnection(authenticator, router, connections));
                    }
                })
                .bind(new InetSocketAddress(options.host(), options.port()))
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + options.host() + ":" + options.port() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    public int getPort() {
        return port;
    }

    /** Returns the observer with which the node must be started. */
    public NodeObserver getObserver() {
        return events;
    }

    public void setNode(Node node) {
        queries.setNode(node);
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
