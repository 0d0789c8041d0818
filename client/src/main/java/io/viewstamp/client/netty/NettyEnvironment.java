package io.viewstamp.client.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.client.spi.IoThreads;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.HostAndPort;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The loop and the transport of one client, both on the same Netty event loop. */
public final class NettyEnvironment implements ClientLoop, Transport {
    private static final boolean EPOLL_AVAILABLE = detectEpoll();

    private final EventLoop eventLoop;
    private final ChannelFactory<Channel> channelFactory;
    private final BiConsumer<Channel, String> channelInitializer;

    /** With a null {@code group}, uses daemon threads that all such clients share. */
    public NettyEnvironment(@Nullable EventLoopGroup group, BiConsumer<Channel, String> channelInitializer) {
        this.eventLoop = (group == null ? DefaultGroup.INSTANCE : group).next();
        this.channelFactory = EPOLL_AVAILABLE && EpollSupport.isEpollLoop(eventLoop)
                ? EpollSupport::createChannel
                : NioSocketChannel::new;
        this.channelInitializer = channelInitializer;
        eventLoop.execute(IoThreads::markCurrentThread);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
    }

    @Override
    public Timer schedule(Runnable task, long delayNanos) {
        ScheduledFuture<?> future = eventLoop.schedule(() -> runLogged(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public Connection connect(String address, Listener listener) {
        NettyConnection connection = new NettyConnection(eventLoop, listener);
        HostAndPort target = HostAndPort.parse(address);
        // Deferred, because a connect can fail at once and listeners must not run inside this call.
        eventLoop.execute(
                () -> connection.open(target, channelFactory, channel -> channelInitializer.accept(channel, address)));
        return connection;
    }

    /** Netty would store the exception of a scheduled task in a future that nobody reads. */
    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(NettyEnvironment.class).error("client timer failed", e);
        }
    }

    private static boolean detectEpoll() {
        try {
            return EpollSupport.isAvailable();
        } catch (LinkageError e) {
            return false;
        }
    }

    /** Created on first use. Each of its threads starts when a client is assigned to it. */
    private static final class DefaultGroup {
        static final EventLoopGroup INSTANCE = new MultiThreadIoEventLoopGroup(
                Math.min(4, Runtime.getRuntime().availableProcessors()),
                new DefaultThreadFactory("viewstamp-client-io", true),
                EPOLL_AVAILABLE ? EpollSupport.createHandlerFactory() : NioIoHandler.newFactory());
    }
}
