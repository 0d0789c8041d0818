package io.viewstamp.statemachine.shards;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.sessions.Session;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Executes an operator's command on a shard set. Each checks its preconditions before its first change. */
final class ShardSetOperations {
    private final ManagedShardSet shardSet;
    private final ShardAssignment assignment;

    ShardSetOperations(ManagedShardSet shardSet) {
        this.shardSet = shardSet;
        this.assignment = shardSet.assignment;
    }

    /** Returns the sessions that the caller must revoke. */
    List<Session> execute(ManageShardSetRequest request) {
        switch (request.getActionCase()) {
            case RESIZE -> shardSet.resize(request.getResize());
            case MOVE -> moveShard(request.getMove());
            case UNPIN -> assignment.setPinnedWorker(getShard(request.getUnpin()), null);
            case DRAIN -> setDrained(request.getDrain(), true);
            case RESUME -> setDrained(request.getResume(), false);
            case EVICT -> {
                return evictWorker(request.getEvict());
            }
            case CONFIGURE, ACTION_NOT_SET ->
                throw new IllegalStateException("action=" + request.getActionCase() + " is no operation on a set");
        }
        return List.of();
    }

    private void moveShard(ManageShardSetRequest.Move move) {
        Shard shard = getShard(move.getShard());
        Worker worker = getWorker(move.getWorker());
        String obstacle = findObstacle(shard, worker, move.getPin());
        if (obstacle != null) {
            throw new RequestException(
                    FailureCode.FAILED_PRECONDITION,
                    "shard=" + shard.index + " of shard_set=" + shardSet.name + " cannot move to worker="
                            + move.getWorker() + ": " + obstacle);
        }
        assignment.moveShard(shard, worker, move.getPin());
    }

    private @Nullable String findObstacle(Shard shard, Worker worker, boolean isPinning) {
        if (!worker.availability.isAtLeast(Worker.Availability.PROBATION)) {
            return "the worker has state=" + ShardSetReports.getWorkerState(worker);
        }
        if (!worker.accepts(shard)) {
            return "the worker accepts only indexes below shard_count=" + worker.capacity.acceptedShardCount();
        }
        boolean hasCapacity = isPinning ? assignment.hasCapacityForPin(worker) : worker.hasCapacity();
        if (!hasCapacity && !shard.isAssignedTo(worker)) {
            return "the worker has its max_shards=" + worker.capacity.maxShards();
        }
        if (!isPinning && shard.pinnedWorker != null && !worker.equals(shard.pinnedWorker)) {
            return "the shard is pinned to worker=" + shard.pinnedWorker.key.toStringUtf8();
        }
        return null;
    }

    private void setDrained(String workerName, boolean isDrained) {
        Worker worker = getWorker(workerName);
        assignment.clearOperatorMoves();
        shardSet.workers.setDrained(worker, isDrained);
    }

    /** Also reaches members that are leaving or replaced, because these are the ones that a stuck release keeps. */
    private List<Session> evictWorker(String workerName) {
        Worker worker = findWorker(workerName);
        shardSet.table.replayCost.chargeScan(shardSet.getMembers().size());
        List<Session> sessions = shardSet.getMembers().stream()
                .filter(member -> member.worker == null ? hasName(member, workerName) : member.worker.equals(worker))
                .map(member -> member.session)
                .toList();
        if (worker == null && sessions.isEmpty()) {
            throw newUnknownWorkerException(workerName);
        }
        // The end of a successor's session reinstates a predecessor that workerName does not match.
        if (worker != null
                && shardSet.takeovers.getPredecessors(worker).stream()
                        .allMatch(predecessor -> hasName(predecessor, workerName))) {
            shardSet.workers.removeWorker(worker);
            assignment.clearOperatorMoves();
        }
        return sessions;
    }

    private Shard getShard(int index) {
        if (index < 0 || index >= shardSet.getShardCount()) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT,
                    "shard=" + Integer.toUnsignedString(index) + " is outside the " + shardSet.getShardCount()
                            + " shards of shard_set=" + shardSet.name);
        }
        return assignment.shards.get(index);
    }

    private Worker getWorker(String workerName) {
        Worker worker = findWorker(workerName);
        if (worker == null) {
            throw newUnknownWorkerException(workerName);
        }
        return worker;
    }

    /** A worker with a member takes precedence over absent ones with the same value. */
    private @Nullable Worker findWorker(String workerName) {
        ByteString value = ByteString.copyFromUtf8(workerName);
        List<Predicate<Worker>> rules = List.of(
                worker -> worker.instanceId.equals(workerName),
                worker -> worker.member != null && worker.value.equals(value),
                worker -> worker.value.equals(value),
                worker -> isSessionOf(worker.member, workerName));
        for (Predicate<Worker> rule : rules) {
            shardSet.table.replayCost.chargeScan(shardSet.workers.getWorkers().size());
            List<Worker> matches =
                    shardSet.workers.getWorkers().stream().filter(rule).toList();
            if (matches.size() > 1) {
                throw new RequestException(
                        FailureCode.INVALID_ARGUMENT,
                        "worker=" + workerName + " matches " + matches.size() + " workers of shard_set=" + shardSet.name
                                + "; use an instance id or a session id");
            }
            if (!matches.isEmpty()) {
                return matches.getFirst();
            }
        }
        return null;
    }

    private static boolean hasName(ShardMember member, String workerName) {
        return member.settings.getInstanceId().equals(workerName)
                || member.settings.getValue().equals(ByteString.copyFromUtf8(workerName))
                || isSessionOf(member, workerName);
    }

    private static boolean isSessionOf(@Nullable ShardMember member, String sessionId) {
        return member != null && sessionId.equals(Long.toString(member.session.id));
    }

    private RequestException newUnknownWorkerException(String workerName) {
        return new RequestException(
                FailureCode.NOT_FOUND, "worker=" + workerName + " is not in shard_set=" + shardSet.name);
    }
}
