package io.viewstamp.testkit.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The proxy port of one node. It is bound only while the node accepts connections, because failure detection
 * relies on a dead node refusing them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled, and closing needs no confirmation.
final class Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
    private static final long PROBE_INTERVAL_MILLIS = 50;
    private static final int PROBE_TIMEOUT_MILLIS = 1000;

    private final ProxyCommand.Listen settings;
    private final LinkTable links;
    private final EventLoopGroup group;

    /** Owns the fields below. */
    private final EventLoop loop;

    private List<Runnable> nextProbeCallbacks = new ArrayList<>();
    private boolean probing;
    private boolean retryScheduled;
    private @Nullable Channel serverChannel;

    Listener(ProxyCommand.Listen settings, LinkTable links, EventLoopGroup group) {
        this.settings = settings;
        this.links = links;
        this.group = group;
        this.loop = group.next();
    }

    InetSocketAddress getBackendAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), settings.backendPort());
    }

    /** Probes the node, binds or closes the port accordingly, and then runs the callback. Thread-safe. */
    void checkBackend(Runnable callback) {
        loop.execute(() -> {
            nextProbeCallbacks.add(callback);
            startProbe();
        });
    }

    private void startProbe() {
        if (probing || nextProbeCallbacks.isEmpty()) {
            return;
        }
        probing = true;
        List<Runnable> callbacks = nextProbeCallbacks;
        nextProbeCallbacks = new ArrayList<>();
        ChannelFuture probe = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, PROBE_TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(getBackendAddress());
        probe.addListener(_ -> {
            probe.channel().close();
            if (probe.isSuccess()) {
                bindPort().addListener(_ -> finishProbe(callbacks));
            } else {
                if (isRefusal(probe.cause())) {
                    closePort();
                }
                // The JDK closes a registered socket at the next select, which precedes a scheduled task.
                loop.schedule(() -> finishProbe(callbacks), 1, TimeUnit.MILLISECONDS);
            }
        });
    }

    /** A paused node with a full accept queue lets the probe time out, but is not dead. */
    private static boolean isRefusal(Throwable cause) {
        return cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
    }

    private void finishProbe(List<Runnable> callbacks) {
        probing = false;
        callbacks.forEach(Runnable::run);
        if (serverChannel == null && !retryScheduled) {
            retryScheduled = true;
            loop.schedule(
                    () -> {
                        retryScheduled = false;
                        checkBackend(() -> {});
                    },
                    PROBE_INTERVAL_MILLIS,
                    TimeUnit.MILLISECONDS);
        }
        startProbe();
    }

    private ChannelFuture bindPort() {
        if (serverChannel != null) {
            return serverChannel.newSucceededFuture();
        }
        ChannelFuture bind = new ServerBootstrap()
                .group(loop, group)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new PendingConnection(Listener.this, settings, links));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), settings.port());
        return bind.addListener(_ -> {
            if (bind.isSuccess()) {
                serverChannel = bind.channel();
            } else {
                LOG.warn(
                        "cannot bind port={} for node={}: {}",
                        settings.port(),
                        settings.node(),
                        bind.cause().toString());
            }
        });
    }

    private void closePort() {
        if (serverChannel != null) {
            serverChannel.close();
            serverChannel = null;
        }
    }
}
