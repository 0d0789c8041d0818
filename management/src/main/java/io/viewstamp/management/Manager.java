package io.viewstamp.management;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The management layer of one node. All methods run on one thread, and {@link #start} comes first. The manager
 * schedules its own timers through {@link ManagerHost#schedule}.
 */
public interface Manager {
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

    /**
     * A local replica started or changed. If the group's descriptor is known, a later epoch and a new primary are
     * published from this report; the first descriptor of a group always comes from {@link #publishDescriptor}.
     */
    void onReplicaChanged(LocalReplica replica);

    /** {@code sender} runs a replica of a group that this node does not host; both exchange what they know of it. */
    void onUnknownGroup(long groupId, String sender);

    /** Returns the cluster id, or 0 before the node has one. */
    long getClusterId();

    /** Accepts and spreads the first cluster id. Returns false if the node already has a different one. */
    boolean initializeClusterId(long clusterId);

    /** Returns the random, non-zero id of this run of the manager, which {@link Member#processId} spreads. */
    long getProcessId();

    /** Returns every known node, this one included, ordered by name. */
    List<Member> getMembers();

    @Nullable
    Member findMember(String node);

    /** Returns false if the failure detector or the gossip layer currently considers {@code node} failed. */
    boolean isReachable(String node);

    /**
     * Chooses the members of a new group, its primary first. The choice counts as load on this node until a descriptor
     * of {@code namespace} appears or some seconds pass, so balance is best if one node places all concurrent creations.
     *
     * @return fewer than {@code replicaCount} nodes if too few are alive and accept replicas
     */
    List<String> chooseMembers(String namespace, int replicaCount);

    /**
     * Chooses a list for {@link #setTargetMembers} that keeps as many current members as possible.
     *
     * @return a list of another size than {@code replicaCount} if the group is unknown or too few nodes accept replicas
     */
    List<String> chooseResizedMembers(long groupId, int replicaCount, int featureLevel);

    /**
     * Publishes a committed configuration or a deletion; ignored unless it supersedes the known descriptor. Every named
     * member without a replica then starts one in {@link StartMode#RECOVERY}, so epoch 0 must be published only after
     * all initial members have started.
     */
    void publishDescriptor(GroupDescriptor descriptor);

    /** Returns the latest known descriptor, which may be a deleted one. */
    @Nullable
    GroupDescriptor findDescriptor(long groupId);

    /** Returns the descriptor with the highest group id among those of {@code namespace} that are not deleted. */
    @Nullable
    GroupDescriptor findDescriptor(String namespace);

    /** Returns the descriptors that are not deleted, the catalog's included, ordered by group id. */
    List<GroupDescriptor> getDescriptors();

    /** Returns the best guess of the primary in the descriptor's epoch, or null if the group is unknown or deleted. */
    @Nullable
    PrimaryHint findPrimaryHint(long groupId);

    /** Returns the group's size as last gossiped, which is coarse; 0 if unknown. */
    long getStoredBytes(long groupId);

    /** Returns the requests per second that the group's primary last announced, or 0. */
    long getRequestRate(long groupId);

    boolean isBalancerPaused();

    /** Stops or resumes balancing on all nodes. Repair, draining and explicit targets continue. */
    void setBalancerPaused(boolean paused);

    /** Sets what the operator intends for {@code node}. A removed node that rejoins with an empty disk is active. */
    void setNodeIntent(String node, NodeIntent intent);

    /**
     * Moves the group to {@code members}, one step per epoch. The target is cleared when it is reached, or when one of
     * its nodes has to be replaced; an empty list cancels it.
     *
     * @throws IllegalArgumentException unless {@code members} is empty or has 3 or 5 distinct nodes
     */
    void setTargetMembers(long groupId, List<String> members);

    /** Returns the target that is in progress, or an empty list. */
    List<String> getTargetMembers(long groupId);

    /** Runs {@code action} once every record that the manager has stored so far is durable, possibly at once. */
    void runWhenDurable(Runnable action);

    /** Hands over all local primaries and accepts no more, then runs {@code onDone}, after 3 s at most. */
    void handOver(Runnable onDone);
}
