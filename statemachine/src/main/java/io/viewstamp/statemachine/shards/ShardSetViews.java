package io.viewstamp.statemachine.shards;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.format.MemberSettings;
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
    public record SetView(int shardCount, int electionCount, int memberCount, ShardSetSettings settings) {}

    /** The options of a worker's present member; see {@code JoinShardSetRequest}. */
    public record MemberOptions(boolean prepares, String zone, String version) {
        public static final MemberOptions NONE = new MemberOptions(false, "", "");
    }

    /** See the fields of {@link Worker}. */
    public record WorkerView(
            long id,
            ByteString key,
            long preference,
            long memberId,
            long sessionId,
            Worker.Capacity capacity,
            Worker.Availability availability,
            boolean hasRejoinTimeout,
            MemberOptions options) {}

    /**
     * The worker to which an operator has pinned or moved a shard.
     *
     * @param moveSourceId the assignee before a move without a pin
     */
    public record OperatorRequest(long targetId, boolean isPinned, long moveSourceId) {
        public static final OperatorRequest NONE = new OperatorRequest(0, false, 0);
    }

    /**
     * What only a shard in a handoff or with standbys has.
     *
     * @param ownerWorkerId for a leaving or replaced owner, the worker with its instance id
     * @param isOwnerLeaving the owner is leaving, or has been told that it is replaced
     * @param preparingIds the workers that have a preparation of the shard
     * @param preparedBits bit {@code i} is set if the preparation at position {@code i} is complete
     */
    public record HandoffView(long ownerWorkerId, boolean isOwnerLeaving, List<Long> preparingIds, int preparedBits) {}

    /**
     * See the fields of {@link Shard}. {@code ownerId} and {@code successorId} are member ids, the others worker ids.
     *
     * @param handoff null if the shard has no preparation, and no owner other than the member of its assignee
     */
    public record ShardView(
            long token,
            long ownerId,
            boolean isReleaseRequested,
            long assigneeId,
            long successorId,
            List<Long> formerWorkerIds,
            OperatorRequest request,
            boolean hasFailed,
            boolean isDeclined,
            @Nullable HandoffView handoff) {
        public static final ShardView UNASSIGNED =
                new ShardView(0, 0, false, 0, 0, List.of(), OperatorRequest.NONE, false, false, null);

        public long getOwnerWorkerId() {
            if (handoff != null) {
                return handoff.ownerWorkerId;
            }
            return ownerId == 0 ? 0 : assigneeId;
        }

        public boolean isOwnerLeaving() {
            return handoff != null && handoff.isOwnerLeaving;
        }

        public List<Long> getPreparingIds() {
            return handoff == null ? List.of() : handoff.preparingIds;
        }

        public boolean hasPreparation(long workerId) {
            return handoff != null && handoff.preparingIds.contains(workerId);
        }

        public boolean hasCompletePreparation() {
            return handoff != null && handoff.preparedBits != 0;
        }

        public boolean isPrepared(long workerId) {
            if (handoff == null) {
                return false;
            }
            int position = handoff.preparingIds.indexOf(workerId);
            return position >= 0 && ((handoff.preparedBits >> position) & 1) != 0;
        }
    }

    private ShardSetViews() {}

    public static SetView readSet(ManagedShardSet shardSet) {
        return new SetView(
                shardSet.getShardCount(),
                shardSet.elections.size(),
                shardSet.getMembers().size(),
                shardSet.table.settings.getSettings(shardSet.name));
    }

    /** Returns what the latest plan for the set has stored. */
    public static boolean hasLoads(ManagedShardSet shardSet) {
        return shardSet.hasLoads;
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
                        worker.availability,
                        worker.rejoinTimeoutMillis > 0,
                        worker.member == null ? MemberOptions.NONE : readOptions(worker.member.settings));
    }

    private static MemberOptions readOptions(MemberSettings settings) {
        MemberOptions options = new MemberOptions(settings.getPrepares(), settings.getZone(), settings.getVersion());
        return options.equals(MemberOptions.NONE) ? MemberOptions.NONE : options;
    }

    public static ShardView readShard(ManagedShardSet shardSet, int index) {
        Shard shard = shardSet.assignment.shards.get(index);
        Election election = shardSet.elections.get(index);
        ShardMember owner = election.leader == null ? null : shardSet.getMember(election.leader);
        return new ShardView(
                election.token,
                owner == null ? 0 : owner.settings.getId(),
                election.isReleaseRequested,
                shard.assignee == null ? 0 : shard.assignee.id,
                shard.successorId,
                shard.formerWorkers.isEmpty()
                        ? List.of()
                        : shard.formerWorkers.stream().map(worker -> worker.id).toList(),
                ((DecidedAssignment) shardSet.assignment).getOperatorRequest(shard),
                shard.hasFailed,
                shard.isDeclined,
                readHandoff(shardSet, shard, owner));
    }

    private static @Nullable HandoffView readHandoff(
            ManagedShardSet shardSet, Shard shard, @Nullable ShardMember owner) {
        List<Preparations.Preparation> preparations = shardSet.preparations.getPreparations(shard.index);
        if (preparations.isEmpty() && (owner == null || shard.isAssignedTo(owner.worker))) {
            return null;
        }
        int preparedBits = 0;
        for (int position = 0; position < preparations.size(); position++) {
            preparedBits |= preparations.get(position).isComplete ? 1 << position : 0;
        }
        return new HandoffView(
                owner == null ? 0 : findWorkerId(shardSet, owner),
                owner != null && owner.worker == null && shardSet.takeovers.findWorker(owner) == null,
                preparations.stream()
                        .map(preparation -> preparation.getWorker().id)
                        .toList(),
                preparedBits);
    }

    private static long findWorkerId(ManagedShardSet shardSet, ShardMember member) {
        String instanceId = member.settings.getInstanceId();
        Worker worker = member.worker != null || instanceId.isEmpty()
                ? member.worker
                : shardSet.workers.findWorker(instanceId, ByteString.EMPTY);
        return worker == null ? 0 : worker.id;
    }
}
