package io.viewstamp.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.protocol.PeerHello.Purpose;
import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.Message;
import io.viewstamp.replication.Message.RecordNotes;
import io.viewstamp.replication.Message.RecordNotesOk;
import io.viewstamp.replication.MessageCodec;
import io.viewstamp.server.transport.PeerChannel.Direction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The peer connections of one loop. One periodic sweep serves all their timeouts. These count sweeps rather than
 * time, so a pause of this process does not make its peers look silent.
 */
final class PeerConnections {
    static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Holds a Prepare with the largest value. No budget has room for the buffer of a larger message. */
    private static final int MAX_RETAINED_BUFFER_BYTES = 2 * 1024 * 1024;

    private static final int ENCODE_BUFFER_BYTES = 16 * 1024;

    private final Transport transport;
    private final Loop loop;
    private final Map<String, PeerLink> links = new LinkedHashMap<>();
    private final Map<String, PeerLink> stateTransferLinks = new LinkedHashMap<>();
    private final Map<String, PeerLink> renewalLinks = new LinkedHashMap<>();
    private final List<PeerChannel> channels = new ArrayList<>();
    private final ByteBuf encodeBuffer = Unpooled.buffer(ENCODE_BUFFER_BYTES);
    private final ByteBufOutputStream encodeOutput = new ByteBufOutputStream(encodeBuffer);
    private final LinkProber prober;
    private final LinkFlusher flusher;
    private final DelayedFlushes delayedFlushes;
    private boolean sweepScheduled;

    PeerConnections(Transport transport, Loop loop) {
        this.transport = transport;
        this.loop = loop;
        this.prober = new LinkProber(transport, loop);
        this.flusher = new LinkFlusher(loop);
        this.delayedFlushes = new DelayedFlushes(loop);
    }

    LinkProber getProber() {
        return prober;
    }

    LinkFlusher getFlusher() {
        return flusher;
    }

    PeerLink getLink(String node, Purpose purpose) {
        Map<String, PeerLink> table = switch (purpose) {
            case STATE_TRANSFER -> stateTransferLinks;
            case RENEWAL -> renewalLinks;
            default -> links;
        };
        PeerLink link = table.get(node);
        if (link == null) {
            link = new PeerLink(transport, loop, node, purpose);
            table.put(node, link);
            if (purpose == Purpose.REPLICATION) {
                transport.getActivity(node).setLinked(loop.getIndex(), true);
            }
            scheduleSweep();
        }
        return link;
    }

    /** Opens the renewal connection or keeps it open, so that a diversion needs no handshake. Returns null unless it is ready. */
    @Nullable
    PeerLink findRenewalLink(String node) {
        if (Math.min(transport.getSettings().featureLevel(), transport.getFeatureLevel(node))
                < FeatureLevel.RENEWAL_CONNECTIONS) {
            return null;
        }
        PeerLink link = getLink(node, Purpose.RENEWAL);
        link.keepConnected();
        return link.isConnected() ? link : null;
    }

    private PeerLink selectRenewalLink(String node, boolean isRequest) {
        PeerLink link = findRenewalLink(node);
        RenewalDiversion diversion = transport.getActivity(node).getRenewalDiversion();
        long nowNanos = loop.getNanoTime();
        return link != null
                        && (isRequest
                                ? diversion.areRequestsDiverted(nowNanos)
                                : diversion.areResponsesDiverted(nowNanos))
                ? link
                : getLink(node, Purpose.REPLICATION);
    }

    /** A duplex connection joins two loops with the same groups, so it needs equal loop counts. */
    PeerChannel addInbound(FramedChannel channel, Hello hello) {
        PeerHello peer = hello.getPeer();
        boolean isDuplex = supportsDuplex(peer.getPurpose(), hello.getFeatureLevel())
                && peer.getLoopCount() == transport.getReplicaLoops().size();
        return addChannel(new PeerChannel(
                transport,
                channel,
                peer.getNodeName(),
                peer.getAdvertisedAddress(),
                peer.getPurpose(),
                isDuplex ? Direction.DUPLEX : Direction.INBOUND,
                hello.getFeatureLevel()));
    }

    /** The accepting node decides whether it sends on the connection. */
    PeerChannel addOutbound(FramedChannel channel, String address, Purpose purpose, HelloReply reply) {
        return addChannel(new PeerChannel(
                transport,
                channel,
                reply.getNodeName(),
                address,
                purpose,
                supportsDuplex(purpose, reply.getFeatureLevel()) ? Direction.DUPLEX : Direction.OUTBOUND,
                reply.getFeatureLevel()));
    }

