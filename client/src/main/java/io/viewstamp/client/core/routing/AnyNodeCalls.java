package io.viewstamp.client.core.routing;

import io.viewstamp.client.core.connection.ConnectionPool;
import io.viewstamp.client.core.connection.NodeConnection;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.protocol.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The running calls that any node can answer, and the nodes that they may ask. */
public final class AnyNodeCalls {
    private static final int MAX_REFRESH_ADDRESS_COUNT = 3;

    final ClientRuntime runtime;
    final ConnectionPool connections;
    private final Consumer<Set<String>> memberAddressCollector;
    private final Set<AnyNodeCall> calls = new LinkedHashSet<>();

    public AnyNodeCalls(
            ClientRuntime runtime, ConnectionPool connections, Consumer<Set<String>> memberAddressCollector) {
        this.runtime = runtime;
        this.connections = connections;
        this.memberAddressCollector = memberAddressCollector;
    }

    public void onTimer(long nowNanos) {
        List.copyOf(calls).forEach(call -> call.onTimer(nowNanos));
    }

    public void onConnectionChanged(NodeConnection connection) {
        List.copyOf(calls).forEach(call -> call.onConnectionChanged(connection));
    }

    public void failCalls(Failure failure) {
        List.copyOf(calls).forEach(call -> call.fail(failure));
    }

    void addCall(AnyNodeCall call) {
        calls.add(call);
    }

    void removeCall(AnyNodeCall call) {
        calls.remove(call);
    }

    /**
     * Returns the few nodes to ask for a newer route. All clients do that during an outage, so with {@code preferConnected} it costs no
     * handshake while a connection works, and waits for one that is being opened. It omits the nodes that owe the response to a ping.
     */
    List<String> listRefreshAddresses(boolean preferConnected) {
        List<String> candidates = listCandidateAddresses(false);
        candidates.removeIf(address -> {
            NodeConnection connection = connections.findConnection(address);
            return connection != null && connection.isReady() && connection.isSuspected();
        });
        List<String> connected = candidates.stream()
                .filter(address -> {
                    NodeConnection connection = connections.findConnection(address);
                    return preferConnected
                            && connection != null
                            && (connection.isReady() || connection.isAwaitingHandshake());
                })
                .toList();
        return (connected.isEmpty() ? candidates : connected)
                .stream().limit(MAX_REFRESH_ADDRESS_COUNT).toList();
    }

    /** Returns the endpoints and all known members in random order, with suspected nodes last. */
    List<String> listCandidateAddresses(boolean connectedFirst) {
        Set<String> addresses = new LinkedHashSet<>(runtime.getSettings().endpoints());
        memberAddressCollector.accept(addresses);
        List<String> candidates = new ArrayList<>(addresses);
        Collections.rotate(candidates, runtime.getRandom().nextInt(candidates.size()));
        candidates.sort(Comparator.comparingInt(address -> {
            NodeConnection connection = connections.findConnection(address);
            if (connection != null && connection.isSuspected()) {
                return 2;
            }
            return connectedFirst && connection != null && connection.isReady() ? 0 : 1;
        }));
        return candidates;
    }
}
