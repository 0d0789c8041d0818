package io.viewstamp.statemachine.shards;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.format.ShardState;
import io.viewstamp.statemachine.shards.Preparations.Preparation;
import java.util.HashMap;
import java.util.Map;

/** Describes a {@link ManagedShardSet} to clients and operators. */
final class ShardSetReports {
    private ShardSetReports() {}

    static ShardSetSummary createSummary(ManagedShardSet shardSet) {
        int reservedShardCount = 0;
        int stuckShardCount = 0;
        int preparingShardCount = 0;
        int missingStandbyShardCount = 0;
        int standbyCount = shardSet.table.settings.getSettings(shardSet.name).getStandbyCount();
        for (Shard shard : shardSet.assignment.shards) {
            boolean isPreparing = false;
            int missingCount = shard.index < shardSet.getShardCount() ? standbyCount : 0;
            for (Preparation preparation : shardSet.preparations.getPreparations(shard.index)) {
                isPreparing |= !preparation.isComplete;
                missingCount -= isStandby(shard, preparation) ? 1 : 0;
            }
            preparingShardCount += isPreparing ? 1 : 0;
            missingStandbyShardCount += missingCount > 0 ? 1 : 0;
            ShardSetInfo.Shard.State state = getShardState(shard, shardSet.elections.get(shard.index));
            reservedShardCount += state == ShardSetInfo.Shard.State.RESERVED ? 1 : 0;
            stuckShardCount += state == ShardSetInfo.Shard.State.STUCK ? 1 : 0;
        }
        return shardSet.summarizeElections()
                .setMemberCount(shardSet.getMembers().size())
                .setReservedShardCount(reservedShardCount)
                .setStuckShardCount(stuckShardCount)
                .setPreparingShardCount(preparingShardCount)
                .setMissingStandbyShardCount(missingStandbyShardCount)
                .setStuckMemberCount((int) shardSet.getMembers().stream()
                        .filter(ShardMember::isStuck)
                        .count())
                .build();
    }

    private static boolean isStandby(Shard shard, Preparation preparation) {
        return preparation.isComplete && !shard.isAssignedTo(preparation.getWorker());
    }

    static ShardSetInfo createInfo(ManagedShardSet shardSet, long revision) {
        ShardSetInfo.Builder info = ShardSetInfo.newBuilder()
                .setRevision(revision)
                .setShardCount(shardSet.getShardCount())
                .setHashesKeys(shardSet.hashesKeys);
        ShardSetSettings settings = shardSet.table.settings.getSettings(shardSet.name);
        if (!settings.equals(ShardSetSettings.getDefaultInstance())) {
            info.setSettings(settings);
        }
        Map<Worker, Integer> workerIndexes = new HashMap<>();
        for (ShardMember member : shardSet.getMembers()) {
            if (member.worker != null) {
                workerIndexes.put(member.worker, info.getMembersCount());
            }
            info.addMembers(describeMember(shardSet, member));
        }
        for (Worker worker : shardSet.workers.getWorkers()) {
            if (worker.member == null && (worker.getLoad() > 0 || worker.hasOperatorSettings())) {
                workerIndexes.put(worker, info.getMembersCount() + info.getAbsentWorkersCount());
                info.addAbsentWorkers(describeWorker(worker));
            }
        }
        for (Shard shard : shardSet.assignment.shards) {
            Election election = shardSet.elections.get(shard.index);
            ShardSetInfo.Shard.Builder shardInfo = election.toShardInfo().setState(getShardState(shard, election));
            if (shard.assignee != null) {
                shardInfo.setAssignedWorkerIndex(requireNonNull(workerIndexes.get(shard.assignee)));
            }
            if (shard.pinnedWorker != null) {
                shardInfo.setPinnedWorkerIndex(requireNonNull(workerIndexes.get(shard.pinnedWorker)));
            }
            for (Preparation preparation : shardSet.preparations.getPreparations(shard.index)) {
                shardInfo.addPreparations(ShardSetInfo.Shard.Preparation.newBuilder()
                        .setWorkerIndex(requireNonNull(workerIndexes.get(preparation.getWorker())))
                        .setComplete(preparation.isComplete));
            }
            info.addShards(shardInfo);
        }
        return info.build();
    }

    private static ShardSetInfo.Member.Builder describeMember(ManagedShardSet shardSet, ShardMember member) {
        ShardSetInfo.Member.Builder info = member.worker != null
                ? describeWorker(member.worker)
                : ShardSetInfo.Member.newBuilder()
                        .setValue(member.settings.getValue())
                        .setInstanceId(member.settings.getInstanceId())
                        .setState(
                                member.isReplaced || shardSet.takeovers.findWorker(member) != null
                                        ? ShardSetInfo.Member.State.REPLACED
                                        : ShardSetInfo.Member.State.LEAVING);
        for (Preparation preparation : shardSet.preparations.listPreparations(member)) {
            if (!preparation.isComplete) {
                info.setPreparingShardCount(info.getPreparingShardCount() + 1);
            } else if (isStandby(shardSet.assignment.shards.get(preparation.shardIndex), preparation)) {
                info.setStandbyShardCount(info.getStandbyShardCount() + 1);
            }
        }
        return info.setSessionId(member.session.id)
                .setOwnedShardCount(member.ownedShardCount)
                .setPrepares(member.settings.getPrepares())
                .setZone(member.settings.getZone())
                .setVersion(member.settings.getVersion());
    }

    private static ShardSetInfo.Member.Builder describeWorker(Worker worker) {
        return ShardSetInfo.Member.newBuilder()
                .setValue(worker.value)
                .setInstanceId(worker.instanceId)
                .setState(getWorkerState(worker))
                .setWeight(worker.capacity.weight())
                .setMaxShards(encodeLimit(worker.capacity.maxShards()))
                .setAcceptedShardCount(encodeLimit(worker.capacity.acceptedShardCount()))
                .setRejoinTimeoutMillis(worker.rejoinTimeoutMillis)
                .setAssignedShardCount(worker.getLoad())
                .setFailureCount(worker.failureCount)
                .setDrained(worker.isDrained);
    }

    private static int encodeLimit(int shardCount) {
        return shardCount == Limits.MAX_SHARD_COUNT ? 0 : shardCount;
    }

    static ShardSetInfo.Member.State getWorkerState(Worker worker) {
        return switch (worker.availability) {
            case AVAILABLE, PROBATION -> ShardSetInfo.Member.State.ACTIVE;
            case BACKING_OFF -> ShardSetInfo.Member.State.BACKING_OFF;
            case STUCK -> ShardSetInfo.Member.State.STUCK;
            case RESERVED, UNAVAILABLE ->
                worker.member == null ? ShardSetInfo.Member.State.ABSENT : ShardSetInfo.Member.State.DRAINED;
        };
    }

    private static ShardSetInfo.Shard.State getShardState(Shard shard, Election election) {
        if (election.isReleaseRequested) {
            return shard.getPhase() == ShardState.Phase.STUCK
                    ? ShardSetInfo.Shard.State.STUCK
                    : ShardSetInfo.Shard.State.RELEASING;
        }
        if (election.leader != null) {
            return ShardSetInfo.Shard.State.OWNED;
        }
        if (shard.assignee == null || shard.assignee.availability == Worker.Availability.UNAVAILABLE) {
            return ShardSetInfo.Shard.State.UNASSIGNED;
        }
        return shard.assignee.member == null ? ShardSetInfo.Shard.State.RESERVED : ShardSetInfo.Shard.State.WAITING;
    }
}
