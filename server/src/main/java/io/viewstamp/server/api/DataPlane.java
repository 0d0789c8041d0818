package io.viewstamp.server.api;

import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.PrimaryState;
import io.viewstamp.protocol.Route;
import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.ReplicaReport;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The node's connections, replicas and storage, as the {@link ControlPlane} uses them. Methods are called on the
 * control event loop, and callbacks run there later, never from within the call. After a storage failure the node
 * discards both planes and builds new ones from disk, so pending callbacks never run.
 */
public interface DataPlane extends ControlRuntime, ControlNetwork, LocalReports, LocalGroups {
    /** Sets the id that handshakes check; until then it is 0, which matches any. */
    void setClusterId(long clusterId);

    /** Sets or changes the address of {@code node}. Connections open on first use and close when long unused. */
    void setPeerAddress(String node, String address);

    /** While {@code removed} is true, no connection from this node makes an empty {@code node} join the cluster. */
    void setPeerRemoved(String node, boolean removed);

    /** While {@code alive} is true, handshakes refuse an empty node with the name {@code node} at another address. */
    void setPeerAlive(String node, boolean alive);

    /** Returns the id of the data directory. */
    long getDiskId();

    /** Makes handshakes refuse the disks that {@code disk} has superseded, and invite an empty node with its seeds. */
    void setPeerDisk(PeerDisk disk);

    /** Ends the process, and keeps its data directory. */
    void exitAsSuperseded(String successorAddress);

    /** Publishes the failure detector's verdict to all replicas. A node is reachable until stated otherwise. */
    void setReachable(String node, boolean reachable);

    /** Publishes the health model's verdicts to all replicas. */
    void setHealth(HealthVerdicts verdicts);

    /** Probes the replication connection to {@code node} that {@code connectionIndex} selects. */
    void sendLinkProbe(String node, int connectionIndex, long sentNanos);

    /** Tells all replicas which nodes have slow disks or starved loops. Those count as reachable in a group that needs one of them. */
    void setSlowNodes(Set<String> nodes);

    /** Returns how long the WAL sync in progress has taken, or 0 if none is in progress. */
    long getSyncStallNanos();

    /** Returns the number of completed WAL syncs, which may wrap around. */
    int getSyncCount();

    /** Returns the longest time for which any other event loop of this node has not run. */
    long getLoopStallNanos();

    /** Creates a sample from a loop's timer delay, and from the CPU time and the events since its start. */
    interface LoopSampleFactory<T> {
        T createSample(long delayNanos, long cpuNanos, long eventCount);
    }

    /** Returns one sample for each replica loop, without waiting for any. */
    <T> List<T> sampleLoops(LoopSampleFactory<T> factory);

    /** Returns the CPU time of all threads of this process, or 0 if only that of the loops is known. */
    long getProcessCpuNanos();

    int getProcessorCount();

    /** Returns the duration of the latest completed WAL sync. */
    long getLastSyncNanos();

    /** Returns true if a replica on {@code node} has sent anything since the previous call. */
    boolean pollReceived(String node);

    /** Returns true if a local replica has begun to wait for {@code node} since the previous call. */
    boolean pollAwaited(String node);

    /** Returns {@link NodeOptions#featureLevel}. */
    int getFeatureLevel();

    /** Sets the level above which no local primary raises its group. */
    void setClusterFeatureLevel(int level);

    /** Sets the route for redirects; a local replica's later epoch or view overrides it. */
    void setRoute(Route route);

    /** Refuses clients' requests to the local replica with UNAVAILABLE and {@code reason}; null ends that. */
    void setSuspension(long groupId, @Nullable String reason);

    /** Runs {@code action} once the loop of the group has handled all earlier calls. */
    void runAfterEarlierCalls(long groupId, Runnable action);

    /** Starts a learner, or converts a retiring or retired replica. Otherwise does nothing for a hosted group. */
    void startLearner(long groupId, Configuration configuration);

    /** Starts an empty replica in recovery mode, or passes {@code configuration} to the replica that exists. */
    void startRecoveringReplica(long groupId, Configuration configuration);

    /** Passes a committed configuration to the local replica, if there is one. */
    void announceConfiguration(long groupId, Configuration configuration);

    void requestReconfiguration(long groupId, long expectedEpoch, List<String> members);

    void transferPrimary(long groupId, String node);

    /** As {@link #transferPrimary(long, String)}, but does nothing unless the replica is in {@code expectedState}. */
    void transferPrimary(long groupId, String node, PrimaryState expectedState);

    void declareLost(long groupId, long epoch, String node, Runnable onDurable);

    /** A local replica and the counters of its namespace, which are empty while its state is {@code loading}.
     *
     * @param copyBytes the memory that a new replica needs for a copy of this one
     * @param requestCount the requests that the replica has received, from clients or through backups
     */
    record HostedReplica(
            long groupId,
            ReplicaReport report,
            boolean loading,
            ReplicaCapacity capacity,
            NamespaceInfo info,
            long copyBytes,
            long requestCount) {}
}
