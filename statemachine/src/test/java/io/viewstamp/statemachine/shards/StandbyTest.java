package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.ShardAssertions.assertBalanced;
import static io.viewstamp.statemachine.ShardAssertions.assertStandbysComplete;
import static io.viewstamp.statemachine.TestFleet.BATCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Standbys, the settings of a set, and deploys with versions. */
class StandbyTest {
    private static final long SETTLE_MILLIS = 15_000;

    private final TestFleet fleet = new TestFleet(120);

    private Member joinWorker(int index, int zoneCount, String version) {
        return fleet.join(fleet.createPreparingJoin("w" + index)
                .setZone("z" + index % zoneCount)
                .setVersion(version));
    }

    private List<Member> startWorkers(int workerCount, int zoneCount, int standbyCount) {
        fleet.configure(standbyCount, 0);
        List<Member> workers = IntStream.range(0, workerCount)
                .mapToObj(index -> joinWorker(index, zoneCount, "1"))
                .toList();
        fleet.runFor(SETTLE_MILLIS);
        fleet.grantCount = 0;
        fleet.unpreparedGrantCount = 0;
        return workers;
    }

    private static long countStandbys(Member owner, Member standby) {
        return owner.getShards().stream().filter(standby::isPrepared).count();
    }

    @ParameterizedTest
    @CsvSource({"5, 1, 1, 6", "6, 3, 1, 5", "6, 3, 2, 10", "4, 2, 3, 30", "20, 20, 1, 1"})
    void standbysOfOneOwnerAreSpreadOverTheOtherZones(int workerCount, int zoneCount, int standbyCount, int share) {
        List<Member> workers = startWorkers(workerCount, zoneCount, standbyCount);

        assertStandbysComplete(fleet.getInfo());
        assertThat(fleet.getTotals().getMissingStandbyShardCount()).isZero();
        for (Member owner : workers) {
            assertThat(workers).allMatch(standby -> countStandbys(owner, standby) <= share);
        }
    }

    @Test
    void standbysSpreadToLaterWorkersAndAShardNeverLacksOneThatItKeeps() {
        Member first = startWorkers(2, 1, 1).getFirst();
        IntStream.range(2, 5).forEach(index -> joinWorker(index, 1, "1"));
        for (int step = 0; step < 100; step++) {
            fleet.runFor(200);
            assertThat(first.getShards())
                    .allMatch(shard -> fleet.members.stream().anyMatch(member -> member.isPrepared(shard)));
        }

        assertStandbysComplete(fleet.getInfo());
        assertThat(fleet.members).allMatch(standby -> countStandbys(first, standby) <= 6);
    }

    @Test
    void firstWorkersDoNotKeepTheStandbysOfAGrownSet() {
        startWorkers(2, 1, 1);
        IntStream.range(2, 60).forEach(index -> joinWorker(index, 1, "1"));
        fleet.runFor(SETTLE_MILLIS);

        assertThat(fleet.members).allMatch(member -> member.preparationIds.size() <= 3);
    }

    @Test
    void standbysGetTheShardsOfAFailedOwnerAndAreRebuilt() throws IOException {
        List<Member> workers = startWorkers(6, 3, 1);
        fleet.failOverToRestoredReplica();

        workers.getFirst().close();

        assertThat(fleet.getOwners()).hasSize(120);
        assertThat(fleet.grantCount).isEqualTo(20);
        fleet.runFor(SETTLE_MILLIS);
        assertThat(fleet.unpreparedGrantCount).isZero();
        assertBalanced(fleet.getInfo());
        assertStandbysComplete(fleet.getInfo());
    }

    @Test
    void standbysOfADrainedWorkerAreRebuiltOnOthers() {
        List<Member> workers = startWorkers(4, 1, 1);

        fleet.manage(request -> request.setDrain("w0"));
        fleet.runFor(SETTLE_MILLIS);

        assertThat(workers.getFirst().preparationIds).isEmpty();
        workers.getLast().close();
        assertThat(fleet.getOwners()).hasSize(120);
        assertThat(fleet.unpreparedGrantCount).isZero();
    }

    @Test
    void leavingOwnerHandsOverToItsStandbysWithoutAWarmUp() {
        Member leaving = startWorkers(5, 1, 1).getFirst();

        leaving.startLeaving();
        fleet.runReactions();

        assertThat(leaving.getShards()).isEmpty();
        assertThat(fleet.grantCount).isEqualTo(24);
        assertThat(fleet.unpreparedGrantCount).isZero();
    }

    @Test
    void standbyPrecedesASuccessorThatIsStillPreparing() {
        List<Member> workers = startWorkers(3, 1, 1);
        Member added = joinWorker(3, 1, "1");
        added.ignoresPreparations = true;
        fleet.runFor(1000);

        workers.getFirst().close();

        assertThat(fleet.grantCount).isEqualTo(40);
        assertThat(fleet.unpreparedGrantCount).isZero();
    }

