package io.viewstamp.server.transport;

import io.viewstamp.replication.Envelope;
import io.viewstamp.security.Principal;
import java.io.IOException;

/** Receives what arrives on a node's connections. */
public interface TransportListener {
    /** Control loop. An exception closes the connection. */
    void onControlMessage(String node, byte[] message);

    /** Control loop: a control connection was established, in either direction. */
    void onControlConnected(String node, String address, long clusterId);

    /** Control loop: no process of {@code node} listens at its address. */
    void onControlRefused(String node);

    /** Control loop. */
    default void onLinkProbeResponse(String node, long sentNanos) {}

    /** Any loop: a peer knows that another data directory holds this node's name, at {@code successorAddress}. */
    void onOwnDiskSuperseded(String successorAddress);

    /** Runs on {@code loop}, which need not be the group's. An exception closes the connection. */
    void onReplicationMessage(Loop loop, String node, long groupId, Envelope envelope) throws IOException;

    /** As {@link #onReplicationMessage}. */
    void onServingMessage(Loop loop, String node, long groupId, ServingMessage message) throws IOException;

    /** Runs on {@code loop}: messages between its replicas and {@code node} may have been lost, and can flow again. */
    void onReplicationConnected(Loop loop, String node);

    /** Runs on the channel's loop, and returns the protocol of a client that has completed its handshake. */
    ChannelListener onClientConnected(
            FramedChannel channel, Principal principal, long reportedClusterId, int featureLevel, boolean isGateway);
}
