package io.viewstamp.server.capacity;

/** What a {@link GroupBudget} needs from the owner of its replica. */
public interface BudgetHost {
    MeasuredState getState();

    boolean isReachable(String node);

    /** Asks the replica to transfer the primary role in the next iteration of the loop, outside of the current call. */
    void schedulePrimaryTransfer(String successor);
}
