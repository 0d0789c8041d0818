package io.viewstamp.statemachine.planner;

import com.google.protobuf.TextFormat;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetInfo.Member;
import io.viewstamp.protocol.ShardSetInfo.Shard;
import io.viewstamp.protocol.ShardSetInfo.Shard.Preparation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks each state of a set in which the planner is idle, and its difference from the last one, as an operator sees them. */
final class PlannerInvariants {
    /** The first workers of a set get its shards within this time. */
    private static final long FIRST_GRANT_MILLIS = 500;

    /** The longest delay of a shard that has repeatedly failed or been declined. */
    private static final long MAX_RETRY_DELAY_MILLIS = 16_000;

    private record Grant(long sessionId, boolean isPrepared) {}

    /** The shards that an operator has moved without a pin, which the status does not show. */
    final BitSet movedIndexes = new BitSet();

    private final Map<Integer, Long> resignationTimesMillis = new HashMap<>();

    /** The first grant of each shard since the last check. */
    private final Map<Integer, Grant> firstGrants = new HashMap<>();

    /** Moves that started under an earlier {@code max_moves}, or from a leaving owner, may still exceed the limit. */
    private boolean hasExemptMoves;

    private ShardSetInfo previous = ShardSetInfo.getDefaultInstance();
    private ShardSetInfo current = ShardSetInfo.getDefaultInstance();
    private long firstJoinMillis;

    /** Reports that the owner of a shard has declined it, or failed to acquire it. */
    void recordResignation(int index, long nowMillis) {
        resignationTimesMillis.put(index, nowMillis);
    }

    /** A view change can restart the delays of failed shards. */
    void recordViewChange(long nowMillis) {
        resignationTimesMillis.replaceAll(
                (_, timeMillis) -> nowMillis > timeMillis + MAX_RETRY_DELAY_MILLIS ? timeMillis : nowMillis);
    }

    void recordGrant(int index, long sessionId, boolean isPrepared) {
        resignationTimesMillis.remove(index);
        firstGrants.putIfAbsent(index, new Grant(sessionId, isPrepared));
    }

    void checkState(ShardSetInfo info, long nowMillis) {
        previous = current;
        current = info;
        firstJoinMillis = previous.getMembersCount() == 0 ? nowMillis : firstJoinMillis;
        for (int index = 0; index < current.getShardCount(); index++) {
            Long resignationMillis = resignationTimesMillis.get(index);
            if (resignationMillis == null || nowMillis > resignationMillis + MAX_RETRY_DELAY_MILLIS) {
                if (nowMillis > firstJoinMillis + FIRST_GRANT_MILLIS) {
                    checkOwnerlessShard(index);
                }
                checkFailover(index);
            }
            checkGrant(index);
        }
        checkMaximums();
        checkMoveLimit();
        firstGrants.clear();
    }

    /** A shard may wait for a release that its assignee has been asked for. */
    private void checkOwnerlessShard(int index) {
        Shard shard = current.getShards(index);
        Member assignee = findAssignee(current, shard);
        if (shard.getToken() != 0
                || shard.getState() == Shard.State.RESERVED
                || (assignee != null && hasRunningRelease(assignee))) {
            return;
        }
        for (Member worker : current.getMembersList()) {
            // A shard whose last grant has failed waits for the end of a backoff.
            if (canReceive(worker, index)
                    && (worker.getState() == Member.State.ACTIVE || !resignationTimesMillis.containsKey(index))
                    && countCommittedShards(current, worker, index) < getMaxShards(worker)) {
                reportViolation("shard=%d has no owner although session_id=%d has capacity"
                        .formatted(index, worker.getSessionId()));
            }
        }
    }

    private boolean hasRunningRelease(Member worker) {
        return current.getShardsList().stream()
                .anyMatch(shard -> shard.getSessionId() == worker.getSessionId() && shard.getReleaseRequested());
    }

    /** Counts what {@code worker} owns or is assigned, without the handoffs to it that could be cancelled. */
    private long countCommittedShards(ShardSetInfo info, Member worker, int excludedIndex) {
        return countShards(info, index -> {
            Shard shard = info.getShards(index);
            return index != excludedIndex
                    && (shard.getSessionId() == worker.getSessionId()
                            || (worker.equals(findAssignee(info, shard)) && !canOwnerKeep(info, index)));
        });
    }

    private boolean canOwnerKeep(ShardSetInfo info, int index) {
        Shard shard = info.getShards(index);
        Member owner = findMember(info, shard.getSessionId());
        return owner != null
                && !shard.getReleaseRequested()
                && !isTargeted(shard, index)
                && canReceive(owner, index)
                && owner.getAssignedShardCount() < getMaxShards(owner);
    }

    private boolean isTargeted(Shard shard, int index) {
        return shard.hasPinnedWorkerIndex() || movedIndexes.get(index);
    }

