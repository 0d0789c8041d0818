package io.viewstamp.replication;

/**
 * The behavior and the volatile fields of one status. {@link Transitions} creates each role; a role that triggers a
 * transition must not touch the replica's state afterwards.
 */
sealed interface Role permits Primary, Backup, ViewChange, Recovering, Resuming, Transitioning, Learner, Retiring {
    ReplicaStatus getStatus();

    /** Returns the response to a recovering member's poll. */
    default RecoveryPhase getPhase() {
        return RecoveryPhase.RECOVERED;
    }

    /** Called once, when the role has become current. */
    void start();

    /**
     * Handles a message of the current epoch from a current incarnation. Except for poll responses and state
     * transfer, a member receives only messages of its own view. Messages for other roles are ignored.
     */
    void onMessage(String sender, Envelope envelope);

    /** Called on each tick, and when the reachability of a node has changed. */
    void tick();

    /** Returns true if {@link #tick} has no effect until the next message, write or change of reachability. */
    default boolean isIdle() {
        return false;
    }

    default void flush() {}

    /** Returns true if the state is current without a round. */
    default boolean tryUseReadLease() {
        return false;
    }

    /** Returns true if the role will call {@link ReadBarriers#completeRound}, unless it ends first. */
    default boolean tryStartReadRound(long round) {
        return false;
    }

    default void onDurable() {}

    default void onPeerConnected(String node) {}

    /** Whatever {@code member} has said so far came from an earlier incarnation. */
    default void onIncarnationChanged(String member) {}

    /** Returns true if {@code node} may fetch uncommitted entries, which needs a log that is fixed for this view. */
    default boolean isLogSourceFor(String node) {
        return false;
    }

    /** This replica takes part in the group recovery of the current view. */
    default void onGroupRecoveryResponseSent() {}
}
