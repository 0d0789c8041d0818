package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.toSessionRef;
import static io.viewstamp.statemachine.Requests.write;
import static io.viewstamp.statemachine.TestFleet.createMove;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ListSessionsRequest;
import io.viewstamp.protocol.ListSessionsResponse;
import io.viewstamp.protocol.ObserveShardSetRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionSummary;
import io.viewstamp.protocol.ShardOwnersUpdate;
import io.viewstamp.protocol.ShardReleaseReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The commands and reads of operators and observers. */
class ShardOperationsTest {
    private final TestFleet fleet = new TestFleet(12);
    private final TestGroup group = fleet.group;

    @Test
    void removedShardKeepsItsOwnerUntilItIsReleased() {
        TestFleet.Member slow = fleet.start(1).getFirst();
        slow.ignoresReleaseRequests = true;
        fleet.manage(request -> request.setResize(4));
        assertThat(slow.grants.tailMap(4).values())
                .extracting(Grant::getReleaseReason)
                .containsOnly(ShardReleaseReason.SHARD_RELEASE_REASON_REMOVED);
        assertThat(fleet.getInfo().getShardsList()).hasSize(12);
        fleet.join(fleet.createJoin("w1"));
        fleet.manage(request -> request.setResize(12));
        fleet.runFor(TestFleet.BATCH_MILLIS);
        assertThat(fleet.getLoads()).containsExactly(12, 0);
        slow.resumeReleases();
        assertThat(fleet.getLoads()).containsExactly(6, 6);

        fleet.manage(request -> request.setResize(4));
        assertThat(fleet.getLoads()).containsExactly(2, 2);
        assertThat(fleet.getInfo().getShardsList()).hasSize(4);
    }

    @Test
    void removedShardKeepsTheWaitAfterARevocation() {
        List<TestFleet.Member> members = fleet.start(2);
        List<Integer> heldShards = members.getFirst().getShards();
        assertThat(group.tryRenew(members.getFirst().sessionId)).isTrue();
        members.getFirst().crash();
        fleet.manage(request -> request.setEvict("w0"));
        fleet.manage(request -> request.setResize(1));
        fleet.manage(request -> request.setResize(12));
        fleet.runFor(TestFleet.TTL_MILLIS - 20);
        assertThat(fleet.getOwners().keySet()).hasSize(6).doesNotContainAnyElementsOf(heldShards);
        fleet.runFor(20);
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @Test
    void memberThatCannotFollowAResizeGetsOnlyIndexesBelowItsCount() {
        TestFleet.Member fixed = fleet.start(
                        1, name -> fleet.createPlainJoin(name).setHashesNoKeys(true))
                .getFirst();
        fleet.manage(request -> request.setResize(40));
        assertThat(fleet.getTotals().getUnownedShardCount()).isEqualTo(28);
        fleet.join(fleet.createJoin("resizable").setHashesNoKeys(true));
        fleet.join(fleet.createPlainJoin("larger").setShardCount(40).setHashesNoKeys(true));
        fleet.runFor(TestFleet.BATCH_MILLIS);
        assertThat(fleet.getLoads()).containsExactly(12, 14, 14);
        assertThat(fixed.grants.lastKey()).isEqualTo(11);
    }

    @Test
    void joinWithAnotherCountResizesOnlyASetWithoutMembers() {
        fleet.start(2).forEach(TestFleet.Member::close);
        fleet.shardCount = 5;
        fleet.start(1);
        assertThat(fleet.getLoads()).containsExactly(5);
    }

    @Test
    void weightsAndMaximumsDecideTheShares() {
        TestFleet.Member heavy = fleet.join(fleet.createJoin("heavy").setWeight(4));
        fleet.join(fleet.createJoin("light").setMaxShards(5));
        fleet.join(fleet.createJoin("limited").setWeight(100).setMaxShards(2));
        fleet.runFor(TestFleet.BATCH_MILLIS);
        assertThat(fleet.getLoads()).containsExactly(8, 2, 2);
        heavy.close();
        assertThat(fleet.getLoads()).containsExactly(5, 2);
        assertThat(fleet.getInfo().getShardsList())
                .filteredOn(shard -> shard.getState() == ShardSetInfo.Shard.State.UNASSIGNED)
                .hasSize(5);
    }

    @Test
    void movedShardsAreNotCompensatedUntilTheWorkersChange() throws IOException {
        List<Integer> shards = fleet.start(2).getFirst().getShards().subList(0, 3);
        assertThat(fleet.countGrants(() -> shards.forEach(shard -> fleet.manage(createMove(shard, "w1", false)))))
                .isEqualTo(3);
        assertThat(shards).allMatch(shard -> "w1".equals(fleet.getOwners().get(shard)));

        fleet.failOverToRestoredReplica();
        assertThat(fleet.countGrants(() -> {})).isZero();
        assertThat(fleet.getLoads()).containsExactly(3, 9);

        fleet.countGrants(() -> fleet.join(fleet.createJoin("w2")));
        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);
    }

