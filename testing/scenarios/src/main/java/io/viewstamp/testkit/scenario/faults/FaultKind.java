package io.viewstamp.testkit.scenario.faults;

import java.util.Locale;

/** The faults of {@link RandomFaults}. */
enum FaultKind {
    KILL,
    /** SIGTERM, so the node hands over its primaries. */
    GRACEFUL_RESTART,
    /** A kill that also deletes the runtime directory. */
    REBOOT,
    /** Two or more nodes at once, up to all. */
    MULTIPLE_REBOOT,
    PAUSE,
    WIPED_DISK,
    OLD_DISK,
    CORRUPT_FILE,
    FULL_DISK,
    STALLED_DISK,
    SYNC_ERROR,
    ISOLATION,
    PARTITION,
    ONE_WAY_PARTITION,
    /** Two sides that both reach one node. */
    BRIDGE_PARTITION,
    /** Each node reaches only its neighbors in a ring, so all majorities differ. */
    RING_PARTITION,
    /** Random directed links. */
    PARTIAL_PARTITION,
    FLAPPING_PARTITION,
    CONNECTION_RESET,
    SLOW_LINK,
    WORKER_PAUSE,
    WORKER_ISOLATION,
    GENERATOR_PAUSE,
    MOVE,
    RESIZE,
    PRIMARY_TRANSFER,
    NAMESPACE_DELETION;

    String getReportName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
