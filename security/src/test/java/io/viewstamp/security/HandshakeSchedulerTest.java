package io.viewstamp.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class HandshakeSchedulerTest {
    @Test
    void startedHandshakesPrecedeTheNewestOnesAndClosedChannelsAreSkipped() throws InterruptedException {
        BlockingQueue<String> order = new LinkedBlockingQueue<>();
        CompletableFuture<Void> queued = new CompletableFuture<>();
        try (HandshakeScheduler scheduler = new HandshakeScheduler("test", 1)) {
            Executor started = scheduler.createExecutor(new EmbeddedChannel());
            started.execute(() -> {
                order.add("start");
                queued.join();
            });
            assertThat(order.take()).isEqualTo("start");

            EmbeddedChannel closed = new EmbeddedChannel();
            scheduler.createExecutor(new EmbeddedChannel()).execute(() -> order.add("old"));
            started.execute(() -> order.add("continuation"));
            scheduler.createExecutor(closed).execute(() -> order.add("closed"));
            scheduler.createExecutor(new EmbeddedChannel()).execute(() -> order.add("new"));
            closed.finishAndReleaseAll();
            queued.complete(null);

            assertThat(order.take()).isEqualTo("continuation");
            assertThat(order.take()).isEqualTo("new");
            assertThat(order.take()).isEqualTo("old");
        }
    }
}
