package io.viewstamp.server.transport;

import io.viewstamp.protocol.PeerHello.Purpose;
import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.Message.RecordNotes;
import io.viewstamp.replication.MessageCodec;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One end of an established connection between two nodes. It delivers the frames that arrive, and counts the frames and
 * acknowledgements of both directions. At most one {@link PeerLink} sends on it at a time.
 *
 * <p>Both ends of a duplex connection may send, so that TCP's acknowledgements travel with the responses. On any other
 * connection only the end that opened it sends. See journal/decisions/duplex-connections.md.
 */
final class PeerChannel implements ChannelListener {
    /** The directions in which this end's connection carries messages. */
    enum Direction {
        OUTBOUND,
        INBOUND,
        DUPLEX
    }

    /** No replication message starts with this byte, as its epoch would be negative. */
    static final byte SERVING_MESSAGE_MARKER = (byte) 0x80;

    private static final int MAX_FRAME_BYTES = 64 * 1024 * 1024;

    private static final int KEEPALIVE_SWEEPS = 25;
    private static final int MAX_UNACKNOWLEDGED_SWEEPS = 4;

    /** Several keepalive intervals: no link uses this connection, or the other end's close did not get through. */
    private static final int MAX_SILENT_SWEEPS = 4 * KEEPALIVE_SWEEPS;

    private static final byte[] KEEPALIVE_FRAME = {};

    /** The sender has moved to this duplex connection, and its earlier messages may have been lost. */
    private static final byte[] SWITCH_FRAME = {0};

    private final Transport transport;
    private final FramedChannel channel;
    private final String node;
    private final String address;
    private final Purpose purpose;
    private final Direction direction;
    private final int announcedLevel;
    private final PeerActivity activity;
    private final LinkFlusher.Output output;
    private @Nullable PeerLink link;
    private boolean closed;

    private long receivedFrameCount;
    private boolean receivedSinceSweep;
    private int silentSweepCount;

    private long sentFrameCount;
    private long acknowledgedFrameCount;
    private int unacknowledgedSweepCount;
    private int idleSweepCount;

    /** {@code address} is the one that this node has connected to, or that the other one has advertised. */
    PeerChannel(
            Transport transport,
            FramedChannel channel,
            String node,
            String address,
            Purpose purpose,
            Direction direction,
            int announcedLevel) {
        this.transport = transport;
        this.channel = channel;
        // As in a Configuration, so that finding the sender among the members compares references.
        this.node = node.intern();
        this.address = address;
        this.purpose = purpose;
        this.direction = direction;
        this.announcedLevel = announcedLevel;
        this.activity = transport.getActivity(node);
        this.output = transport.getConnections(channel.getLoop()).getFlusher().createOutput(channel);
        channel.setListener(this);
        if (direction != Direction.OUTBOUND) {
            channel.getConnection().setMaxFrameBytes(MAX_FRAME_BYTES);
        }
    }

    String getAddress() {
        return address;
    }

    boolean isDuplex() {
        return direction == Direction.DUPLEX;
    }

    boolean isWritable() {
        return channel.getConnection().isWritable();
    }

    /** Sets the link that sends on this connection, and is told when it becomes writable or closes. */
    void setLink(@Nullable PeerLink link) {
        this.link = link;
        unacknowledgedSweepCount = 0;
    }

    /** Offers a duplex connection to this loop's link to the node, and returns true if that has switched to it. */
    boolean offerToLink() {
        return isDuplex()
                && link == null
                && transport
                        .getConnections(channel.getLoop())
                        .getLink(node, purpose)
                        .trySwitchTo(this);
    }

    void send(byte[] buffer, int offset, int length) {
        countSentFrame();
        if (purpose == Purpose.CONTROL || purpose == Purpose.STATE_TRANSFER) {
            channel.send(buffer, offset, length);
        } else {
            output.send(buffer, offset, length);
        }
    }

