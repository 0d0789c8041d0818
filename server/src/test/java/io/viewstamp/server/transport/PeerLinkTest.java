package io.viewstamp.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.replication.Envelope;
import io.viewstamp.security.Principal;
import io.viewstamp.server.WireConnection;
import io.viewstamp.server.netty.NettyRuntime;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A control connection to a mock peer. */
class PeerLinkTest {
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private NettyRuntime runtime;
    private ServerSocket peerSocket;
    private Transport transport;

    @BeforeEach
    void sendMessage() throws IOException {
        peerSocket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        peerSocket.setSoTimeout(60_000);
        runtime = new NettyRuntime(
                "n1", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1, null, events::add);
        transport = new Transport(
                new Transport.Settings(
                        "n1",
                        "127.0.0.1:1",
                        FeatureLevel.CURRENT,
                        new ConnectionBudget(new ResourceBudget("connections", "n1", 1)),
                        new ResourceBudget("peer_queue_bytes", "n1", 1 << 20),
                        1 << 20,
                        1 << 20),
                runtime,
                new Recorder(),
                error -> events.add(error.toString()));
        transport.getControlLoop().execute(() -> {
            transport.setAddress("n2", "localhost:" + peerSocket.getLocalPort());
            transport.sendControlMessage("n2", new byte[] {42});
        });
    }

    @AfterEach
    void stop() throws IOException {
        runtime.close();
        peerSocket.close();
    }

    private WireConnection acceptAs(String nodeName) throws IOException {
        return acceptAs(nodeName, FeatureLevel.MIN_SUPPORTED);
    }

    private WireConnection acceptAs(String nodeName, int featureLevel) throws IOException {
        WireConnection connection = new WireConnection(peerSocket.accept());
        assertThat(Hello.parseFrom(connection.readFrame()).getExpectedNodeName())
                .isEqualTo("n2");
        connection.sendMessage(HelloReply.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setNodeName(nodeName)
                .setFeatureLevel(featureLevel)
                .build());
        return connection;
    }

    private String takeEvent() throws InterruptedException {
        return events.poll(60, TimeUnit.SECONDS);
    }

    @Test
    void brokenConnectionIsRetriedWithoutAnotherMessage() throws Exception {
        try (WireConnection connection = acceptAs("n2")) {
            assertThat(connection.readFrame()).endsWith(42);
            peerSocket.close();
        }
        assertThat(takeEvent()).isEqualTo("connected n2");
        assertThat(takeEvent()).isEqualTo("refused n2");
    }

    @Test
    void connectionWithoutAcknowledgementsIsReplaced() throws Exception {
        try (WireConnection silent = acceptAs("n2")) {
            assertThat(silent.readFrame()).endsWith(42);
            assertThat(silent.isClosedByRemote()).isTrue();
        }
        try (WireConnection replacement = new WireConnection(peerSocket.accept())) {
            assertThat(Hello.parseFrom(replacement.readFrame()).getPeer().getNodeName())
                    .isEqualTo("n1");
        }
    }

    @Test
    void unansweredAttemptDoesNotDelayTheNextOne() throws Exception {
        try (WireConnection _ = new WireConnection(peerSocket.accept());
                WireConnection second = acceptAs("n2")) {
            assertThat(second.readFrame()).endsWith(42);
        }
    }

    @Test
    void anotherNodeAtTheAddressReceivesNothing() throws Exception {
        try (WireConnection connection = acceptAs("n3")) {
            assertThat(connection.isClosedByRemote()).isTrue();
        }
        assertThat(takeEvent()).isEqualTo("refused n2");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void nodeBelowThePreviousFeatureLevelReceivesNothing(int featureLevel) throws Exception {
        try (WireConnection connection = acceptAs("n2", featureLevel)) {
            assertThatThrownBy(connection::readFrame).isInstanceOf(EOFException.class);
        }
        assertThat(takeEvent()).isEqualTo("refused n2");
    }

    private final class Recorder implements TransportListener {
        @Override
        public void onControlMessage(String node, byte[] message) {
            events.add("message from " + node);
        }

        @Override
        public void onControlConnected(String node, String address, long clusterId) {
            events.add("connected " + node);
        }

        @Override
        public void onOwnDiskSuperseded(String successorAddress) {
            events.add("superseded at " + successorAddress);
        }

        @Override
        public void onControlRefused(String node) {
            events.add("refused " + node);
        }

        @Override
        public void onReplicationMessage(Loop loop, String node, long groupId, Envelope envelope) {
            events.add("replication message from " + node);
        }

        @Override
        public void onReplicationConnected(Loop loop, String node) {
            events.add("replication connected " + node);
        }

        @Override
        public void onServingMessage(Loop loop, String node, long groupId, ServingMessage message) {}

        @Override
        public ChannelListener onClientConnected(
                FramedChannel channel,
                Principal principal,
                long reportedClusterId,
                int featureLevel,
                boolean isGateway) {
            throw new AssertionError("the transport does not listen");
        }
    }
}
