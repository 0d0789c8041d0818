package io.viewstamp.testkit.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.Limits;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.cluster.PortAllocator;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test acts as both the node "b" and the parties that connect to it. */
@Timeout(60)
class FaultProxyTest {
    private static final int READ_TIMEOUT_MILLIS = 200;
    private static final List<String> A = List.of("a");
    private static final List<String> B = List.of("b");

    private record Connection(Socket source, Socket node) {}

    private final PortAllocator ports = new PortAllocator();
    private final FaultProxy proxy = new FaultProxy(ports::allocatePort);
    private final List<Socket> sockets = new ArrayList<>();
    private final int backendPort = ports.allocatePort();
    private ServerSocket backend;
    private String address;

    @BeforeEach
    void startBackend() throws IOException {
        backend = new ServerSocket(backendPort, 50, InetAddress.getLoopbackAddress());
        address = proxy.addNode("b", backendPort);
    }

    @AfterEach
    void closeAll() throws IOException {
        proxy.close();
        backend.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        ports.close();
    }

    @Test
    void dropStallsOneDirectionOfOneLink() throws IOException {
        Connection fromA = connect(address, "a");
        Connection fromC = connect(address, "c");

        proxy.setFault(A, B, LinkFault.DROP);
        fromA.source().getOutputStream().write(7);
        assertNoData(fromA.node());
        assertDelivers(fromA.node(), fromA.source());
        assertDelivers(fromC.source(), fromC.node());

        proxy.heal();
        assertThat(fromA.node().getInputStream().read()).isEqualTo(7);
    }

    @Test
    void dropHidesTheEndOfTheStream() throws IOException {
        Connection connection = connect(address, "a");

        proxy.isolate("b");
        connection.node().getOutputStream().write(7);
        connection.node().close();
        assertNoData(connection.source());

        proxy.heal();
        assertThat(connection.source().getInputStream().readAllBytes()).containsExactly(7);
    }

    @Test
    void connectionOpenedDuringDropReachesTheNodeAfterHeal() throws IOException {
        proxy.partition(A, B);
        Socket source = openSocket(address);
        source.getOutputStream().write(encodeHello("a"));
        backend.setSoTimeout(READ_TIMEOUT_MILLIS);
        assertThatThrownBy(() -> acceptHello("a")).isInstanceOf(SocketTimeoutException.class);

        proxy.heal();
        backend.setSoTimeout(0);
        assertDelivers(source, acceptHello("a"));
    }

    @Test
    void streamHasNoHoleWhileFaultsChange() throws IOException {
        Connection connection = connect(address, "a");
        Random random = new Random(1);
        byte[] payload = new byte[32 * 1024 * 1024];
        random.nextBytes(payload);
        List<LinkFault> faults =
                List.of(LinkFault.NONE, LinkFault.ofDelay(Duration.ofMillis(5)), LinkFault.ofBandwidth(10_000_000));
        CompletableFuture<Void> sent = sendAndClose(connection.source(), payload);

        ByteArrayOutputStream received = new ByteArrayOutputStream();
        InputStream input = connection.node().getInputStream();
        while (received.size() < payload.length) {
            proxy.setFault(A, B, LinkFault.DROP);
            proxy.setFault(A, B, faults.get(random.nextInt(faults.size())));
            byte[] part = input.readNBytes(1 + random.nextInt(500_000));
            assertThat(part).isNotEmpty();
            received.writeBytes(part);
        }

        sent.join();
        assertThat(Arrays.mismatch(received.toByteArray(), payload)).isEqualTo(-1);
        assertThat(input.read()).isEqualTo(-1);
    }

    /** Lower bounds only, which hold on a machine of any speed. */
    @Test
    void delayAndSharedBandwidthSlowDelivery() throws IOException {
        List<Connection> connections = List.of(connect(address, "a"), connect(address, "a"));

        proxy.setFault(A, B, LinkFault.ofDelay(Duration.ofMillis(200)));
        long startNanos = System.nanoTime();
        assertDelivers(connections.getFirst().source(), connections.getFirst().node());
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(200));

