package io.viewstamp.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.viewstamp.client.spi.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A host name whose first address accepts a connection and does not answer, as that of a paused node. */
class SilentAddressTest implements Transport.Listener {
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final byte[] FRAME = {0, 0, 0, 1, 7};

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final CompletableFuture<String> firstEvent = new CompletableFuture<>();

    @AfterEach
    void stopEventLoop() {
        var unused = group.shutdownGracefully();
    }

    @Override
    public void onFrame(ByteBuffer frame) {
        firstEvent.complete("frame " + frame.get());
    }

    @Override
    public void onClosed(String reason) {
        firstEvent.complete(reason);
    }

    @Test
    void handshakeIsRepeatedAtTheNextAddress() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket server = new ServerSocket(0, 2, loopback)) {
            server.setSoTimeout(TIMEOUT_MILLIS);
            EventLoop eventLoop = group.next();
            NettyConnection connection = new NettyConnection(eventLoop, false, this);
            eventLoop.execute(() -> {
                connection.send(new byte[] {7});
                connection.open(
                        List.of(loopback, loopback), server.getLocalPort(), NioSocketChannel::new, channel -> {});
            });

            try (Socket silent = server.accept();
                    Socket next = server.accept()) {
                assertThat(silent.getInputStream().readAllBytes()).isEqualTo(FRAME);
                assertThat(next.getInputStream().readNBytes(FRAME.length)).isEqualTo(FRAME);
                next.getOutputStream().write(FRAME);

                assertThat(firstEvent.join()).isEqualTo("frame 7");
            }
        }
    }
}
