package io.viewstamp.statemachine.shards;

import com.google.protobuf.ByteString;
import io.viewstamp.statemachine.elections.Election;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Immutable copies of the replicated state from which a planner decides. In all of them, the id 0 stands for none. */
public final class ShardSetViews {
    /**
     * The counts of a set.
     *
     * @param electionCount exceeds {@code shardCount} while removed shards wait for their release
     * @param memberCount includes members that are leaving or replaced
     */
    public record SetView(int shardCount, int electionCount, int memberCount) {}

    /** See the fields of {@link Worker}. */
    public record WorkerView(
            long id,
            ByteString key,
            long preference,
            long memberId,
            long sessionId,
            Worker.Capacity capacity,
            Worker.Availability availability) {}

    /**
     * The worker to which an operator has pinned or moved a shard.
     *
     * @param moveSourceId the assignee before a move without a pin
     */
    public record OperatorRequest(long targetId, boolean isPinned, long moveSourceId) {
        public static final OperatorRequest NONE = new OperatorRequest(0, false, 0);
    }

    /** See the fields of {@link Shard}. {@code ownerId} and {@code successorId} are member ids, the others worker ids. */
    public record ShardView(
            long token,
            long ownerId,
            boolean isReleaseRequested,
            long assigneeId,
            long successorId,
            List<Long> formerWorkerIds,
            OperatorRequest request,
            boolean hasFailed,
            boolean isDeclined) {
        public static final ShardView UNASSIGNED =
                new ShardView(0, 0, false, 0, 0, List.of(), OperatorRequest.NONE, false, false);
    }

    private ShardSetViews() {}

    public static SetView readSet(ManagedShardSet shardSet) {
        return new SetView(
                shardSet.getShardCount(),
                shardSet.elections.size(),
                shardSet.getMembers().size());
    }

    public static long[] listWorkerIds(ManagedShardSet shardSet) {
        return shardSet.workers.getWorkers().stream()
                .mapToLong(worker -> worker.id)
                .toArray();
    }

    /** Returns null if the set has no worker with {@code id}. */
    public static @Nullable WorkerView readWorker(ManagedShardSet shardSet, long id) {
        Worker worker = shardSet.workers.findWorker(id);
        return worker == null
                ? null
                : new WorkerView(
                        id,
                        worker.key,
                        worker.preference,
                        worker.getMemberId(),
                        worker.member == null ? 0 : worker.member.session.id,
                        worker.capacity,
                        worker.availability);
    }

    public static ShardView readShard(ManagedShardSet shardSet, int index) {
        Shard shard = shardSet.assignment.shards.get(index);
        Election election = shardSet.elections.get(index);
        return new ShardView(
                election.token,
                election.leader == null
                        ? 0
                        : shardSet.getMember(election.leader).settings.getId(),
                election.isReleaseRequested,
                shard.assignee == null ? 0 : shard.assignee.id,
                shard.successorId,
                shard.formerWorkers.isEmpty()
                        ? List.of()
                        : shard.formerWorkers.stream().map(worker -> worker.id).toList(),
                ((DecidedAssignment) shardSet.assignment).getOperatorRequest(shard),
                shard.hasFailed,
                shard.isDeclined);
    }
}
