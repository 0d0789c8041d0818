package io.viewstamp.server.transport;

import io.viewstamp.protocol.ConnectionBudget;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PeerHello.Purpose;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.replication.Envelope;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.Network;
import io.viewstamp.server.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The loops, addresses and connections of one run of a node. Each method names the loop that may call it. */
public final class Transport {
    private final Settings settings;
    private final Network network;
    private final TransportListener listener;
    private final List<Loop> loops = new ArrayList<>();
    private final List<PeerConnections> peerConnections = new ArrayList<>();

    /** By loop index: the accepted connections that have not sent their Hello, the oldest first. */
    private final List<SequencedSet<FramedChannel>> pendingHandshakes = new ArrayList<>();

    private volatile boolean areClientHandshakesPaused;

    private final Map<String, String> addresses = new ConcurrentHashMap<>();
    private final Map<String, Integer> featureLevels = new ConcurrentHashMap<>();
    private final Map<String, PeerActivity> activities = new ConcurrentHashMap<>();
    private final PeerIdentities identities;
    private final LogThrottle logThrottle = new LogThrottle();
    private final WitnessTable witnessTable = new WitnessTable();
    private volatile int clusterFeatureLevel = FeatureLevel.UNKNOWN;
    private volatile long clusterId;
    private volatile long runId;

    /** This node's identity in handshakes, its connection limit, and the limits of each outgoing peer connection. */
    public record Settings(
            String nodeName,
            String advertisedAddress,
            int featureLevel,
            ConnectionBudget clientConnections,
            ResourceBudget peerQueues,
            int maxQueueBytes,
            long bulkBytesPerSecond) {}

    /** @param errorHandler receives the exceptions that escape from a task, on that task's loop */
    public Transport(
            Settings settings, NodeRuntime runtime, TransportListener listener, Consumer<Throwable> errorHandler) {
        this.settings = settings;
        this.network = runtime.getNetwork();
        this.listener = listener;
        this.identities = new PeerIdentities(settings.nodeName);
        List<EventLoop> eventLoops = new ArrayList<>(runtime.getReplicaLoops());
        eventLoops.add(runtime.getControlLoop());
        for (EventLoop eventLoop : eventLoops) {
            Loop loop = new Loop(eventLoop, runtime, loops.size(), eventLoops.size(), errorHandler);
            loops.add(loop);
            pendingHandshakes.add(new LinkedHashSet<>());
            peerConnections.add(new PeerConnections(this, loop));
        }
        addresses.put(settings.nodeName, settings.advertisedAddress);
        featureLevels.put(settings.nodeName, settings.featureLevel);
    }

    public String getNodeName() {
        return settings.nodeName;
    }

    public Loop getControlLoop() {
        return loops.getLast();
    }

    public List<Loop> getReplicaLoops() {
        return loops.subList(0, loops.size() - 1);
    }

    /** Returns the index of a group's loop. Nodes with equal loop counts agree, so their messages need no hand-off. */
    public int getLoopIndex(long groupId) {
        return (int) Long.remainderUnsigned(groupId, loops.size() - 1);
    }

    public PeerIdentities getIdentities() {
        return identities;
    }

    public WitnessTable getWitnessTable() {
        return witnessTable;
    }

    /** Sets the run of the storage that handshakes name, first before any connection. */
    public void setRunId(long runId) {
        this.runId = runId;
    }

    public LogThrottle getLogThrottle() {
        return logThrottle;
    }

    /** Any thread. Returns an empty string if the address is unknown. */
    public String getAddress(String node) {
        return addresses.getOrDefault(node, "");
    }

    /** Control loop. */
    public Network.Listener listen() throws IOException {
        return network.listen(eventLoop -> {
            Loop loop = loops.stream()
                    .filter(candidate -> candidate.getEventLoop().equals(eventLoop))
                    .findFirst()
                    .orElseThrow();
            FramedChannel channel = new FramedChannel(loop, logThrottle);
            channel.setListener(new InboundHandshake(this, channel));
            return channel;
        });
    }

    /** Control loop. */
    public void setClusterId(long clusterId) {
        this.clusterId = clusterId;
        postToAllLoops(PeerConnections::retryAll);
    }

    /** Control loop. */
    public void setAddress(String node, String address) {
        if (!address.equals(addresses.put(node, address))) {
            postToAllLoops(connections -> connections.retryNow(node));
        }
    }

    /** Control loop: {@code node} is reachable, so connections to it skip the rest of their backoff. */
    public void retryConnections(String node) {
        postToAllLoops(connections -> connections.retryNow(node));
    }

    private void postToAllLoops(Consumer<PeerConnections> action) {
        for (Loop loop : loops) {
            getControlLoop().post(loop, () -> action.accept(getConnections(loop)));
        }
    }

    /** Control loop. */
    public void sendControlMessage(String node, byte[] message) {
        byte[] frame = createControlFrame(message);
        getConnections(getControlLoop()).getLink(node, Purpose.CONTROL).send(frame, 0, frame.length);
    }

    /** Control loop. Opens a connection for this one message. */
    public void sendControlMessageToAddress(String address, byte[] message) {
        byte[] frame = createControlFrame(message);
        var _ = OutboundHandshake.start(this, getControlLoop(), "", address, Purpose.CONTROL, outcome -> {
            if (outcome instanceof OutboundHandshake.Accepted(var channel, var reply)) {
                channel.send(frame, 0, frame.length);
                channel.close();
                if (identities.findSuccessor(reply) == null) {
                    listener.onControlConnected(reply.getNodeName(), address, reply.getClusterId());
                }
            }
        });
    }

