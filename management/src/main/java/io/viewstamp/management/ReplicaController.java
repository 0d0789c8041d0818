package io.viewstamp.management;

import java.util.List;
import java.util.function.Consumer;

/**
 * The replicas of one node, whatever their protocol. The manager repeats its calls, so each must be idempotent. Results
 * arrive later, through {@link Manager#onReplicaChanged}.
 */
public interface ReplicaController {
    /**
     * Starts a replica. With {@link StartMode#RECOVERY}, a replica that exists receives {@code descriptor} instead. With
     * {@link StartMode#RECONFIGURATION}, {@code descriptor} is the epoch that is about to end, and excludes this node.
     */
    void startReplica(GroupDescriptor descriptor, StartMode mode);

    /** Returns the highest feature level of a group that this node can join, at least 1. */
    int getFeatureLevel();

    /** Sets the lowest level among the cluster's nodes. A group that rose above it could not use them for a repair. */
    void setClusterFeatureLevel(int level);

    /** Returns the size of the largest replica that this node has room for. */
    long getFreeBytes();

    /** Returns the memory that the node holds, in the unit of {@link #getFreeBytes}. */
    default long getUsedBytes() {
        return 0;
    }

    /** Reserves room for a new replica for a few seconds, or renews that. Returns false if it does not fit. */
    boolean tryReserveReplica(long groupId, long replicaBytes);

    /** Passes a later epoch, which excludes this node, to the local replica. The protocol decides when it retires. */
    void announceDescriptor(GroupDescriptor descriptor);

    /** Stops the replica of a deleted group and deletes its data. */
    void stopReplica(long groupId);

    /**
     * Asks the local primary to end {@code expectedEpoch} once the new members have caught up.
     *
     * @param members this node first; differs from the current members by one swap, or resizes between 3 and 5
     */
    void requestReconfiguration(long groupId, long expectedEpoch, List<String> members);

    /** Asks the local primary to hand its role to the member {@code node}. */
    void transferPrimary(long groupId, String node);

    /** The ids of the replicas that no longer exist, and then current reports. */
    record Changes(List<Long> removedGroupIds, List<LocalReplica> replicas) {}

    /**
     * Later passes the replicas that may have changed since an earlier call to {@code onChanges}, in parts, and then runs
     * {@code onDone}. Some may follow in a later call. The reports of one group arrive in the order of their creation,
     * whether here or through {@link Manager#onReplicaChanged}.
     */
    void collectChanges(Consumer<Changes> onChanges, Runnable onDone);
}
