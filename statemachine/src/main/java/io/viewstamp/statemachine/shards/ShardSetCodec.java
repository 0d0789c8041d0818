package io.viewstamp.statemachine.shards;

import io.viewstamp.protocol.Limits;
import io.viewstamp.statemachine.RequestChecks;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.format.ManagedSetState;
import io.viewstamp.statemachine.format.ProcessBounds;
import io.viewstamp.statemachine.format.ShardMemberState;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.format.ShardState;
import io.viewstamp.statemachine.format.WorkerState;
import io.viewstamp.statemachine.log.LoggedTimers;
import io.viewstamp.statemachine.sessions.SessionTable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Converts a {@link ManagedShardSet} to and from its part of a snapshot. Counts and rankings are rebuilt. */
final class ShardSetCodec {
    private ShardSetCodec() {}

    static ManagedSetState encodeState(ManagedShardSet shardSet) {
        ManagedSetState.Builder state = ManagedSetState.newBuilder()
                .setShardCount(shardSet.getShardCount())
                .addAllFormerShardCounts(shardSet.formerShardCounts)
                .setHashesKeys(shardSet.hashesKeys)
                .addAllHeldCounts(shardSet.joinCounts.heldCounts)
                .setHasLoads(shardSet.hasLoads)
                .setAbandoned(shardSet.isAbandoned);
        shardSet.assignment.encodeState(state);
        if (shardSet.retentionTimer != null) {
            state.setRetentionTimer(LoggedTimers.encodeTimer(shardSet.retentionTimer));
        }
        shardSet.workers.getWorkers().forEach(worker -> state.addWorkers(encodeWorker(worker)));
        shardSet.getMembers().forEach(member -> state.addMembers(encodeMember(shardSet, member)));
        shardSet.assignment.shards.forEach(shard -> state.addShards(encodeShard(shardSet, shard)));
        return state.build();
    }

    private static WorkerState.Builder encodeWorker(Worker worker) {
        WorkerState.Builder state = WorkerState.newBuilder()
                .setId(worker.id)
                .setInstanceId(worker.instanceId)
                .setValue(worker.value)
                .setPreference(worker.preference)
                .setWeight(worker.capacity.weight())
                .setMaxShards(worker.capacity.maxShards())
                .setAcceptedShardCount(worker.capacity.acceptedShardCount())
                .setRejoinTimeoutMillis(worker.rejoinTimeoutMillis)
                .setFormerIncarnation(worker.formerIncarnation)
                .setStartMicros(worker.startMicros)
                .setRequestedStartMicros(worker.requestedStartMicros)
                .setStartedElsewhere(worker.hasStartedElsewhere)
                .setDrained(worker.isDrained)
                .setInCrashLoop(worker.isInCrashLoop)
                .setFailureCount(worker.failureCount)
                .setPhase(worker.phase);
        if (worker.reservationLimit != null) {
            worker.reservationLimit.encodeState(state);
        }
        if (worker.crashTimer != null) {
            state.setCrashTimer(LoggedTimers.encodeTimer(worker.crashTimer));
        }
        if (worker.process != null) {
            state.setProcess(worker.process);
        }
        if (!worker.processBounds.equals(ProcessBounds.getDefaultInstance())) {
            state.setProcessBounds(worker.processBounds);
        }
        return worker.timer == null ? state : state.setTimer(LoggedTimers.encodeTimer(worker.timer));
    }

    private static ShardMemberState.Builder encodeMember(ManagedShardSet shardSet, ShardMember member) {
        ShardMemberState.Builder state = ShardMemberState.newBuilder()
                .setSessionId(member.session.id)
                .setSettings(member.settings)
                .setWorkerId(getId(member.worker))
                .setReplaced(member.isReplaced)
                .setFailed(member.hasFailed)
                .setReinstated(member.isReinstated)
                .setTimedOutRelease(member.hasTimedOutRelease);
        shardSet.preparations.encodeMember(member, state);
        shardSet.takeovers.encodeMember(member, state);
        if (member.progressTimer != null) {
            state.setProgressTimer(LoggedTimers.encodeTimer(member.progressTimer));
        }
        return state;
    }