    /** Control loop. Probes one of the replication connections to {@code node}. */
    public void sendLinkProbe(String node, int connectionIndex, long sentNanos) {
        Loop loop = loops.get(getActivity(node).selectLinkedLoop(connectionIndex));
        getControlLoop().post(loop, () -> getConnections(loop).getProber().sendProbe(node, sentNanos));
    }

    /** Each frame repeats the cluster id, because either node may adopt one after the handshake. */
    private byte[] createControlFrame(byte[] message) {
        return ByteBuffer.allocate(Long.BYTES + message.length)
                .putLong(clusterId)
                .put(message)
                .array();
    }

    /** Called on the replica loop {@code loop}. */
    public void sendReplicationMessage(Loop loop, String node, long groupId, Envelope envelope) {
        getConnections(loop).sendReplicationMessage(node, groupId, envelope);
    }

    /** Called on the replica loop {@code loop}, at least every few seconds while the connection should stay open. */
    public void keepConnected(Loop loop, String node) {
        getConnections(loop).getLink(node, Purpose.REPLICATION).keepConnected();
    }

    /** Called on the replica loop {@code loop}, for a group with feature level 2. */
    public void sendServingMessage(Loop loop, String node, long groupId, ServingMessage message) {
        getConnections(loop).sendServingMessage(node, groupId, message);
    }

    /**
     * Called on the replica loop {@code loop} while a note or forwarded renewal that left at {@code sentNanos} is overdue.
     * Returns true if it should be sent again, because it would now take another connection.
     */
    public boolean tryDivertRenewals(Loop loop, String node, long sentNanos) {
        return getConnections(loop).findRenewalLink(node) != null
                && getActivity(node).getRenewalDiversion().divertRequests(sentNanos, loop.getNanoTime());
    }

    /** Returns true while replication messages of {@code loop} to {@code node} wait for a full send buffer. */
    public boolean isBacklogged(Loop loop, String node) {
        return getConnections(loop).isBacklogged(node);
    }

    PeerConnections getConnections(Loop loop) {
        return peerConnections.get(loop.getIndex());
    }

    /** While {@code paused}, an admitted client with TLS gets no reply to its Hello. Any thread may call it. */
    public void setClientHandshakesPaused(boolean paused) {
        areClientHandshakesPaused = paused && hasTls();
        network.setClientHandshakesLimited(paused);
    }

    boolean hasTls() {
        return network.hasTls();
    }

    public boolean areClientHandshakesPaused() {
        return areClientHandshakesPaused;
    }

    SequencedSet<FramedChannel> getPendingHandshakes(Loop loop) {
        return pendingHandshakes.get(loop.getIndex());
    }

    Settings getSettings() {
        return settings;
    }

    Network getNetwork() {
        return network;
    }

    TransportListener getListener() {
        return listener;
    }

    public long getClusterId() {
        return clusterId;
    }

    /** Lets this node answer a peer before gossip has delivered that peer's address. */
    void addAddressIfAbsent(String node, String address) {
        addresses.putIfAbsent(node, address);
    }

    /** Any thread. Returns the level that {@code node} has announced, or {@link FeatureLevel#UNKNOWN}. */
    public int getFeatureLevel(String node) {
        return featureLevels.getOrDefault(node, FeatureLevel.UNKNOWN);
    }

    /** Any thread. Returns the lowest level in the cluster according to gossip, which also covers unconnected nodes. */
    public int getClusterFeatureLevel() {
        return clusterFeatureLevel;
    }

    public void setClusterFeatureLevel(int level) {
        clusterFeatureLevel = level;
    }

    /** Any thread. */
    public PeerActivity getActivity(String node) {
        return activities.computeIfAbsent(
                node, _ -> new PeerActivity(getControlLoop().getNanoTime()));
    }

    /** Returns the reason for refusing a peer that has announced {@code announcedLevel}, or null if it is supported. */
    @Nullable
    String findLevelMismatch(String node, int announcedLevel) {
        int level = FeatureLevel.negotiate(announcedLevel);
        int minLevel = FeatureLevel.getMinNodeLevel(settings.featureLevel);
        return level >= minLevel
                ? null
                : "node " + RemoteText.sanitize(node) + " has feature_level=" + level + ", and node "
                        + settings.nodeName
                        + " needs peers of at least " + minLevel + "; upgrade all nodes to release 0.3.0 first,"
                        + " or stop all nodes and start them with the new release";
    }

    void recordFeatureLevel(String node, int announcedLevel) {
        featureLevels.put(node, FeatureLevel.negotiate(announcedLevel));
    }

    Hello createHello(Loop loop, String expectedNode, Purpose purpose) {
        return Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setFeatureLevel(settings.featureLevel)
                .setClusterId(clusterId)
                .setExpectedNodeName(expectedNode)
                .setPeer(identities
                        .createPeerHello(expectedNode)
                        .setNodeName(settings.nodeName)
                        .setAdvertisedAddress(settings.advertisedAddress)
                        .setPurpose(purpose)
                        .setRunId(runId)
                        .setLoopIndex(loop.getIndex())
                        .setLoopCount(loops.size() - 1))
                .build();
    }

    /** Returns true unless both ids are known and differ. */
    static boolean isSameCluster(long clusterId, long otherClusterId) {
        return clusterId == 0 || otherClusterId == 0 || clusterId == otherClusterId;
    }

    static String formatClusterId(long clusterId) {
        return "%016x".formatted(clusterId);
    }
}
