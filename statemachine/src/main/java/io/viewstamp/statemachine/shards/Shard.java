package io.viewstamp.statemachine.shards;

import io.viewstamp.statemachine.format.ShardState;
import io.viewstamp.statemachine.log.LoggedTimers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard of a {@link ManagedShardSet}: where it should be. Its {@code Election} says who owns it at present. */
public final class Shard {
    public static final long NO_TIME = Long.MIN_VALUE;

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

    /** {@link ShardHandoffs} changes this. */
    private Handoff handoff = Handoff.NONE;

    /**
     * Nearly all shards share {@link #NONE}, which saves 8 bytes each.
     *
     * @param timer ends the phase
     * @param failureCount the consecutive grants that ended in a failure
     * @param unservedSinceMillis see {@link ManagedShardSet#getUnservedSinceMillis}
     */
    private record Handoff(
            ShardState.Phase phase, LoggedTimers.@Nullable Timer timer, int failureCount, long unservedSinceMillis) {
        static final Handoff NONE = new Handoff(ShardState.Phase.NORMAL, null, 0, NO_TIME);
    }

    Shard(int index) {
        this.index = index;
    }

    public boolean isAssignedTo(@Nullable Worker worker) {
        return worker != null && worker.equals(assignee);
    }

    ShardState.Phase getPhase() {
        return handoff.phase;
    }

    LoggedTimers.@Nullable Timer getTimer() {
        return handoff.timer;
    }

    int getFailureCount() {
        return handoff.failureCount;
    }

    long getUnservedSinceMillis() {
        return handoff.unservedSinceMillis;
    }

    void setPhase(ShardState.Phase phase, LoggedTimers.@Nullable Timer timer) {
        setHandoff(new Handoff(phase, timer, handoff.failureCount, handoff.unservedSinceMillis));
    }

    void setFailureCount(int failureCount) {
        setHandoff(new Handoff(handoff.phase, handoff.timer, failureCount, handoff.unservedSinceMillis));
    }

    void setUnservedSinceMillis(long clockMillis) {
        setHandoff(new Handoff(handoff.phase, handoff.timer, handoff.failureCount, clockMillis));
    }

    private void setHandoff(Handoff newHandoff) {
        handoff = newHandoff.equals(Handoff.NONE) ? Handoff.NONE : newHandoff;
    }
}
