package io.viewstamp.server.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.IoHandle;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.viewstamp.server.runtime.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Uses sockets on the loopback interface, and a clock that advances by half a slice in each read. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ReadQueueTest {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private long nowNanos;
    private final ReadQueue queue = new ReadQueue(() -> nowNanos);
    private final ManualIoEventLoop loop = new ManualIoEventLoop(null, queue.wrapFactory(EpollIoHandler.newFactory()));
    private final List<Socket> sockets = new ArrayList<>();
    private final List<Channel> channels = new ArrayList<>();
    private final List<Integer> readIndexes = new ArrayList<>();

    private void connectSockets(int count) throws IOException {
        loop.setOwningThread(Thread.currentThread());
        var bound = new ServerBootstrap()
                .group(loop)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        channel.pipeline().addLast(new SimpleChannelInboundHandler<>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, Object input) {
                                readIndexes.add(channels.indexOf(channel));
                                nowNanos += EventLoop.READ_SLICE_NANOS / 2;
                            }
                        });
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0);
        while (!bound.isDone()) {
            loop.run(POLL_NANOS);
        }
        var address = (InetSocketAddress) bound.channel().localAddress();
        while (sockets.size() < count) {
            sockets.add(new Socket(address.getAddress(), address.getPort()));
            while (channels.size() < sockets.size()) {
                loop.run(POLL_NANOS);
            }
        }
    }

    /** Polls until the byte of socket {@code index} has been read or queued. */
    private void sendByte(int index) throws IOException {
        sockets.get(index).getOutputStream().write(1);
        int expectedCount = queue.getSize() + readIndexes.size() + 1;
        while (queue.getSize() + readIndexes.size() < expectedCount) {
            loop.run(POLL_NANOS);
        }
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!loop.isTerminated()) {
            loop.runNow();
        }
    }

    @Test
    void otherSocketOvertakesTheDeferredOnesWhichAreReadOnceInOrderAndInSlices() throws IOException {
        connectSockets(6);
        for (int index = 0; index < 5; index++) {
            queue.deferReads((IoHandle) channels.get(index).unsafe(), () -> false);
            sendByte(index);
        }

        assertThat(queue.runSlice()).isTrue();
        assertThat(queue.getUnreadNanos()).isEqualTo(EventLoop.READ_SLICE_NANOS);
        sendByte(5);
        sendByte(0);
        var _ = channels.get(3).close();
        loop.runNow();
        assertThat(queue.runSlice()).isTrue();
        assertThat(queue.runSlice()).isFalse();

        assertThat(readIndexes).containsExactly(0, 1, 5, 2, 4, 0);
        assertThat(queue.getUnreadNanos()).isZero();
    }

    @Test
    void uploadsGetTheRestOfEachSliceAndAtLeastOneRead() throws IOException {
        connectSockets(7);
        for (int index = 0; index < 7; index++) {
            boolean isUploading = index < 4;
            queue.deferReads((IoHandle) channels.get(index).unsafe(), () -> isUploading);
            sendByte(index);
        }

        assertThat(queue.runSlice()).isTrue();
        assertThat(queue.runSlice()).isTrue();
        assertThat(queue.getUnreadNanos()).isZero();
        assertThat(queue.runSlice()).isFalse();

        assertThat(readIndexes).containsExactly(4, 5, 0, 6, 1, 2, 3);
    }
}