    @Test
    void pinDisplacesAnUnpinnedShardButNoPinnedOne() {
        fleet.shardCount = 2;
        List<TestFleet.Member> members =
                fleet.start(2, id -> fleet.createJoin(id).setMaxShards(1));
        int first = members.getFirst().getShards().getFirst();
        int second = members.getLast().getShards().getFirst();

        fleet.manage(createMove(first, "w1", true));

        assertThat(fleet.getOwners()).isEqualTo(Map.of(first, "w1", second, "w0"));
        assertRefused("max_shards=1", () -> fleet.tryManage(createMove(second, "w1", true)));
    }

    @Test
    void pinnedShardsLeaveTheirWorkerOnlyWhileItIsAbsent() {
        TestFleet.Member pinned = fleet.start(1).getFirst();
        IntStream.range(0, 12).forEach(shard -> fleet.manage(createMove(shard, "w0", true)));
        assertThat(fleet.countGrants(() -> fleet.join(fleet.createJoin("w1")))).isZero();
        pinned.close();
        fleet.runFor(WorkerTable.RETENTION_MILLIS + 1000);
        assertThat(fleet.getOwners().values()).hasSize(12).containsOnly("w1");
        assertThat(fleet.countGrants(() -> fleet.join(fleet.createJoin("w0")))).isEqualTo(12);
        assertThat(fleet.countGrants(() -> fleet.manage(request -> request.setUnpin(3))))
                .isEqualTo(1);
        assertThat(fleet.getOwners()).containsEntry(3, "w1");
    }

    @Test
    void pinnedShardsReturnWhenTheirWorkerHasRoomAgain() {
        fleet.start(2);
        IntStream.range(0, 3).forEach(shard -> fleet.manage(createMove(shard, "w0", true)));
        fleet.start(1, id -> fleet.createJoin(id).setMaxShards(1));
        TestFleet.Member successor =
                fleet.start(1, id -> fleet.createJoin(id).setMaxShards(3)).getFirst();
        assertThat(successor.getShards()).containsExactly(0, 1, 2);
    }

    @Test
    void successorWithALowerMaximumKeepsAPinnedShardRatherThanAMovedOne() {
        fleet.start(2);
        fleet.manage(createMove(0, "w0", true));
        fleet.manage(createMove(1, "w0", false));
        TestFleet.Member successor =
                fleet.start(1, id -> fleet.createJoin(id).setMaxShards(1)).getFirst();
        assertThat(successor.getShards()).containsExactly(0);
    }

    @Test
    void returningPinnedShardDisplacesAMovedOne() {
        fleet.shardCount = 3;
        TestFleet.Member predecessor = fleet.start(2).getFirst();
        IntStream.range(0, 3).forEach(shard -> fleet.manage(createMove(shard, "w0", true)));
        predecessor.close();
        TestFleet.Member successor =
                fleet.start(1, id -> fleet.createJoin(id).setMaxShards(2)).getFirst();
        assertThat(successor.getShards()).containsExactly(1, 2);
        fleet.manage(createMove(2, "w0", false));
        fleet.manage(request -> request.setUnpin(2));
        assertThat(successor.getShards()).containsExactly(0, 1);
    }

    @Test
    void drainOutlastsARestartAndResumeReturnsTheShards() {
        TestFleet.Member drained = fleet.start(3).getFirst();
        Map<Integer, String> owners = fleet.getOwners();
        fleet.manage(request -> request.setDrain(Long.toString(drained.sessionId)));
        assertThat(fleet.getLoads()).containsExactly(0, 6, 6);
        drained.close();
        assertThat(fleet.countGrants(() -> fleet.join(fleet.createJoin("w0")))).isZero();
        fleet.manage(request -> request.setResume("w0"));
        assertThat(fleet.getOwners()).isEqualTo(owners);
    }

