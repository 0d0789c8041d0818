package io.viewstamp.client.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.security.TlsFailures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One TCP connection. All frames that one batch of loop tasks sends share one buffer and one system call. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close surfaces as a closed channel.
final class NettyConnection implements Transport.Connection {
    /** One watch response holds a whole revision, which can delete an entire namespace. */
    private static final int MAX_FRAME_BYTES = 512 * 1024 * 1024;

    private static final int FLUSH_THRESHOLD_BYTES = 64 * 1024;

    /** The host of a paused node accepts connections. After this time, a call with the default timeout can still reach another. */
    private static final long FIRST_ADDRESS_TIMEOUT_SECONDS = 3;

    private static final Executor RESOLVER_EXECUTOR =
            Executors.newCachedThreadPool(new DefaultThreadFactory("viewstamp-client-dns", true));

    private final EventLoop eventLoop;
    private final boolean usesEpoll;
    private final Transport.Listener listener;
    private final Runnable flushTask = this::runFlushTask;

    /** Null while a host name is being resolved. */
    private @Nullable Channel channel;

    /** Null whenever nothing waits, so that an idle connection holds no buffer. */
    private @Nullable ByteBuf outputBuffer;

    /** The frames of the handshake, while another address of the host may get them too. */
    private @Nullable List<byte[]> repeatableFrames = new ArrayList<>(1);

    private boolean connected;
    private boolean flushScheduled;
    private boolean closed;

    NettyConnection(EventLoop eventLoop, boolean usesEpoll, Transport.Listener listener) {
        this.usesEpoll = usesEpoll;
        this.eventLoop = eventLoop;
        this.listener = listener;
    }

