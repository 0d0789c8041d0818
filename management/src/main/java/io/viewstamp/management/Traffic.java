package io.viewstamp.management;

/** What the replicas of this node have exchanged with another node during one poll interval. */
public enum Traffic {
    NONE,
    /** Nothing has arrived, and a replica waits for a response. */
    AWAITED,
    RECEIVED
}
