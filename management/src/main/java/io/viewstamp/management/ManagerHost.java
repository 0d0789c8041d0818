package io.viewstamp.management;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The clock, network and storage of a {@link Manager}, and the receiver of its notifications. Callbacks run later on
 * the manager's thread. A notification may query the manager, but must schedule any call that changes it.
 */
public interface ManagerHost {
    long getNanoTime();

    long getWallClockMicros();

    RandomGenerator getRandom();

    void schedule(long delayNanos, Runnable action);

    /** Sets or changes the address of {@code node}; precedes the first message to it. */
    void setPeerAddress(String node, String address);

    /** Delivers {@code message} to {@link Manager#onMessage} on {@code node}, or drops it. */
    void sendMessage(String node, byte[] message);

    /** Like {@link #sendMessage}, for a seed whose name is unknown. */
    void sendMessageToAddress(String address, byte[] message);

    /** Durably stores or replaces a record for the next {@link Manager#start}. */
    void storeRecord(String key, byte[] value, Runnable onDurable);

    /** Returns how long the disk sync in progress has taken, or 0. */
    long getSyncStallNanos();

    /** Returns the duration of the latest completed disk sync. */
    long getLastSyncNanos();

    /** Returns the number of completed disk syncs, which may wrap around. */
    default int getSyncCount() {
        return 0;
    }

    /** Returns the longest time for which another event loop of this node has not run. */
    long getLoopStallNanos();

    /** Returns one sample for each event loop that serves replicas, always in the same order. There is at least one. */
    List<LoopSample> sampleLoops();

    /** Returns the CPU time of all threads of this process, or 0 if only that of the loops is known. */
    long getProcessCpuNanos();

    int getProcessorCount();

    /**
     * Sends a probe over a connection that the replicas use, for {@link Manager#onLinkProbeResponse}. It may be lost.
     *
     * @param connectionIndex selects among several connections, modulo their number
     */
    void sendLinkProbe(String node, int connectionIndex, long sentNanos);

    /** Returns true while this node transfers its primaries because no checkpoint frees its logs. */
    default boolean cannotFreeLog() {
        return false;
    }

    /** Returns the traffic of the replicas with {@code node} since the previous call. */
    Traffic pollTraffic(String node);

    /** Returns what each heartbeat carries to {@link #onCapacityReport}. */
    default ByteString getCapacityReport() {
        return ByteString.EMPTY;
    }

    /** Returns a number that changes when the report should not wait for the periodic heartbeats. */
    default long getCapacityReportVersion() {
        return 0;
    }

    /** {@code report} is empty if {@code node} has none. */
    default void onCapacityReport(String node, ByteString report) {}

    /** The cluster id was restored, initialized or adopted from a peer; called at most once. */
    void onClusterIdChanged(long clusterId);

    /** The failure detector's verdict changed. A node is reachable until stated otherwise. */
    void onReachabilityChanged(String node, boolean reachable);

    /** The verdicts, which may concern this node too, have changed. */
    void onHealthChanged(ClusterHealth health);

    /** {@code nodes}, which may include this one, run, but their disks or event loops are so slow that they are at times unreachable. */
    void onSlowNodesChanged(Set<String> nodes);

    /** A group's descriptor or primary hint was restored or changed; see {@link Manager#findPrimaryHint}. */
    void onGroupChanged(GroupDescriptor descriptor);

    /** A node appeared, or its address, zone, process id, state or intent changed. */
    void onMemberChanged(Member member);

    /** The record of the disk that holds a node's name, which may be this node's, was restored or changed. */
    void onDiskChanged(NodeDisk disk);

    /** Another disk has taken this node's name at {@code successorAddress}, so this process must end. */
    void onOwnDiskSuperseded(String successorAddress);
}
