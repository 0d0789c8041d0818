package io.viewstamp.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.Message;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.Network;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The connection on which node n2 answers the probes of a mock peer. */
class DuplexConnectionTest implements Network {
    private static final long CLUSTER_ID = 7;
    private static final byte[] SWITCH_FRAME = {0};

    private final ManualRuntime runtime = new ManualRuntime();
    private final List<MockConnection> attempts = new ArrayList<>();
    private Function<EventLoop, ConnectionHandler> handlerFactory;
    private Transport transport;
    private int lossNoticeCount;

    private final class MockConnection implements Connection {
        final ConnectionHandler handler;
        final List<byte[]> frames = new ArrayList<>();
        int flushedFrameCount;
        boolean isWritable = true;
        boolean isClosed;

        MockConnection(ConnectionHandler handler) {
            this.handler = handler;
        }

        void receive(byte[] frame) {
            handler.onFrame(frame, 0, frame.length);
            runtime.advanceTime(0);
        }

        void receiveProbe() {
            byte[] message = ServingMessage.newBuilder()
                    .setLinkProbe(LinkProbe.newBuilder().setSentNanos(1))
                    .build()
                    .toByteArray();
            receive(ByteBuffer.allocate(Long.BYTES + 1 + message.length)
                    .putLong(0)
                    .put(PeerChannel.SERVING_MESSAGE_MARKER)
                    .put(message)
                    .array());
        }

        long countResponses() {
            return frames.stream()
                    .skip(1)
                    .filter(frame -> frame.length > Long.BYTES)
                    .count();
        }

        @Override
        public void send(byte[] buffer, int offset, int length) {
            frames.add(Arrays.copyOfRange(buffer, offset, offset + length));
        }

        @Override
        public void flush() {
            flushedFrameCount = frames.size();
        }

        @Override
        public boolean isWritable() {
            return isWritable;
        }

        @Override
        public long getUnsentBytes() {
            return 0;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void setMaxFrameBytes(int maxFrameBytes) {}

        @Override
        public void moveTo(EventLoop loop, Runnable onMoved) {
            loop.execute(onMoved);
        }

        @Override
        public void close() {
            isClosed = true;
        }

        @Override
        public String getRemoteAddress() {
            return "peer";
        }
    }

    @Override
    public Listener listen(Function<EventLoop, ConnectionHandler> factory) {
        handlerFactory = factory;
        return () -> {};
    }

    @Override
    public void connect(EventLoop loop, String address, ConnectionHandler handler) {
        attempts.add(new MockConnection(handler));
    }

    @BeforeEach
    void startTransport() throws IOException {
        TransportListener listener = (TransportListener) Proxy.newProxyInstance(
                TransportListener.class.getClassLoader(), new Class<?>[] {TransportListener.class}, (_, method, _) -> {
                    assertThat(method.getName()).isEqualTo("onReplicationConnected");
                    lossNoticeCount++;
                    return null;
                });
        transport = new Transport(
                new Transport.Settings(
                        "n2",
                        "n2:1",
                        FeatureLevel.CURRENT,
                        new ConnectionBudget(new ResourceBudget("connections", "n2", 1)),
                        new ResourceBudget("peer_queue_bytes", "n2", 1 << 20),
                        1 << 20,
                        1 << 20),
                runtime.createRuntime(this),
                listener,
                error -> {
                    throw new AssertionError(error);
                });
        transport.setClusterId(CLUSTER_ID);
        transport.setAddress("n1", "n1:1");
        transport.setAddress("n3", "n3:1");
        var _ = transport.listen();
        runtime.advanceTime(0);
    }

    private MockConnection acceptConnection(String node, String address, int featureLevel, int loopCount) {
        MockConnection connection = new MockConnection(handlerFactory.apply(runtime));
        connection.handler.onOpen(connection);
        connection.receive(Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setClusterId(CLUSTER_ID)
                .setFeatureLevel(featureLevel)
                .setPeer(PeerHello.newBuilder()
                        .setNodeName(node)
                        .setAdvertisedAddress(address)
                        .setPurpose(PeerHello.Purpose.REPLICATION)
                        .setLoopCount(loopCount))
                .build()
                .toByteArray());
        return connection;
    }

    private MockConnection acceptConnection(String node) {
        return acceptConnection(node, node + ":1", FeatureLevel.CURRENT, 1);
    }

    private MockConnection startAttempt(String node) {
        transport.keepConnected(transport.getReplicaLoops().getFirst(), node);
        MockConnection connection = attempts.getLast();
        connection.handler.onOpen(connection);
        return connection;
    }

    private MockConnection finishAttempt(MockConnection connection, String node) {
        connection.receive(HelloReply.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setClusterId(CLUSTER_ID)
                .setFeatureLevel(FeatureLevel.CURRENT)
                .setNodeName(node)
                .build()
                .toByteArray());
        return connection;
    }

