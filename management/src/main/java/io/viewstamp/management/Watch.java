package io.viewstamp.management;

/** How soon a node must learn of the failure of a peer, in ascending order of urgency. */
public enum Watch {
    SLOW,
    /** Frequent heartbeats, for a peer whose failure can cost a local replica its quorum or its next primary. */
    FAST,
    /** Also probes when its traffic stops, for a peer that hosts the primary of a local replica. */
    PRIMARY
}
