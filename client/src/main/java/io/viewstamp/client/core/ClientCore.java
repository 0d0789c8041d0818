package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.SECOND_NANOS;

import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** What all namespaces of one client share: the connections, the pinned cluster id and the single timer. */
public final class ClientCore {

    /** Above this count, entries of unused addresses are discarded. */
    private static final int MAX_REMEMBERED_ADDRESSES = 1024;

    /** From this count on, a new channel drops those that have been unused for a sweep interval. */
    private static final int MAX_UNSWEPT_CHANNELS = 1024;

    private static final long SWEEP_INTERVAL_NANOS = 60 * SECOND_NANOS;

    private final ClientSettings settings;
    private final ClientLoop loop;
    private final Transport transport;
    private final RandomGenerator random;
    private final long originNanos;
    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private final Map<String, NodeConnection> connections = new LinkedHashMap<>();
    private final List<NamespaceChannel> channels = new ArrayList<>();
    private final Set<AnyNodeCall> anyNodeCalls = new LinkedHashSet<>();
    private final Alarm alarm;
    private final ClientMonitor monitor = new ClientMonitor();
    private long clusterId;
    private long nextSweepNanos;

    private boolean closed;

    public ClientCore(ClientSettings settings, ClientLoop loop, Transport transport, RandomGenerator random) {
        this.settings = settings;
        this.loop = loop;
        this.transport = transport;
        this.random = random;
        this.originNanos = loop.nanoTime();
        this.clusterId = settings.clusterId();
        this.alarm = new Alarm(this, this::runTimers);
    }

    public ClientSettings getSettings() {
        return settings;
    }

    public ClientMonitor getMonitor() {
        return monitor;
    }

    public ClientLoop getLoop() {
        return loop;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    /** Callable from any thread. */
    public long getNowNanos() {
        return loop.nanoTime() - originNanos;
    }

    /** Converts a time of the core to the scale of {@link ClientLoop#nanoTime}. Callable from any thread. */
    public long toLoopNanos(long timeNanos) {
        return timeNanos + originNanos;
    }

    public boolean isClosed() {
        return closed;
    }

    /** Fails all calls and closes all connections. With {@code unregister}, first frees idle client-table entries. */
    public void close(boolean unregister) {
        if (closed) {
            return;
        }
        closed = true;
        List.copyOf(channels).forEach(channel -> channel.close(unregister));
        List.copyOf(anyNodeCalls).forEach(call -> call.fail(Failures.CLIENT_CLOSED));
        connections.values().forEach(NodeConnection::disconnect);
        alarm.cancel();
    }

    /** Returns a random delay between half of and the full {@code initialNanos * 2^retryCount}, capped first. */
    public long computeBackoffNanos(long initialNanos, int retryCount, long maxNanos) {
        long limitNanos = Math.min(initialNanos << Math.min(retryCount, 20), maxNanos);
        return limitNanos - random.nextLong(limitNanos / 2 + 1);
    }

    /** Counts one application call, unless the limit is reached. Callable from any thread. */
    boolean tryAdmitCall() {
        if (pendingCallCount.incrementAndGet() <= settings.maxPendingCalls()) {
            return true;
        }
        releaseCall();
        return false;
    }

    void releaseCall() {
        pendingCallCount.decrementAndGet();
    }

    void wakeAt(long timeNanos) {
        alarm.wakeAt(timeNanos);
    }

    long getClusterId() {
        return clusterId;
    }

    /** Pins the first non-zero id. Returns false if {@code nodeClusterId} belongs to another cluster. */
    boolean acceptClusterId(long nodeClusterId) {
        if (clusterId == 0) {
            clusterId = nodeClusterId;
        }
        return nodeClusterId == 0 || nodeClusterId == clusterId;
    }

    Transport.Connection openConnection(String address, Transport.Listener listener) {
        return transport.connect(settings.addressTranslator().apply(address), listener);
    }

    NodeConnection getConnection(String address) {
        if (connections.size() >= MAX_REMEMBERED_ADDRESSES && !connections.containsKey(address)) {
            connections
                    .values()
                    .removeIf(connection -> connection.isInactive()
                            && channels.stream().noneMatch(channel -> channel.usesConnection(connection)));
        }
        return connections.computeIfAbsent(address, key -> new NodeConnection(this, key));
    }

    /** Returns the endpoints and all known members in random order, with suspected nodes last. */
    List<String> listCandidateAddresses(boolean connectedFirst) {
        Set<String> addresses = new LinkedHashSet<>(settings.endpoints());
        channels.forEach(channel -> channel.collectMemberAddresses(addresses));
        List<String> candidates = new ArrayList<>(addresses);
        Collections.rotate(candidates, random.nextInt(candidates.size()));
        candidates.sort(Comparator.comparingInt(address -> {
            NodeConnection connection = connections.get(address);
            if (connection != null && connection.isSuspected()) {
                return 2;
            }
            return connectedFirst && connection != null && connection.isReady() ? 0 : 1;
        }));
        return candidates;
    }

    void addChannel(NamespaceChannel channel) {
        if (channels.size() >= MAX_UNSWEPT_CHANNELS && getNowNanos() >= nextSweepNanos) {
            nextSweepNanos = getNowNanos() + SWEEP_INTERVAL_NANOS;
            channels.removeIf(NamespaceChannel::detachIfUnused);
        }
        channels.add(channel);
    }

    void addAnyNodeCall(AnyNodeCall call) {
        anyNodeCalls.add(call);
    }

    void removeAnyNodeCall(AnyNodeCall call) {
        anyNodeCalls.remove(call);
    }

    void onAddressChanged(RouteMember member) {
        List.copyOf(channels).forEach(channel -> channel.onAddressChanged(member));
    }

    void onRouteChanged(Route route, NodeConnection sender) {
        for (NamespaceChannel channel : List.copyOf(channels)) {
            if (channel.getGroupId() == route.getGroupId()) {
                channel.onRouteChanged(route, sender);
            }
        }
    }

    void onSuspicionChanged() {
        List.copyOf(channels).forEach(NamespaceChannel::onMembersChanged);
    }

    /** Announces that {@code connection} became ready or failed. */
    void onConnectionChanged(NodeConnection connection) {
        List.copyOf(channels).forEach(channel -> channel.onConnectionChanged(connection));
        List.copyOf(anyNodeCalls).forEach(call -> call.onConnectionChanged(connection));
    }

    private void runTimers() {
        long nowNanos = getNowNanos();
        List.copyOf(connections.values()).forEach(connection -> connection.onTimer(nowNanos));
        List.copyOf(anyNodeCalls).forEach(call -> call.onTimer(nowNanos));
        List.copyOf(channels).forEach(channel -> channel.onTimer(nowNanos));
    }
}
