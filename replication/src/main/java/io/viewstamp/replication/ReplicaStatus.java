package io.viewstamp.replication;

/** The sub-protocol that a replica is running. */
public enum ReplicaStatus {
    NORMAL,
    VIEW_CHANGE,
    RECOVERING,
    /** A member of a new epoch that is fetching the state at the start of that epoch. */
    TRANSITIONING,
    /** A non-voting replica that is catching up before a reconfiguration. */
    LEARNER,
    /** A replaced member that keeps its state until a majority of the new members has it. */
    RETIRING,
    /** A tombstone: no state, only the configuration that excludes this node. */
    RETIRED
}
