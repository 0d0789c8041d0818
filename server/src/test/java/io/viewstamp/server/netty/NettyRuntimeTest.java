package io.viewstamp.server.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NettyRuntimeTest {
    @Test
    void terminatedLoopEndsTheProcess() throws Exception {
        CompletableFuture<String> exitMessage = new CompletableFuture<>();
        try (NettyRuntime runtime = new NettyRuntime(
                "n1", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 2, null, exitMessage::complete)) {
            var _ = ((NettyEventLoop) runtime.getReplicaLoops().getLast())
                    .executor()
                    .shutdownGracefully(0, 0, TimeUnit.SECONDS);

            assertThat(exitMessage.get(60, TimeUnit.SECONDS)).contains("an event loop has terminated");
        }
    }
}
