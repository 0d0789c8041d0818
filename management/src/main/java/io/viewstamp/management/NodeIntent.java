package io.viewstamp.management;

/** What the operator intends for a node. */
public enum NodeIntent {
    ACTIVE,
    /** The node gets no new replicas, and hands over its primaries and replicas. */
    DRAINING,
    /** The node's replicas are replaced at once, whether or not it is alive. */
    REMOVED
}