    /** Adds a frame that leaves with the next write, which {@code flushes} requests at the latest. */
    void sendDelayed(byte[] buffer, int offset, int length, DelayedFlushes flushes) {
        countSentFrame();
        if (output.sendWithoutWrite(buffer, offset, length)) {
            flushes.addOutput(output);
        }
    }

    void sendSwitchNotice() {
        send(SWITCH_FRAME, 0, SWITCH_FRAME.length);
    }

    /** Writes the output at the end of this iteration, whatever the rate of the {@link LinkFlusher}. */
    void requestFlush() {
        channel.requestFlush();
    }

    private void countSentFrame() {
        sentFrameCount++;
        idleSweepCount = 0;
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) throws IOException {
        recordInput();
        if (direction == Direction.OUTBOUND || (isDuplex() && length == Long.BYTES)) {
            onAcknowledgement(buffer, offset, length);
            return;
        }
        receivedFrameCount++;
        receivedSinceSweep = true;
        if (length == 0) {
            return;
        }
        boolean hasSwitched = offerToLink();
        if (!isDuplex() || length != SWITCH_FRAME.length) {
            onMessage(buffer, offset, length);
        } else if (!hasSwitched) {
            transport.getListener().onReplicationConnected(channel.getLoop(), node);
        }
    }

    /** On a duplex connection an acknowledgement can wait behind data, so any input shows that the connection works. */
    private void recordInput() {
        silentSweepCount = 0;
        unacknowledgedSweepCount = 0;
    }

    private void onAcknowledgement(byte[] buffer, int offset, int length) throws IOException {
        if (length != Long.BYTES) {
            throw new IOException("an acknowledgement from node " + node + " has length=" + length);
        }
        acknowledgedFrameCount = ByteBuffer.wrap(buffer, offset, length).getLong();
        if (link != null) {
            link.onAcknowledged();
        }
    }

    private void onMessage(byte[] buffer, int offset, int length) throws IOException {
        FrameInput input = new FrameInput(buffer, offset, length);
        if (purpose == Purpose.CONTROL) {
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
                if (purpose == Purpose.RENEWAL && message.hasForwardedRequest()) {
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
        if (purpose == Purpose.RENEWAL && envelope.message() instanceof RecordNotes) {
            divertResponses();
        }
        transport.getListener().onReplicationMessage(channel.getLoop(), node, groupId, envelope);
    }

    private void divertResponses() {
        activity.getRenewalDiversion().divertResponses(channel.getLoop().getNanoTime());
    }

    @Override
    public void onPartialFrame() {
        if (direction != Direction.OUTBOUND) {
            recordInput();
            receivedSinceSweep = true;
        }
    }

    @Override
    public void onWritable() {
        if (link != null) {
            link.onWritable();
        }
    }

    /** Acknowledges progress, and checks that the other end does. Returns false once the connection is closed. */
    boolean sweep() {
        if (closed) {
            return false;
        }
        if (receivedSinceSweep) {
            // The delayed handshake of an earlier process of the node may have recorded the level of another release.
            transport.recordFeatureLevel(node, announcedLevel);
            if (isWritable()) {
                receivedSinceSweep = false;
                channel.send(
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong(receivedFrameCount)
                                .array(),
                        0,
                        Long.BYTES);
            }
        }
        if (link == null) {
            if (++silentSweepCount > MAX_SILENT_SWEEPS) {
                close();
            }
        } else if (acknowledgedFrameCount < sentFrameCount) {
            if (++unacknowledgedSweepCount > MAX_UNACKNOWLEDGED_SWEEPS) {
                channel.close();
                onClosed(CloseCause.UNREACHABLE, "no acknowledgement");
            }
        } else if (++idleSweepCount >= KEEPALIVE_SWEEPS) {
            send(KEEPALIVE_FRAME, 0, 0);
        }
        return !closed;
    }

    /** Closes without telling the link. */
    void close() {
        channel.close();
        closed = true;
    }

    @Override
    public void onClosed(CloseCause cause, String detail) {
        closed = true;
        if (link != null) {
            link.onClosed(detail);
        }
    }
}
