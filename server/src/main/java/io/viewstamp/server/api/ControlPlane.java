package io.viewstamp.server.api;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Membership, placement and administration of one node. Every method runs on the control event loop. */
public interface ControlPlane {
    /** Set in the group id of a catalog, and in no namespace's. */
    long CATALOG_GROUP_FLAG = 1L << 62;

    /** Returns true for a group that accepts requests from nodes only. */
    static boolean isCatalogGroup(long groupId) {
        return (groupId & CATALOG_GROUP_FLAG) != 0;
    }

    /**
     * The first call; the node accepts connections afterwards.
     *
     * @param records what {@link DataPlane#storeRecord} stored in earlier runs
     * @param replicas the replicas that were restarted from disk
     */
    void start(Map<String, byte[]> records, List<HostedReplica> replicas);

    /** Handles bytes from {@link DataPlane#sendControlMessage}; an exception closes that connection. */
    void onControlMessage(String node, byte[] message);

    /** A handshake on a control connection succeeded, in either direction. {@code clusterId} may be 0. */
    void onPeerConnected(String node, String address, long clusterId);

    /** A connection attempt to {@code node} was refused. A lost control connection is retried at once. */
    void onPeerRefused(String node);

    /** The result of {@link DataPlane#sendLinkProbe}. */
    void onLinkProbeResponse(String node, long sentNanos);

    /** A local replica started, or its epoch, view, status or serving flag changed. */
    void onReplicaChanged(HostedReplica replica);

    /** {@code sender} sent a replication message for a group that this node does not host; rate-limited. */
    void onUnknownGroup(long groupId, String sender);

    /** Handles a client's resolve or admin request; {@code responder} is called once and sets the response's id. */
    void onRequest(Request request, Consumer<Response.Builder> responder);

    /** Asks the other members of this node's groups for their state. Completes within about a second. */
    CompletableFuture<NodeHealth> checkHealth();

    /** Asks all reachable nodes for the state of all groups. Completes within about a second. */
    CompletableFuture<ClusterStatus> getClusterStatus();

    /** Hands this node's primaries to other members, then runs {@code onDone}, within a few seconds at most. */
    void handOver(Runnable onDone);

    /** Returns the addresses, by name, of the reachable nodes that should witness this node's clean shutdown. */
    SortedMap<String, String> chooseWitnesses();
}
