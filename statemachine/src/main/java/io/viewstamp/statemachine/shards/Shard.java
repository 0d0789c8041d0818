package io.viewstamp.statemachine.shards;

import io.viewstamp.statemachine.format.ShardState;
import io.viewstamp.statemachine.log.LoggedTimers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard of a {@link ManagedShardSet}: where it should be. Its {@code Election} says who owns it at present. */
final class Shard {
    final int index;

    // ShardAssignment changes these.

    /** Null if no worker has capacity, or if a resize has removed the shard. */
    @Nullable
    Worker assignee;

    @Nullable
    Worker pinnedWorker;

    /** The workers that had to give the shard up and get it back when they return. An earlier one has precedence. */
    List<Worker> formerWorkers = List.of();

    /** The assignee's member owns the shard and has not been asked to release it. */
    boolean isSettled;

    boolean isMovedByOperator;

    /** The shard has had no assignee since one failed to acquire it. */
    boolean hasFailed;

    // ShardHandoffs changes these.

    /** The consecutive grants that ended in a failure. */
    int failureCount;

    ShardState.Phase phase = ShardState.Phase.NORMAL;

    /** Ends the phase. */
    LoggedTimers.@Nullable Timer timer;

    Shard(int index) {
        this.index = index;
    }

    boolean isAssignedTo(@Nullable Worker worker) {
        return worker != null && worker.equals(assignee);
    }

    /** Returns true if balancing must not move the shard. */
    boolean isFixed() {
        return isMovedByOperator || isAssignedTo(pinnedWorker);
    }

    /** Returns true if the shard moves anyway when another worker returns. */
    boolean isBorrowed() {
        return pinnedWorker != null || !formerWorkers.isEmpty();
    }
}
