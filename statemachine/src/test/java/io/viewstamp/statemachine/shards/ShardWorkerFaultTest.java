package io.viewstamp.statemachine.shards;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.TestFleet;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that cannot start or stop their work. */
class ShardWorkerFaultTest {
    private final TestFleet fleet = new TestFleet(12);

    @Test
    void crashLoopWithoutAnInstanceIdTakesNoShardFromOthers() throws IOException {
        fleet.shardCount = 120;
        TestFleet.Member faulty = fleet.join(fleet.createPlainJoin("faulty"));
        List<TestFleet.Member> healthy = fleet.start(3, fleet::createPlainJoin);
        for (int count = 0; count < 30; count++) {
            faulty.crash();
            faulty = fleet.join(fleet.createPlainJoin("faulty"));
            if (count == 15) {
                fleet.failOverToRestoredReplica();
            }
            fleet.runFor(1100);
            assertThat(healthy).allMatch(member -> member.grants.size() >= 30);
        }
        fleet.runFor(2 * TestFleet.TTL_MILLIS);
        assertThat(fleet.getLoads()).containsExactly(30, 30, 30, 30);
    }

    @Test
    void liveWorkersWithOneNameGetAShareEachAfterARenewal() {
        fleet.start(2, _ -> fleet.createPlainJoin("shared"));
        fleet.start(1, _ -> fleet.createPlainJoin("shared"));
        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);
    }

    @Test
    void returningWorkerGetsNoMoreThanItsShare() {
        TestFleet.Member first = fleet.start(2).getFirst();
        List<Integer> formerShards = first.getShards();
        first.close();
        fleet.start(4, name -> fleet.createJoin("new-" + name));

        TestFleet.Member returned = fleet.start(1).getFirst();

        assertThat(returned.grantTimesMillis).hasSize(2);
        assertThat(returned.getShards()).isSubsetOf(formerShards);
        assertThat(fleet.getLoads()).containsOnly(2);
    }

    @Test
    void setStaysListedAfterItsLastWorkerHasFailed() {
        fleet.start(1).getFirst().leaveAfterFailure();
        assertThat(fleet.getTotals().getUnownedShardCount()).isEqualTo(12);

        fleet.start(1).getFirst().close();
        assertThat(fleet.group.primary.getInfo().getShardSetsList()).isEmpty();
    }

    private TestFleet.Member joinWithRejoinTimeout() {
        return fleet.join(fleet.createJoin("restarting").setRejoinTimeoutMillis(10_000));
    }

    @Test
    void crashLoopDoesNotExtendTheReservation() throws IOException {
        TestFleet.Member first = joinWithRejoinTimeout();
        fleet.start(2);
        first.close();
        for (int elapsedMillis = 3000; elapsedMillis <= 30_000; elapsedMillis += 3000) {
            fleet.runFor(3000);
            assertThat(fleet.getTotals().getUnownedShardCount()).isEqualTo(elapsedMillis < 10_000 ? 4 : 0);
            TestFleet.Member failing = joinWithRejoinTimeout();
            fleet.group.restoreBackup();
            failing.leaveAfterFailure();
        }
    }

    @Test
    void killLoopDoesNotExtendTheReservation() throws IOException {
        TestFleet.Member first = joinWithRejoinTimeout();
        fleet.start(2);
        first.crash();
        fleet.runFor(TestFleet.TTL_MILLIS + 1000);
        assertThat(fleet.getTotals().getReservedShardCount()).isEqualTo(4);
        for (int count = 0; count < 3; count++) {
            TestFleet.Member killed = joinWithRejoinTimeout();
            fleet.runFor(3000);
            assertThat(killed.getShards()).hasSize(4);
            assertThat(fleet.group.tryRenew(killed.sessionId)).isTrue();
            killed.crash();
            fleet.group.restoreBackup();
            fleet.runFor(TestFleet.TTL_MILLIS + 1000);
            assertThat(fleet.getLoads()).containsExactly(6, 6);
        }

        TestFleet.Member stable = joinWithRejoinTimeout();
        fleet.runFor(16_000);
        stable.crash();
        fleet.runFor(TestFleet.TTL_MILLIS + 1000);
        assertThat(fleet.getTotals().getReservedShardCount()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workerThatIsKilledAndRestartedWithinItsTtlLosesItsShards(boolean prepares) throws IOException {
        TestFleet.Member process = joinWithRejoinTimeout();
        List<TestFleet.Member> healthy = fleet.start(2);
        for (int elapsedMillis = 0; elapsedMillis < 180_000; elapsedMillis += 3000) {
            process.crash();
            process = fleet.join(fleet.createJoin("restarting")
                    .setRejoinTimeoutMillis(10_000)
                    .setPrepares(prepares));
            fleet.runFor(3000);
            fleet.group.restoreBackup();
            if (elapsedMillis > 3 * TestFleet.TTL_MILLIS) {
                // A probation lasts until the next expiry, and gives one shard to each of up to two processes.
                assertThat(healthy.getFirst().grants.size()
                                + healthy.getLast().grants.size())
                        .as("served shards after %d ms", elapsedMillis)
                        .isGreaterThanOrEqualTo(10);
            }
        }

        fleet.runFor(160_000);
        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);
    }

    @Test
    void orderlyStopAndLateFailureGetAWholeReservation() {
        TestFleet.Member first = joinWithRejoinTimeout();
        fleet.start(2);
        first.close();
        fleet.runFor(9000);
        joinWithRejoinTimeout().close();
        fleet.runFor(9000);
        assertThat(fleet.getTotals().getReservedShardCount()).isEqualTo(4);

        TestFleet.Member last = joinWithRejoinTimeout();
        fleet.runFor(10_100);
        last.leaveAfterFailure();
        fleet.runFor(9000);
        assertThat(fleet.getTotals().getReservedShardCount()).isEqualTo(4);
    }

    @Test
    void queuedReleasesAreStuckOnlyAfterTheLastProgress() throws IOException {
        TestFleet.Member serial = fleet.start(1, id -> fleet.createJoin(id).setReleaseTimeoutMillis(2000))
                .getFirst();
        serial.ignoresReleaseRequests = true;
        fleet.join(fleet.createJoin("other"));
        fleet.manage(request -> request.setDrain("w0"));
        for (int count = 0; count < 10; count++) {
            fleet.runFor(1500);
            assertThat(fleet.getTotals().getStuckShardCount()).isZero();
            serial.resignShard(serial.getShards().getFirst(), ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED);
        }
        fleet.group.restoreBackup();

        fleet.runFor(2000 + ShardHandoffs.STUCK_MARGIN_MILLIS - 100);
        assertThat(fleet.getTotals().getStuckShardCount()).isZero();
        fleet.runFor(200);
        assertThat(fleet.getTotals().getStuckShardCount()).isEqualTo(2);
        fleet.group.restoreBackup();
    }

    @Test
    void unansweredReleaseIsReportedButNeverForced() {
        TestFleet.Member stuck = fleet.start(1, id -> fleet.createJoin(id).setReleaseTimeoutMillis(2000))
                .getFirst();
        stuck.ignoresReleaseRequests = true;
        TestFleet.Member other = fleet.join(fleet.createJoin("other"));
        fleet.runFor(2000 + ShardHandoffs.STUCK_MARGIN_MILLIS);
        assertThat(fleet.getTotals().getStuckShardCount()).isZero();
        fleet.runFor(60_000);
        assertThat(fleet.getLoads()).containsExactly(12, 0);
        assertThat(fleet.getTotals().getStuckShardCount()).isEqualTo(6);
        assertThat(stuck.getMemberInfo().getState()).isEqualTo(ShardSetInfo.Member.State.STUCK);

        fleet.manage(request -> request.setResize(20));
        assertThat(fleet.getLoads()).containsExactly(12, 8);
        other.close();
        assertThat(fleet.getLoads()).containsExactly(12);
        stuck.resumeReleases();
        assertThat(fleet.getLoads()).containsExactly(20);
        assertThat(fleet.getTotals().getStuckMemberCount()).isZero();
    }

    @Test
    void memberWhoseReleaseTimedOutKeepsItsShardsAndGetsNoMore() {
        List<TestFleet.Member> members = fleet.start(3);
        TestFleet.Member stuck = members.getFirst();
        stuck.resignShard(stuck.getShards().getFirst(), ShardResignReason.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT);
        members.getLast().close();
        fleet.runFor(60_000);
        assertThat(fleet.getLoads()).containsExactly(3, 9);
        assertThat(fleet.getTotals().getStuckMemberCount()).isEqualTo(1);
        stuck.clearStuckState();
        fleet.runReactions();
        assertThat(fleet.getLoads()).containsExactly(6, 6);
    }

    @Test
    void failingWorkerIsTriedWithOneShardAtGrowingIntervals() {
        fleet.start(2);
        TestFleet.Member failing = fleet.join(fleet.createJoin("failing"));
        failing.failsToAcquire = _ -> true;
        fleet.runFor(200_000);
        assertThat(fleet.getLoads()).containsExactly(6, 6, 0);
        assertThat(failing.getMemberInfo().getState()).isEqualTo(ShardSetInfo.Member.State.BACKING_OFF);
        long startMillis = failing.grantTimesMillis.getFirst();
        assertThat(failing.grantTimesMillis.stream().map(millis -> (millis - startMillis) / 1000))
                .containsExactly(0L, 0L, 0L, 0L, 1L, 3L, 7L, 15L, 31L, 63L, 127L, 191L);

        failing.failsToAcquire = _ -> false;
        fleet.runFor(128_000);
        assertThat(fleet.getLoads()).containsExactly(4, 4, 4);
    }

    @Test
    void loneWorkerRetriesAfterItsBackoff() {
        TestFleet.Member member = fleet.join(fleet.createJoin("w0"));
        member.failsToAcquire = shard -> shard < 5;
        fleet.runFor(1000);
        assertThat(fleet.grantCount).isEqualTo(12);
        assertThat(fleet.getTotals().getUnownedShardCount()).isEqualTo(5);
        member.failsToAcquire = _ -> false;
        fleet.runFor(200);
        assertThat(fleet.getLoads()).containsExactly(12);
    }

    @Test
    void shardThatFailsEverywhereDoesNotStrandOthers() {
        List<TestFleet.Member> members = fleet.start(3);
        members.forEach(member -> member.failsToAcquire = shard -> shard == 12);
        fleet.manage(request -> request.setResize(13));
        fleet.runFor(100_000);
        members.getFirst().close();
        fleet.runReactions();
        assertThat(fleet.getOwners()).hasSize(12);
    }

    @Test
    void shardThatFailsEverywhereIsRetriedAtGrowingIntervals() {
        fleet.start(200).forEach(member -> member.failsToAcquire = shard -> shard == 12);
        fleet.manage(request -> request.setResize(13));
        fleet.runFor(60_000);
        assertThat(fleet.grantCount - 12).isBetween(5, 15);
    }

    @Test
    void repeatedResignationWithoutAReasonCountsAsAFailure() {
        TestFleet.Member member = fleet.start(2, fleet::createPlainJoin).getFirst();
        int shard = member.getShards().getFirst();
        for (long intervalMillis : List.of(6000L, 1000L)) {
            member.resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED);
            assertThat(fleet.getOwners()).containsEntry(shard, "w0");
            fleet.runFor(intervalMillis);
        }
        member.resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED);
        assertThat(fleet.getOwners()).containsEntry(shard, "w1");
    }

    @Test
    void declinedShardGoesToASpareWorker() {
        TestFleet.Member owner = fleet.start(13).stream()
                .filter(member -> member.grants.containsKey(0))
                .findFirst()
                .orElseThrow();
        assertThat(fleet.countGrants(() -> owner.resignShard(0, ShardResignReason.SHARD_RESIGN_REASON_DECLINED)))
                .isEqualTo(1);
        assertThat(owner.getShards()).isEmpty();
    }
}
