package io.viewstamp.replication;

/** How far a member is from having recovered, as it reports in a poll. */
public enum RecoveryPhase {
    /** The member has forgotten nothing. */
    RECOVERED,
    /** It has not chosen its new incarnation yet. */
    READING_INCARNATION,
    /** It has an incarnation but cannot vote, and waits for a log or for a group recovery. */
    WAITING,
    /** It is fetching a log or takes part in a group recovery, which a new proposal would abort. */
    IN_PROGRESS
}
