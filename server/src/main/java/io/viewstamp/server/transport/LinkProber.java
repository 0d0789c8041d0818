package io.viewstamp.server.transport;

/** Sends and answers the probes of one replica loop. They wait in the same queues as replication messages. */
final class LinkProber {
    /** No group has this id. */
    private static final long GROUP_ID = 0;

    private final Transport transport;
    private final Loop loop;

    LinkProber(Transport transport, Loop loop) {
        this.transport = transport;
        this.loop = loop;
    }

    void sendProbe(String node, long sentNanos) {
        send(node, LinkProbe.newBuilder().setSentNanos(sentNanos));
    }

    void onProbe(String node, LinkProbe probe) {
        if (probe.getResponse()) {
            loop.post(
                    transport.getControlLoop(),
                    () -> transport.getListener().onLinkProbeResponse(node, probe.getSentNanos()));
        } else {
            send(node, probe.toBuilder().setResponse(true).setSaturated(true));
        }
    }

    private void send(String node, LinkProbe.Builder probe) {
        transport.sendServingMessage(
                loop,
                node,
                GROUP_ID,
                ServingMessage.newBuilder().setLinkProbe(probe).build());
    }
}
