package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.viewstamp.protocol.RenewSessionsResponse;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardStatistics;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadBalancingTest {
    private final LoadedFleet loaded = new LoadedFleet(40);
    private final TestFleet fleet = loaded.fleet;
    private final List<Member> members = fleet.start(4);
    private final Member first = members.getFirst();
    private final int hotShard = first.getShards().getFirst();

    private void balanceOversizedShard() {
        loaded.loads = shard -> shard == hotShard ? 100 : 1;
        assertThat(loaded.runFor(15_000)).isEqualTo(9);
        assertThat(fleet.getLoads()).containsExactly(1, 13, 13, 13);
    }

    @Test
    void oversizedShardGetsAWorkerToItselfAndTheStatusSaysSo() {
        balanceOversizedShard();

        ShardSetInfo status = loaded.getStatus();
        assertThat(status.getShardsList())
                .filteredOn(ShardSetInfo.Shard::getOversized)
                .containsExactly(status.getShards(hotShard));
        assertThat(status.getShards(hotShard).getLoad()).isEqualTo(100);
        assertThat(status.getMembersList())
                .extracting(ShardSetInfo.Member::getLoad)
                .containsExactly(100.0, 13.0, 13.0, 13.0);
        assertThat(status.getStatistics().getLoadRatio()).isCloseTo(1, within(0.01));
        assertThat(status.getStatistics().getLoadMoveCount()).isEqualTo(9);
        assertThat(status.getStatistics().getOversizedShardCount()).isEqualTo(1);
    }

    @Test
    void reportsAreNotLogged() {
        loaded.runFor(6000);
        long commitNumber = fleet.group.commitNumber;

        assertThat(loaded.runFor(6000)).isZero();
        assertThat(fleet.group.commitNumber).isEqualTo(commitNumber);
    }

    @Test
    void imbalanceBelowTheThresholdMovesNothing() {
        loaded.loads = shard -> shard == hotShard ? 2.2 : 1;

        assertThat(loaded.runFor(120_000)).isZero();
    }

    @Test
    void shortBurstMovesNothing() {
        loaded.runFor(30_000);
        loaded.loads = shard -> shard == hotShard ? 8 : 1;
        int moveCount = loaded.runFor(6000);
        loaded.loads = _ -> 1;

        assertThat(moveCount + loaded.runFor(60_000)).isZero();
    }

    @Test
    void twoLargeShardsAreSeparated() {
        int secondShard = first.getShards().getLast();
        loaded.loads = shard -> shard == hotShard || shard == secondShard ? 12 : 1;

        loaded.runFor(15_000);

        assertThat(fleet.getOwners().get(hotShard))
                .isNotEqualTo(fleet.getOwners().get(secondShard));
        assertThat(loaded.computeMaxRatio(loaded.loads)).isLessThan(1.1);
    }

    @Test
    void newPrimaryWaitsForTheReportsOfAllWorkers() throws IOException {
        balanceOversizedShard();
        fleet.failOverToRestoredReplica();

        assertThat(fleet.countGrants(() -> fleet.runFor(10_000))).isZero();
        loaded.loads = shard -> shard == hotShard ? Double.NaN : 1;
        assertThat(loaded.runFor(18_000)).isZero();
        loaded.loads = shard -> shard == hotShard ? 100 : 1;
        assertThat(loaded.runFor(60_000)).isZero();
    }

    @Test
    void viewChangeBeforeTheFirstMovesDoesNotPostponeThemUntilALongView() throws IOException {
        loaded.loads = shard -> shard == hotShard ? 100 : 1;
        assertThat(loaded.runFor(3000)).isZero();
        fleet.failOverToRestoredReplica();

        balanceOversizedShard();
    }

    @Test
    void setWithoutReportsBalancesCountsAgain() throws IOException {
        balanceOversizedShard();

        fleet.runFor(ShardLoads.SET_TIMEOUT_MILLIS + 2000);

        assertThat(fleet.getLoads()).containsOnly(10);
        assertThat(loaded.getStatus().getShards(hotShard).hasLoad()).isFalse();
        fleet.failOverToRestoredReplica();
        fleet.start(1, _ -> fleet.createJoin("new"));
        assertThat(fleet.getLoads()).containsOnly(8);
    }

    @Test
    void unreportedShardsCountAsAverage() {
        List<Integer> unreported = members.getLast().getShards();
        List<Integer> heavy = first.getShards();
        loaded.loads = shard -> unreported.contains(shard) ? Double.NaN : heavy.contains(shard) ? 4 : 1;

        loaded.runFor(60_000);

        assertThat(loaded.computeMaxRatio(shard -> unreported.contains(shard) ? 2 : heavy.contains(shard) ? 4 : 1))
                .isLessThan(1.1);
        assertThat(members.getLast().getShards()).isEqualTo(unreported);
    }

    @Test
    void idlePeriodMovesNothing() {
        balanceOversizedShard();
        loaded.loads = _ -> 0;

        assertThat(loaded.runFor(120_000)).isZero();
    }

    @Test
    void freeShardsAvoidTheBusyWorkerAndANewWorkerGetsItsShare() {
        balanceOversizedShard();

        members.getLast().close();
        loaded.runFor(3000);
        assertThat(fleet.getLoads()).containsExactlyInAnyOrder(1, 19, 20);

        fleet.join(fleet.createJoin("new"));
        assertThat(loaded.runFor(6000)).isEqualTo(13);
        assertThat(fleet.getLoads()).containsExactly(1, 13, 13, 13);
    }

    @Test
    void pinnedShardsStay() {
        List<Integer> pinned = first.getShards();
        pinned.forEach(shard -> fleet.manage(TestFleet.createMove(shard, first.workerName, true)));
        loaded.loads = shard -> pinned.contains(shard) ? 5 : 1;

        assertThat(loaded.runFor(60_000)).isZero();
    }

    @ParameterizedTest
    @ValueSource(floats = {-1, Float.NaN, Float.POSITIVE_INFINITY})
    void invalidLoadIsNamedAndIgnoredWhileTheRenewalSucceeds(float load) {
        List<Integer> shards = first.getShards().subList(0, 2);

        RenewSessionsResponse response = loaded.sendLoads(first, shards, List.of(100f, load));

        assertThat(response.getLoadError()).contains("load=" + load, "shard=" + shards.getLast());
        assertThat(response.getTtlMillis(0)).isEqualTo(TestFleet.TTL_MILLIS);
        assertThat(loaded.getStatus().getShardsList()).noneMatch(ShardSetInfo.Shard::hasLoad);
    }

    @Test
    void malformedReportsAndLoadsOfOtherOwnersAreIgnored() {
        assertThat(loaded.sendLoads(first, List.of(hotShard), List.of()).getLoadError())
                .contains("1 shards and 0 loads");
        assertThat(loaded.sendLoads(first, List.of(-1), List.of(1f)).getLoadError())
                .contains("shard=4294967295");
        assertThat(loaded.sendLoads(first, Collections.nCopies(513, hotShard), Collections.nCopies(513, 1f))
                        .getLoadError())
                .contains("more than 512");
        assertThat(loaded.sendLoads(members.getLast(), List.of(hotShard, 40), List.of(1f, 1f))
                        .getLoadError())
                .isEmpty();
        assertThat(loaded.getStatus().getShardsList()).noneMatch(ShardSetInfo.Shard::hasLoad);
    }

    @Test
    void largestLoadsLeaveNoTrace() {
        loaded.loads = _ -> Float.MAX_VALUE;
        assertThat(loaded.runFor(30_000)).isZero();

        loaded.loads = _ -> 1;
        loaded.runFor(150_000);

        assertThat(loaded.getStatus().getShardsList()).allMatch(shard -> Math.abs(shard.getLoad() - 1) < 0.001);
    }

    @Test
    void unservedTimeCountsFromTheLastRenewalAndFromAReleaseRequest() {
        long initialMillis = loaded.getStatus().getStatistics().getUnservedMillis();
        assertThat(fleet.group.tryRenew(first.sessionId)).isTrue();
        first.crash();
        fleet.runFor(TestFleet.TTL_MILLIS + 1000);
        long afterCrashMillis = loaded.getStatus().getStatistics().getUnservedMillis();
        assertThat(afterCrashMillis - initialMillis).isEqualTo(10 * TestFleet.TTL_MILLIS);

        Member slow = members.getLast();
        int shard = slow.getShards().getFirst();
        slow.ignoresReleaseRequests = true;
        fleet.manage(TestFleet.createMove(shard, "w1", false));
        fleet.runFor(2000);
        assertThat(loaded.getStatus().getShards(shard).getUnservedMillis()).isEqualTo(2000);
        assertThat(loaded.getStatus().getStatistics().getMaxUnservedMillis()).isEqualTo(2000);

        slow.resumeReleases();
        fleet.runFor(1000);
        ShardStatistics statistics = fleet.group.primary.computeShardStatistics();
        assertThat(statistics.getUnservedMillis()).isEqualTo(afterCrashMillis + 2000);
        assertThat(statistics.getMaxUnservedMillis()).isZero();
    }
}