    private boolean supportsDuplex(Purpose purpose, int peerLevel) {
        return purpose == Purpose.REPLICATION
                && Math.min(transport.getSettings().featureLevel(), peerLevel) >= FeatureLevel.DUPLEX_CONNECTIONS;
    }

    private PeerChannel addChannel(PeerChannel channel) {
        channels.add(channel);
        scheduleSweep();
        return channel;
    }

    void sendReplicationMessage(String node, long groupId, Envelope envelope) {
        encodeBuffer.clear().writeLong(groupId);
        try {
            MessageCodec.encode(envelope, encodeOutput);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Message message = envelope.message();
        if (message instanceof RecordNotes || message instanceof RecordNotesOk) {
            sendEncodedFrame(selectRenewalLink(node, message instanceof RecordNotes), groupId, true);
        } else {
            PeerLink link = getLink(node, message.isBulk() ? Purpose.STATE_TRANSFER : Purpose.REPLICATION);
            sendEncodedFrame(link, groupId, false);
            if (isAwaitedByUnavailableGroup(message)) {
                link.requestFlush();
                loop.getEventLoop().suspendPacing();
            }
        }
    }

    /** A group serves nothing during the successive round trips of a view change or a recovery. */
    private static boolean isAwaitedByUnavailableGroup(Message message) {
        return message instanceof Message.WithIncarnations
                || message instanceof Message.SuspectPrimary
                || message instanceof Message.StartViewChange
                || message instanceof Message.GetNoteSummary
                || message instanceof Message.NoteSummary;
    }

    void sendServingMessage(String node, long groupId, ServingMessage message) {
        encodeBuffer
                .clear()
                .writeLong(groupId)
                .writeByte(PeerChannel.SERVING_MESSAGE_MARKER)
                .writeBytes(message.toByteArray());
        if (message.getForwardedRequest().hasRenewSessions()
                || message.getResponse().hasRenewSessions()) {
            sendEncodedFrame(selectRenewalLink(node, message.hasForwardedRequest()), groupId, true);
        } else {
            PeerLink link = getLink(node, Purpose.REPLICATION);
            sendEncodedFrame(link, groupId, false);
            if (message.hasLinkProbe()) {
                // The delay of a node with many busy peers must not count as sickness.
                link.requestFlush();
            }
        }
    }

    private void sendEncodedFrame(PeerLink link, long groupId, boolean isForRenewal) {
        byte[] buffer = encodeBuffer.array();
        if (isForRenewal) {
            link.sendRenewalMessage(
                    groupId, buffer, encodeBuffer.arrayOffset(), encodeBuffer.writerIndex(), delayedFlushes);
        } else {
            link.send(buffer, encodeBuffer.arrayOffset(), encodeBuffer.writerIndex());
        }
        if (encodeBuffer.capacity() > MAX_RETAINED_BUFFER_BYTES) {
            encodeBuffer.clear().capacity(ENCODE_BUFFER_BYTES);
        }
    }

    boolean isBacklogged(String node) {
        PeerLink link = links.get(node);
        return link != null && link.isBacklogged();
    }

    void retryNow(String node) {
        for (Map<String, PeerLink> table : List.of(links, stateTransferLinks, renewalLinks)) {
            PeerLink link = table.get(node);
            if (link != null) {
                link.retryNow();
            }
        }
    }

    void retryAll() {
        links.values().forEach(PeerLink::retryNow);
    }

    private void scheduleSweep() {
        if (!sweepScheduled) {
            sweepScheduled = true;
            loop.schedule(SWEEP_INTERVAL_NANOS, this::sweep);
        }
    }

    private void sweep() {
        sweepScheduled = false;
        channels.removeIf(channel -> !channel.sweep());
        links.entrySet().removeIf(entry -> {
            boolean closed = !entry.getValue().sweep();
            if (closed) {
                transport.getActivity(entry.getKey()).setLinked(loop.getIndex(), false);
            }
            return closed;
        });
        stateTransferLinks.values().removeIf(link -> !link.sweep());
        renewalLinks.values().removeIf(link -> !link.sweep());
        if (encodeBuffer.capacity() > ENCODE_BUFFER_BYTES) {
            encodeBuffer.clear().capacity(ENCODE_BUFFER_BYTES);
        }
        if (!channels.isEmpty() || !links.isEmpty() || !stateTransferLinks.isEmpty() || !renewalLinks.isEmpty()) {
            scheduleSweep();
        }
    }
}
