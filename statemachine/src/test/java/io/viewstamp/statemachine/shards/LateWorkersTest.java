package io.viewstamp.statemachine.shards;

import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_ACQUIRE_FAILED;
import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_DEADLINE_PASSED;
import static io.viewstamp.protocol.ShardResignReason.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT;
import static io.viewstamp.statemachine.Requests.toSessionRef;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ResignShardsRequest;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import io.viewstamp.statemachine.TestGroup;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What late renewals cost a shard set: batched resignations, no backoff, and no optional moves. */
class LateWorkersTest {
    private TestFleet fleet = new TestFleet(8);

    private ResignShardsRequest.Builder createResignations(Member member) {
        return ResignShardsRequest.newBuilder().setShardSet(fleet.name).setSession(toSessionRef(member.sessionId));
    }

    private static Command.Builder toCommand(ResignShardsRequest.Builder request) {
        return Command.newBuilder().setResignShards(request);
    }

    @Test
    void oneEntryGrantsAllLostShardsAgainWithANewToken() {
        Member member = fleet.start(2).getFirst();
        List<Integer> shards = member.getShards();
        long revision = fleet.group.getRevision();
        long commitNumber = fleet.group.commitNumber;

        member.resignAllShards(SHARD_RESIGN_REASON_DEADLINE_PASSED);

        assertThat(fleet.group.commitNumber).isEqualTo(commitNumber + 1);
        assertThat(member.getShards()).isEqualTo(shards);
        assertThat(member.grants.values()).extracting(Grant::getToken).containsOnly(revision + 1);
    }

    @Test
    void lostShardWhoseReleaseIsRequestedGoesToItsSuccessor() {
        Member member = fleet.start(1).getFirst();
        member.ignoresReleaseRequests = true;
        fleet.join(fleet.createJoin("added"));
        fleet.runFor(TestFleet.BATCH_MILLIS);

        int grantCount = fleet.countGrants(() -> member.resignAllShards(SHARD_RESIGN_REASON_DEADLINE_PASSED));

        assertThat(grantCount).isEqualTo(8);
        assertThat(fleet.getLoads()).containsExactly(4, 4);
    }

    @Test
    void resignationsEndOnlyTheSessionsOwnGrantsWithTheirTokens() {
        List<Member> members = fleet.start(2);
        int ownShard = members.getFirst().getShards().getFirst();
        int foreignShard = members.getLast().getShards().getFirst();
        long token = members.getFirst().grants.get(ownShard).getToken();
        long revision = fleet.group.getRevision();

        fleet.group.execute(toCommand(createResignations(members.getFirst())
                .addAllShards(List.of(ownShard, ownShard, foreignShard, 8, -1))
                .addAllTokens(List.of(
                        token - 1,
                        0L,
                        members.getLast().grants.get(foreignShard).getToken(),
                        token,
                        token))
                .addAllReasons(Collections.nCopies(5, SHARD_RESIGN_REASON_DEADLINE_PASSED))));

        assertThat(fleet.group.getRevision()).isEqualTo(revision);
    }

    @Test
    void listsOfInvalidLengthsAreRefused() {
        Member member = fleet.start(1).getFirst();
        int count = Limits.MAX_RESIGNED_SHARDS + 1;

        assertThat(List.of(
                        createResignations(member),
                        createResignations(member).addShards(0).addTokens(1),
                        createResignations(member).addShards(0).addReasons(SHARD_RESIGN_REASON_DEADLINE_PASSED),
                        createResignations(member)
                                .addAllShards(Collections.nCopies(count, 0))
                                .addAllTokens(Collections.nCopies(count, 1L))
                                .addAllReasonsValue(Collections.nCopies(count, 0))))
                .extracting(request -> fleet.group.getFailureCode(toCommand(request)))
                .containsOnly(FailureCode.INVALID_ARGUMENT);
    }

