package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.write;
import static io.viewstamp.statemachine.TestFleet.createMove;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.codec.LogEntries;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.ShardDecision;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the state machine makes of a planner's decisions, and when the primary logs them. */
class ShardDecisionTest {
    private final TestFleet fleet = new TestFleet(12);
    private final TestGroup group = fleet.group;

    private static ShardDecision.Builder createHandoff(int shard, long token, TestFleet.Member successor) {
        // A worker has the id of its first membership.
        return ShardDecision.newBuilder()
                .setShard(shard)
                .setToken(token)
                .setWorkerId(successor.membership.getMemberId())
                .setMemberId(successor.membership.getMemberId())
                .setRelease(true)
                .setGrant(true);
    }

    /** Applies {@code decision} while no planner runs, and returns true if the state has changed. */
    private boolean applyDecision(ShardDecision.Builder decision) {
        group.primary.stopServing();
        byte[] snapshot = TestGroup.serializeSnapshot(group.primary.takeSnapshot());
        LogEntry.Builder entry = LogEntry.newBuilder();
        entry.getShardPlanBuilder()
                .addShardSetsBuilder()
                .setShardSet(fleet.name)
                .addDecisions(decision);
        group.submit(LogEntries.encode(entry.build()));
        group.commitEntries();
        return !Arrays.equals(snapshot, TestGroup.serializeSnapshot(group.primary.takeSnapshot()));
    }

    @Test
    void decisionWithAnotherTokenMembershipOrIndexIsIgnored() {
        List<TestFleet.Member> members = fleet.start(2);
        int shard = members.getFirst().getShards().getFirst();
        long token = members.getFirst().grants.get(shard).getToken();
        ShardDecision handoff = createHandoff(shard, token, members.getLast()).build();

        assertThat(applyDecision(handoff.toBuilder().setToken(token - 1))).isFalse();
        assertThat(applyDecision(handoff.toBuilder().setToken(0))).isFalse();
        assertThat(applyDecision(handoff.toBuilder().setMemberId(handoff.getMemberId() + 1)))
                .isFalse();
        assertThat(applyDecision(handoff.toBuilder().setWorkerId(12_345))).isFalse();
        assertThat(applyDecision(handoff.toBuilder().setShard(12))).isFalse();
        assertThat(applyDecision(handoff.toBuilder())).isTrue();
        assertThat(fleet.getTotals().getReleasingShardCount()).isEqualTo(1);
    }

    @Test
    void decidedGrantDoesNotDisplaceTheOwner() {
        List<TestFleet.Member> members = fleet.start(2);
        int shard = members.getFirst().getShards().getFirst();
        long token = members.getFirst().grants.get(shard).getToken();

        assertThat(applyDecision(createHandoff(shard, token, members.getLast()).setRelease(false)))
                .isTrue();

        assertThat(group.getLeader(fleet.name + "/" + shard).getToken()).isEqualTo(token);
    }

    @Test
    void releaseAndGrantToTheSuccessorAreOneEntry() {
        TestFleet.Member owner = fleet.start(2).getFirst();
        owner.ignoresReleaseRequests = true;
        int shard = owner.getShards().getFirst();
        fleet.manage(createMove(shard, "w1", false));
        long commitNumber = group.commitNumber;

        owner.resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED);

        assertThat(group.commitNumber).isEqualTo(commitNumber + 1);
        assertThat(fleet.getOwners()).containsEntry(shard, "w1");
        assertThat(group.getLeader(fleet.name + "/" + shard).getToken()).isEqualTo(group.getRevision());
    }

    @Test
    void successorThatWasDrainedMeanwhileIsNotGranted() {
        List<TestFleet.Member> members = fleet.start(3);
        TestFleet.Member owner = members.getFirst();
        owner.ignoresReleaseRequests = true;
        int shard = owner.getShards().getFirst();
        fleet.manage(createMove(shard, "w1", false));
        Grant grant = owner.grants.get(shard);
        fleet.members.clear();

        group.send(write(fleet.createCommand(request -> request.setDrain("w1"))));
        group.send(write(resign(grant.getElection(), owner.sessionId, grant.getToken())));
        group.applyEntries();

        assertThat(fleet.getTotals().getUnownedShardCount()).isEqualTo(1);
        group.commitEntries();
        assertThat(fleet.getInfo().getShards(shard).getSessionId()).isNotIn(0L, members.get(1).sessionId);
    }

    @Test
    void grantsAfterAFailureDoNotWaitForAnEarlierPlan() {
        List<TestFleet.Member> members = fleet.start(4);
        members.get(0).crash();
        members.get(1).crash();
        group.send(write(closeSession(members.get(0).sessionId)));
        group.send(write(closeSession(members.get(1).sessionId)));

        for (int count = 0; count < 2; count++) {
            group.applyNextEntry();
            group.runDeferredActions();
        }

        assertThat(group.getUncommittedCount()).isEqualTo(2);
        group.applyEntries();
        assertThat(fleet.getTotals().getUnownedShardCount()).isZero();
    }

    @Test
    void planIsLoggedWhileWritesAreThrottled() {
        TestFleet.Member failed = fleet.start(2).getFirst();
        failed.crash();
        group.send(write(closeSession(failed.sessionId)));
        group.areWritesThrottled = true;

        group.commitEntries();

        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @Test
    void newPrimaryMakesTheDecisionsThatWereLost() throws IOException {
        TestFleet.Member failed = fleet.start(3).getFirst();
        failed.crash();
        group.send(write(closeSession(failed.sessionId)));
        group.applyEntries();
        group.runDeferredActions();
        group.restoreBackup();

        group.changeView(false, 0);
        assertThat(fleet.getTotals().getUnownedShardCount()).isEqualTo(4);
        group.advanceTime(TestGroup.TICK_MILLIS);

        assertThat(fleet.getTotals().getUnownedShardCount()).isZero();
    }

    @Test
    void upgradeKeepsOwnersAndCompletesHandoffs() throws IOException {
        TestFleet old = new TestFleet(TestGroup.createActiveAtLevel(FeatureLevel.MIN_SUPPORTED), "old", 24);
        List<TestFleet.Member> members =
                old.start(4, id -> old.createJoin(id).setRejoinTimeoutMillis(id.equals("w3") ? 60_000 : 0));
        old.manage(createMove(members.get(1).getShards().getFirst(), "w2", false));
        old.manage(createMove(members.get(1).getShards().getFirst(), "w2", true));
        members.get(3).close();
        members.getFirst().ignoresReleaseRequests = true;
        old.manage(request -> request.setDrain("w0"));
        List<ShardSetInfo.Shard> shards = old.getInfo().getShardsList();
        Map<Integer, String> owners = old.getOwners();

        assertThat(old.countGrants(() -> old.group.supportedFeatureLevel = FeatureLevel.CURRENT))
                .isZero();

        assertThat(old.group.backup.getInfo().getFeatureLevel()).isEqualTo(FeatureLevel.CURRENT);
        assertThat(old.getInfo().getShardsList()).isEqualTo(shards);
        assertThat(old.getOwners()).isEqualTo(owners);
        old.failOverToRestoredReplica();
        assertThat(old.countGrants(members.getFirst()::resumeReleases)).isEqualTo(6);
        assertThat(old.getLoads()).containsExactly(0, 9, 9);
    }
}