    /** The shard of an owner that has ended goes to a worker that has prepared it, if one has capacity. */
    private void checkFailover(int index) {
        Grant grant = firstGrants.get(index);
        if (grant == null || grant.isPrepared() || index >= previous.getShardCount()) {
            return;
        }
        Shard before = previous.getShards(index);
        Member owner = findMember(previous, before.getSessionId());
        Member successor = findMember(current, grant.sessionId());
        if (owner == null
                || successor == null
                || findMember(current, owner.getSessionId()) != null
                || before.getReleaseRequested()
                || isTargeted(before, index)
                || (successor.getRejoinTimeoutMillis() > 0
                        && successor.getInstanceId().equals(owner.getInstanceId()))) {
            return;
        }
        for (Preparation preparation : before.getPreparationsList()) {
            Member formerStandby = previous.getMembers(preparation.getWorkerIndex());
            long sessionId = formerStandby.getSessionId();
            long grantCount = firstGrants.values().stream()
                    .filter(other -> other.sessionId() == sessionId)
                    .count();
            Member standby = findMember(current, sessionId);
            // A backoff can have ended the preparation.
            if (preparation.getComplete()
                    && standby != null
                    && standby.getState() == Member.State.ACTIVE
                    && countCommittedShards(previous, formerStandby, index) + grantCount < getMaxShards(standby)
                    && countCommittedShards(current, standby, index) < getMaxShards(standby)) {
                reportViolation(
                        "shard=%d has bypassed its prepared standby with session_id=%d".formatted(index, sessionId));
            }
        }
    }

    private void checkGrant(int index) {
        Shard shard = current.getShards(index);
        Member owner = findMember(current, shard.getSessionId());
        if (owner != null
                && (index >= previous.getShardsCount()
                        || previous.getShards(index).getToken() != shard.getToken())
                && (owner.getDrained() || !acceptsIndex(owner, index))) {
            reportViolation("shard=%d was granted to session_id=%d, which does not accept it"
                    .formatted(index, owner.getSessionId()));
        }
    }

    private void checkMaximums() {
        for (Member member : current.getMembersList()) {
            if (Math.max(member.getOwnedShardCount(), member.getAssignedShardCount()) > getMaxShards(member)) {
                reportViolation(
                        "session_id=%d exceeds max_shards=%d".formatted(member.getSessionId(), member.getMaxShards()));
            }
        }
    }

    /** Moves that the limit does not cover count towards it, but only covered ones can violate it. */
    private void checkMoveLimit() {
        int maxMoves = current.getSettings().getMaxMoves();
        long moveCount = countShards(current, index -> isCoveredMove(current, index));
        hasExemptMoves =
                (hasExemptMoves || maxMoves != previous.getSettings().getMaxMoves() || hasLeavingOwner(previous))
                        && countShards(current, index -> mayBeMoving(current.getShards(index))) > maxMoves;
        if (maxMoves > 0
                && !hasExemptMoves
                && moveCount > maxMoves
                && moveCount > countShards(previous, index -> isMoving(previous.getShards(index)))) {
            reportViolation("move_count=%d exceeds max_moves=%d".formatted(moveCount, maxMoves));
        }
    }

    private static boolean hasLeavingOwner(ShardSetInfo info) {
        return info.getMembersList().stream()
                .anyMatch(member -> member.getState() == Member.State.LEAVING && member.getOwnedShardCount() > 0);
    }

    /** Excludes leaving owners, shards that no worker can take, and releases that give an ownerless shard capacity. */
    private static boolean isCoveredMove(ShardSetInfo info, int index) {
        Shard shard = info.getShards(index);
        Member owner = findMember(info, shard.getSessionId());
        return isMoving(shard)
                && owner != null
                && owner.getState() != Member.State.LEAVING
                && shard.hasAssignedWorkerIndex()
                && (!shard.getReleaseRequested() || owner.getOwnedShardCount() < getMaxShards(owner));
    }

    /** The status does not show whether a shard that its assignee has prepared waits for the limit or for its round. */
    private static boolean mayBeMoving(Shard shard) {
        return isMoving(shard)
                || shard.getPreparationsList().stream()
                        .anyMatch(preparation -> preparation.getWorkerIndex() == shard.getAssignedWorkerIndex());
    }

    private static boolean isMoving(Shard shard) {
        return shard.getReleaseRequested()
                || shard.getPreparationsList().stream().anyMatch(preparation -> !preparation.getComplete());
    }

    private void reportViolation(String message) {
        throw new AssertionError(message + formatDifference(previous, current));
    }

    static String formatDifference(ShardSetInfo before, ShardSetInfo after) {
        TextFormat.Printer printer = TextFormat.printer().emittingSingleLine(true);
        return "\nbefore: " + printer.printToString(before) + "\nafter: " + printer.printToString(after) + "\n";
    }

    private static long countShards(ShardSetInfo info, IntPredicate filter) {
        return IntStream.range(0, info.getShardsCount()).filter(filter).count();
    }

    private static boolean canReceive(Member worker, int index) {
        return (worker.getState() == Member.State.ACTIVE || worker.getState() == Member.State.BACKING_OFF)
                && acceptsIndex(worker, index);
    }

    private static boolean acceptsIndex(Member worker, int index) {
        return worker.getAcceptedShardCount() == 0 || index < worker.getAcceptedShardCount();
    }

    private static int getMaxShards(Member worker) {
        return worker.getMaxShards() == 0 ? Integer.MAX_VALUE : worker.getMaxShards();
    }

    private static @Nullable Member findAssignee(ShardSetInfo info, Shard shard) {
        return shard.hasAssignedWorkerIndex() && shard.getAssignedWorkerIndex() < info.getMembersCount()
                ? info.getMembers(shard.getAssignedWorkerIndex())
                : null;
    }

    private static @Nullable Member findMember(ShardSetInfo info, long sessionId) {
        return info.getMembersList().stream()
                .filter(member -> member.getSessionId() == sessionId)
                .findFirst()
                .orElse(null);
    }
}
