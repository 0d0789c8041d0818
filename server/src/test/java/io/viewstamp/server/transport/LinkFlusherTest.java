package io.viewstamp.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkFlusherTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long TIMER_NANOS = 1_000_000;

    private final ManualRuntime runtime = new ManualRuntime();
    private final Loop loop = runtime.createLoop();
    private final LinkFlusher flusher = new LinkFlusher(loop);
    private final SplittableRandom random = new SplittableRandom(1);
    private long writeCount;
    private long maxDelayNanos;

    private final class Link implements ChannelListener {
        final ArrayDeque<Long> sendTimes = new ArrayDeque<>();
        final FramedChannel channel = TestChannels.createChannel(loop);
        final LinkFlusher.Output output = flusher.createOutput(channel);

        Link() {
            channel.setListener(this);
            channel.onOpen((Connection) Proxy.newProxyInstance(
                    Connection.class.getClassLoader(), new Class<?>[] {Connection.class}, (_, method, _) -> {
                        if (method.getName().equals("send")) {
                            sendTimes.add(loop.getNanoTime());
                        } else if (method.getName().equals("flush")) {
                            writeCount++;
                            maxDelayNanos = Math.max(maxDelayNanos, loop.getNanoTime() - sendTimes.getFirst());
                            sendTimes.clear();
                        }
                        return null;
                    }));
        }

        void send(int length) {
            output.send(new byte[length], 0, length);
        }

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {}

        @Override
        public void onClosed(CloseCause cause, String detail) {}
    }

    private List<Link> createLinks(int count) {
        return Stream.generate(Link::new).limit(count).toList();
    }

    private void sendForOneSecond(List<Link> links, int messageCount) {
        for (int message = 0; message < messageCount; message++) {
            runtime.advanceTime(SECOND_NANOS / messageCount);
            links.get(random.nextInt(links.size())).send(100);
        }
    }

    private void verifyAllFramesLeave(List<Link> links) {
        runtime.advanceTime(LinkFlusher.MAX_DELAY_NANOS + TIMER_NANOS);
        assertThat(links).allMatch(link -> link.sendTimes.isEmpty());
    }

    @Test
    void limitsTheWritesToManyPeers() {
        List<Link> links = createLinks(29);
        sendForOneSecond(links, 20_000);
        writeCount = 0;
        sendForOneSecond(links, 20_000);
        assertThat(writeCount).isLessThanOrEqualTo((SECOND_NANOS + TIMER_NANOS) / LinkFlusher.WRITE_INTERVAL_NANOS + 1);
        verifyAllFramesLeave(links);
        assertThat(maxDelayNanos).isLessThanOrEqualTo(links.size() * LinkFlusher.WRITE_INTERVAL_NANOS + TIMER_NANOS);
    }

    @Test
    void boundsTheDelayForAnyNumberOfPeers() {
        List<Link> links = createLinks(600);
        sendForOneSecond(links, 20_000);
        verifyAllFramesLeave(links);
        assertThat(maxDelayNanos).isLessThanOrEqualTo(LinkFlusher.MAX_DELAY_NANOS + TIMER_NANOS);
    }

    @Test
    void delaysNothingBelowTheRate() {
        List<Link> links = createLinks(59);
        sendForOneSecond(links, 2_000);
        verifyAllFramesLeave(links);
        assertThat(maxDelayNanos).isZero();
    }

    @Test
    void delaysNothingForThePeersOfOneGroup() {
        List<Link> links = createLinks(4);
        sendForOneSecond(links, 50_000);
        verifyAllFramesLeave(links);
        assertThat(maxDelayNanos).isZero();
    }

    @Test
    void largeOutputAndRequestedFlushesDoNotWait() {
        List<Link> links = createLinks(29);
        sendForOneSecond(links, 20_000);
        runtime.advanceTime(0);
        List<Link> waiting =
                links.stream().filter(link -> !link.sendTimes.isEmpty()).toList();
        waiting.get(0).send(32 * 1024);
        waiting.get(1).channel.requestFlush();
        runtime.advanceTime(0);
        assertThat(waiting.get(0).sendTimes).isEmpty();
        assertThat(waiting.get(1).sendTimes).isEmpty();
        assertThat(waiting.get(2).sendTimes).isNotEmpty();
    }
}
