package io.viewstamp.server.netty;

import static io.viewstamp.server.netty.HandshakeGate.MAX_PAUSED_HANDSHAKE_COUNT;
import static io.viewstamp.server.netty.HandshakeGate.MAX_WAITING_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class HandshakeGateTest {
    private static final String CLIENT_HELLO = "client hello";

    private final HandshakeGate gate = new HandshakeGate();

    private EmbeddedChannel openChannel(String input) {
        EmbeddedChannel channel = new EmbeddedChannel(gate.createHandler());
        channel.writeInbound(Unpooled.copiedBuffer(input, US_ASCII));
        return channel;
    }

    private static String readInput(EmbeddedChannel channel) {
        channel.runPendingTasks();
        ByteBuf input = channel.readInbound();
        if (input == null) {
            return "";
        }
        String text = input.toString(US_ASCII);
        input.release();
        return text;
    }

    private void startHandshakes(int count) {
        for (int index = 0; index < count; index++) {
            assertThat(readInput(openChannel(CLIENT_HELLO))).isEqualTo(CLIENT_HELLO);
        }
    }

    private void reachLimit() {
        gate.setPaused(true);
        startHandshakes(MAX_PAUSED_HANDSHAKE_COUNT);
    }

    @Test
    void hasNoLimitOutsideAPause() {
        startHandshakes(MAX_PAUSED_HANDSHAKE_COUNT + 1);

        assertThat(gate.isLimitReached()).isFalse();
    }

    @Test
    void clientBeyondTheLimitWaitsUntilThePauseEnds() {
        reachLimit();
        EmbeddedChannel channel = openChannel(CLIENT_HELLO);
        assertThat(readInput(channel)).isEmpty();
        assertThat(gate.isLimitReached()).isTrue();

        gate.setPaused(false);
        assertThat(readInput(channel)).isEqualTo(CLIENT_HELLO);
        startHandshakes(1);
    }

    @Test
    void peerPassesTheLimitAlsoIfItsHelloArrivesInParts() {
        reachLimit();
        EmbeddedChannel channel = openChannel("hello viewstamp");
        channel.writeInbound(Unpooled.copiedBuffer("-peer", US_ASCII));

        assertThat(readInput(channel)).isEqualTo("hello viewstamp-peer");
        gate.setPaused(false);
        assertThat(readInput(channel)).isEmpty();
    }

    @Test
    void waitingConnectionWithTooMuchInputIsClosed() {
        reachLimit();
        EmbeddedChannel channel = openChannel("x".repeat(MAX_WAITING_BYTES + 1));
        assertThat(channel.isOpen()).isFalse();

        gate.setPaused(false);
        assertThat(readInput(channel)).isEmpty();
    }
}
