package io.viewstamp.statemachine.legacy;

import io.viewstamp.statemachine.format.JoinBatchState;
import io.viewstamp.statemachine.log.LoggedTimers;
import io.viewstamp.statemachine.shards.ManagedShardSet;
import io.viewstamp.statemachine.shards.Worker;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Defers balancing while workers keep joining, so that a cold start grants each shard at most twice: to one of the
 * first workers, and to its final one. Spreads a large change over several log entries, so that none holds the event loop.
 */
final class JoinBatch {
    private static final long MIN_QUIET_MILLIS = 100;
    private static final long MAX_QUIET_MILLIS = 3000;
    private static final long QUIET_MILLIS_PER_JOIN = 10;
    private static final int SHARDS_PER_QUIET_MILLISECOND = 2;

    /** How long the first workers of a set wait for others while its shards are unowned. */
    private static final long MAX_ASSIGNMENT_DELAY_MILLIS = 500;

    private static final long MAX_BALANCING_DELAY_MILLIS = 120_000;

    /** Higher than {@link #MAX_MOVES_PER_ENTRY}, because these shards have no owner while they wait. */
    static final int MAX_ASSIGNMENTS_PER_ENTRY = 4096;

    /** Also bounds the burst of resignations, in which each released shard waits for those before it. */
    static final int MAX_MOVES_PER_ENTRY = 1024;

    private static final long CONTINUATION_DELAY_MILLIS = 1;

    private final ManagedShardSet shardSet;
    private final ComputedAssignment assignment;
    private final LoggedTimers timers;

    /** The workers of this batch that the set had not known before. */
    private final TreeSet<Worker> newWorkers = new TreeSet<>(Worker.BY_PREFERENCE);

    private int joinCount;
    private LoggedTimers.@Nullable Timer quietTimer;
    private LoggedTimers.@Nullable Timer assignmentTimer;
    private LoggedTimers.@Nullable Timer balancingTimer;

    JoinBatch(ManagedShardSet shardSet, ComputedAssignment assignment) {
        this.assignment = assignment;
        this.shardSet = shardSet;
        this.timers = shardSet.table.timers;
    }

    /** Adds a join to the batch; {@code isFirstMember} is true if the set had no other member. */
    void addJoin(boolean isFirstMember) {
        if (balancingTimer == null) {
            balancingTimer = timers.start(MAX_BALANCING_DELAY_MILLIS, this::endBatch);
        }
        if (isFirstMember && assignmentTimer == null) {
            assignmentTimer = timers.start(MAX_ASSIGNMENT_DELAY_MILLIS, this::endAssignmentDelay);
        }
        // A batch that ends too early costs more in a large set, and is more likely to continue after many joins.
        long quietMillis = MIN_QUIET_MILLIS
                + shardSet.getShardCount() / SHARDS_PER_QUIET_MILLISECOND
                + joinCount * QUIET_MILLIS_PER_JOIN;
        joinCount++;
        timers.cancel(quietTimer);
        quietTimer = timers.start(Math.min(quietMillis, MAX_QUIET_MILLIS), this::endBatch);
    }

    void addNewWorker(Worker worker) {
        newWorkers.add(worker);
    }

    void removeWorker(Worker worker) {
        newWorkers.remove(worker);
    }

    /** Runs the steps of the assignment that are not deferred, and restarts the timer of one that reaches its limit. */
    void updateAssignment() {
        if (assignmentTimer == null
                && assignment.assignFreeShards(MAX_ASSIGNMENTS_PER_ENTRY) == MAX_ASSIGNMENTS_PER_ENTRY) {
            assignmentTimer = timers.start(CONTINUATION_DELAY_MILLIS, this::endAssignmentDelay);
        }
        if (assignmentTimer == null && quietTimer == null && !tryCompleteBalancing()) {
            quietTimer = timers.start(CONTINUATION_DELAY_MILLIS, this::endBatch);
        }
    }

    private boolean tryCompleteBalancing() {
        for (int stepCount = 0; stepCount < MAX_MOVES_PER_ENTRY; stepCount++) {
            if (!assignment.improveBalance()) {
                if (newWorkers.isEmpty()) {
                    return true;
                }
                assignment.applyPreference(newWorkers.removeFirst());
            }
        }
        return false;
    }

    private void endAssignmentDelay() {
        assignmentTimer = null;
        shardSet.markDirty();
    }

    void endBatch() {
        timers.cancel(quietTimer);
        timers.cancel(assignmentTimer);
        timers.cancel(balancingTimer);
        quietTimer = null;
        balancingTimer = null;
        joinCount = 0;
        endAssignmentDelay();
    }

    JoinBatchState encodeState() {
        return JoinBatchState.newBuilder()
                .setJoinCount(joinCount)
                .setQuietTimer(LoggedTimers.encodeTimer(quietTimer))
                .setAssignmentTimer(LoggedTimers.encodeTimer(assignmentTimer))
                .setBalancingTimer(LoggedTimers.encodeTimer(balancingTimer))
                .addAllNewWorkerIds(newWorkers.stream().map(worker -> worker.id).toList())
                .build();
    }

    void restoreState(JoinBatchState state) {
        joinCount = state.getJoinCount();
        quietTimer = timers.restoreTimer(state.getQuietTimer(), this::endBatch);
        assignmentTimer = timers.restoreTimer(state.getAssignmentTimer(), this::endAssignmentDelay);
        balancingTimer = timers.restoreTimer(state.getBalancingTimer(), this::endBatch);
        state.getNewWorkerIdsList().forEach(id -> newWorkers.add(shardSet.getWorker(id)));
    }
}
