package io.viewstamp.server.capacity;

import io.viewstamp.statemachine.GroupService;
import org.jspecify.annotations.Nullable;

/** The state machine of a replica, as its {@link GroupBudget} measures it. */
public interface MeasuredState {
    /** Returns the service, also while the log is being executed on it, or null until its checkpoint is decoded. */
    @Nullable
    GroupService findService();

    /** Returns a service with the initial state, which the replica does not use. */
    GroupService createService();

    boolean isServing();

    boolean isLoading();

    /** Returns the heap of the decoded part of a checkpoint that is being loaded, or 0. */
    long getDecodedBytes();
}
