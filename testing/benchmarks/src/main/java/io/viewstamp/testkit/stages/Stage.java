package io.viewstamp.testkit.stages;

/** What an operation may have been waiting for. Where several apply, the first counts. */
public enum Stage {
    /** The generator's JVM was at a safepoint. */
    GENERATOR_PAUSE,
    /** The primary had failed, and no member had begun a view change. */
    DETECTION,
    /** A view change had begun, and no new primary served. */
    VIEW_CHANGE,
    PRIMARY_PAUSE,
    /** The worker's event loop was behind its schedule. */
    GENERATOR_LATE,
    /** One of the event loops on the primary's node was at least 2 ms late. */
    PRIMARY_LOOP,
    BACKUP_PAUSE,
    /** For a write: a member was in a sync that took at least 2 ms. */
    SYNC,
    BACKUP_LOOP,
    /** The client, sockets, queues, and all shorter delays. */
    OTHER
}
