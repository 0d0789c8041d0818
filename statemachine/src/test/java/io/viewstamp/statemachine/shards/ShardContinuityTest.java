package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.campaign;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A set's count, an operator's settings and the order of processes outlast crashes, restarts and restores. */
class ShardContinuityTest {
    private static final long EXPIRY_MILLIS = TestFleet.TTL_MILLIS + TestFleet.BATCH_MILLIS;

    private final TestFleet fleet = new TestFleet(12);

    private void endAllMembers(boolean byExpiry) {
        List.copyOf(fleet.members).forEach(byExpiry ? TestFleet.Member::crash : TestFleet.Member::close);
        fleet.runFor(EXPIRY_MILLIS);
    }

    private static JoinShardSetRequest.Builder createRejoin(TestFleet.Member member) {
        return member.request.toBuilder().setIncarnation(member.membership.getIncarnation());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void joinWithoutOtherMembersUndoesNoResize(boolean byExpiry) {
        fleet.start(1);
        fleet.manage(request -> request.setResize(20));
        endAllMembers(byExpiry);

        assertThat(fleet.getJoinFailure(fleet.createJoin("w0").setShardCount(2)).getCode())
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
        fleet.manage(request -> request.setResize(21));
        fleet.join(fleet.createPlainJoin("w1"));
        assertThat(fleet.getInfo().getShardCount()).isEqualTo(21);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resizeOutlastsTheEvictionOfTheLastWorkerForTheRetentionTime(boolean isReserved) throws IOException {
        fleet.start(1, id -> fleet.createJoin(id).setRejoinTimeoutMillis(60_000));
        fleet.manage(request -> request.setResize(20));
        if (isReserved) {
            endAllMembers(false);
        } else {
            List.copyOf(fleet.members).forEach(TestFleet.Member::crash);
        }
        fleet.manage(request -> request.setEvict("w0"));
        fleet.failOverToRestoredReplica();

        fleet.runFor(WorkerTable.RETENTION_MILLIS - 2000);
        assertThat(fleet.getJoinFailure(fleet.createJoin("w0").setShardCount(2)).getMessage())
                .contains("shard_count=2 differs from the 20 shards");
        fleet.runFor(4000);
        fleet.start(1);
        assertThat(fleet.getInfo().getShardCount()).isEqualTo(12);
    }

    private void pinAndDrainFirstWorker() {
        fleet.manage(TestFleet.createMove(0, "w0", true));
        fleet.manage(request -> request.setDrain("w0"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void pinAndDrainOfAnAbsentWorkerOutlastARestartOfAllOthers(int rejoinTimeoutMillis) throws IOException {
        TestFleet.Member absent = fleet.start(2, id -> fleet.createJoin(id).setRejoinTimeoutMillis(rejoinTimeoutMillis))
                .getFirst();
        pinAndDrainFirstWorker();
        absent.close();
        fleet.runFor(WorkerTable.RETENTION_MILLIS - 1000);

        endAllMembers(false);
        fleet.failOverToRestoredReplica();

        assertThat(fleet.start(2).getFirst().getShards())
                .as("shards of the drained worker")
                .isEmpty();
        assertThat(fleet.getInfo().getShards(0).hasPinnedWorkerIndex()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60_000})
    void setWithPinsAndDrainsIsDroppedAfterTheRetentionTime(int rejoinTimeoutMillis) throws IOException {
        TestFleet.Member absent = fleet.start(2, id -> fleet.createJoin(id).setRejoinTimeoutMillis(rejoinTimeoutMillis))
                .getFirst();
        pinAndDrainFirstWorker();
        absent.close();
        fleet.runFor(WorkerTable.RETENTION_MILLIS / 2);
        List.copyOf(fleet.members).forEach(TestFleet.Member::close);
        fleet.failOverToRestoredReplica();

        assertSetIsDroppedAfter(rejoinTimeoutMillis + WorkerTable.RETENTION_MILLIS);
    }

    @Test
    void drainInASetWithoutMembersLastsForTheRetentionTime() {
        fleet.start(1);
        endAllMembers(true);
        fleet.runFor(WorkerTable.RETENTION_MILLIS / 2);
        fleet.manage(request -> request.setDrain("w0"));

        assertSetIsDroppedAfter(WorkerTable.RETENTION_MILLIS);
    }

    private void assertSetIsDroppedAfter(long durationMillis) {
        fleet.runFor(durationMillis - 2000);
        assertThat(fleet.getJoinFailure(fleet.createJoin("w0").setShardCount(2)).getMessage())
                .contains("shard_count=2 differs from the 12 shards");
        fleet.runFor(4000);
        assertThat(fleet.start(1, id -> fleet.createJoin(id).setShardCount(2))
                        .getFirst()
                        .getShards())
                .hasSize(2);
    }

    @Test
    void neitherAJoinNorACampaignReplacesAnAbandonedSet() {
        fleet.start(2);
        endAllMembers(true);

        assertThat(fleet.getJoinFailure(fleet.createJoin("w0").setShardCount(2)).getMessage())
                .contains("shard_count=2 differs from the 12 shards");
        assertThat(fleet.group.getFailureCode(campaign("loads/0", fleet.group.openSession(1000))))
                .isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(fleet.getTotals().getUnownedShardCount()).isEqualTo(12);
    }

    @Test
    void everyEarlierCountIsAccepted() throws IOException {
        fleet.start(1, id -> fleet.createJoin(id).setHashesNoKeys(true));
        IntStream.rangeClosed(13, 60).forEach(count -> fleet.manage(request -> request.setResize(count)));
        fleet.failOverToRestoredReplica();

        fleet.start(1, id -> fleet.createJoin("other").setShardCount(13).setHashesNoKeys(true));
        assertThat(fleet.getLoads()).containsExactly(30, 30);
    }

    @Test
    void predecessorIsRefusedWhileItsSuccessorRestarts() throws IOException {
        TestFleet.Member predecessor = fleet.start(1).getFirst();
        fleet.start(1);
        endAllMembers(false);
        fleet.failOverToRestoredReplica();

        assertThat(fleet.getJoinFailure(createRejoin(predecessor)).getMessage()).startsWith("instance_id=");
    }

    @Test
    void firstJoinOfANewSetOutranksAPredecessorWithALaterSession() {
        long successorSessionId = fleet.group.openSession(60_000);
        TestFleet.Member predecessor = fleet.start(1).getFirst();
        JoinShardSetRequest.Builder join = fleet.createJoin("w0").setSession(Requests.toSessionRef(successorSessionId));

        long incarnation = fleet.group
                .execute(Command.newBuilder().setJoinShardSet(join.clone().setShardSet("new")))
                .getMembership()
                .getIncarnation();
        fleet.group.execute(Command.newBuilder().setJoinShardSet(join.setIncarnation(incarnation)));

        assertThat(predecessor.replacedMemberId).isEqualTo(predecessor.membership.getMemberId());
    }

    @Test
    void firstJoinOutranksAPredecessorWhoseClockIsAhead() {
        fleet.join(fleet.createJoin("w0").setStartMicros(9000));

        assertThat(fleet.join(fleet.createJoin("w0").setStartMicros(10))
                        .membership
                        .getStartMicros())
                .isEqualTo(9001);
    }

    @Test
    void firstJoinOfANewSetOutranksAPredecessorWhoseClockIsAhead() {
        fleet.join(fleet.createJoin("w0").setStartMicros(9000));
        JoinShardSetRequest.Builder join = fleet.createJoin("w0")
                .setShardSet("new")
                .setStartMicros(10)
                .setSession(Requests.toSessionRef(fleet.group.openSession(60_000)));

        assertThat(fleet.group
                        .execute(Command.newBuilder().setJoinShardSet(join))
                        .getMembership()
                        .getStartMicros())
                .isEqualTo(9001);
    }

    @Test
    void processThatIsOrderedByTimeKeepsItsRaisedStartTime() throws IOException {
        fleet.join(fleet.createJoin("w0").setStartMicros(9000));
        JoinShardSetRequest.Builder join = fleet.createJoin("w0").setStartMicros(20);
        fleet.join(join.clone());
        join.setIncarnation(1).setStartedElsewhere(true);

        for (int rejoinCount = 0; rejoinCount < 2; rejoinCount++) {
            endAllMembers(true);
            fleet.failOverToRestoredReplica();
            assertThat(fleet.join(join.clone()).membership.getStartMicros()).isEqualTo(9001);
        }
        fleet.join(fleet.createJoin("w0").setStartMicros(30));
        assertThat(fleet.getJoinFailure(join).getMessage()).startsWith("instance_id=");
    }

    @Test
    void startTimeOrdersProcessesThatStartedInAnotherNamespace() throws IOException {
        fleet.join(fleet.createJoin("w0").setStartMicros(20).setStartedElsewhere(true));
        endAllMembers(false);
        fleet.failOverToRestoredReplica();

        assertThat(fleet.getJoinFailure(
                                fleet.createJoin("w0").setStartMicros(19).setIncarnation(Long.MAX_VALUE))
                        .getMessage())
                .startsWith("instance_id=");
        fleet.start(1, id -> fleet.createJoin(id).setStartMicros(21).setIncarnation(1));
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    private long getGeneration(long sessionId) {
        return fleet.group
                .call(Request.newBuilder()
                        .setGetSession(GetSessionRequest.newBuilder().setSessionId(sessionId)))
                .getGetSession()
                .getGeneration();
    }

    @Test
    void repeatedFirstJoinDoesNotReplaceTheSuccessor() throws IOException {
        TestFleet.Member unanswered = fleet.join(fleet.createJoin("w0").setStartMicros(10));
        long generation = getGeneration(unanswered.sessionId);
        TestFleet.Member successor = fleet.join(fleet.createJoin("w0").setStartMicros(10));
        fleet.runFor(TestFleet.BATCH_MILLIS);
        fleet.failOverToRestoredReplica();

        assertThat(unanswered.sendJoin().getWrite().getMembership().getIncarnation())
                .isEqualTo(unanswered.membership.getIncarnation());
        unanswered.close();
        assertThat(unanswered.sendJoin().getFailure().getCode()).isEqualTo(FailureCode.SESSION_NOT_FOUND);
        assertThat(fleet.getJoinFailure(unanswered.request.toBuilder().setIncarnation(generation))
                        .getMessage())
                .startsWith("instance_id=");
        assertThat(successor.replacedMemberId).isZero();
        assertThat(successor.getShards()).hasSize(12);
    }

    @Test
    void processWithAnOlderSessionReturnsAfterAnUnansweredFirstJoin() throws IOException {
        assertReturnAfterUnansweredJoin(10, 20);
    }

    @Test
    void processWhoseClockIsBehindReturnsAfterAnUnansweredFirstJoin() throws IOException {
        assertReturnAfterUnansweredJoin(9000, 20);
    }

    private void assertReturnAfterUnansweredJoin(long predecessorStartMicros, long startMicros) throws IOException {
        long sessionId = fleet.group.openSession(TestFleet.TTL_MILLIS);
        long generation = getGeneration(sessionId);
        TestFleet.Member predecessor = fleet.join(fleet.createJoin("w0").setStartMicros(predecessorStartMicros));
        JoinShardSetRequest.Builder join = fleet.createJoin("w0").setStartMicros(startMicros);
        fleet.group.execute(
                Command.newBuilder().setJoinShardSet(join.clone().setSession(Requests.toSessionRef(sessionId))));
        endAllMembers(true);
        fleet.failOverToRestoredReplica();

        fleet.start(1, id -> join.setIncarnation(generation));

        assertThat(fleet.getJoinFailure(createRejoin(predecessor)).getMessage()).startsWith("instance_id=");
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @Test
    void processWhoseFirstJoinWasNotAnsweredReturns() {
        fleet.start(1);
        TestFleet.Member unanswered = fleet.start(1).getFirst();
        long generation = fleet.group
                .call(Request.newBuilder()
                        .setGetSession(GetSessionRequest.newBuilder().setSessionId(unanswered.sessionId)))
                .getGetSession()
                .getGeneration();
        endAllMembers(true);

        fleet.start(1, id -> fleet.createJoin(id).setIncarnation(generation));
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void predecessorIsRefusedInTheNextGroupOfTheNamespace(boolean successorStartsFirst) {
        IntStream.range(0, 50).forEach(_ -> fleet.group.openSession(60_000));
        TestFleet.Member predecessor = fleet.start(1).getFirst();
        JoinShardSetRequest.Builder successorJoin =
                successorStartsFirst ? createRejoin(fleet.start(1).getFirst()) : fleet.createJoin("w0");
        long sealedRevision = fleet.group
                .execute(Command.newBuilder().setSeal(Empty.getDefaultInstance()))
                .getNamespaceInfo()
                .getRevision();
        TestFleet next = new TestFleet(new TestGroup(NamespaceOptions.DEFAULT), fleet.name, 12);
        next.group.execute(activate(sealedRevision + 2, 0, 0));
        next.join(successorJoin);

        assertThat(next.getJoinFailure(createRejoin(predecessor)).getCode()).isEqualTo(FailureCode.ALREADY_EXISTS);
    }

    /** Restarts the worker w0, each time before its earlier sessions have expired. */
    private TestFleet.Member restartAfterCrashes(TestFleet.Member first, int crashCount) throws IOException {
        TestFleet.Member member = first;
        for (int count = 0; count < crashCount; count++) {
            member.crash();
            fleet.group.restoreBackup();
            member = fleet.start(1, fleet::createPlainJoin).getFirst();
        }
        fleet.runFor(EXPIRY_MILLIS);
        fleet.group.restoreBackup();
        return member;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void drainAndResumeFollowTheNameThroughCrashes(int crashCount) throws IOException {
        TestFleet.Member first = fleet.start(2, fleet::createPlainJoin).getFirst();
        fleet.manage(request -> request.setDrain("w0"));
        TestFleet.Member restarted = restartAfterCrashes(first, crashCount);
        assertThat(restarted.grantTimesMillis).isEmpty();

        fleet.manage(request -> request.setResume("w0"));
        restarted.close();
        fleet.start(1, fleet::createPlainJoin);
        assertThat(fleet.getLoads()).containsExactly(6, 6);
        assertThat(fleet.getInfo().getAbsentWorkersList()).isEmpty();
    }

    @Test
    void drainAfterACrashOutlastsTheNextRestart() throws IOException {
        TestFleet.Member restarted =
                restartAfterCrashes(fleet.start(2, fleet::createPlainJoin).getFirst(), 1);
        fleet.manage(request -> request.setDrain("w0"));
        restarted.close();

        fleet.start(1, fleet::createPlainJoin);
        assertThat(fleet.getLoads()).containsExactly(12, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void pinsFollowTheNameThroughCrashes(int crashCount) throws IOException {
        TestFleet.Member first = fleet.start(3, fleet::createPlainJoin).getFirst();
        List<Integer> pinnedShards = first.getShards();
        pinnedShards.forEach(shard -> fleet.manage(TestFleet.createMove(shard, "w0", true)));

        assertThat(restartAfterCrashes(first, crashCount).getShards()).isEqualTo(pinnedShards);
    }

    @Test
    void shardsMoveToMakeRoomForThoseThatFewWorkersAccept() {
        fleet.join(fleet.createPlainJoin("first").setHashesNoKeys(true));
        fleet.join(
                fleet.createJoin("unrestricted").setMaxShards(12).setWeight(100).setHashesNoKeys(true));
        fleet.runFor(TestFleet.BATCH_MILLIS);
        fleet.manage(request -> request.setResize(24));
        assertThat(fleet.getLoads()).containsExactly(12, 12);

        fleet.start(
                1,
                name -> fleet.createPlainJoin(name)
                        .setShardCount(24)
                        .setHashesNoKeys(true)
                        .setMaxShards(12)
                        .setWeight(100));
        fleet.manage(request -> request.setResize(36));
        assertThat(fleet.getLoads()).containsExactly(12, 12, 12);
        assertThat(fleet.countGrants(() -> {})).isZero();
    }

    @Test
    void successorGetsItsShardsAfterOneHasFailed() {
        TestFleet large = new TestFleet(60);
        TestFleet.Member predecessor = large.start(3).getFirst();
        List<Integer> shards = predecessor.getShards();
        predecessor.ignoresReleaseRequests = true;
        TestFleet.Member successor = large.join(large.createJoin("w0"));
        successor.failsToAcquire = _ -> true;
        predecessor.resignShard(shards.getFirst(), ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED);
        large.runReactions();
        successor.failsToAcquire = _ -> false;
        predecessor.resumeReleases();
        large.runFor(TestFleet.BATCH_MILLIS);

        assertThat(successor.getShards()).containsAll(shards.subList(1, shards.size()));
    }

    @Test
    void restartsOfAllReplicasNeitherRestartNorShortenAReservation() throws IOException {
        fleet.start(2, id -> fleet.createJoin(id).setRejoinTimeoutMillis(60_000))
                .getFirst()
                .close();
        fleet.runFor(40_500);
        fleet.failOverToRestoredReplica();
        fleet.failOverToRestoredReplica();

        fleet.runFor(19_480);
        assertThat(fleet.getLoads()).containsExactly(6);
        fleet.runFor(2100);
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void drainBesideADeadSessionOutlastsTheNextRestart(boolean crashesAgain) throws IOException {
        fleet.start(2, fleet::createPlainJoin).getFirst().crash();
        TestFleet.Member restarted = fleet.join(fleet.createPlainJoin("w0"));
        fleet.manage(request -> request.setDrain(Long.toString(restarted.sessionId)));
        if (crashesAgain) {
            restarted.crash();
        } else {
            restarted.close();
            fleet.runFor(EXPIRY_MILLIS);
        }
        fleet.group.restoreBackup();

        TestFleet.Member last = fleet.join(fleet.createPlainJoin("w0"));
        fleet.runFor(EXPIRY_MILLIS);
        assertThat(last.grantTimesMillis).isEmpty();
        fleet.group.restoreBackup();
    }
}