        proxy.setFault(A, B, LinkFault.ofBandwidth(1_000_000));
        startNanos = System.nanoTime();
        List<CompletableFuture<Void>> sent = connections.stream()
                .map(connection -> sendAndClose(connection.source(), new byte[200_000]))
                .toList();
        for (Connection connection : connections) {
            assertThat(connection.node().getInputStream().readAllBytes()).hasSize(200_000);
        }
        sent.forEach(CompletableFuture::join);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(390));
    }

    @Test
    void resetEndsOldAndNewConnections() throws IOException {
        Connection connection = connect(address, "a");

        proxy.setFault(B, A, LinkFault.RESET);
        Socket later = openSocket(address);
        later.getOutputStream().write(encodeHello("a"));

        for (Socket socket : List.of(connection.source(), connection.node(), later)) {
            assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void clientsAreToldApartByLabel() throws IOException {
        Connection labelled = connect(proxy.getAddress("worker", "b"), "");
        Connection unlabelled = connect(address, "");

        proxy.isolate("worker");
        labelled.source().getOutputStream().write(7);
        assertNoData(labelled.node());
        assertDelivers(unlabelled.source(), unlabelled.node());

        proxy.isolate(FaultProxy.CLIENTS);
        unlabelled.source().getOutputStream().write(7);
        assertNoData(unlabelled.node());
    }

    @Test
    void deadNodeRefusesTheFirstReconnectAndReturnsAfterRestart() throws IOException {
        Connection connection = connect(address, "a");

        backend.close();
        connection.node().close();
        assertThat(connection.source().getInputStream().read()).isEqualTo(-1);
        assertThatThrownBy(() -> openSocket(address)).isInstanceOf(ConnectException.class);

        backend = new ServerSocket(backendPort, 50, InetAddress.getLoopbackAddress());
        Polling.waitUntil("the proxy port to open", Duration.ofSeconds(30), () -> {
            try {
                return openSocket(address).isConnected();
            } catch (IOException e) {
                return false;
            }
        });
        Connection restarted = connect(address, "a");
        assertDelivers(restarted.source(), restarted.node());
    }

    /** An empty peerName connects as a client. */
    private Connection connect(String target, String peerName) throws IOException {
        Socket source = openSocket(target);
        source.getOutputStream().write(encodeHello(peerName));
        return new Connection(source, acceptHello(peerName));
    }

    /** Skips the proxy's probes, which send nothing. */
    private Socket acceptHello(String peerName) throws IOException {
        byte[] expected = encodeHello(peerName);
        while (true) {
            Socket socket = backend.accept();
            sockets.add(socket);
            byte[] received = socket.getInputStream().readNBytes(expected.length);
            if (received.length > 0) {
                assertThat(received).isEqualTo(expected);
                return socket;
            }
        }
    }

    private Socket openSocket(String target) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), HostAndPort.parse(target).port());
        sockets.add(socket);
        return socket;
    }

    private static byte[] encodeHello(String peerName) throws IOException {
        Hello.Builder hello = Hello.newBuilder().setProtocolVersion(Limits.PROTOCOL_VERSION);
        if (!peerName.isEmpty()) {
            hello.getPeerBuilder().setNodeName(peerName);
        }
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        new DataOutputStream(frame).writeInt(hello.build().getSerializedSize());
        hello.build().writeTo(frame);
        return frame.toByteArray();
    }

    private static CompletableFuture<Void> sendAndClose(Socket socket, byte[] payload) {
        return CompletableFuture.runAsync(
                () -> {
                    try (socket) {
                        socket.getOutputStream().write(payload);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
    }

    private static void assertDelivers(Socket sender, Socket receiver) throws IOException {
        sender.getOutputStream().write(42);
        assertThat(receiver.getInputStream().read()).isEqualTo(42);
    }

    private static void assertNoData(Socket receiver) throws IOException {
        receiver.setSoTimeout(READ_TIMEOUT_MILLIS);
        assertThatThrownBy(() -> receiver.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        receiver.setSoTimeout(0);
    }
}
