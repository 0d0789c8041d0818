package io.viewstamp.management;

/** How a replica enters its group. */
public enum StartMode {
    /** An initial member of a new group. Only the creation workflow uses it; gossip never implies it. */
    STARTUP,
    /** A member that may have forgotten anything, and does not vote until it has recovered. */
    RECOVERY,
    /** A non-voting learner that a reconfiguration is about to add. */
    RECONFIGURATION
}
