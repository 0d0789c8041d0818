package io.viewstamp.server.transport;

import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.protocol.PeerHello.Purpose;
import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.Message.RecordNotes;
import io.viewstamp.replication.MessageCodec;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The receiving end of a {@link PeerLink}. */
final class InboundPeer implements ChannelListener {
    /** No replication message starts with this byte, as its epoch would be negative. */
    static final byte SERVING_MESSAGE_MARKER = (byte) 0x80;

    private static final int MAX_FRAME_BYTES = 64 * 1024 * 1024;

    /** Several keepalive intervals: the sender has replaced this connection, and its close did not get through. */
    private static final int MAX_IDLE_SWEEPS = 4 * PeerLink.KEEPALIVE_SWEEPS;

    private final Transport transport;
    private final FramedChannel channel;
    private final String node;
    private final boolean control;
    private final boolean isForRenewals;
    private final int announcedLevel;
    private final PeerActivity activity;
    private long frameCount;
    private boolean receivedSinceSweep;
    private int idleSweepCount;
    private boolean closed;

    InboundPeer(Transport transport, FramedChannel channel, Hello hello) {
        PeerHello peer = hello.getPeer();
        this.announcedLevel = hello.getFeatureLevel();
        this.transport = transport;
        this.channel = channel;
        // As in a Configuration, so that finding the sender among the members compares references.
        this.node = peer.getNodeName().intern();
        this.activity = transport.getActivity(node);
        this.control = peer.getPurpose() == Purpose.CONTROL;
        this.isForRenewals = peer.getPurpose() == Purpose.RENEWAL;
        channel.getConnection().setMaxFrameBytes(MAX_FRAME_BYTES);
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) throws IOException {
        frameCount++;
        receivedSinceSweep = true;
        if (length == 0) {
            return;
        }
        FrameInput input = new FrameInput(buffer, offset, length);
        if (control) {
            long clusterId = input.readLong();
            if (!Transport.isSameCluster(clusterId, transport.getClusterId())) {
                throw new IOException("node " + node + " has cluster_id=" + Transport.formatClusterId(clusterId)
                        + ", and this node has cluster_id=" + Transport.formatClusterId(transport.getClusterId()));
            }
            byte[] message = Arrays.copyOfRange(buffer, offset + Long.BYTES, offset + length);
            transport.getListener().onControlMessage(node, message);
            return;
        }
        long groupId = input.readLong();
        if (input.getRemainingBytes() > 0 && buffer[offset + Long.BYTES] == SERVING_MESSAGE_MARKER) {
            int headerBytes = Long.BYTES + 1;
            ServingMessage message =
                    ServingMessage.parser().parseFrom(buffer, offset + headerBytes, length - headerBytes);
            if (message.hasLinkProbe()) {
                transport.getConnections(channel.getLoop()).getProber().onProbe(node, message.getLinkProbe());
            } else {
                activity.markReceived();
                if (isForRenewals && message.hasForwardedRequest()) {
                    divertResponses();
                }
                transport.getListener().onServingMessage(channel.getLoop(), node, groupId, message);
            }
            return;
        }
        activity.markReceived();
        Envelope envelope = MessageCodec.decode(input);
        if (input.getRemainingBytes() != 0) {
            throw new IOException(input.getRemainingBytes() + " bytes follow a replication message from node " + node);
        }
        if (isForRenewals && envelope.message() instanceof RecordNotes) {
            divertResponses();
        }
        transport.getListener().onReplicationMessage(channel.getLoop(), node, groupId, envelope);
    }

    private void divertResponses() {
        activity.getRenewalDiversion().divertResponses(channel.getLoop().getNanoTime());
    }

    @Override
    public void onPartialFrame() {
        receivedSinceSweep = true;
    }

    /** Acknowledges progress. Returns false once the connection is closed. */
    boolean sweep() {
        if (receivedSinceSweep) {
            receivedSinceSweep = false;
            idleSweepCount = 0;
            if (!closed) {
                // The delayed handshake of an earlier process of the node may have recorded the level of another
                // release.
                transport.recordFeatureLevel(node, announcedLevel);
            }
            if (channel.getConnection().isWritable()) {
                channel.send(ByteBuffer.allocate(Long.BYTES).putLong(frameCount).array(), 0, Long.BYTES);
            }
        } else if (++idleSweepCount > MAX_IDLE_SWEEPS) {
            channel.close();
            closed = true;
        }
        return !closed;
    }

    @Override
    public void onClosed(CloseCause cause, String detail) {
        closed = true;
    }
}
