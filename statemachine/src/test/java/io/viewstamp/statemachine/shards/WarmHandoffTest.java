package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.ShardAssertions.assertBalanced;
import static io.viewstamp.statemachine.TestFleet.BATCH_MILLIS;
import static io.viewstamp.statemachine.TestFleet.createMove;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ReportPreparationsRequest;
import io.viewstamp.protocol.ShardReleaseReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Planned moves to workers that prepare, and their cancellation. */
class WarmHandoffTest {
    private static final long HANDOFF_MILLIS = 2500;

    private final TestFleet fleet = new TestFleet(12);
    private List<Member> initial = List.of();
    private Map<Integer, String> initialOwners = Map.of();

    @BeforeEach
    void startTwoWorkers() {
        initial = fleet.start(2, fleet::createPreparingJoin);
        initialOwners = fleet.getOwners();
        assertThat(fleet.preparationCount)
                .as("a shard without an owner is not prepared")
                .isZero();
        fleet.grantCount = 0;
        fleet.unpreparedGrantCount = 0;
    }

    private Member joinAndStartPreparing(JoinShardSetRequest.Builder join) {
        Member member = fleet.join(join);
        fleet.runFor(500);
        assertThat(member.preparationIds).isNotEmpty();
        return member;
    }

    private void assertNothingHasMoved() {
        assertThat(fleet.getOwners()).isEqualTo(initialOwners);
        assertThat(fleet.grantCount).isZero();
        assertThat(fleet.getInfo().getShardsList()).noneMatch(ShardSetInfo.Shard::getReleaseRequested);
    }

