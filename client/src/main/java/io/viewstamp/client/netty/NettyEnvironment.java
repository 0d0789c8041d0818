package io.viewstamp.client.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.client.spi.IoThreads;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.HostAndPort;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The loop and the transport of one client, both on the same Netty event loop. */
public final class NettyEnvironment implements ClientLoop, Transport {
    private static final boolean EPOLL_AVAILABLE = detectEpoll();

    private final BootClock clock;
    private final EventLoop eventLoop;
    private final boolean usesEpoll;
    private final ChannelFactory<Channel> channelFactory;
    private final BiConsumer<Channel, String> channelInitializer;

    /** With a null {@code group}, uses daemon threads that all such clients share. */
    public NettyEnvironment(@Nullable EventLoopGroup group, BiConsumer<Channel, String> channelInitializer) {
        this(group, channelInitializer, BootClock.SYSTEM);
    }

    NettyEnvironment(@Nullable EventLoopGroup group, BiConsumer<Channel, String> channelInitializer, BootClock clock) {
        this.clock = clock;
        this.eventLoop = (group == null ? DefaultGroup.INSTANCE : group).next();
        this.usesEpoll = EPOLL_AVAILABLE && EpollSupport.isEpollLoop(eventLoop);
        this.channelFactory = usesEpoll ? EpollSupport::createChannel : NioSocketChannel::new;
        this.channelInitializer = channelInitializer;
        eventLoop.execute(IoThreads::markCurrentThread);
    }

    @Override
    public long nanoTime() {
        return clock.getNanos();
    }

    @Override
    public long toSystemNanos(long loopNanos) {
        return loopNanos - clock.getSuspendedNanos();
    }

    @Override
    public long getWallClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
    }

    @Override
    public Timer schedule(Runnable task, long delayNanos) {
        return LoopTimers.getInstance(eventLoop, clock).scheduleTask(task, delayNanos);
    }

    @Override
    public Connection connect(String address, Listener listener) {
        NettyConnection connection = new NettyConnection(eventLoop, usesEpoll, listener);
        HostAndPort target = HostAndPort.parse(address);
        // Deferred, because a connect can fail at once and listeners must not run inside this call.
        eventLoop.execute(
                () -> connection.open(target, channelFactory, channel -> channelInitializer.accept(channel, address)));
        return connection;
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
