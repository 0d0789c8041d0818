package io.viewstamp.server.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.viewstamp.security.Authenticator;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** TCP connections. {@link #initializeChannel} builds the pipeline of every connection, in either direction. */
final class NettyNetwork implements Network {
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 * 1024, 1024 * 1024);

    private final InetSocketAddress listenAddress;
    private final EventLoopGroup acceptorGroup;
    private final EventLoopGroup replicaGroup;
    private final Executor resolverExecutor;
    private final @Nullable NodeSecurity security;
    private final Consumer<String> failureHandler;
    private final HandshakeGate handshakeGate = new HandshakeGate();

    /** Attempts share a lookup in progress, which bounds the resolver's queue while DNS does not answer. */
    private final Map<InetSocketAddress, CompletableFuture<List<InetSocketAddress>>> lookups =
            new ConcurrentHashMap<>();

    NettyNetwork(
            InetSocketAddress listenAddress,
            EventLoopGroup acceptorGroup,
            EventLoopGroup replicaGroup,
            Executor resolverExecutor,
            @Nullable NodeSecurity security,
            Consumer<String> failureHandler) {
        this.listenAddress = listenAddress;
        this.acceptorGroup = acceptorGroup;
        this.replicaGroup = replicaGroup;
        this.resolverExecutor = resolverExecutor;
        this.security = security;
        this.failureHandler = failureHandler;
    }

    @Override
    public Listener listen(Function<EventLoop, ConnectionHandler> handlerFactory) throws IOException {
        ChannelFactory<ServerChannel> factory =
                Epoll.isAvailable() ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptorGroup, replicaGroup)
                .channelFactory(factory)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        EventLoop loop = new NettyEventLoop((SingleThreadEventLoop) channel.eventLoop());
                        initializeChannel(channel, handlerFactory.apply(loop), true);
                    }
                })
                .bind(listenAddress)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + NetUtil.toSocketAddressString(listenAddress) + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        ChannelFutureListener closeListener = _ -> failureHandler.accept(
                "the listening socket " + NetUtil.toSocketAddressString(listenAddress) + " was closed after an error");
        ChannelFuture closed = bound.channel().closeFuture().addListener(closeListener);
        return () -> {
            var _ = closed.removeListener(closeListener);
            var _ = bound.channel().close();
        };
    }

    @Override
    public boolean hasTls() {
        return security != null;
    }

    @Override
    public void setClientHandshakesLimited(boolean limited) {
        handshakeGate.setPaused(limited);
    }

    @Override
    public boolean isClientHandshakeLimitReached() {
        return handshakeGate.isLimitReached();
    }

    private void initializeChannel(Channel channel, ConnectionHandler handler, boolean inbound) {
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        Authenticator authenticator;
        if (security == null) {
            authenticator = Authenticator.NONE;
        } else if (inbound) {
            channel.pipeline().addLast(new PlaintextRefusal(), handshakeGate.createHandler());
            authenticator = security.secureInbound(channel);
        } else {
            authenticator = security.secureOutbound(channel);
        }
        channel.pipeline().addLast(new NettyConnection(channel, handler, authenticator));
    }

    @Override
    public void connect(EventLoop loop, String address, ConnectionHandler handler) {
        connectWhenResolved(loop, resolveAddress(address), handler);
    }

    @Override
    public void connectToAny(EventLoop loop, String address, ConnectionHandler handler) {
        connectWhenResolved(loop, resolveAddress(address).thenApply(NettyNetwork::shuffleAddresses), handler);
    }

    private static List<InetSocketAddress> shuffleAddresses(List<InetSocketAddress> addresses) {
        List<InetSocketAddress> shuffled = new ArrayList<>(addresses);
        Collections.shuffle(shuffled);
        return shuffled;
    }

    private void connectWhenResolved(
            EventLoop loop, CompletableFuture<List<InetSocketAddress>> addresses, ConnectionHandler handler) {
        var _ = addresses.whenCompleteAsync(
                (resolved, failure) -> {
                    if (failure == null) {
                        connectResolved((NettyEventLoop) loop, resolved, handler);
                    } else {
                        handler.onClosed(CloseCause.UNREACHABLE, String.valueOf(failure.getMessage()));
                    }
                },
                loop);
    }

    private CompletableFuture<List<InetSocketAddress>> resolveAddress(String address) {
        InetSocketAddress unresolved;
        try {
            unresolved = SocketAddresses.parseUnresolved(address);
            if (NetUtil.createByteArrayFromIpAddressString(unresolved.getHostString()) != null) {
                return CompletableFuture.completedFuture(SocketAddresses.resolveAddresses(unresolved));
            }
        } catch (IllegalArgumentException | UnknownHostException e) {
            return CompletableFuture.failedFuture(e);
        }
        CompletableFuture<List<InetSocketAddress>> lookup = new CompletableFuture<>();
        CompletableFuture<List<InetSocketAddress>> running = lookups.putIfAbsent(unresolved, lookup);
        if (running != null) {
            return running;
        }
        resolverExecutor.execute(() -> {
            try {
                lookup.complete(SocketAddresses.resolveAddresses(unresolved));
            } catch (UnknownHostException e) {
                lookup.completeExceptionally(e);
            } finally {
                lookups.remove(unresolved);
            }
        });
        return lookup;
    }

    private void connectResolved(NettyEventLoop loop, List<InetSocketAddress> addresses, ConnectionHandler handler) {
        ChannelFactory<Channel> factory = Epoll.isAvailable() ? EpollSocketChannel::new : NioSocketChannel::new;
        Bootstrap bootstrap = new Bootstrap()
                .group(loop.executor())
                .channelFactory(factory)
                .disableResolver()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializeChannel(channel, handler, false);
                    }
                });
        new Connector(bootstrap, loop, addresses, handler).connectToNextAddress();
    }
}
