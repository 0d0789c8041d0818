package io.viewstamp.client;

/** Why a {@link Leadership} ended. */
public enum LossReason {
    /** The holder resigned, left the shard set, or closed its session or client. */
    RESIGNED,
    /** The shard set asked for the shard, in order to move it. */
    RELEASE_REQUESTED,
    /** No renewal was acknowledged before the leadership deadline, or a shard has moved at its release timeout. */
    DEADLINE_PASSED,
    /** The session expired or was revoked, or its namespace was deleted or replaced. */
    SESSION_ENDED;

    /** True if the holder gives the grant up itself, so that no successor exists yet. False if the grant was lost. */
    public boolean isHandoff() {
        return this == RESIGNED || this == RELEASE_REQUESTED;
    }
}