    @Test
    void drainAndEvictEndAReservation() {
        fleet.start(3, id -> fleet.createJoin(id).setRejoinTimeoutMillis(60_000))
                .subList(0, 2)
                .forEach(TestFleet.Member::close);
        fleet.manage(request -> request.setDrain("w0"));
        assertThat(fleet.getLoads()).containsExactly(8);
        fleet.manage(request -> request.setEvict("w1"));
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @Test
    void shardsOfAnEvictedWorkerMoveNoLaterThanAfterItsExpiry() {
        TestFleet.Member crashed = fleet.start(2).getFirst();
        assertThat(group.tryRenew(crashed.sessionId)).isTrue();
        crashed.crash();
        fleet.runFor(TestFleet.TTL_MILLIS / 2);
        fleet.manage(request -> request.setEvict("w0"));
        fleet.runFor(TestFleet.TTL_MILLIS / 2 - 20);
        assertThat(fleet.getLoads()).containsExactly(6);
        fleet.runFor(40);
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @Test
    void evictionOfAStuckPredecessorLeavesItsSuccessor() {
        TestFleet.Member predecessor = fleet.start(1).getFirst();
        predecessor.crash();
        fleet.join(fleet.createJoin("w0"));
        assertThat(group.tryRenew(predecessor.sessionId)).isTrue();
        fleet.manage(request -> request.setEvict(Long.toString(predecessor.sessionId)));
        assertThat(group.hasSession(predecessor.sessionId)).isFalse();
        fleet.runFor(TestFleet.TTL_MILLIS - 20);
        assertThat(fleet.getLoads()).containsExactly(0);
        fleet.runFor(20);
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @Test
    void invalidRequestNamesItsCauseAndChangesNothing() {
        fleet.start(2);
        fleet.join(fleet.createJoin("full").setMaxShards(1));
        fleet.join(fleet.createPlainJoin("twin"));
        long sessionId = fleet.join(fleet.createPlainJoin("twin")).sessionId;
        fleet.manage(createMove(0, "w0", true));
        fleet.manage(request -> request.setDrain("w1"));
        fleet.runFor(TestFleet.BATCH_MILLIS);
        group.execute(campaign("loads/15", sessionId));

        assertJoinRefused("weight=0", fleet.createJoin("w0").setWeight(0));
        assertJoinRefused("weight=4294967295", fleet.createJoin("w0").setWeight(-1));
        assertJoinRefused("max_shards=0", fleet.createJoin("w0").setMaxShards(0));
        assertJoinRefused("shard_count=13", fleet.createJoin("w0").setShardCount(13));
        assertJoinRefused("instance_id length=257", fleet.createJoin("x".repeat(257)));
        assertJoinRefused("instance_id=w0", fleet.createJoin("w0").setIncarnation(1));
        assertJoinRefused("rejoin_timeout_millis=-1", fleet.createJoin("w0").setRejoinTimeoutMillis(-1));
        assertJoinRefused("needs an instance_id", fleet.createPlainJoin("w0").setRejoinTimeoutMillis(1));
        assertJoinRefused("release_timeout_millis=-1", fleet.createJoin("w0").setReleaseTimeoutMillis(-1));
        assertRefused("shard_count=0", () -> fleet.tryManage(request -> request.setResize(0)));
        assertRefused("election=loads/15", () -> fleet.tryManage(request -> request.setResize(20)));
        assertRefused("shard=12", () -> fleet.tryManage(request -> request.setUnpin(12)));
        assertRefused(
                "shard_set=other",
                () -> fleet.tryManage(request -> request.setShardSet("other").setResize(3)));
        assertRefused("worker=nobody", () -> fleet.tryManage(request -> request.setEvict("nobody")));
        assertRefused("matches 2 workers", () -> fleet.tryManage(request -> request.setDrain("twin")));
        assertRefused("state=DRAINED", () -> fleet.tryManage(createMove(1, "w1", false)));
        assertRefused("max_shards=1", () -> fleet.tryManage(createMove(0, "full", false)));
        assertRefused("pinned to worker=w0", () -> fleet.tryManage(createMove(0, Long.toString(sessionId), false)));
    }

    private void assertJoinRefused(String expectedText, JoinShardSetRequest.Builder join) {
        join.setSession(toSessionRef(group.openSession(TestFleet.TTL_MILLIS)));
        assertRefused(
                expectedText,
                () -> group.call(write(Command.newBuilder().setJoinShardSet(join)))
                        .getFailure());
    }

    private void assertRefused(String expectedText, Supplier<Failure> request) {
        byte[] snapshot = TestGroup.serializeSnapshot(group.primary.takeSnapshot());
        assertThat(request.get().getMessage()).contains(expectedText);
        assertThat(TestGroup.serializeSnapshot(group.primary.takeSnapshot())).isEqualTo(snapshot);
    }

    private TestCaller observeOwners() {
        return group.openStream(Request.newBuilder()
                .setObserveShardSet(ObserveShardSetRequest.newBuilder().setShardSet(fleet.name)));
    }

    private static Map<Integer, String> replayOwners(TestCaller observer) {
        Map<Integer, String> owners = new TreeMap<>();
        for (Response response : observer.responses) {
            for (ShardOwnersUpdate.Owner owner : response.getObserveShardSet().getOwnersList()) {
                owners.compute(owner.getShard(), (_, _) -> owner.getToken() == 0 ? null : owner.getInstanceId());
            }
        }
        return owners;
    }

    @Test
    void observerFollowsASetFromItsCreationToItsEnd() {
        TestCaller observer = observeOwners();
        List<TestFleet.Member> members = fleet.start(3);
        assertThat(replayOwners(observer)).hasSize(12).isEqualTo(fleet.getOwners());
        fleet.manage(request -> request.setResize(7));
        assertThat(replayOwners(observer)).hasSize(7).isEqualTo(fleet.getOwners());
        assertThat(replayOwners(observeOwners())).isEqualTo(fleet.getOwners());
        members.forEach(TestFleet.Member::close);
        assertThat(replayOwners(observer)).isEmpty();
        assertThat(observer.responses)
                .extracting(response -> response.getObserveShardSet().getShardCount())
                .containsSubsequence(0, 12, 7, 0);
    }

    @Test
    void slowObserverCatchesUpInBoundedUpdates() {
        TestCaller observer = observeOwners();
        observer.responseLimit = 1;
        fleet.shardCount = 500;
        fleet.start(3, id -> fleet.createJoin(id).setValue(toBytes("x".repeat(4000))))
                .getFirst()
                .close();
        assertThat(observer.responses).hasSize(1);
        observer.responseLimit = Integer.MAX_VALUE;
        group.primary.onCallerWritable(observer);
        group.runDeferredActions();
        assertThat(replayOwners(observer).values()).hasSize(500).containsOnly("w1", "w2");
        assertThat(observer.responses).allMatch(response -> response.getSerializedSize() < 300_000);
        assertThat(observer.responses)
                .filteredOn(response -> !response.getObserveShardSet().getMore())
                .containsExactly(observer.responses.getFirst(), observer.responses.getLast());
    }

    @Test
    void sessionsAreListedInPages() {
        String suffix = "x".repeat(4000);
        List<TestFleet.Member> members = fleet.start(100, name -> fleet.createPlainJoin(name + suffix));
        List<SessionSummary> sessions = new ArrayList<>();
        for (boolean hasMore = true; hasMore; ) {
            ListSessionsResponse page = group.call(Request.newBuilder()
                            .setListSessions(ListSessionsRequest.newBuilder()
                                    .setWithDetails(true)
                                    .setAfterGeneration(
                                            sessions.isEmpty()
                                                    ? 0
                                                    : sessions.getLast().getGeneration())))
                    .getListSessions();
            assertThat(page.getSessionsCount()).isBetween(1, 50);
            sessions.addAll(page.getSessionsList());
            hasMore = page.getMore();
        }
        assertThat(sessions)
                .extracting(session -> session.getValue().toStringUtf8())
                .isEqualTo(members.stream().map(member -> member.workerName).toList());
        assertThat(sessions.getLast().getShardSetsList()).containsExactly(fleet.name);
    }
}