    private static ShardState.Builder encodeShard(ManagedShardSet shardSet, Shard shard) {
        ShardState.Builder state = ShardState.newBuilder()
                .setAssigneeId(getId(shard.assignee))
                .setPinnedWorkerId(getId(shard.pinnedWorker))
                .setFailed(shard.hasFailed)
                .setFailureCount(shard.getFailureCount())
                .setPhase(shard.getPhase());
        if (shard.getUnservedSinceMillis() != Shard.NO_TIME) {
            state.setUnservedSinceMillis(shard.getUnservedSinceMillis());
        }
        shardSet.assignment.encodeShard(shard, state);
        shardSet.preparations.encodeShard(shard, state);
        shard.formerWorkers.forEach(worker -> state.addFormerWorkerIds(worker.id));
        LoggedTimers.Timer timer = shard.getTimer();
        return timer == null ? state : state.setTimer(LoggedTimers.encodeTimer(timer));
    }

    private static long getId(@Nullable Worker worker) {
        return worker == null ? 0 : worker.id;
    }

    /**
     * Fills a new set that has one election for each shard of {@code state}.
     *
     * @throws RuntimeException if {@code state} contradicts itself
     */
    static void restoreState(ManagedShardSet shardSet, ShardSetState state, SessionTable sessions) throws IOException {
        ManagedSetState managed = ManagedSetState.parseFrom(state.getManaged());
        RequestChecks.checkBounds("election count", state.getShardsCount(), 1, Limits.MAX_SHARD_COUNT);
        RequestChecks.checkBounds("shard_count", managed.getShardCount(), 1, state.getShardsCount());
        shardSet.assignment.resize(managed.getShardCount());
        shardSet.formerShardCounts.addAll(managed.getFormerShardCountsList());
        shardSet.hashesKeys = managed.getHashesKeys();
        shardSet.joinCounts.heldCounts = managed.getHeldCountsList();
        shardSet.hasLoads = managed.getHasLoads();
        shardSet.isAbandoned = managed.getAbandoned();
        shardSet.retentionTimer =
                shardSet.table.timers.restoreTimer(managed.getRetentionTimer(), shardSet::endRetention);
        managed.getWorkersList().forEach(worker -> restoreWorker(shardSet, worker));
        managed.getMembersList().forEach(member -> restoreMember(shardSet, member, sessions));
        for (Shard shard : shardSet.assignment.shards) {
            if (shard.index < shardSet.getShardCount()) {
                restoreAssignment(shardSet, shard, managed.getShards(shard.index));
                shardSet.preparations.restoreShard(shard, managed.getShards(shard.index), sessions);
            }
            shardSet.table.elections.restoreShard(
                    shardSet.elections.get(shard.index), state.getShards(shard.index), sessions);
            restoreHandoff(shardSet, shard, managed.getShards(shard.index));
        }
        for (ShardMemberState member : managed.getMembersList()) {
            shardSet.preparations.restoreTimer(
                    shardSet.getMember(sessions.getSession(member.getSessionId(), 0)), member);
        }
        for (Worker worker : shardSet.workers.getWorkers()) {
            shardSet.assignment.setAvailabilityWithoutMoves(worker, WorkerTable.computeAvailability(worker));
        }
        shardSet.assignment.restoreState(managed);
        shardSet.handoffs.clearMarks();
    }

    static Worker.Capacity decodeCapacity(int weight, int maxShards, int acceptedShardCount) {
        RequestChecks.checkBounds("weight", weight, 1, Limits.MAX_WORKER_WEIGHT);
        RequestChecks.checkBounds("max_shards", maxShards, 1, Limits.MAX_SHARD_COUNT);
        RequestChecks.checkBounds("accepted_shard_count", acceptedShardCount, 1, Limits.MAX_SHARD_COUNT);
        return new Worker.Capacity(weight, maxShards, acceptedShardCount);
    }

