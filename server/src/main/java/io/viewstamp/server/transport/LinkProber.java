package io.viewstamp.server.transport;

import java.util.concurrent.TimeUnit;

/** Sends and answers the probes of one replica loop. They wait in the same queues as replication messages. */
final class LinkProber {
    /** No group has this id. */
    private static final long GROUP_ID = 0;

    private static final long LOAD_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Leaves room for the collector's pauses and the loop's pacing. */
    private static final int SATURATED_CPU_PERCENT = 60;

    private final Transport transport;
    private final Loop loop;
    private long windowStartNanos;
    private long windowStartCpuNanos;
    private long windowStartEventCount;
    private boolean saturated;
    private long eventsPerSecond;

    LinkProber(Transport transport, Loop loop) {
        this.transport = transport;
        this.loop = loop;
        windowStartNanos = loop.getNanoTime();
    }

    void sendProbe(String node, long sentNanos) {
        send(node, LinkProbe.newBuilder().setSentNanos(sentNanos));
    }

    void onProbe(String node, LinkProbe probe) {
        updateLoad();
        boolean eitherSaturated = saturated || probe.getSaturated();
        if (probe.getResponse()) {
            loop.post(
                    transport.getControlLoop(),
                    () -> transport
                            .getListener()
                            .onLinkProbeResponse(
                                    node, probe.getSentNanos(), eitherSaturated, probe.getEventsPerSecond()));
        } else {
            send(
                    node,
                    probe.toBuilder().setResponse(true).setSaturated(saturated).setEventsPerSecond(eventsPerSecond));
        }
    }

    private void send(String node, LinkProbe.Builder probe) {
        transport.sendServingMessage(
                loop,
                node,
                GROUP_ID,
                ServingMessage.newBuilder().setLinkProbe(probe).build());
    }

    private void updateLoad() {
        long elapsedNanos = loop.getNanoTime() - windowStartNanos;
        if (elapsedNanos >= LOAD_WINDOW_NANOS) {
            long cpuNanos = loop.getEventLoop().getCpuNanos();
            saturated = 100 * (cpuNanos - windowStartCpuNanos) > SATURATED_CPU_PERCENT * elapsedNanos;
            long eventCount = transport.getReplicaLoops().stream()
                    .mapToLong(Loop::getStartedTaskCount)
                    .sum();
            eventsPerSecond = 1000 * (eventCount - windowStartEventCount) / TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
            windowStartEventCount = eventCount;
            windowStartNanos += elapsedNanos;
            windowStartCpuNanos = cpuNanos;
        }
    }
}
