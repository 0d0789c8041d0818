package io.viewstamp.management;

import java.util.List;
import java.util.Map;

/**
 * The management layer of one node. All methods run on one thread, and {@link #start} comes first. The manager
 * schedules its own timers through {@link ManagerHost#schedule}.
 */
public interface Manager extends ClusterDirectory, PlacementControl {
    /** The prefix of every key that the manager passes to {@link ManagerHost#storeRecord}. */
    String RECORD_PREFIX = "management/";

    /**
     * Restores the stored state, announces it to the host and joins the cluster.
     *
     * @param records the records of earlier runs; keys without {@link #RECORD_PREFIX} are ignored
     * @param replicas the replicas that were restarted from disk
     */
    void start(Map<String, byte[]> records, List<LocalReplica> replicas);

    /**
     * Handles bytes that the manager of {@code sender} passed to its host.
     *
     * @throws IllegalArgumentException if the message is malformed, of an unknown version or from another cluster
     */
    void onMessage(String sender, byte[] message);

    /** A handshake with {@code node} succeeded, in either direction. {@code clusterId} is 0 if the peer has none. */
    void onPeerConnected(String node, String address, long clusterId);

    /** A connection attempt to {@code node} was refused, which fails the node at once. */
    void onPeerRefused(String node);

    /** {@code node} has answered {@link ManagerHost#sendLinkProbe}. */
    void onLinkProbeResponse(String node, long sentNanos);

    /**
     * A local replica started or changed. If the group's descriptor is known, a later epoch and a new primary are
     * published from this report; the first descriptor of a group always comes from {@link #publishDescriptor}.
     */
    void onReplicaChanged(LocalReplica replica);

    /** {@code sender} runs a replica of a group that this node does not host; both exchange what they know of it. */
    void onUnknownGroup(long groupId, String sender);

    /** Hands over all local primaries and accepts no more, then runs {@code onDone}, after 3 s at most. */
    void handOver(Runnable onDone);
}