    @Test
    void groupOfThePreviousLevelNeitherOffersNorExecutesTheCommand() {
        fleet = new TestFleet(TestGroup.createActiveAtLevel(FeatureLevel.PREVIOUS), "loads", 8);
        Member member = fleet.start(1).getFirst();

        assertThat(fleet.group
                        .call(Requests.watchGrants(member.sessionId))
                        .getWatchGrants()
                        .getAcceptsResignShards())
                .isFalse();
        assertThat(fleet.group.getFailureCode(toCommand(createResignations(member)
                        .addShards(0)
                        .addTokens(1)
                        .addReasons(SHARD_RESIGN_REASON_DEADLINE_PASSED))))
                .isEqualTo(FailureCode.UNSUPPORTED);
    }

    @Test
    void shardsOfAWorkerThatStaysLateMoveAndReturnWithoutABackoff() {
        Member member = fleet.start(2).getFirst();
        List<Integer> shards = member.getShards();

        member.resignAllShards(SHARD_RESIGN_REASON_RELEASE_TIMED_OUT);
        assertThat(fleet.getLoads()).containsExactly(0, 8);
        member.clearStuckState();
        fleet.runReactions();

        assertThat(member.getShards()).isEqualTo(shards);
        assertThat(member.getMemberInfo().getFailureCount()).isZero();
    }

    @Test
    void failureOfALateSessionCountsAsAPassedDeadline() {
        Member member = fleet.start(2).getFirst();
        int shard = member.getShards().getFirst();

        member.renewLate(2 * TestFleet.TTL_MILLIS);
        member.resignShard(shard, SHARD_RESIGN_REASON_ACQUIRE_FAILED);
        assertThat(member.getMemberInfo().getFailureCount()).isZero();
        assertThat(member.getShards()).contains(shard);

        fleet.runFor(TestFleet.TTL_MILLIS);
        member.resignShard(shard, SHARD_RESIGN_REASON_ACQUIRE_FAILED);
        assertThat(member.getMemberInfo().getFailureCount()).isOne();
    }

    @Test
    void failureOfAGrantAfterTheLastLateRenewalCounts() {
        Member member = fleet.start(2).getFirst();
        int shard = member.getShards().getFirst();
        member.renewLate(2 * TestFleet.TTL_MILLIS);
        member.resignShard(shard, SHARD_RESIGN_REASON_DEADLINE_PASSED);

        member.resignShard(shard, SHARD_RESIGN_REASON_ACQUIRE_FAILED);

        assertThat(member.getMemberInfo().getFailureCount()).isOne();
        assertThat(member.getShards()).doesNotContain(shard);
    }

    @Test
    void failureCountsBeforeTheDeadlineAndAfterTheLimitOfLateness() {
        List<Member> members = fleet.start(3);
        members.get(0).renewLate(TestFleet.TTL_MILLIS / 2);
        members.get(1).renewLate(TestFleet.TTL_MILLIS + Limits.MAX_LATE_MILLIS);

        for (Member member : members.subList(0, 2)) {
            member.resignShard(member.getShards().getFirst(), SHARD_RESIGN_REASON_ACQUIRE_FAILED);
            assertThat(member.getMemberInfo().getFailureCount()).isOne();
        }
    }

    @Test
    void preparationTimesOutOnlyAfterTheBacklog() {
        fleet.start(1, fleet::createPreparingJoin);
        Member added = fleet.join(fleet.createPreparingJoin("added").setPreparationTimeoutMillis(5000));
        added.ignoresPreparations = true;
        fleet.runFor(1000);
        assertThat(added.preparationIds).hasSize(4);

        fleet.group.mayRenewalsBeWaiting = true;
        fleet.runFor(20_000);
        assertThat(added.preparationIds).hasSize(4);
        assertThat(added.getMemberInfo().getFailureCount()).isZero();

        fleet.group.mayRenewalsBeWaiting = false;
        fleet.runFor(100);
        assertThat(added.getMemberInfo().getFailureCount()).isOne();
    }
}
