package io.viewstamp.server.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.viewstamp.security.Authenticator;
import io.viewstamp.server.WireConnection;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The output of a connection, through its pipeline and past it. */
class NettyConnectionTest {
    private static final String PASSWORD = "password";
    private static KeyStore keyStore;

    enum Encryption {
        NONE,
        JDK,
        OPENSSL
    }

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> closeDetails = new LinkedBlockingQueue<>();
    private final AtomicInteger pipelineWriteCount = new AtomicInteger();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Socket socket = new Socket();
    private SSLSocket tlsSocket;
    private SslHandler tlsHandler;
    private WireConnection client;
    private Connection connection;

    @BeforeAll
    static void createKey(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("key.p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", file.toString()));
        command.addAll(List.of("-genkeypair", "-alias", "node", "-keyalg", "EC", "-dname", "CN=node"));
        command.addAll(List.of("-storepass", PASSWORD));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        keyStore = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    }

    @AfterEach
    void stop() throws Exception {
        socket.close();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }

    private void connect(Encryption encryption) throws Exception {
        SslContext tls = encryption == Encryption.NONE
                ? null
                : SslContextBuilder.forServer(
                                (PrivateKey) keyStore.getKey("node", PASSWORD.toCharArray()),
                                (X509Certificate) keyStore.getCertificate("node"))
                        .sslProvider(SslProvider.valueOf(encryption.name()))
                        .protocols("TLSv1.3")
                        .build();
        Channel listener = new ServerBootstrap()
                .group(loop)
                .channel(EpollServerSocketChannel.class)
                .childOption(ChannelOption.SO_SNDBUF, 128 * 1024)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            tlsHandler = tls.newHandler(channel.alloc());
                            channel.pipeline().addLast(tlsHandler);
                        }
                        channel.pipeline()
                                .addLast(
                                        new WriteCounter(),
                                        new NettyConnection(channel, new Handler(), Authenticator.NONE));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(keyStore);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, trust.getTrustManagers(), null);
        socket.connect(listener.localAddress());
        tlsSocket = tls == null
                ? null
                : (SSLSocket) context.getSocketFactory().createSocket(socket, "node", socket.getPort(), true);
        client = new WireConnection(tlsSocket == null ? socket : tlsSocket);
        waitForServer();
    }

    private void waitForServer() throws Exception {
        client.sendFrame(new byte[1]);
        connection = accepted.poll(60, TimeUnit.SECONDS);
    }

    private byte[] createFrame(int maxBytes) {
        byte[] frame = new byte[random.nextInt(maxBytes)];
        random.nextBytes(frame);
        return frame;
    }

    private void sendAndFlush(byte[] frame) throws InterruptedException {
        loop.submit(() -> {
                    connection.send(frame, 0, frame.length);
                    connection.flush();
                })
                .sync();
    }

    @ParameterizedTest
    @EnumSource
    void smallFramesBypassThePipelineAlsoAcrossKeyUpdates(Encryption encryption) throws Exception {
        connect(encryption);
        for (int count = 0; count < 2 * OutputSlots.MAX_SLOT_COUNT; count++) {
            if (count % 100 == 50 && tlsSocket != null) {
                tlsSocket.startHandshake();
                waitForServer();
            }
            byte[] frame = createFrame(1000);
            sendAndFlush(frame);
            assertThat(client.readFrame()).isEqualTo(frame);
        }
        assertThat(pipelineWriteCount).hasValue(0);
    }

    @ParameterizedTest
    @EnumSource
    void framesKeepTheirOrderWhenTheSocketIsFull(Encryption encryption) throws Exception {
        connect(encryption);
        List<byte[]> frames = new ArrayList<>();
        while (loop.submit(connection::getUnsentBytes).get() < 10_000) {
            frames.add(createFrame(OutputSlots.SLOT_BYTES - Integer.BYTES));
            sendAndFlush(frames.getLast());
        }
        for (byte[] frame : frames) {
            assertThat(client.readFrame()).isEqualTo(frame);
        }
    }

    @ParameterizedTest
    @EnumSource
    void framesOfAllSizesKeepTheirOrder(Encryption encryption) throws Exception {
        connect(encryption);
        for (int round = 0; round < 300; round++) {
            List<byte[]> frames = new ArrayList<>();
            loop.submit(() -> {
                        for (int count = random.nextInt(1, 8); count > 0; count--) {
                            byte[] frame = createFrame(random.nextInt(10) == 0 ? 100_000 : 2100);
                            frames.add(frame);
                            if (random.nextBoolean()) {
                                connection.send(frame, 0, frame.length);
                            } else {
                                int prefixBytes = Math.min(frame.length, 9);
                                connection.sendShared(
                                        frame, prefixBytes, Arrays.copyOfRange(frame, prefixBytes, frame.length));
                            }
                            if (count == 1 || random.nextInt(3) == 0) {
                                connection.flush();
                            }
                        }
                    })
                    .sync();
            for (byte[] frame : frames) {
                assertThat(client.readFrame()).isEqualTo(frame);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void failedWriteClosesTheConnection(Encryption encryption) throws Exception {
        connect(encryption);
        loop.submit(() -> {
                    socket.setSoLinger(true, 0);
                    socket.close();
                    for (int count = 0; count < 10; count++) {
                        connection.send(new byte[1], 0, 1);
                        connection.flush();
                    }
                    assertThat(closeDetails).isEmpty();
                    return null;
                })
                .sync();
        assertThat(closeDetails.poll(60, TimeUnit.SECONDS)).isNotNull();
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void writeAfterTheEndOfTlsClosesWithoutAFailure(Encryption encryption) throws Exception {
        connect(encryption);
        loop.submit(() -> tlsHandler.engine().closeOutbound()).sync();
        sendAndFlush(new byte[1]);
        assertThat(closeDetails.poll(60, TimeUnit.SECONDS)).isEqualTo("closed by the other end");
    }

    private final class WriteCounter extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) throws Exception {
            pipelineWriteCount.incrementAndGet();
            super.write(context, message, promise);
        }
    }

    private final class Handler implements ConnectionHandler {
        private Connection opened;

        @Override
        public void onOpen(Connection connection) {
            opened = connection;
        }

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            accepted.add(opened);
        }

        @Override
        public void onOversizedFrame(byte[] prefix, long frameBytes) {}

        @Override
        public void onClosed(CloseCause cause, String detail) {
            closeDetails.add(detail);
        }
    }
}
