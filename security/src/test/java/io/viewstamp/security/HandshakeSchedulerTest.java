package io.viewstamp.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.Test;

class HandshakeSchedulerTest {
    private final List<Runnable> submissions = new ArrayList<>();
    private final List<String> order = new ArrayList<>();
    private long nowNanos;
    private final HandshakeScheduler scheduler = new HandshakeScheduler(submissions::add, () -> nowNanos);

    private HandshakeScheduler.ChannelExecutor startHandshake(String name, boolean prioritized) {
        HandshakeScheduler.ChannelExecutor executor = scheduler.new ChannelExecutor(prioritized);
        executor.execute(() -> order.add(name));
        return executor;
    }

    @Test
    void startedAndPrioritizedHandshakesPrecedeNewOnes() {
        HandshakeScheduler.ChannelExecutor started = startHandshake("start", false);
        submissions.get(0).run();
        startHandshake("older", false);
        startHandshake("newer", false);
        started.execute(() -> order.add("continuation"));
        startHandshake("peer", true);
        submissions.get(1).run();

        assertThat(order).containsExactly("start", "continuation", "peer", "older", "newer");
    }

    @Test
    void longBacklogIsServedFromItsNewestEnd() {
        startHandshake("older", false);
        nowNanos += TimeUnit.SECONDS.toNanos(2);
        startHandshake("newer", false);
        assertThat(startHandshake("closed", false).cancelTask()).isTrue();
        submissions.get(0).run();

        assertThat(order).containsExactly("newer", "older");
    }

    /** Four connections arrive during each task, and each displaces the oldest pending one. */
    @Test
    void startedHandshakeIsNotTheNextToBeDisplaced() {
        int maxPendingCount = 128;
        List<HandshakeScheduler.ChannelExecutor> channels = new ArrayList<>();
        List<Integer> remainingArrivalCounts = new ArrayList<>();
        Runnable acceptConnections = new Runnable() {
            @Override
            public void run() {
                for (int count = 0; count < 4 && channels.size() < 1000; count++) {
                    int displacementIndex = channels.size() + maxPendingCount;
                    if (channels.size() >= maxPendingCount) {
                        channels.get(channels.size() - maxPendingCount).cancelTask();
                    }
                    HandshakeScheduler.ChannelExecutor channel = scheduler.new ChannelExecutor(false);
                    channels.add(channel);
                    channel.execute(() -> {
                        remainingArrivalCounts.add(displacementIndex - channels.size());
                        run();
                    });
                }
            }
        };
        acceptConnections.run();
        submissions.get(0).run();

        assertThat(remainingArrivalCounts.subList(0, 249)).allMatch(count -> count >= 16);
    }

    @Test
    void burstIsServedWithoutWaitingForAnEventLoop() {
        for (int index = 0; index < 1000; index++) {
            startHandshake("client", false);
        }
        submissions.get(0).run();

        assertThat(order).hasSize(1000);
    }

    private EmbeddedChannel receiveClientHello() throws Exception {
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
        keyManagers.init(null, null);
        EmbeddedChannel server = new EmbeddedChannel();
        scheduler.addTlsHandler(server, SslContextBuilder.forServer(keyManagers).build(), false);
        EmbeddedChannel client =
                new EmbeddedChannel(SslContextBuilder.forClient().build().newHandler(ByteBufAllocator.DEFAULT));
        ByteBuf clientHello = client.readOutbound();
        server.writeInbound(clientHello);
        assertThat(submissions).hasSize(1);

        return server;
    }

    @Test
    void channelClosesWithoutWaitingForItsQueuedTask() throws Exception {
        assertThat(receiveClientHello().pipeline().close().isDone()).isTrue();
    }

    @Test
    void channelClosesWithoutWaitingForItsStartedTask() throws Exception {
        EmbeddedChannel server = receiveClientHello();
        submissions.get(0).run();

        assertThat(server.pipeline().close().isDone()).isTrue();
        assertThat(server.outboundMessages()).isEmpty();
    }

    private EmbeddedChannel receiveLargeInput() throws Exception {
        submissions.clear();
        EmbeddedChannel server = receiveClientHello();
        server.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[40 * 1024]));
        return server;
    }

    @Test
    void onlyALimitedNumberOfHandshakesBufferLargeInput() throws Exception {
        List<EmbeddedChannel> servers = new ArrayList<>();
        while (servers.size() < HandshakeScheduler.MAX_LARGE_INPUT_COUNT) {
            servers.add(receiveLargeInput());
        }
        assertThat(servers).allMatch(EmbeddedChannel::isOpen);
        assertThat(receiveLargeInput().isOpen()).isFalse();

        servers.remove(0).finishAndReleaseAll();
        servers.add(receiveLargeInput());
        assertThat(servers).allMatch(EmbeddedChannel::isOpen);
        servers.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void excessInputClosesTheChannelAndCancelsItsTask() throws Exception {
        EmbeddedChannel server = receiveClientHello();
        server.writeInbound(Unpooled.wrappedBuffer(new byte[200 * 1024]));
        assertThat(server.isOpen()).isTrue();
        server.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[100 * 1024]));
        assertThat(server.isOpen()).isFalse();

        server.runPendingTasks();
        submissions.get(0).run();
        assertThat(server.hasPendingTasks())
                .as("a finished task resumes on the event loop")
                .isFalse();
    }
}
