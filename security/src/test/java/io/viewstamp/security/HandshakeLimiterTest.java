package io.viewstamp.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandshakeLimiterTest {
    private final HandshakeLimiter limiter = new HandshakeLimiter(1);

    private record Attempt(EmbeddedChannel channel, ChannelPromise handshake, ChannelFuture connection) {
        boolean isConnected() {
            channel.runPendingTasks();
            return connection.isSuccess();
        }
    }

    private Attempt startAttempt(String address) {
        EmbeddedChannel channel = new EmbeddedChannel();
        ChannelPromise handshake = channel.newPromise();
        channel.pipeline().addLast(limiter.createHandler(handshake));
        return new Attempt(channel, handshake, channel.connect(new LocalAddress(address)));
    }

    @Test
    void attemptWaitsForAnEarlierHandshakeWithTheSameAddress() {
        List<Attempt> attempts =
                Stream.of("n1", "n1", "n1", "n1", "n2").map(this::startAttempt).toList();
        assertThat(attempts).map(Attempt::isConnected).containsExactly(true, false, false, false, true);

        attempts.get(1).channel.finishAndReleaseAll();
        attempts.get(0).handshake.trySuccess();
        assertThat(attempts.get(2).isConnected()).isTrue();
        attempts.get(0).channel.finishAndReleaseAll();
        assertThat(attempts.get(3).isConnected()).isFalse();

        attempts.get(2).channel.finishAndReleaseAll();
        assertThat(attempts.get(3).isConnected()).isTrue();
    }
}
