package io.viewstamp.statemachine.shards;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.format.ShardState;
import java.util.HashMap;
import java.util.Map;

/** Describes a {@link ManagedShardSet} to clients and operators. */
final class ShardSetReports {
    private ShardSetReports() {}

    static ShardSetSummary createSummary(ManagedShardSet shardSet) {
        int reservedShardCount = 0;
        int stuckShardCount = 0;
        for (Shard shard : shardSet.assignment.shards) {
            ShardSetInfo.Shard.State state = getShardState(shard, shardSet.elections.get(shard.index));
            reservedShardCount += state == ShardSetInfo.Shard.State.RESERVED ? 1 : 0;
            stuckShardCount += state == ShardSetInfo.Shard.State.STUCK ? 1 : 0;
        }
        return shardSet.summarizeElections()
                .setMemberCount(shardSet.getMembers().size())
                .setReservedShardCount(reservedShardCount)
                .setStuckShardCount(stuckShardCount)
                .setStuckMemberCount((int) shardSet.getMembers().stream()
                        .filter(ShardMember::isStuck)
                        .count())
                .build();
    }

    static ShardSetInfo createInfo(ManagedShardSet shardSet, long revision) {
        ShardSetInfo.Builder info = ShardSetInfo.newBuilder()
                .setRevision(revision)
                .setShardCount(shardSet.getShardCount())
                .setHashesKeys(shardSet.hashesKeys);
        Map<Worker, Integer> workerIndexes = new HashMap<>();
        for (ShardMember member : shardSet.getMembers()) {
            if (member.worker != null) {
                workerIndexes.put(member.worker, info.getMembersCount());
            }
            info.addMembers(describeMember(member));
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
            info.addShards(shardInfo);
        }
        return info.build();
    }

    private static ShardSetInfo.Member.Builder describeMember(ShardMember member) {
        ShardSetInfo.Member.Builder info = member.worker != null
                ? describeWorker(member.worker)
                : ShardSetInfo.Member.newBuilder()
                        .setValue(member.settings.getValue())
                        .setInstanceId(member.settings.getInstanceId())
                        .setState(
                                member.isReplaced
                                        ? ShardSetInfo.Member.State.REPLACED
                                        : ShardSetInfo.Member.State.LEAVING);
        return info.setSessionId(member.session.id).setOwnedShardCount(member.ownedShardCount);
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
            return shard.phase == ShardState.Phase.STUCK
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
