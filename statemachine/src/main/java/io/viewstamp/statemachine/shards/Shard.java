package io.viewstamp.statemachine.shards;

import io.viewstamp.statemachine.format.ShardState;
import io.viewstamp.statemachine.log.LoggedTimers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard of a {@link ManagedShardSet}: where it should be. Its {@code Election} says who owns it at present. */
public final class Shard {
    public final int index;

    // ShardAssignment changes these.

    /** Null if no worker has capacity, or if a resize has removed the shard. */
    @Nullable
    public Worker assignee;

    @Nullable
    public Worker pinnedWorker;

    /** The workers that had to give the shard up and get it back when they return. An earlier one has precedence. */
    public List<Worker> formerWorkers = List.of();

    /** Below feature level 4: the assignee's member owns the shard and has not been asked to release it. */
    public boolean isSettled;

    /** Below feature level 4: an operator has moved the shard to its assignee. */
    public boolean isMovedByOperator;

    /** The shard has had no assignee since one failed to acquire it. */
    public boolean hasFailed;

    /** The id of the membership that gets the next grant, while it is the assignee's; otherwise without effect. */
    long successorId;

    /** The assignee has declined the shard, and no decision has followed. */
    boolean isDeclined;

    // ShardHandoffs changes these.

    /** The consecutive grants that ended in a failure. */
    int failureCount;

    ShardState.Phase phase = ShardState.Phase.NORMAL;

    /** Ends the phase. */
    LoggedTimers.@Nullable Timer timer;

    Shard(int index) {
        this.index = index;
    }

    public boolean isAssignedTo(@Nullable Worker worker) {
        return worker != null && worker.equals(assignee);
    }
}
