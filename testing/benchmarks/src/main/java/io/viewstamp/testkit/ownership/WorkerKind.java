package io.viewstamp.testkit.ownership;

/** How a worker process gets its shards. */
public enum WorkerKind {
    /** Through Viewstamp's Java client. */
    JAVA,
    /** As the command of {@code viewstamp shards join}. */
    JOIN,
    /** As a participant of Apache Helix. */
    HELIX
}
