package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Grant;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import io.viewstamp.statemachine.TestGroup;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limits that keep the planner from overloading its own group. */
class MoveLimitTest {
    private static final int SHARD_COUNT = 8 * MoveLimit.MAX_RECENT_RELEASES;

    private final TestFleet fleet = new TestFleet(SHARD_COUNT);

    private void waitUntilReleasesAreRequested() {
        for (int tickCount = 0; fleet.getTotals().getReleasingShardCount() == 0; tickCount++) {
            assertThat(tickCount).isLessThan(1000);
            fleet.runFor(TestGroup.TICK_MILLIS);
        }
    }

    private void runWithLateRenewals(long durationMillis) {
        fleet.group.mayRenewalsBeWaiting = true;
        fleet.group.hasRecentLoopDelay = true;
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 200) {
            fleet.members.iterator().next().renewLate(1000);
            fleet.runFor(200);
        }
    }

    @Test
    void balancingWaitsForTheReleasesInFlightButNotForSlowOnes() {
        Member owner = fleet.start(1).getFirst();
        owner.ignoresReleaseRequests = true;
        fleet.join(fleet.createJoin("added"));
        waitUntilReleasesAreRequested();

        fleet.runFor(MoveLimit.RECENT_RELEASE_MILLIS / 2);
        assertThat(fleet.getTotals().getReleasingShardCount()).isEqualTo(MoveLimit.MAX_RECENT_RELEASES);
        fleet.runFor(MoveLimit.RECENT_RELEASE_MILLIS);
        assertThat(fleet.getTotals().getReleasingShardCount()).isEqualTo(2 * MoveLimit.MAX_RECENT_RELEASES);

        owner.resumeReleases();
        fleet.runFor(200);
        assertThat(fleet.getLoads()).containsExactly(SHARD_COUNT / 2, SHARD_COUNT / 2);
    }

    @Test
    void scaleOutGivesEachNewWorkerItsShardsFromFewOwnersAndMovesNoOthers() {
        fleet.start(64);
        Map<Integer, String> formerOwners = fleet.getOwners();
        int initialGrantCount = fleet.grantCount;

        List<Member> added = IntStream.range(0, 960)
                .mapToObj(index -> fleet.join(fleet.createJoin("added" + index)))
                .toList();
        fleet.runFor(2 * TestFleet.BATCH_MILLIS);

        assertThat(fleet.getLoads()).containsOnly(8);
        assertThat(fleet.grantCount - initialGrantCount).isEqualTo(8 * added.size());
        assertThat(added)
                .allMatch(member -> member.getShards().stream()
                                .map(formerOwners::get)
                                .distinct()
                                .count()
                        <= 2);
    }

    @Test
    void eachOfManyWorkersGetsItsFreeShardsInOneUpdate() {
        List<Member> members = fleet.start(1024);

        assertThat(fleet.getLoads()).containsOnly(8);
        assertThat(members)
                .extracting(member -> member.grants.values().stream()
                        .map(Grant::getToken)
                        .distinct()
                        .count())
                .containsOnly(1L);
    }

    @Test
    void drainWaitsForTheReleasesInFlight() {
        Member drained = fleet.start(2).getFirst();
        drained.ignoresReleaseRequests = true;

        fleet.manage(request -> request.setDrain(drained.workerName));
        assertThat(fleet.getTotals().getReleasingShardCount()).isEqualTo(MoveLimit.MAX_RECENT_RELEASES);

        drained.resumeReleases();
        fleet.runReactions();
        assertThat(fleet.getLoads()).containsExactly(0, SHARD_COUNT);
    }

    @Test
    void onlyUnownedShardsMoveWhileRenewalsAreLate() {
        List<Member> members = fleet.start(2);
        fleet.join(fleet.createJoin("added"));
        runWithLateRenewals(2 * TestFleet.BATCH_MILLIS);
        assertThat(fleet.getLoads()).endsWith(0);

        members.getFirst().close();
        fleet.join(fleet.createJoin("second"));
        runWithLateRenewals(2 * TestFleet.BATCH_MILLIS);
        assertThat(fleet.getLoads()).containsExactly(SHARD_COUNT / 2, SHARD_COUNT / 2, 0);

        fleet.runFor(PlanScheduler.PAUSE_MILLIS_PER_LATE_RENEWAL + 200);
        assertThat(fleet.getLoads()).allMatch(load -> Math.abs(load - SHARD_COUNT / 3) <= 1);
    }

    @Test
    void renewalsThatStayLateDoNotStopMovesForEver() {
        fleet.start(1);
        runWithLateRenewals(200);
        fleet.join(fleet.createJoin("added"));

        runWithLateRenewals(PlanScheduler.MAX_PAUSE_MILLIS - 1000);
        assertThat(fleet.getLoads()).endsWith(0);
        runWithLateRenewals(2000);
        assertThat(fleet.getLoads()).containsExactly(SHARD_COUNT / 2, SHARD_COUNT / 2);
    }
}
