package io.viewstamp.management;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of the {@link Manager} that lists the cluster's nodes and groups, and adds groups. */
public interface ClusterDirectory {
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

    /** Returns null until the node has published its disk, which release 0.3.0 does not. */
    @Nullable
    NodeDisk findDisk(String node);

    /** Returns true if this process has seen {@code node} dead for at least {@code duration}. */
    boolean isDeadFor(String node, Duration duration);

    /** Returns false if the failure detector or the gossip layer currently considers {@code node} failed. */
    boolean isReachable(String node);

    /** Also returns true for a node that counts as failed only because of a slow disk or a starved event loop. */
    boolean isResponding(String node);

    /** Returns true if the process of {@code node} appears to run, even with a stalled disk or event loop. */
    boolean isRunning(String node);

    ClusterHealth getHealth();

    /** Returns true if this node's heartbeats report a stalled disk, or a stalled or starved event loop. */
    boolean isOwnNodeStalled();

    /**
     * Chooses the members of a new group, its primary first. The choice counts as load on this node until a descriptor
     * of {@code namespace} appears or some seconds pass, so balance is best if one node places all concurrent creations.
     *
     * @return fewer than {@code replicaCount} nodes if too few are alive and accept a replica of {@code replicaBytes}
     */
    List<String> chooseMembers(String namespace, int replicaCount, long replicaBytes, PlacementConstraints constraints);

    /** Chooses the members of an empty group. */
    default List<String> chooseMembers(String namespace, int replicaCount) {
        return chooseMembers(namespace, replicaCount, 0, PlacementConstraints.NONE);
    }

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

    /** Returns the undeleted groups that had the name of {@code group} before it. Only a lost catalog leaves any. */
    List<GroupDescriptor> getEarlierGroups(GroupDescriptor group);

    /** Returns true if a group of {@code namespace} with an id below {@code groupIdLimit} is deleted. Scans all deleted groups. */
    boolean hasDeletedGroup(String namespace, long groupIdLimit);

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

    /** Returns the target of {@link PlacementControl#setTargetMembers} that is in progress, or an empty list. */
    List<String> getTargetMembers(long groupId);

    /** Announces that the new group {@code successorId} may replace {@code replacedId} at any time; 0 withdraws that. */
    void setReplacedGroup(long successorId, long replacedId);

    /** Deletes every group of {@code namespace} with an id below {@code sealedGroupId}, also one that becomes known later. */
    void deleteEarlierGroups(String namespace, long sealedGroupId);

    /** Returns the undeleted groups that {@link #setReplacedGroup} has announced for {@code groupId}. */
    List<Long> getSuccessorIds(long groupId);

    /** Returns a summary of the gossip state, for {@link #encodeGossipDifferences} on another node. */
    ByteString summarizeGossip();

    /** Returns the entries that the node with {@code summary} may lack, for its {@link #mergeGossip}. */
    ByteString encodeGossipDifferences(ByteString summary);

    void mergeGossip(ByteString entries);

    /** Runs {@code action} once every record that the manager has stored so far is durable, possibly at once. */
    void runWhenDurable(Runnable action);
}