    /** Resolves the host anew for every connection. */
    void open(HostAndPort target, ChannelFactory<Channel> channelFactory, Consumer<Channel> initializer) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(target.host());
        if (literal != null) {
            open(List.of(literal), target.port(), channelFactory, initializer);
            return;
        }
        RESOLVER_EXECUTOR.execute(() -> {
            try {
                List<InetAddress> addresses = Arrays.asList(InetAddress.getAllByName(target.host()));
                // An address that drops packets must not be the first in every attempt.
                Collections.shuffle(addresses);
                eventLoop.execute(() -> open(addresses, target.port(), channelFactory, initializer));
            } catch (UnknownHostException e) {
                eventLoop.execute(() -> fail("unknown host " + target.host()));
            }
        });
    }

    /** Tries each of {@code addresses} in order. Of those that accept the connection and do not answer, it skips one. */
    void open(
            List<InetAddress> addresses,
            int port,
            ChannelFactory<Channel> channelFactory,
            Consumer<Channel> initializer) {
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoop)
                .channelFactory(channelFactory)
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel newChannel) {
                        initializer.accept(newChannel);
                        newChannel.pipeline().addLast(new FrameDecoder());
                    }
                });
        connectToFirst(bootstrap, addresses, port);
    }

    @Override
    public void send(byte[] frame) {
        if (closed) {
            return;
        }
        if (repeatableFrames != null) {
            repeatableFrames.add(frame);
        }
        if (outputBuffer == null) {
            outputBuffer = ByteBufAllocator.DEFAULT.ioBuffer(Math.max(1024, Integer.BYTES + frame.length));
        }
        outputBuffer.writeInt(frame.length).writeBytes(frame);
        if (connected && channel != null && outputBuffer.readableBytes() >= FLUSH_THRESHOLD_BYTES) {
            channel.write(outputBuffer);
            outputBuffer = null;
        }
        if (!flushScheduled) {
            flushScheduled = true;
            eventLoop.execute(flushTask);
        }
    }

    @Override
    public boolean isAcknowledged() {
        return usesEpoll && channel != null && EpollSupport.isAcknowledged(channel);
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        flushOutput();
        if (outputBuffer != null) {
            outputBuffer.release();
            outputBuffer = null;
        }
        if (channel != null) {
            channel.close();
        }
    }

    private void connectToFirst(Bootstrap bootstrap, List<InetAddress> addresses, int port) {
        if (closed) {
            return;
        }
        ChannelFuture connecting = bootstrap.connect(new InetSocketAddress(addresses.get(0), port));
        if (connecting.isDone() && !connecting.isSuccess()) {
            // Without a file descriptor there is no real channel, and its listeners would run on another thread.
            onConnectFailed(bootstrap, addresses, port, connecting.cause());
            return;
        }
        channel = connecting.channel();
        connecting.addListener(future -> {
            if (future.isSuccess()) {
                connected = true;
                if (addresses.size() == 1) {
                    repeatableFrames = null;
                } else if (repeatableFrames != null) {
                    eventLoop.schedule(
                            () -> skipSilentAddress(bootstrap, addresses, port),
                            FIRST_ADDRESS_TIMEOUT_SECONDS,
                            TimeUnit.SECONDS);
                }
                listener.onConnected();
                flushOutput();
            } else {
                onConnectFailed(bootstrap, addresses, port, future.cause());
            }
        });
    }

    private void skipSilentAddress(Bootstrap bootstrap, List<InetAddress> addresses, int port) {
        List<byte[]> frames = repeatableFrames;
        Channel silentChannel = channel;
        repeatableFrames = null;
        if (closed || frames == null || silentChannel == null) {
            return;
        }
        flushOutput();
        connected = false;
        channel = null;
        silentChannel.close();
        frames.forEach(this::send);
        // The node may only be slow, and the other addresses may refuse the connection.
        List<InetAddress> rotated = new ArrayList<>(addresses);
        Collections.rotate(rotated, -1);
        connectToFirst(bootstrap, rotated, port);
    }

    private void onConnectFailed(Bootstrap bootstrap, List<InetAddress> addresses, int port, Throwable cause) {
        if (addresses.size() > 1) {
            connectToFirst(bootstrap, addresses.subList(1, addresses.size()), port);
        } else {
            fail(describeCause(cause));
        }
    }

    private void runFlushTask() {
        flushScheduled = false;
        flushOutput();
    }

    private void flushOutput() {
        if (connected && channel != null) {
            ByteBuf buffer = outputBuffer;
            outputBuffer = null;
            if (buffer != null) {
                channel.write(buffer);
            }
            channel.flush();
        }
    }

    private void fail(String reason) {
        if (!closed) {
            close();
            listener.onClosed(reason);
        }
    }

    private static String describeCause(Throwable cause) {
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }

    private final class FrameDecoder extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
            if (isSkipped(context)) {
                input.skipBytes(input.readableBytes());
                return;
            }
            repeatableFrames = null;
            while (!closed && input.readableBytes() >= Integer.BYTES) {
                int frameBytes = input.getInt(input.readerIndex());
                if (frameBytes < 0 || frameBytes > MAX_FRAME_BYTES) {
                    fail("frame length " + frameBytes + " is outside 0 to " + MAX_FRAME_BYTES
                            + "; is this a Viewstamp port?");
                } else if (input.readableBytes() < Integer.BYTES + frameBytes) {
                    break;
                } else {
                    ByteBuffer frame = input.internalNioBuffer(input.readerIndex() + Integer.BYTES, frameBytes);
                    input.skipBytes(Integer.BYTES + frameBytes);
                    listener.onFrame(frame);
                }
            }
            if (closed) {
                input.skipBytes(input.readableBytes());
            } else if (input.isReadable()) {
                int offset = Math.min(Integer.BYTES, input.readableBytes());
                listener.onPartialFrame(input.nioBuffer(input.readerIndex() + offset, input.readableBytes() - offset));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);
            if (isSkipped(context)) {
                return;
            }
            SslHandler tls = context.pipeline().get(SslHandler.class);
            fail(
                    tls == null || tls.handshakeFuture().isSuccess()
                            ? "connection closed by the node"
                            : "connection closed during the TLS handshake; does the node use TLS?");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (isSkipped(context)) {
                return;
            }
            Throwable origin = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
            if (origin instanceof SSLException failure && TlsFailures.isRejection(failure) && !closed) {
                close();
                listener.onAuthenticationFailed("the TLS handshake failed: " + TlsFailures.describeFailure(failure));
            }
            if (!(origin instanceof IOException)) {
                LoggerFactory.getLogger(NettyConnection.class).warn("closing {}", context.channel(), cause);
            }
            fail(describeCause(origin));
        }

        private boolean isSkipped(ChannelHandlerContext context) {
            return !context.channel().equals(channel);
        }
    }
}
