package io.viewstamp.server.transport;

import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.protocol.PeerHello.Purpose;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.security.AuthenticationException;
import io.viewstamp.security.Authenticator;
import io.viewstamp.security.Principal;
import io.viewstamp.server.api.PeerDisk;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the first frame of an accepted connection, and passes the connection to its loop and protocol. */
final class InboundHandshake implements ChannelListener {
    private static final Logger LOG = LoggerFactory.getLogger(InboundHandshake.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(Limits.HANDSHAKE_TIMEOUT_SECONDS);

    // The pending connections that a node has descriptors and memory for beside all its clients.
    private static final int MIN_RESERVED_COUNT = 128;
    private static final int MAX_RESERVED_COUNT = 2048;

    /** Bounds the buffers of unauthenticated connections. */
    private static final int MAX_PENDING_COUNT = 8192;

    /** Also spreads the first requests of the waiting clients. */
    private static final long PAUSE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Transport transport;
    private final FramedChannel channel;
    private boolean finished;

    /** Set while an admitted client waits for its reply. */
    private @Nullable Supplier<ChannelListener> clientAcceptor;

    InboundHandshake(Transport transport, FramedChannel channel) {
        this.transport = transport;
        this.channel = channel;
    }

    @Override
    public void onOpen() {
        SequencedSet<FramedChannel> pending = transport.getPendingHandshakes(channel.getLoop());
        if (pending.size() >= getMaxPendingCount() / transport.getReplicaLoops().size()) {
            pending.removeFirst().close();
        }
        pending.add(channel);
        channel.getLoop().schedule(TIMEOUT_NANOS, () -> {
            if (!finished) {
                finishHandshake();
                channel.close();
            }
        });
    }

    /**
     * At this count per node the oldest is closed, so that silent connections cannot keep peers out. Its retry closes the
     * next one, so with TLS the limit includes room for the absent clients, which connect together after a restart.
     */
    private long getMaxPendingCount() {
        ResourceBudget connections = transport.getSettings().clientConnections().getTotal();
        long reservedCount = Math.clamp(connections.getLimit() / 4, MIN_RESERVED_COUNT, MAX_RESERVED_COUNT);
        long freeCount = transport.hasTls() ? Math.max(0, connections.getLimit() - connections.getUsed()) : 0;
        return Math.min(reservedCount + freeCount / 2, MAX_PENDING_COUNT);
    }

    private void finishHandshake() {
        if (!finished) {
            finished = true;
            transport.getPendingHandshakes(channel.getLoop()).remove(channel);
        }
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) throws IOException {
        if (clientAcceptor != null) {
            // This client has not waited for the reply.
            acceptClient().onFrame(buffer, offset, length);
            return;
        }
        finishHandshake();
        Hello hello = Hello.parser().parseFrom(buffer, offset, length);
        Principal principal;
        try {
            principal = authenticateSender(hello);
        } catch (AuthenticationException e) {
            String problem = String.valueOf(e.getMessage());
            logRefusal("authentication", problem);
            refuse(HelloReply.getDefaultInstance(), FailureCode.UNAUTHENTICATED, problem);
            return;
        }
        HelloReply reply = HelloReply.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setFeatureLevel(transport.getSettings().featureLevel())
                .setClusterId(transport.getClusterId())
                .setNodeName(transport.getSettings().nodeName())
                .build();
        String mismatch = findMismatch(hello, reply);
        PeerDisk successor = transport.getIdentities().findSuccessor(hello.getPeer());
        String nameConflict = transport.getIdentities().findNameConflict(hello.getPeer());
        if (mismatch != null) {
            logRefusal(mismatch, mismatch);
            refuse(reply, FailureCode.HANDSHAKE_MISMATCH, mismatch);
        } else if (!hello.hasPeer() && !tryAdmitClient()) {
            refuse(reply, transport.getSettings().clientConnections().getTotal().createRefusal());
        } else if (!hello.hasPeer()) {
            boolean isGateway = hello.getIsGateway() && principal.isUnrestricted();
            if (isGateway) {
                channel.pinPermit();
            }
            int featureLevel = FeatureLevel.negotiate(hello.getFeatureLevel());
            clientAcceptor = () -> {
                channel.send(reply);
                ChannelListener listener = transport
                        .getListener()
                        .onClientConnected(channel, principal, reply.getClusterId(), featureLevel, isGateway);
                channel.setListener(listener);
                return listener;
            };
            channel.getConnection().setMaxFrameBytes(Limits.MAX_REQUEST_BYTES);
            acceptClientUnlessPaused();
        } else if (hello.getPeer().hasDeposit() || hello.getPeer().hasClaimId()) {
            channel.send(reply.toBuilder()
                    .setWitnessed(transport.getWitnessTable().handleRequest(hello.getPeer()))
                    .build());
            channel.close();
        } else if (successor != null) {
            String problem = PeerIdentities.describeSupersession(successor);
            logRefusal(problem, problem);
            refuse(
                    reply.toBuilder().setSuccessorAddress(successor.address()).build(),
                    FailureCode.HANDSHAKE_MISMATCH,
                    problem);
        } else if (nameConflict != null) {
            logRefusal(nameConflict, nameConflict);
            refuse(reply, FailureCode.HANDSHAKE_MISMATCH, nameConflict);
        } else if (hello.getPeer().getPurpose() != Purpose.CONTROL
                && (hello.getClusterId() == 0 || reply.getClusterId() == 0)) {
            refuse(reply, FailureCode.UNAVAILABLE, "replication needs a cluster id on both nodes");
        } else if (reply.getClusterId() == 0
                && hello.getClusterId() != 0
                && !transport.getIdentities().isOwnInvitation(hello.getPeer())) {
            // This address may have belonged to a seed or to an earlier node of the peer's cluster.
            String problem = "node " + reply.getNodeName() + " joins cluster_id="
                    + Transport.formatClusterId(hello.getClusterId()) + " only through its own seeds";
            if (transport
                    .getIdentities()
                    .recordRefusedInvitation(channel.getLoop().getNanoTime())) {
                logRefusal(problem, problem);
            }
            refuse(reply, FailureCode.UNAVAILABLE, problem);
        } else {
            acceptPeer(hello, reply);
        }
    }

    @Override
    public boolean tryReserveFrame(int frameBytes) {
        return clientAcceptor != null && acceptClient().tryReserveFrame(frameBytes);
    }

    @Override
    public void onOversizedFrame(byte[] prefix, long frameBytes) throws IOException {
        if (clientAcceptor == null) {
            ChannelListener.super.onOversizedFrame(prefix, frameBytes);
        } else {
            acceptClient().onOversizedFrame(prefix, frameBytes);
        }
    }

    private void acceptClientUnlessPaused() {
        if (clientAcceptor == null) {
            return;
        }
        if (transport.areClientHandshakesPaused()) {
            channel.getLoop().schedule(PAUSE_POLL_NANOS, this::acceptClientUnlessPaused);
        } else {
            acceptClient();
        }
    }

    private ChannelListener acceptClient() {
        Supplier<ChannelListener> acceptor = Objects.requireNonNull(clientAcceptor);
        clientAcceptor = null;
        return acceptor.get();
    }

    private Principal authenticateSender(Hello hello) throws AuthenticationException {
        Authenticator authenticator = channel.getConnection().getAuthenticator();
        if (!hello.hasPeer()) {
            return authenticator.authenticateClient(hello.getAccessToken());
        }
        authenticator.authenticateNode(hello.getPeer().getNodeName());
        return Principal.UNRESTRICTED;
    }

    private void logRefusal(String subject, String problem) {
        if (transport.getLogThrottle().tryAcquire(subject, channel.getLoop().getNanoTime())) {
            LOG.warn("Refused a connection from {}: {}", channel.getConnection().getRemoteAddress(), problem);
        }
    }

    /** At the connection limit, closes an evictable channel if there is one, and otherwise one of the largest host. */
    private boolean tryAdmitClient() {
        Loop loop = channel.getLoop();
        ConnectionBudget connections = transport.getSettings().clientConnections();
        String address = channel.getConnection().getRemoteAddress();
        Runnable closeAction = () -> loop.execute(() -> channel.closeAndNotify("evicted for another host"));
        ConnectionBudget.Permit permit = connections.tryAcquire(address, 1, closeAction);
        if (permit == null && !loop.getEvictableChannels().isEmpty()) {
            loop.getEvictableChannels().getFirst().closeAndNotify("evicted at the connection limit");
            permit = connections.acquire(address, closeAction);
        }
        if (permit == null) {
            permit = connections.tryAcquireByEviction(address, closeAction);
        }
        if (permit != null) {
            channel.setPermit(permit);
        }
        return permit != null;
    }

    private @Nullable String findMismatch(Hello hello, HelloReply reply) {
        String prefix = "node " + reply.getNodeName();
        if (hello.getProtocolVersion() != reply.getProtocolVersion()) {
            return prefix + " has protocol_version=" + reply.getProtocolVersion() + ", and the connecting side has "
                    + Integer.toUnsignedString(hello.getProtocolVersion());
        }
        if (!Transport.isSameCluster(hello.getClusterId(), reply.getClusterId())) {
            return prefix + " has cluster_id=" + Transport.formatClusterId(reply.getClusterId())
                    + ", and the connecting side has cluster_id=" + Transport.formatClusterId(hello.getClusterId());
        }
        if (!hello.getExpectedNodeName().isEmpty()
                && !hello.getExpectedNodeName().equals(reply.getNodeName())) {
            return prefix + " is not the expected node " + RemoteText.sanitize(hello.getExpectedNodeName());
        }
        PeerHello peer = hello.getPeer();
        if (hello.hasPeer()
                && (peer.getPurpose() == Purpose.UNRECOGNIZED
                        || !RemoteText.isPrintable(peer.getNodeName())
                        || !RemoteText.isPrintable(peer.getAdvertisedAddress()))) {
            return prefix + " received an invalid node_name, advertised_address or purpose=" + peer.getPurposeValue();
        }
        return hello.hasPeer() ? transport.findLevelMismatch(peer.getNodeName(), hello.getFeatureLevel()) : null;
    }

    private void refuse(HelloReply reply, FailureCode code, String message) {
        refuse(reply, Failure.newBuilder().setCode(code).setMessage(message).build());
    }

    private void refuse(HelloReply reply, Failure failure) {
        channel.send(reply.toBuilder().setFailure(failure).build());
        channel.close();
    }

    private void acceptPeer(Hello hello, HelloReply reply) {
        PeerHello peer = hello.getPeer();
        transport.recordFeatureLevel(peer.getNodeName(), hello.getFeatureLevel());
        transport.getWitnessTable().onPeerConnected(peer);
        boolean control = peer.getPurpose() == Purpose.CONTROL;
        List<Loop> replicaLoops = transport.getReplicaLoops();
        Loop target =
                control ? transport.getControlLoop() : replicaLoops.get(transport.getLoopIndex(peer.getLoopIndex()));
        channel.moveTo(target, () -> {
            channel.send(reply.toBuilder()
                    .setDisk(transport.getIdentities().getOwnDisk())
                    .setAdvertisedAddress(transport.getSettings().advertisedAddress())
                    .build());
            PeerChannel accepted = transport.getConnections(target).addInbound(channel, hello);
            transport.addAddressIfAbsent(peer.getNodeName(), peer.getAdvertisedAddress());
            TransportListener listener = transport.getListener();
            if (control) {
                listener.onControlConnected(peer.getNodeName(), peer.getAdvertisedAddress(), hello.getClusterId());
                transport.retryConnections(peer.getNodeName());
                return;
            }
            boolean hasSwitched = accepted.offerToLink();
            transport.getConnections(target).retryNow(peer.getNodeName());
            if (hasSwitched || peer.getPurpose() == Purpose.RENEWAL) {
                return;
            }
            for (Loop loop : peer.getLoopCount() == replicaLoops.size() ? List.of(target) : replicaLoops) {
                target.post(loop, () -> listener.onReplicationConnected(loop, peer.getNodeName()));
            }
        });
    }

    @Override
    public void onClosed(CloseCause cause, String detail) {
        clientAcceptor = null;
        finishHandshake();
    }
}
