package io.viewstamp.testkit.cluster;

/** A condition of a node's disk that lasts, also across restarts, until another one is set. */
public enum DiskFault {
    NONE,
    /** Every write fails. Reads, syncs and deletions succeed. */
    FULL,
    /** Every operation blocks. */
    STALLED,
    /** Every sync fails. */
    SYNC_ERROR,
    /** Every sync takes half a second longer. */
    SLOW
}
