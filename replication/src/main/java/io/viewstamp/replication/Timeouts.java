package io.viewstamp.replication;

/** The protocol's timers. They affect progress only, never safety, and run on {@link ProtocolClock}. */
final class Timeouts {
    /** The first retransmission of an unanswered message; later ones back off. */
    static final long RETRY_MILLIS = 60;

    static final long MAX_RETRY_MILLIS = 500;

    static final long SUSPICION_INTERVAL_MILLIS = 200;
    static final long SUSPICION_LIFETIME_MILLIS = 500;

    /** A quorum of suspicions needs one from another member that is at most this old. */
    static final long CURRENT_SUSPICION_MILLIS = 60;

    /** For a primary whose node is alive but whose replica does not answer. */
    static final long PRIMARY_PING_MILLIS = 1_500;

    /** Doubles with each consecutive view that does not start. */
    static final long VIEW_CHANGE_MILLIS = 1_000;

    /**
     * After this long without an answer a backup does not count toward the primary's quorum. Until the backup
     * has joined the view, it doubles with each consecutive view that failed.
     */
    static final long BACKUP_RESPONSE_TIMEOUT_MILLIS = 3_000;

    /** The same, when the failure detector reports the backup's node as unreachable. */
    static final long UNREACHABLE_BACKUP_RESPONSE_TIMEOUT_MILLIS = 300;

    /** The limit of the doubling timeouts while the awaited member has a slow disk. */
    static final long MAX_SLOW_DISK_MILLIS = 600_000;

    /** A member counts as recovering for this long after its last poll. */
    static final long RECOVERING_HINT_MILLIS = 3 * MAX_RETRY_MILLIS;

    /** A member that cannot confirm a read for this long may be cut off, and sends its clients to other members. */
    static final long READ_MILLIS = 1_000;

    /** The same for a backup that has heard from its primary within {@link #READ_MILLIS}. */
    static final long SLOW_READ_MILLIS = 5_000;

    /** A backup with open streams starts read rounds at a shorter interval than this. */
    static final long BACKUP_STREAMING_MILLIS = 3_000;

    /** Doubles with each consecutive round that fails. */
    static final long GROUP_RECOVERY_MILLIS = 2_000;

    /** How long a member leaves a group recovery to each member before it. Longer than a poll response counts. */
    static final long PROPOSAL_DELAY_MILLIS = RECOVERING_HINT_MILLIS + MAX_RETRY_MILLIS;

    static final long TRANSFER_RETRY_MILLIS = 200;
    static final long MAX_TRANSFER_PROBE_MILLIS = 1_000;
    static final long TRANSFER_STALL_MILLIS = 5_000;

    /** Long, because all groups share one rate-limited connection. */
    static final long DOWNLOAD_STALL_MILLIS = 15_000;

    /** Entries stay in memory this long after a checkpoint, for members that lag slightly. */
    static final long LOG_TRIM_DELAY_MILLIS = 1_000;

    /** Clients wait this long for the receive window of a backup that the quorum does not need. Then it stays behind. */
    static final long WINDOW_WAIT_MILLIS = 2_000;

    static final long RECONFIGURATION_REQUEST_MILLIS = 5_000;
    static final long LEARNER_DISMISSAL_MILLIS = 10_000;

    private Timeouts() {}
}
