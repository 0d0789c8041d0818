package io.viewstamp.client.core.call;

import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import io.viewstamp.client.core.connection.ConnectionPool;
import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.routing.AnyNodeCalls;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.ClientSettings;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.timing.SharedUseDetector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The namespaces of one client. Passes the events of its timer and its connections to them. */
public final class ClientCore {

    /** From this count on, a new channel drops those that have been unused for a sweep interval. */
    private static final int MAX_UNSWEPT_CHANNELS = 1024;

    private static final long SWEEP_INTERVAL_NANOS = 60 * SECOND_NANOS;

    private final ClientRuntime runtime;
    private final ConnectionPool connections;
    private final AnyNodeCalls anyNodeCalls;
    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private final List<NamespaceChannel> channels = new ArrayList<>();
    private @Nullable SharedUseDetector namespaceActivity;
    private long nextSweepNanos;

    public ClientCore(ClientSettings settings, ClientLoop loop, Transport transport, RandomGenerator random) {
        runtime = new ClientRuntime(settings, loop, random, this::runTimers);
        connections = new ConnectionPool(runtime, transport, new PoolListener());
        anyNodeCalls = new AnyNodeCalls(
                runtime,
                connections,
                addresses -> channels.forEach(channel -> channel.collectMemberAddresses(addresses)));
    }

    public ClientRuntime getRuntime() {
        return runtime;
    }

    ConnectionPool getConnections() {
        return connections;
    }

    public AnyNodeCalls getAnyNodeCalls() {
        return anyNodeCalls;
    }

    /** Fails all calls and closes all connections. With {@code unregister}, first frees idle client-table entries. */
    public void close(boolean unregister) {
        runtime.close(() -> {
            List.copyOf(channels).forEach(channel -> channel.close(unregister));
            anyNodeCalls.failCalls(Failures.CLIENT_CLOSED);
            connections.disconnectAll();
        });
    }

    void recordNamespaceUse(long groupId, long nowNanos) {
        if (runtime.getSettings().isolateNamespaces() && groupId != 0) {
            namespaceActivity = namespaceActivity == null ? new SharedUseDetector(nowNanos) : namespaceActivity;
            namespaceActivity.recordUse(groupId, nowNanos);
        }
    }

    /** Returns true if each namespace must keep the weight of its calls in flight small. */
    boolean isIsolatingNamespaces(long nowNanos) {
        return namespaceActivity != null && namespaceActivity.isShared(nowNanos);
    }

    /** Counts one application call, unless the limit is reached. Callable from any thread. */
    boolean tryAdmitCall() {
        if (pendingCallCount.incrementAndGet() <= runtime.getSettings().maxPendingCalls()) {
            return true;
        }
        releaseCall();
        return false;
    }

    void releaseCall() {
        pendingCallCount.decrementAndGet();
    }

    void addChannel(NamespaceChannel channel) {
        if (channels.size() >= MAX_UNSWEPT_CHANNELS && runtime.getNowNanos() >= nextSweepNanos) {
            nextSweepNanos = runtime.getNowNanos() + SWEEP_INTERVAL_NANOS;
            channels.removeIf(NamespaceChannel::detachIfUnused);
        }
        channels.add(channel);
    }

    private void runTimers() {
        long nowNanos = runtime.getNowNanos();
        connections.onTimer(nowNanos);
        anyNodeCalls.onTimer(nowNanos);
        List.copyOf(channels).forEach(channel -> channel.onTimer(nowNanos));
    }

    private final class PoolListener implements ConnectionPool.Listener {
        @Override
        public void onConnectionChanged(NodeConnection connection) {
            List.copyOf(channels).forEach(channel -> channel.onConnectionChanged(connection));
            anyNodeCalls.onConnectionChanged(connection);
        }

        @Override
        public void onSuspicionChanged() {
            List.copyOf(channels).forEach(NamespaceChannel::onMembersChanged);
        }

        @Override
        public void onAddressChanged(RouteMember member) {
            List.copyOf(channels).forEach(channel -> channel.onAddressChanged(member));
        }

        @Override
        public void onRouteChanged(Route route, NodeConnection sender) {
            for (NamespaceChannel channel : List.copyOf(channels)) {
                if (channel.getGroupId() == route.getGroupId()) {
                    channel.onRouteChanged(route, sender);
                }
            }
        }

        @Override
        public boolean usesConnection(NodeConnection connection) {
            return channels.stream().anyMatch(channel -> channel.usesConnection(connection));
        }

        @Override
        public boolean needsConnection(NodeConnection connection) {
            return channels.stream().anyMatch(channel -> channel.needsConnection(connection));
        }
    }
}
