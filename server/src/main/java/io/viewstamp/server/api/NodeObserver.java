package io.viewstamp.server.api;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.replication.Replica;
import io.viewstamp.replication.ReplicaReport;
import org.jspecify.annotations.Nullable;

/** A hook for metrics and invariant checks. Methods run on the node's event loops and must not block. */
public interface NodeObserver {
    NodeObserver NONE = new NodeObserver() {};

    /** A replica is about to execute a committed command; repeated for the log that a restart replays. */
    default void onCommandExecuted(long groupId, long opNumber, byte[] command) {}

    /** A client's request arrived. All calls with one {@code loopIndex} come from one thread. */
    default void onRequestReceived(int loopIndex, Request.BodyCase kind, int sizeBytes) {}

    /** A response enters a client's connection, on the same thread as that connection's requests. */
    default void onResponseSent(int loopIndex, @Nullable FailureCode failureCode, int sizeBytes) {}

    /** Returns null if requests need not be timed. */
    default @Nullable RequestRecorder getRequestRecorder() {
        return null;
    }

    /** Runs on the WAL's thread. */
    default void onWalSynced(long durationNanos) {}

    default void onProtocolEvent(long groupId, ProtocolEvent event) {}

    /** A group that is awake has run its timers. */
    default void onGroupTicked(long groupId) {}

    /** Returns true if each sleeping group should get the current tick too, and fail if that has an effect. For tests. */
    default boolean shouldVerifySleepingGroups() {
        return false;
    }

    /** A replica started, or its epoch, view, status or serving flag changed. */
    default void onReplicaChanged(long groupId, ReplicaReport report) {}

    /**
     * A replica has started, flushed, or created a message with entries. The observer may call its getters, during this
     * call only.
     */
    default void onReplicaOutput(long groupId, Replica replica) {}

    /** As {@link #onReplicaOutput}, for StartView. The status of {@code primary} may still be RECOVERING. */
    default void onStartViewCreated(long groupId, Replica primary) {}

    /** A replica or its service threw, which is a bug. The node rebuilds that replica from its durable state. */
    default void onReplicaFailed(long groupId, Throwable cause) {}

    /** The node closed its connections and reopens itself once the disk is writable. */
    default void onStorageFailed(Throwable cause) {}

    /** The node's own code threw outside a replica, which is a bug. The node reopens itself from disk. */
    default void onInternalError(Throwable cause) {}

    /** The node has loaded its state and accepts connections; repeated after each storage failure. */
    default void onOpened() {}

    /** This node has accepted a connection from the run {@code runId} of {@code peer}. */
    default void onPeerRunConnected(String peer, long runId) {}

    /** This node has become a witness of the shutdown that ends the run {@code runId} of {@code peer}. */
    default void onDepositAccepted(String peer, long runId) {}

    /** This node, as a witness, has confirmed the shutdown that ended the run {@code runId} of {@code peer}. */
    default void onClaimAccepted(String peer, long runId) {}

    /** The witnesses have confirmed the clean shutdown that the disk records. */
    default void onShutdownConfirmed() {}
}