    private void runSweeps(int count) {
        runtime.advanceTime(count * PeerConnections.SWEEP_INTERVAL_NANOS);
    }

    @Test
    void answersOnTheAcceptedConnectionAndOpensNone() {
        MockConnection accepted = acceptConnection("n3");
        accepted.receiveProbe();
        assertThat(accepted.countResponses()).isEqualTo(1);
        assertThat(attempts).isEmpty();
        assertThat(lossNoticeCount).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"n3:1, 3, 1", "n3:1, 4, 1", "n3:1, 5, 2", "other:1, 5, 1"})
    void opensItsOwnConnectionForAnotherReleaseLoopCountOrAddress(String address, int featureLevel, int loopCount) {
        MockConnection accepted = acceptConnection("n3", address, featureLevel, loopCount);
        accepted.receiveProbe();
        runSweeps(1);
        assertThat(accepted.frames.subList(1, accepted.frames.size()))
                .containsExactly(ByteBuffer.allocate(Long.BYTES).putLong(1).array());
        assertThat(attempts).isNotEmpty();
    }

    @Test
    void largerNameSwitchesToTheConnectionOnWhichMessagesArrive() {
        MockConnection opened = finishAttempt(startAttempt("n1"), "n1");
        MockConnection accepted = acceptConnection("n1");
        accepted.receiveProbe();
        assertThat(accepted.countResponses()).isEqualTo(1);

        lossNoticeCount = 0;
        opened.receiveProbe();
        assertThat(opened.frames).contains(SWITCH_FRAME);
        assertThat(opened.countResponses()).isEqualTo(1);
        assertThat(lossNoticeCount).isEqualTo(1);
    }

    @Test
    void smallerNameKeepsItsAttemptAndItsConnection() {
        MockConnection opened = startAttempt("n3");
        MockConnection accepted = acceptConnection("n3");
        finishAttempt(opened, "n3");
        accepted.receiveProbe();
        assertThat(opened.countResponses()).isEqualTo(1);
        assertThat(accepted.countResponses()).isZero();
    }

    @Test
    void switchOfThePeerReportsLostMessages() {
        MockConnection opened = finishAttempt(startAttempt("n3"), "n3");
        lossNoticeCount = 0;
        opened.receive(SWITCH_FRAME);
        assertThat(lossNoticeCount).isEqualTo(1);
    }

    @Test
    void connectionIsReplacedOnlyOnceItsInputHasEnded() {
        MockConnection accepted = acceptConnection("n3");
        accepted.receiveProbe();
        for (int sweep = 0; sweep < 20; sweep++) {
            accepted.handler.onPartialFrame();
            runSweeps(1);
        }
        assertThat(accepted.isClosed).isFalse();
        runSweeps(5);
        assertThat(accepted.isClosed).isTrue();
        assertThat(attempts).isNotEmpty();
    }

    @Test
    void acknowledgementFollowsAFullSendBuffer() {
        MockConnection opened = finishAttempt(startAttempt("n3"), "n3");
        opened.isWritable = false;
        opened.receive(new byte[0]);
        runSweeps(2);
        opened.isWritable = true;
        runSweeps(1);
        assertThat(opened.frames.getLast())
                .isEqualTo(ByteBuffer.allocate(Long.BYTES).putLong(1).array());
    }

    @Test
    void probesAndViewChangesOvertakeTheWritesThatWait() {
        Loop loop = transport.getReplicaLoops().getFirst();
        MockConnection last = null;
        String node = null;
        for (int index = 0; index < 2 * LinkFlusher.MAX_BURST_WRITES; index++) {
            node = "peer" + index;
            last = acceptConnection(node);
            transport.sendReplicationMessage(loop, node, 1, new Envelope(1, 1, 1, new Message.ConfirmView(1)));
        }
        runtime.advanceTime(0);
        assertThat(last.flushedFrameCount).isLessThan(last.frames.size());

        last.receiveProbe();
        assertThat(last.flushedFrameCount).isEqualTo(last.frames.size());

        transport.sendReplicationMessage(loop, node, 1, new Envelope(1, 1, 1, new Message.StartViewChange()));
        runtime.advanceTime(0);
        assertThat(last.flushedFrameCount).isEqualTo(last.frames.size());
    }

    @Test
    void connectionThatBothNodesHaveLeftIsClosed() {
        MockConnection opened = finishAttempt(startAttempt("n1"), "n1");
        acceptConnection("n1");
        runSweeps(99);
        assertThat(opened.isClosed).isFalse();
        runSweeps(2);
        assertThat(opened.isClosed).isTrue();
    }
}