    @Test
    void standbysAreBuiltWithinTheMoveLimit() {
        startWorkers(4, 1, 0);
        fleet.configure(1, 16);
        for (int step = 0; step < 100; step++) {
            assertThat(fleet.getTotals().getPreparingShardCount()).isLessThanOrEqualTo(16);
            fleet.runFor(200);
        }

        assertThat(fleet.getTotals().getMissingStandbyShardCount()).isZero();
        assertThat(fleet.preparationCount).isEqualTo(120);

        fleet.configure(0, 16);
        assertThat(fleet.members).allMatch(member -> member.preparationIds.isEmpty());
    }

    @Test
    void shardThatNoWorkerCanPrepareIsRetriedWithABackoff() {
        startWorkers(6, 1, 0).forEach(member -> member.failsToPrepare = shard -> shard == 7);
        fleet.configure(1, 0);
        fleet.runFor(120_000);

        assertThat(fleet.getTotals().getMissingStandbyShardCount()).isEqualTo(1);
        assertThat(fleet.preparationCount).isBetween(123, 135);
        assertThat(fleet.grantCount).isZero();
    }

    @Test
    void settingsOutlastTheSetAndChangeIndependently() throws IOException {
        startWorkers(2, 1, 1).forEach(Member::close);
        fleet.manage(
                request -> request.setConfigure(ShardSetSettings.newBuilder().setMaxMoves(500)));
        fleet.runFor(16 * 60_000);
        fleet.failOverToRestoredReplica();

        fleet.shardCount = 8;
        fleet.start(2, fleet::createPreparingJoin);

        assertThat(fleet.getInfo().getSettings())
                .isEqualTo(ShardSetSettings.newBuilder()
                        .setStandbyCount(1)
                        .setMaxMoves(500)
                        .build());
        assertThat(fleet.getTotals().getMissingStandbyShardCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, 0, standby_count", "-1, 0, standby_count", "1, 65537, max_moves", "1, -1, max_moves"})
    void invalidSettingIsNamedAndChangesNothing(int standbyCount, int maxMoves, String name) {
        startWorkers(2, 1, 0);

        Failure failure = fleet.tryManage(request -> request.setConfigure(
                ShardSetSettings.newBuilder().setStandbyCount(standbyCount).setMaxMoves(maxMoves)));

        assertThat(failure.getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
        assertThat(failure.getMessage()).contains(name);
        assertThat(fleet.getInfo().hasSettings()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 10000", "1, 1, 10000", "1, 2, 5000", "2, 3, 25000"})
    void slowDeployMovesEachShardOnce(int standbyCount, int surgeCount, long startMillis) {
        List<Member> oldWorkers = new ArrayList<>(startWorkers(6, 3, standbyCount));
        for (int index = 6; !oldWorkers.isEmpty(); ) {
            List<Member> leaving = List.copyOf(oldWorkers.subList(0, surgeCount));
            oldWorkers.removeAll(leaving);
            for (int count = 0; count < surgeCount; count++) {
                joinWorker(index++, 3, "2");
            }
            fleet.runFor(startMillis);
            leaving.forEach(Member::startLeaving);
            fleet.runFor(BATCH_MILLIS);
            leaving.forEach(Member::close);
        }
        fleet.runFor(SETTLE_MILLIS);

        assertThat(fleet.grantCount).isEqualTo(120);
        assertThat(fleet.unpreparedGrantCount).isZero();
        assertStandbysComplete(fleet.getInfo());
    }

    @Test
    void canaryGetsItsShareAfterThirtySeconds() {
        startWorkers(3, 1, 0);
        Member canary = joinWorker(3, 1, "0");
        fleet.runFor(29_000);
        assertThat(canary.preparationIds).isEmpty();

        fleet.runFor(4000);

        assertThat(canary.getShards()).hasSize(30);
    }

    @Test
    void newWorkerStillWaitsAfterAViewChange() throws IOException {
        List<Member> oldWorkers = startWorkers(3, 1, 0);
        Member added = joinWorker(3, 1, "2");
        fleet.failOverToRestoredReplica();
        fleet.runFor(10_000);
        List<Integer> shards = oldWorkers.getFirst().getShards();

        oldWorkers.getFirst().startLeaving();
        fleet.runFor(BATCH_MILLIS);

        assertThat(added.getShards()).isEqualTo(shards);
    }

    @Test
    void newStandbysWaitUntilTheShardsOfAFailedOwnerAreServed() {
        List<Member> workers = startWorkers(20, 20, 1);
        fleet.preparationCount = 0;

        workers.getFirst().leaveAfterFailure();
        fleet.runFor(200);

        assertThat(fleet.getOwners()).hasSize(fleet.shardCount);
        assertThat(fleet.preparationCount).isZero();
        fleet.runFor(200);
        assertThat(fleet.preparationCount).isPositive();
    }
}
