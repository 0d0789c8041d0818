package io.viewstamp.statemachine.shards;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ShardReleaseReason;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.format.ShardState;
import java.util.Arrays;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Brings the owners of a {@link ManagedShardSet} in line with its assignment. It never ends a grant: an owner may not
 * have seen the release request, so a shard is granted again only after a resignation or the end of a membership.
 */
final class ShardHandoffs {
    /** Lets the resignation of a client that applies its release timeout arrive first. */
    static final long STUCK_MARGIN_MILLIS = 5000;

    /** A client that gives no reasons resigns a shard once in an outage, but every second if it cannot acquire it. */
    private static final long REPEATED_RESIGNATION_MILLIS = 5000;

    /** A shard that has failed more often than this is probably the cause, and is not passed on at once. */
    private static final int MAX_IMMEDIATE_RETRIES = 2;

    private static final long MIN_RETRY_DELAY_MILLIS = 250;
    private static final int MAX_RETRY_DELAY_DOUBLINGS = 6;

    private final ManagedShardSet shardSet;
    private final ShardSets table;

    /** The shards whose owner may differ from their assignee's member. Empty between log entries. */
    private final TreeSet<Integer> dirtyIndexes = new TreeSet<>();

    ShardHandoffs(ManagedShardSet shardSet) {
        this.shardSet = shardSet;
        this.table = shardSet.table;
    }

    void markShard(int index) {
        table.replayCost.chargeChange();
        dirtyIndexes.add(index);
    }

    void markOwnedShards(ShardMember member) {
        shardSet.getOwnedShards(member.session).forEach(election -> markShard(election.shardIndex));
    }

    void markAwaitedShards(Worker worker) {
        Arrays.stream(shardSet.assignment.listAwaitedShards(worker)).forEach(this::markShard);
    }

    void clearMarks() {
        dirtyIndexes.clear();
    }

    void updateGrants(long token) {
        for (int index : dirtyIndexes) {
            Shard shard = shardSet.assignment.shards.get(index);
            Election election = shardSet.elections.get(index);
            if (election.leader == null) {
                tryGrant(shard, election, token);
            } else if (shardSet.assignment.mustRelease(shard, isSettled(shard))) {
                requestRelease(shard);
            }
            shardSet.assignment.setSettled(shard, isSettled(shard));
            table.observer.onShardChanged(shardSet, index);
        }
        dirtyIndexes.clear();
    }

    /** Accounts for a grant or hold from a snapshot or from feature level 1. */
    void restoreCounts(Shard shard) {
        Election election = shardSet.elections.get(shard.index);
        shardSet.assignment.setSettled(shard, isSettled(shard));
        if (election.leader != null) {
            ShardMember owner = shardSet.getMember(election.leader);
            owner.ownedShardCount++;
            owner.releasingShardCount += election.isReleaseRequested ? 1 : 0;
            owner.stuckShardCount += shard.getPhase() == ShardState.Phase.STUCK ? 1 : 0;
        } else if (election.hold != null) {
            shardSet.heldShardCount++;
        }
    }

    private boolean isSettled(Shard shard) {
        Election election = shardSet.elections.get(shard.index);
        return election.leader != null
                && !election.isReleaseRequested
                && shard.isAssignedTo(shardSet.getMember(election.leader).worker);
    }

    private void tryGrant(Shard shard, Election election, long token) {
        Worker worker = shard.assignee;
        if (worker != null
                && worker.member != null
                && worker.member.ownedShardCount < worker.capacity.maxShards()
                && shard.getPhase() != ShardState.Phase.DELAYED
                && election.isFree()
                && shardSet.assignment.mayGrant(shard)
                && !table.elections.areGrantsSuspended()) {
            worker.member.ownedShardCount++;
            shard.setUnservedSinceMillis(Shard.NO_TIME);
            table.elections.grant(election, worker.member.session, worker.value, token);
            shardSet.assignment.onGranted(shard);
            shardSet.preparations.onGranted(shard, worker.member);
        }
    }

    /** Asks the owner of {@code shard} to release it, unless it has been asked. */
    void requestRelease(Shard shard) {
        Election election = shardSet.elections.get(shard.index);
        if (election.leader == null || election.isReleaseRequested) {
            return;
        }
        ShardMember owner = shardSet.getMember(election.leader);
        ShardReleaseReason reason;
        if (owner.isReplaced || shardSet.takeovers.findWorker(owner) != null) {
            reason = ShardReleaseReason.SHARD_RELEASE_REASON_REPLACED;
        } else if (owner.worker == null) {
            reason = ShardReleaseReason.SHARD_RELEASE_REASON_LEAVING;
        } else if (shard.index >= shardSet.getShardCount()) {
            reason = ShardReleaseReason.SHARD_RELEASE_REASON_REMOVED;
        } else {
            reason = ShardReleaseReason.SHARD_RELEASE_REASON_HANDOFF;
        }
        table.elections.requestRelease(election, reason);
        owner.releasingShardCount++;
        startReleaseTimer(shard, owner);
    }

    void startReleaseTimer(Shard shard, ShardMember owner) {
        enterPhase(shard, ShardState.Phase.RELEASING, getStuckTimeoutMillis(owner));
    }

    private static long getStuckTimeoutMillis(ShardMember owner) {
        return owner.settings.getReleaseTimeoutMillis() + STUCK_MARGIN_MILLIS;
    }