    @Test
    void ownerServesUntilItsSuccessorHasPrepared() {
        Member added = joinAndStartPreparing(fleet.createPreparingJoin("added"));
        assertThat(added.preparationIds).hasSize(4);
        assertThat(fleet.getTotals().getPreparingShardCount()).isEqualTo(4);
        assertNothingHasMoved();

        fleet.runFor(HANDOFF_MILLIS);

        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);
        assertThat(added.preparationIds).isEmpty();
        assertThat(fleet.unpreparedGrantCount).isZero();
    }

    @Test
    void workerThatDoesNotPrepareGetsItsShareAtOnce() {
        fleet.join(fleet.createJoin("added"));
        fleet.runFor(500);

        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);
        assertThat(fleet.preparationCount).isZero();
    }

    @Test
    void preparationsSurviveAViewChangeToARestoredReplica() throws IOException {
        joinAndStartPreparing(fleet.createPreparingJoin("added"));
        fleet.failOverToRestoredReplica();
        fleet.runFor(HANDOFF_MILLIS);

        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);
        assertThat(fleet.preparationCount).isEqualTo(4);
        assertThat(fleet.unpreparedGrantCount).isZero();
    }

    @Test
    void failedPreparationsMoveNothingAndAreRetriedWithABackoff() {
        Member broken = joinAndStartPreparing(fleet.createPreparingJoin("broken"));
        broken.failsToPrepare = _ -> true;
        fleet.runFor(120_000);

        assertNothingHasMoved();
        assertThat(fleet.preparationCount).isBetween(8, 40);

        broken.failsToPrepare = _ -> false;
        fleet.runFor(140_000);
        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);
    }

    @Test
    void shardsThatAlwaysFailDoNotKeepARecoveredWorkerIdle() {
        Member added = joinAndStartPreparing(fleet.createPreparingJoin("added"));
        Set<Integer> failingShards = Set.copyOf(added.preparationIds.keySet());
        added.failsToPrepare = failingShards::contains;

        fleet.runFor(900_000);

        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);
        assertThat(added.getShards()).doesNotContainAnyElementsOf(failingShards);
    }

    @Test
    void oneFailedPreparationCancelsNoOther() {
        Member added = joinAndStartPreparing(fleet.createPreparingJoin("added"));
        int failingShard = added.preparationIds.firstKey();
        added.failsToPrepare = shard -> shard == failingShard;
        fleet.runFor(HANDOFF_MILLIS);

        assertThat(added.getShards()).hasSize(3).doesNotContain(failingShard);
        assertThat(fleet.getOwners()).hasSize(12);
    }

    @Test
    void unansweredPreparationsTimeOutAlsoOnARestoredReplica() throws IOException {
        Member hung = joinAndStartPreparing(fleet.createPreparingJoin("hung").setPreparationTimeoutMillis(5000));
        hung.ignoresPreparations = true;
        fleet.failOverToRestoredReplica();
        fleet.runFor(4000);
        assertThat(hung.preparationIds).hasSize(4);

        fleet.runFor(1200);

        assertThat(hung.preparationIds).isEmpty();
        assertThat(hung.getMemberInfo().getState()).isEqualTo(ShardSetInfo.Member.State.BACKING_OFF);
        assertThat(hung.getMemberInfo().getAssignedShardCount()).isZero();
        assertNothingHasMoved();
    }

    @Test
    @ExpectedFailure("A shard is granted to a worker whose preparation of it hangs")
    void shardOfAFailedOwnerAvoidsAWorkerWhosePreparationOfItHangs() {
        Member hung = joinAndStartPreparing(fleet.createPreparingJoin("hung").setPreparationTimeoutMillis(60_000));
        hung.ignoresPreparations = true;
        List<Integer> hungShards = List.copyOf(hung.preparationIds.keySet());
        fleet.runFor(30_000);

        fleet.members.stream()
                .filter(member -> member.getShards().contains(hungShards.getFirst()))
                .toList()
                .forEach(Member::crash);
        fleet.runFor(TestFleet.TTL_MILLIS + 1000);

        assertThat(hung.getShards()).doesNotContainAnyElementsOf(hungShards);
    }

    @Test
    void eachReportRestartsThePreparationTimeout() {
        Member slow = joinAndStartPreparing(fleet.createPreparingJoin("slow").setPreparationTimeoutMillis(5000));
        slow.ignoresPreparations = true;
        for (Map.Entry<Integer, Long> preparation :
                Map.copyOf(slow.preparationIds).entrySet()) {
            fleet.runFor(4000);
            slow.reportPreparations(List.of(createResult(preparation.getKey(), preparation.getValue())));
        }
        fleet.runFor(100);

        assertThat(slow.getShards()).hasSize(4);
        assertThat(fleet.preparationCount).isEqualTo(4);
    }

    private static ReportPreparationsRequest.Result createResult(int shard, long id) {
        return ReportPreparationsRequest.Result.newBuilder()
                .setShard(shard)
                .setId(id)
                .build();
    }

    @Test
    void lateReportDoesNotCompleteALaterPreparation() {
        Member target = initial.getLast();
        target.ignoresPreparations = true;
        int shard = initial.getFirst().getShards().getFirst();
        fleet.manage(createMove(shard, "w1", false));
        long firstId = target.preparationIds.get(shard);
        fleet.manage(createMove(shard, "w0", false));
        assertThat(target.preparationIds).isEmpty();
        fleet.manage(createMove(shard, "w1", false));

        target.reportPreparations(List.of(createResult(shard, firstId)));
        initial.getFirst().reportPreparations(List.of(createResult(shard, target.preparationIds.get(shard))));
        fleet.runFor(BATCH_MILLIS);

        assertNothingHasMoved();
    }

    @Test
    void successorThatFailsWhilePreparingReservesNothing() {
        joinAndStartPreparing(fleet.createPreparingJoin("added").setRejoinTimeoutMillis(60_000))
                .close();
        fleet.runFor(BATCH_MILLIS);

        assertNothingHasMoved();
    }

    @Test
    void failedAcquisitionCancelsTheOtherPreparedHandoffs() {
        Member broken = joinAndStartPreparing(fleet.createPreparingJoin("broken"));
        broken.failsToAcquire = _ -> true;
        fleet.runFor(HANDOFF_MILLIS - 500);

        assertThat(broken.grantTimesMillis).hasSizeBetween(1, 2);
        assertThat(broken.preparationIds).isEmpty();
    }

    @Test
    void shardThatLosesItsOwnerDoesNotWaitForThePreparation() {
        Member added = joinAndStartPreparing(fleet.createPreparingJoin("added"));
        added.ignoresPreparations = true;
        initial.forEach(Member::close);

        assertThat(added.getShards()).hasSize(12);
    }

    @Test
    void leavingWorkerIsAskedForEachShardOnceItIsPrepared() {
        initial.getFirst().startLeaving();
        fleet.runFor(1500);
        assertNothingHasMoved();

        fleet.runFor(1000);

        assertThat(fleet.getLoads()).containsExactly(0, 12);
        assertThat(fleet.unpreparedGrantCount).isZero();
    }

    @Test
    void leavingWorkerWithoutASuccessorIsAskedAtOnce() {
        initial.forEach(Member::startLeaving);
        fleet.runReactions();

        assertThat(fleet.getOwners()).isEmpty();
    }

    @Test
    void releasesOfOneOwnerStartOneAtATimeUnlessTheyAreSlow() {
        Member leaving = initial.getFirst();
        leaving.ignoresReleaseRequests = true;
        leaving.startLeaving();
        fleet.runFor(2040);
        assertThat(leaving.grants.values())
                .filteredOn(Grant::getReleaseRequested)
                .hasSize(1);

        fleet.runFor(300);

        assertThat(leaving.grants.values()).allMatch(Grant::getReleaseRequested);
    }

    @Test
    void predecessorIsToldOnlyAfterItsLastShard() {
        Member predecessor = initial.getFirst();
        List<Integer> shards = predecessor.getShards();
        predecessor.ignoresReleaseRequests = true;
        Member successor = joinAndStartPreparing(fleet.createPreparingJoin("w0"));
        assertNothingHasMoved();
        fleet.runFor(HANDOFF_MILLIS);
        assertThat(predecessor.grants.values())
                .allMatch(grant -> grant.getReleaseReason() == ShardReleaseReason.SHARD_RELEASE_REASON_REPLACED);
        assertThat(predecessor.replacedMemberId).isZero();

        predecessor.resumeReleases();
        fleet.runReactions();

        assertThat(successor.getShards()).isEqualTo(shards);
        assertThat(predecessor.replacedMemberId).isEqualTo(predecessor.membership.getMemberId());
        assertThat(fleet.unpreparedGrantCount).isZero();
    }

    @Test
    void brokenSuccessorDoesNotDisplaceItsPredecessor() throws IOException {
        Member predecessor = initial.getFirst();
        for (int attempt = 0; attempt < 3; attempt++) {
            Member broken =
                    joinAndStartPreparing(fleet.createPreparingJoin("w0").setWeight(1));
            broken.failsToPrepare = _ -> true;
            fleet.runFor(20_000);
            fleet.failOverToRestoredReplica();
            broken.leaveAfterFailure();
            fleet.failOverToRestoredReplica();
            fleet.runFor(BATCH_MILLIS);

            assertNothingHasMoved();
            assertThat(predecessor.replacedMemberId).isZero();
            assertThat(predecessor.getMemberInfo().getState()).isEqualTo(ShardSetInfo.Member.State.ACTIVE);
        }
    }

    @Test
    void evictionOfABrokenSuccessorReinstatesItsPredecessor() {
        Member broken = joinAndStartPreparing(fleet.createPreparingJoin("w0").setValue(toBytes("broken")));
        broken.crash();

        fleet.manage(request -> request.setEvict("broken"));
        fleet.runFor(BATCH_MILLIS);

        assertThat(fleet.group.hasSession(broken.sessionId)).isFalse();
        assertThat(initial.getFirst().replacedMemberId).isZero();
        assertThat(initial.getFirst().getMemberInfo().getState()).isEqualTo(ShardSetInfo.Member.State.ACTIVE);
        assertNothingHasMoved();
    }

    @Test
    void evictionByInstanceIdEndsThePredecessorAndTheSuccessor() {
        List<Member> evicted = List.of(initial.getFirst(), joinAndStartPreparing(fleet.createPreparingJoin("w0")));
        evicted.forEach(Member::crash);

        fleet.manage(request -> request.setEvict("w0"));

        assertThat(evicted).noneMatch(member -> fleet.group.hasSession(member.sessionId));
        fleet.runFor(TestFleet.TTL_MILLIS + BATCH_MILLIS);
        assertThat(fleet.getLoads()).containsExactly(12);
        assertThat(fleet.getInfo().getAbsentWorkersList()).isEmpty();
    }

    @Test
    void reinstatedPredecessorHasItsOwnOptionsAndGetsItsShardsBack() {
        Member predecessor = initial.getFirst();
        Member successor = joinAndStartPreparing(fleet.createPreparingJoin("w0").setMaxShards(7));
        int preparedShard = successor.preparationIds.firstKey();
        successor.failsToPrepare = shard -> shard != preparedShard;
        fleet.runFor(HANDOFF_MILLIS - 500);
        assertThat(successor.getShards()).containsExactly(preparedShard);

        successor.close();
        fleet.runFor(BATCH_MILLIS);

        assertThat(fleet.getOwners()).isEqualTo(initialOwners);
        assertThat(predecessor.getMemberInfo().getMaxShards()).isZero();
    }

    /** Returns the successor of w0, which like w1 has no capacity for two of the predecessor's six shards. */
    private Member joinSuccessorWithLowerMaximum() {
        fleet.join(fleet.createJoin("w1").setMaxShards(6));
        fleet.runFor(BATCH_MILLIS);
        return joinAndStartPreparing(fleet.createPreparingJoin("w0").setMaxShards(4));
    }

    @Test
    void brokenSuccessorWithALowerMaximumLeavesNoShardUnowned() throws IOException {
        List<Integer> shards = initial.getFirst().getShards();
        Member broken = joinSuccessorWithLowerMaximum();
        broken.failsToPrepare = _ -> true;
        fleet.grantCount = 0;
        fleet.runFor(20_000);
        fleet.failOverToRestoredReplica();
        fleet.runFor(20_000);
        assertThat(initial.getFirst().getShards()).isEqualTo(shards);

        broken.leaveAfterFailure();
        fleet.runFor(BATCH_MILLIS);

        assertThat(initial.getFirst().getShards()).isEqualTo(shards);
        assertThat(fleet.grantCount).isZero();
    }

    @Test
    void predecessorKeepsTheShardsAboveItsSuccessorsMaximumUntilAWorkerHasCapacity() {
        Member successor = joinSuccessorWithLowerMaximum();
        fleet.runFor(HANDOFF_MILLIS);
        assertThat(successor.getShards()).hasSize(4);
        assertThat(initial.getFirst().getShards()).hasSize(2);

        Member added = fleet.join(fleet.createPreparingJoin("added").setMaxShards(2));
        fleet.runFor(BATCH_MILLIS + HANDOFF_MILLIS);

        assertThat(added.getShards()).hasSize(2);
        assertThat(initial.getFirst().replacedMemberId).isPositive();
    }

    @Test
    void predecessorThatKeepsShardsReceivesNoneOfAFailedWorker() {
        Member other = fleet.join(fleet.createJoin("w1").setMaxShards(6).setRejoinTimeoutMillis(0));
        fleet.runFor(BATCH_MILLIS);
        Member successor = joinAndStartPreparing(fleet.createPreparingJoin("w0").setMaxShards(4));
        fleet.runFor(HANDOFF_MILLIS);
        List<Integer> keptShards = initial.getFirst().getShards();
        List<Integer> freedShards = other.getShards();

        other.crash();
        fleet.runFor(2 * TestFleet.TTL_MILLIS);

        assertThat(initial.getFirst().getShards()).hasSize(2).isEqualTo(keptShards);
        assertThat(successor.getShards()).hasSize(4);
        assertThat(fleet.getOwners()).hasSize(6);

        Member added = fleet.join(fleet.createPreparingJoin("added").setMaxShards(8));

        assertThat(added.getShards()).hasSize(6).isEqualTo(freedShards);
    }

    @Test
    void leavingPredecessorReleasesTheShardsAboveItsSuccessorsMaximum() {
        joinSuccessorWithLowerMaximum();
        fleet.runFor(HANDOFF_MILLIS);

        initial.getFirst().startLeaving();
        fleet.runFor(BATCH_MILLIS);

        assertThat(initial.getFirst().getShards()).isEmpty();
    }

    @Test
    void successorThatDoesNotPrepareReplacesAllPredecessorsAtOnce() {
        Member second = joinAndStartPreparing(fleet.createPreparingJoin("w0"));
        Member third = fleet.join(fleet.createJoin("w0"));
        fleet.runReactions();

        assertThat(third.getShards()).hasSize(6);
        assertThat(List.of(initial.getFirst(), second)).allMatch(member -> member.replacedMemberId != 0);
    }

    @Test
    void moveLimitBoundsThePreparationsButNotALeave() {
        fleet.configure(0, 1);
        Member added = fleet.join(fleet.createPreparingJoin("added"));
        for (int step = 0; step < 100; step++) {
            fleet.runFor(100);
            assertThat(added.preparationIds).hasSizeLessThanOrEqualTo(1);
        }
        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);

        added.startLeaving();
        fleet.runFor(HANDOFF_MILLIS);
        assertThat(fleet.getLoads()).containsExactly(6, 6, 0);
    }

    @Test
    void moveLimitBoundsHandoffsWithoutPreparations() {
        fleet.configure(0, 3);
        initial.forEach(member -> member.ignoresReleaseRequests = true);
        fleet.join(fleet.createJoin("added"));
        fleet.runFor(BATCH_MILLIS);
        assertThat(fleet.getTotals().getReleasingShardCount()).isEqualTo(3);

        initial.forEach(Member::resumeReleases);
        fleet.runReactions();
        assertBalanced(fleet.getInfo());
    }

    @Test
    void resizeEndsThePreparationsOfRemovedShards() {
        Member added = joinAndStartPreparing(fleet.createPreparingJoin("added"));
        fleet.manage(request -> request.setResize(3));

        assertThat(added.preparationIds.keySet()).allMatch(shard -> shard < 3);
        fleet.runFor(BATCH_MILLIS);
        assertThat(fleet.getLoads()).containsExactly(1, 1, 1);
    }

    @Test
    void invalidOptionIsNamedAndMovesNothing() {
        Map.of(
                        "zone", fleet.createPreparingJoin("w0").setZone("z".repeat(257)),
                        "version", fleet.createPreparingJoin("w0").setVersion("v".repeat(257)),
                        "preparation_timeout_millis",
                                fleet.createPreparingJoin("w0").setPreparationTimeoutMillis(-1))
                .forEach((option, join) -> assertThat(fleet.getJoinFailure(join))
                        .matches(failure -> failure.getCode() == FailureCode.INVALID_ARGUMENT
                                && failure.getMessage().contains(option)));
        fleet.runFor(BATCH_MILLIS);

        assertNothingHasMoved();
    }
}