    private static void restoreWorker(ManagedShardSet shardSet, WorkerState state) {
        RequestChecks.checkBounds("worker_id", state.getId(), 1, Long.MAX_VALUE);
        if (state.getPhase() == WorkerState.Phase.UNRECOGNIZED) {
            throw new IllegalArgumentException(
                    "phase=" + state.getPhaseValue() + " of worker_id=" + state.getId() + " is unknown");
        }
        Worker worker = new Worker(
                state.getId(),
                state.getInstanceId(),
                state.getValue(),
                state.getPreference(),
                decodeCapacity(state.getWeight(), state.getMaxShards(), state.getAcceptedShardCount()));
        worker.rejoinTimeoutMillis = state.getRejoinTimeoutMillis();
        worker.formerIncarnation = state.getFormerIncarnation();
        worker.startMicros = state.getStartMicros();
        worker.requestedStartMicros = state.getRequestedStartMicros();
        worker.hasStartedElsewhere = state.getStartedElsewhere();
        worker.process = state.hasProcess() ? state.getProcess() : null;
        worker.processBounds = state.getProcessBounds();
        worker.isDrained = state.getDrained();
        worker.failureCount = state.getFailureCount();
        worker.timer = shardSet.table.timers.restoreTimer(state.getTimer(), () -> shardSet.workers.endPhase(worker));
        worker.crashTimer =
                shardSet.table.timers.restoreTimer(state.getCrashTimer(), () -> shardSet.workers.clearCrashes(worker));
        worker.isInCrashLoop = state.getInCrashLoop();
        if (state.hasReservationTimer()) {
            shardSet.workers.getReservationLimit(worker).restoreState(state);
        }
        shardSet.workers.addWorker(worker);
        shardSet.workers.setPhase(worker, state.getPhase());
    }

    private static void restoreMember(ManagedShardSet shardSet, ShardMemberState state, SessionTable sessions) {
        ShardMember member = shardSet.addMember(sessions.getSession(state.getSessionId(), 0), state.getSettings());
        member.isReplaced = state.getReplaced();
        member.hasFailed = state.getFailed();
        member.isReinstated = state.getReinstated();
        shardSet.takeovers.restoreMember(member, state);
        member.hasTimedOutRelease = state.getTimedOutRelease();
        member.progressTimer = shardSet.table.timers.restoreTimer(
                state.getProgressTimer(), () -> shardSet.handoffs.endProgress(member));
        if (state.getWorkerId() != 0) {
            Worker worker = shardSet.workers.getWorker(state.getWorkerId());
            if (worker.member != null) {
                throw new IllegalArgumentException("worker_id=" + worker.id + " has two members");
            }
            shardSet.workers.linkMember(worker, member);
        }
    }

    private static void restoreAssignment(ManagedShardSet shardSet, Shard shard, ShardState state) {
        ShardAssignment assignment = shardSet.assignment;
        if (state.getAssigneeId() != 0) {
            assignment.assign(shard, shardSet.workers.getWorker(state.getAssigneeId()));
        } else if (state.getFailed()) {
            assignment.unassignAfterFailure(shard);
        }
        if (state.getPinnedWorkerId() != 0) {
            assignment.setPinnedWorker(shard, shardSet.workers.getWorker(state.getPinnedWorkerId()));
        }
        if (state.getFormerWorkerIdsCount() > 0) {
            assignment.setFormerWorkers(
                    shard,
                    state.getFormerWorkerIdsList().stream()
                            .map(shardSet.workers::getWorker)
                            .toList());
        }
        assignment.restoreShard(shard, state);
    }

    private static void restoreHandoff(ManagedShardSet shardSet, Shard shard, ShardState state) {
        Election election = shardSet.elections.get(shard.index);
        shard.setPhase(state.getPhase(), null);
        boolean isReleasing =
                shard.getPhase() == ShardState.Phase.RELEASING || shard.getPhase() == ShardState.Phase.STUCK;
        if (shard.getPhase() == ShardState.Phase.UNRECOGNIZED || isReleasing != election.isReleaseRequested) {
            throw new IllegalArgumentException("phase=" + shard.getPhase() + " of election=" + election.name
                    + " contradicts release_requested=" + election.isReleaseRequested);
        }
        shard.setFailureCount(state.getFailureCount());
        shard.setUnservedSinceMillis(state.hasUnservedSinceMillis() ? state.getUnservedSinceMillis() : Shard.NO_TIME);
        shard.setPhase(
                state.getPhase(),
                shardSet.table.timers.restoreTimer(state.getTimer(), () -> shardSet.handoffs.endPhase(shard)));
        shardSet.handoffs.restoreCounts(shard);
    }
}
