package io.viewstamp.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.Network;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The connections of a starting node, while {@link Transport#setClientHandshakesPaused} is in effect. */
class PausedHandshakeTest implements Network {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Hello CLIENT_HELLO = Hello.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setFeatureLevel(FeatureLevel.CURRENT)
            .setClusterId(7)
            .build();

    private final ManualRuntime runtime = new ManualRuntime();
    private final List<String> events = new ArrayList<>();
    private Function<EventLoop, ConnectionHandler> handlerFactory;
    private Transport transport;

    @Override
    public Listener listen(Function<EventLoop, ConnectionHandler> factory) {
        handlerFactory = factory;
        return () -> {};
    }

    @Override
    public void connect(EventLoop loop, String address, ConnectionHandler handler) {}

    @Override
    public boolean hasTls() {
        return true;
    }

    /** Records the calls of the methods that a handshake's progress shows in. */
    private <T> T createMock(Class<T> type) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (List.of("send", "close", "onClientConnected", "onFrame").contains(method.getName())) {
                events.add(method.getName());
            }
            return switch (method.getName()) {
                case "onClientConnected" -> createMock(ChannelListener.class);
                case "getRemoteAddress" -> "host:1";
                case "isWritable" -> true;
                case "getUnsentBytes" -> 0L;
                case "moveTo" -> {
                    runtime.execute((Runnable) arguments[1]);
                    yield null;
                }
                default -> method.isDefault() ? InvocationHandler.invokeDefault(proxy, method, arguments) : null;
            };
        };
        return type.cast(Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {type}, handler));
    }

    @BeforeEach
    void startPausedTransport() throws IOException {
        transport = new Transport(
                new Transport.Settings(
                        "n2",
                        "n2:1",
                        FeatureLevel.CURRENT,
                        new ConnectionBudget(new ResourceBudget("connections", "n2", 16_000)),
                        new ResourceBudget("peer_queue_bytes", "n2", 1 << 20),
                        1 << 20,
                        1 << 20),
                runtime.createRuntime(this),
                createMock(TransportListener.class),
                error -> {
                    throw new AssertionError(error);
                });
        transport.setClusterId(CLIENT_HELLO.getClusterId());
        var _ = transport.listen();
        transport.setClientHandshakesPaused(true);
    }

    private ConnectionHandler receiveHello(Hello hello) {
        ConnectionHandler handler = handlerFactory.apply(runtime);
        handler.onOpen(createMock(Connection.class));
        handler.onFrame(hello.toByteArray(), 0, hello.getSerializedSize());
        runtime.advanceTime(SECOND_NANOS);
        return handler;
    }

    private void endPause() {
        transport.setClientHandshakesPaused(false);
        runtime.advanceTime(SECOND_NANOS);
    }

    @Test
    void clientIsAnsweredOnceAfterThePause() {
        receiveHello(CLIENT_HELLO);
        assertThat(events).isEmpty();

        endPause();
        assertThat(events).containsExactly("send", "onClientConnected");
    }

    @Test
    void peerIsAnsweredDuringThePause() {
        receiveHello(CLIENT_HELLO.toBuilder()
                .setPeer(PeerHello.newBuilder()
                        .setNodeName("n1")
                        .setAdvertisedAddress("n1:1")
                        .setPurpose(PeerHello.Purpose.REPLICATION)
                        .setLoopCount(1))
                .build());

        assertThat(events).contains("send");
    }

    private void openSilentConnections(int count) {
        for (int index = 0; index < count; index++) {
            handlerFactory.apply(runtime).onOpen(createMock(Connection.class));
        }
    }

    @Test
    void nodeWithoutClientsDisplacesNoConnectionOfABurst() {
        openSilentConnections(8192);
        assertThat(events).isEmpty();

        openSilentConnections(1);
        assertThat(events).containsExactly("close");
    }

    @Test
    void nodeWithAllItsClientsKeepsOnlyItsReserveOfPendingConnections() {
        for (int index = 0; index < 16_000; index++) {
            transport.getSettings().clientConnections().acquire("host" + index + ":1", () -> {});
        }
        openSilentConnections(2049);

        assertThat(events).containsExactly("close");
    }

    @Test
    void requestBehindTheHelloFollowsTheReply() {
        receiveHello(CLIENT_HELLO).onFrame(new byte[1], 0, 1);
        endPause();

        assertThat(events).containsExactly("send", "onClientConnected", "onFrame");
    }

    @Test
    void largeRequestBehindTheHelloIsReservedAfterTheReply() {
        assertThat(receiveHello(CLIENT_HELLO).tryReserveFrame(100_000)).isTrue();

        assertThat(events).containsExactly("send", "onClientConnected");
    }

    @Test
    void closedClientIsNotAcceptedAndReleasesItsPermit() {
        ConnectionHandler handler = receiveHello(CLIENT_HELLO);
        ResourceBudget connections = transport.getSettings().clientConnections().getTotal();
        assertThat(connections.getUsed()).isEqualTo(1);
        handler.onClosed(CloseCause.CLOSED_BY_REMOTE, "closed by the client");
        endPause();

        assertThat(events).isEmpty();
        assertThat(connections.getUsed()).isZero();
    }
}
