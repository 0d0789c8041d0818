package io.viewstamp.server.transport;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PeerHello.Purpose;
import io.viewstamp.security.AuthenticationException;
import io.viewstamp.server.api.PeerDisk;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to connect to a peer. It reports exactly one outcome unless it is cancelled. */
final class OutboundHandshake implements ChannelListener {
    private static final Logger LOG = LoggerFactory.getLogger(OutboundHandshake.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Transport transport;
    private final String node;
    private final String address;
    private final Purpose purpose;
    private final Consumer<Outcome> callback;
    private final FramedChannel channel;
    private boolean finished;

    sealed interface Outcome {}

    record Accepted(FramedChannel channel, HelloReply reply) implements Outcome {}

    /** @param refused the host answered, and the expected node does not run there */
    record Failed(boolean refused) implements Outcome {}

    private OutboundHandshake(
            Transport transport, Loop loop, String node, String address, Purpose purpose, Consumer<Outcome> callback) {
        this.transport = transport;
        this.channel = new FramedChannel(loop, transport.getLogThrottle());
        this.node = node;
        this.address = address;
        this.purpose = purpose;
        this.callback = callback;
    }

    /** @param node empty to accept any process, also a superseded one */
    static OutboundHandshake start(
            Transport transport, Loop loop, String node, String address, Purpose purpose, Consumer<Outcome> callback) {
        OutboundHandshake handshake = new OutboundHandshake(transport, loop, node, address, purpose, callback);
        handshake.connect(loop);
        return handshake;
    }

    private void connect(Loop loop) {
        channel.setListener(this);
        if (node.isEmpty()) {
            transport.getNetwork().connectToAny(loop.getEventLoop(), address, channel);
        } else {
            transport.getNetwork().connect(loop.getEventLoop(), address, channel);
        }
        loop.schedule(TIMEOUT_NANOS, () -> fail(false, "the handshake timed out"));
    }

    boolean isFinished() {
        return finished;
    }

    void cancel() {
        if (!finished) {
            finished = true;
            channel.close();
        }
    }

    @Override
    public void onOpen() {
        channel.send(transport.createHello(channel.getLoop(), node, purpose));
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) throws IOException {
        HelloReply reply = HelloReply.parser().parseFrom(buffer, offset, length);
        long clusterId = transport.getClusterId();
        String levelMismatch = transport.findLevelMismatch(reply.getNodeName(), reply.getFeatureLevel());
        if (reply.getFailure().getCode() == FailureCode.UNAVAILABLE) {
            fail(false, "the node has no cluster id");
        } else if (reply.hasFailure() && reply.getSuccessorAddress().isEmpty()) {
            failWithMismatch(RemoteText.sanitize(reply.getFailure().getMessage()));
        } else if (reply.getProtocolVersion() != Limits.PROTOCOL_VERSION
                || !Transport.isSameCluster(clusterId, reply.getClusterId())
                || !(node.isEmpty() ? RemoteText.isPrintable(reply.getNodeName()) : node.equals(reply.getNodeName()))) {
            failWithMismatch("it is node " + RemoteText.sanitize(reply.getNodeName()) + " with protocol_version="
                    + reply.getProtocolVersion() + " and cluster_id=" + Transport.formatClusterId(reply.getClusterId())
                    + ", and this node has cluster_id=" + Transport.formatClusterId(clusterId));
        } else if (levelMismatch != null) {
            failWithMismatch(levelMismatch);
        } else {
            acceptIfAuthentic(reply);
        }
    }

    private void acceptIfAuthentic(HelloReply reply) {
        try {
            channel.getConnection().getAuthenticator().authenticateNode(reply.getNodeName());
        } catch (AuthenticationException e) {
            failWithMismatch(String.valueOf(e.getMessage()));
            return;
        }
        if (!reply.getSuccessorAddress().isEmpty()) {
            transport.getListener().onOwnDiskSuperseded(RemoteText.sanitize(reply.getSuccessorAddress()));
            fail(false, "this node is superseded");
            return;
        }
        PeerDisk successor = transport.getIdentities().findSuccessor(reply);
        if (successor == null) {
            transport.recordFeatureLevel(reply.getNodeName(), reply.getFeatureLevel());
        } else if (!node.isEmpty()) {
            failWithMismatch(PeerIdentities.describeSupersession(successor));
            return;
        }
        finished = true;
        channel.getLoop().runGuarded(() -> callback.accept(new Accepted(channel, reply)));
    }

    private void failWithMismatch(String mismatch) {
        if (transport.getLogThrottle().tryAcquire(address, channel.getLoop().getNanoTime())) {
            LOG.warn("The handshake with {} failed: {}", address, mismatch);
        }
        channel.getLoop().runGuarded(() -> fail(true, mismatch));
    }

    /** A close counts as a refusal, because a proxy in front of a dead node accepts first and closes then. */
    @Override
    public void onClosed(CloseCause cause, String detail) {
        fail(cause == CloseCause.CLOSED_BY_REMOTE, detail);
    }

    private void fail(boolean refused, String detail) {
        if (!finished) {
            LOG.debug("Cannot connect to {} at {}: {}", node, address, detail);
            cancel();
            callback.accept(new Failed(refused));
        }
    }
}
