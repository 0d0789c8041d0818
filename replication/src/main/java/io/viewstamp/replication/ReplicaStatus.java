package io.viewstamp.replication;

/** The sub-protocol that a replica is running. */
public enum ReplicaStatus {
    NORMAL,
    VIEW_CHANGE,
    RECOVERING,
    /** A member that fetches the state at the start of a new epoch, or has restarted and not reached a quorum yet. */
    TRANSITIONING,
    /** A non-voting replica that is catching up before a reconfiguration. */
    LEARNER,
    /** A replaced member that keeps its state until a majority of the new members has it. */
    RETIRING,
    /** A tombstone: no state, only the configuration that excludes this node. */
    RETIRED
}