    /** A member may release its shards one at a time, so each completed release restarts the timeout of the others. */
    private void recordRelease(ShardMember owner) {
        table.timers.cancel(owner.progressTimer);
        owner.progressTimer = --owner.releasingShardCount > 0 && table.hasFeatureLevel(FeatureLevel.RELEASE_PROGRESS)
                ? table.timers.start(getStuckTimeoutMillis(owner), () -> endProgress(owner))
                : null;
    }

    void endProgress(ShardMember owner) {
        owner.progressTimer = null;
        table.replayCost.chargeScan(owner.ownedShardCount);
        for (Election election : shardSet.getOwnedShards(owner.session)) {
            Shard shard = shardSet.assignment.shards.get(election.shardIndex);
            if (shard.getPhase() == ShardState.Phase.RELEASING && shard.getTimer() == null) {
                endPhase(shard);
            }
        }
    }

    /** Ends the grant of {@code election}; {@code reason} is null if the owner's membership ends too. */
    void endGrant(Election election, @Nullable ShardResignReason reason) {
        Shard shard = shardSet.assignment.shards.get(election.shardIndex);
        ShardMember owner = shardSet.getMember(requireNonNull(election.leader));
        // A leaving or replaced member may release a shard before it is asked.
        boolean isUnexplained = reason == ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED
                && !election.isReleaseRequested
                && owner.worker != null;
        boolean hasFailed = reason == ShardResignReason.SHARD_RESIGN_REASON_ACQUIRE_FAILED
                || (isUnexplained && shard.getPhase() == ShardState.Phase.REGRANTED);
        boolean asksForNewToken = reason == ShardResignReason.SHARD_RESIGN_REASON_DEADLINE_PASSED
                && isSettled(shard)
                && !owner.isStuck()
                && table.hasFeatureLevel(FeatureLevel.BATCHED_RESIGNATIONS);
        if (election.isReleaseRequested) {
            recordRelease(owner);
        }
        table.elections.endGrant(election);
        owner.ownedShardCount--;
        owner.stuckShardCount -= shard.getPhase() == ShardState.Phase.STUCK ? 1 : 0;
        owner.hasTimedOutRelease |= reason == ShardResignReason.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT;
        shardSet.assignment.setSettled(shard, false);
        markShard(shard.index);

        if (hasFailed) {
            delayRetry(shard);
        } else if (isUnexplained) {
            enterPhase(shard, ShardState.Phase.REGRANTED, REPEATED_RESIGNATION_MILLIS);
        } else {
            shard.setFailureCount(0);
            clearPhase(shard);
        }
        if (reason != null && owner.worker != null) {
            reassignResignedShard(shard, owner, hasFailed, reason == ShardResignReason.SHARD_RESIGN_REASON_DECLINED);
        } else if (reason != null && owner.ownedShardCount == 0) {
            shardSet.takeovers.completeTakeover(owner);
        }
        if (asksForNewToken) {
            ((DecidedAssignment) shardSet.assignment).setSuccessor(shard, owner.settings.getId());
        }
    }

    private void delayRetry(Shard shard) {
        int doublings = Math.min(shard.getFailureCount() - MAX_IMMEDIATE_RETRIES, MAX_RETRY_DELAY_DOUBLINGS);
        shard.setFailureCount(shard.getFailureCount() + 1);
        if (doublings < 0) {
            clearPhase(shard);
        } else {
            enterPhase(shard, ShardState.Phase.DELAYED, MIN_RETRY_DELAY_MILLIS << doublings);
        }
    }

    private void reassignResignedShard(Shard shard, ShardMember member, boolean hasFailed, boolean isDeclined) {
        Worker worker = requireNonNull(member.worker);
        if (shard.isAssignedTo(worker)) {
            if (hasFailed) {
                shardSet.assignment.unassignAfterFailure(shard);
            } else {
                shardSet.assignment.onResigned(shard, member.isStuck(), isDeclined);
            }
        }
        if (hasFailed) {
            // A member that cannot start work must not take the shards that it has prepared from their owners.
            shardSet.preparations.endPreparations(member);
            shardSet.workers.recordFailure(worker);
        }
        shardSet.workers.updateAvailability(worker);
        if (member.ownedShardCount + 1 == worker.capacity.maxShards()) {
            markAwaitedShards(worker);
        }
    }

    void clearTimedOutRelease(ShardMember member) {
        member.hasTimedOutRelease = false;
        updateAvailability(member);
    }

    private void updateAvailability(ShardMember member) {
        if (member.worker != null) {
            shardSet.workers.updateAvailability(member.worker);
        }
    }

    private void enterPhase(Shard shard, ShardState.Phase phase, long durationMillis) {
        table.timers.cancel(shard.getTimer());
        shard.setPhase(phase, table.timers.start(durationMillis, () -> endPhase(shard)));
    }

    void clearPhase(Shard shard) {
        table.timers.cancel(shard.getTimer());
        shard.setPhase(ShardState.Phase.NORMAL, null);
    }

    void endPhase(Shard shard) {
        boolean isReleasing = shard.getPhase() == ShardState.Phase.RELEASING;
        clearPhase(shard);
        if (isReleasing) {
            ShardMember owner = shardSet.getMember(requireNonNull(shardSet.elections.get(shard.index).leader));
            if (owner.progressTimer != null) {
                shard.setPhase(ShardState.Phase.RELEASING, null);
                return;
            }
            shard.setPhase(ShardState.Phase.STUCK, null);
            owner.stuckShardCount++;
            updateAvailability(owner);
        }
        markShard(shard.index);
        shardSet.markDirty();
    }
}
