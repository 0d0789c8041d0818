package io.viewstamp.client.core.connection;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The connections of one client by address, which must all lead to one cluster. */
public final class ConnectionPool {
    /** Above this count, entries of unused addresses are discarded. */
    private static final int MAX_REMEMBERED_ADDRESSES = 1024;

    /** Covers most responses to gets and puts. */
    private static final int FRAME_BUFFER_BYTES = 1024;

    /** The users of the connections. */
    public interface Listener {
        /** {@code connection} became ready or failed. */
        void onConnectionChanged(NodeConnection connection);

        void onSuspicionChanged();

        void onAddressChanged(RouteMember member);

        void onRouteChanged(Route route, NodeConnection sender);

        boolean usesConnection(NodeConnection connection);

        /** Returns true if a namespace has a member at {@code connection}, and is connected to no other that works. */
        boolean needsConnection(NodeConnection connection);
    }

    private final ClientRuntime runtime;
    private final Transport transport;
    private final Listener listener;
    private final Map<String, NodeConnection> connections = new LinkedHashMap<>();

    /** Second connections that carry only renewals, opened while the first one has a backlog. */
    private final Map<String, NodeConnection> renewalConnections = new LinkedHashMap<>(0);

    private final byte[] frameBuffer = new byte[FRAME_BUFFER_BYTES];
    private final HandshakeBackoff handshakeBackoff;
    private long clusterId;

    public ConnectionPool(ClientRuntime runtime, Transport transport, Listener listener) {
        this.runtime = runtime;
        this.transport = transport;
        this.listener = listener;
        this.handshakeBackoff = new HandshakeBackoff(runtime);
        this.clusterId = runtime.getSettings().clusterId();
    }

    public NodeConnection getConnection(String address) {
        if (connections.size() >= MAX_REMEMBERED_ADDRESSES && !connections.containsKey(address)) {
            connections
                    .values()
                    .removeIf(connection -> connection.isInactive() && !listener.usesConnection(connection));
        }
        return connections.computeIfAbsent(address, key -> new NodeConnection(runtime, this, key));
    }

    public NodeConnection getRenewalConnection(String address) {
        if (renewalConnections.size() >= MAX_REMEMBERED_ADDRESSES) {
            renewalConnections.values().removeIf(NodeConnection::isInactive);
        }
        return renewalConnections.computeIfAbsent(address, key -> new NodeConnection(runtime, this, key));
    }

    public @Nullable NodeConnection findConnection(String address) {
        return connections.get(address);
    }

    public void onTimer(long nowNanos) {
        List.copyOf(connections.values()).forEach(connection -> connection.onTimer(nowNanos));
        List.copyOf(renewalConnections.values()).forEach(connection -> connection.onTimer(nowNanos));
    }

    public void disconnectAll() {
        connections.values().forEach(NodeConnection::disconnect);
        renewalConnections.values().forEach(NodeConnection::disconnect);
    }

    void restartProbes(long nowNanos) {
        connections.values().forEach(connection -> connection.restartProbe(nowNanos));
    }

    Listener getListener() {
        return listener;
    }

    HandshakeBackoff getHandshakeBackoff() {
        return handshakeBackoff;
    }

    long getClusterId() {
        return clusterId;
    }

    /** Protobuf would copy a direct buffer into a new array first. The response keeps no reference to either. */
    Response parseResponse(ByteBuffer frame) throws InvalidProtocolBufferException {
        int frameBytes = frame.remaining();
        if (frameBytes > frameBuffer.length) {
            return Response.parseFrom(frame);
        }
        frame.get(frameBuffer, 0, frameBytes);
        return Response.parser().parseFrom(frameBuffer, 0, frameBytes);
    }

    /** Pins the first non-zero id. Returns false if {@code nodeClusterId} belongs to another cluster. */
    boolean acceptClusterId(long nodeClusterId) {
        if (clusterId == 0) {
            clusterId = nodeClusterId;
        }
        return nodeClusterId == 0 || nodeClusterId == clusterId;
    }

    Transport.Connection openConnection(String address, Transport.Listener listener) {
        return transport.connect(runtime.getSettings().addressTranslator().apply(address), listener);
    }
}
