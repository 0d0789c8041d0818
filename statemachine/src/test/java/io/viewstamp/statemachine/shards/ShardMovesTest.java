package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.TestFleet.BATCH_MILLIS;
import static io.viewstamp.statemachine.TestFleet.TTL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which shards move, to whom, and how many at a time. See journal/bugs/open-planner-and-overload-bugs.md. */
class ShardMovesTest {
    private static final long SETTLE_MILLIS = 15_000;

    private final TestFleet fleet = new TestFleet(120);

    private static List<Integer> listRequestedReleases(Member member) {
        return member.getShards().stream()
                .filter(shard -> member.grants
                        .getOrDefault(shard, Grant.getDefaultInstance())
                        .getReleaseRequested())
                .toList();
    }

    @Test
    void failedOwnersShardsGoToTheirStandbysAlthoughTheirMovesAreQueued() {
        fleet.configure(1, 2);
        List<Member> owners = fleet.start(3, fleet::createPreparingJoin);
        fleet.runFor(8 * SETTLE_MILLIS);
        fleet.warmUpMillis = 5000;
        fleet.join(fleet.createPreparingJoin("added"));
        fleet.runFor(BATCH_MILLIS);
        fleet.unpreparedGrantCount = 0;

        owners.getFirst().close();
        fleet.runFor(500);

        assertThat(fleet.unpreparedGrantCount).as("unprepared grants").isZero();
        assertThat(fleet.getOwners()).hasSize(fleet.shardCount);
    }

    @Test
    void restartedWorkerGetsItsReservedShardsAlthoughTheyHaveStandbys() {
        fleet.configure(1, 0);
        Member predecessor = fleet.start(
                        3, name -> fleet.createPreparingJoin(name).setRejoinTimeoutMillis(120_000))
                .getFirst();
        fleet.runFor(SETTLE_MILLIS);
        List<Integer> shards = predecessor.getShards();
        fleet.warmUpMillis = TTL_MILLIS + 2000;

        predecessor.crash();
        Member restarted = fleet.join(fleet.createPreparingJoin("w0").setRejoinTimeoutMillis(120_000));
        fleet.runFor(4 * SETTLE_MILLIS);

        assertThat(restarted.getShards()).isEqualTo(shards);
    }

    @Test
    void standbysServeTheShardsOfARestartedWorkerWithoutAReservationUntilItHasPreparedThem() {
        fleet.configure(1, 0);
        Member predecessor = fleet.start(3, fleet::createPreparingJoin).getFirst();
        fleet.runFor(SETTLE_MILLIS);
        List<Integer> shards = predecessor.getShards();
        fleet.warmUpMillis = TTL_MILLIS + 5000;
        fleet.grantCount = 0;
        fleet.unpreparedGrantCount = 0;

        predecessor.crash();
        Member restarted = fleet.join(fleet.createPreparingJoin("w0"));
        fleet.runFor(TTL_MILLIS + 1000);
        assertThat(fleet.getOwners()).hasSize(fleet.shardCount);
        fleet.runFor(4 * SETTLE_MILLIS);

        assertThat(restarted.getShards()).isEqualTo(shards);
        assertThat(fleet.grantCount).isEqualTo(2 * shards.size());
        assertThat(fleet.unpreparedGrantCount).isZero();
    }

    @Test
    void returningWorkerGetsItsOwnShardsBesideOneAtItsMaximum() {
        fleet.join(fleet.createJoin("limited").setMaxShards(2));
        for (Member worker : fleet.start(2)) {
            List<Integer> shards = worker.getShards();
            worker.close();
            fleet.runFor(BATCH_MILLIS);

            Member returned = fleet.join(fleet.createJoin(worker.workerName));
            fleet.runFor(BATCH_MILLIS);

            assertThat(returned.getShards()).isEqualTo(shards);
        }
    }

    /** The only worker in its zone is the standby of all other shards, so balancing passes most of them on. */
    @Test
    void standbyKeepsItsOwnShardsAfterAFailover() {
        fleet.configure(1, 0);
        Member standby = fleet.join(fleet.createPreparingJoin("standby").setZone("other"));
        Member failed = fleet.start(3, fleet::createPreparingJoin).getFirst();
        fleet.runFor(SETTLE_MILLIS);
        List<Integer> shards = standby.getShards();

        failed.close();
        fleet.runFor(SETTLE_MILLIS);

        assertThat(standby.getShards()).containsAll(shards).hasSize(fleet.shardCount / 3);
    }

    @Test
    void standbysAreRebuiltWhileAWorkerKeepsJoining() {
        fleet.shardCount = 4000;
        fleet.warmUpMillis = 200;
        fleet.configure(1, 0);
        List<Member> owners = fleet.start(4, fleet::createPreparingJoin);
        fleet.runFor(SETTLE_MILLIS);
        runJoinLoop(3);

        owners.getFirst().close();
        runJoinLoop(30);

        assertThat(fleet.getTotals().getMissingStandbyShardCount())
                .as("shards without a standby")
                .isLessThanOrEqualTo(1);
    }

    /** The worker's maximum of one shard limits what its restarts disturb. */
    private void runJoinLoop(int joinCount) {
        for (int count = 0; count < joinCount; count++) {
            Member restarting = fleet.join(fleet.createPlainJoin("restarting").setMaxShards(1));
            fleet.runFor(500);
            restarting.close();
            fleet.runFor(500);
        }
    }

    /** The worker w0 is the successor of the present one. */
    @ParameterizedTest
    @ValueSource(strings = {"added", "w0"})
    void workerWhosePreparationsFailSlowlyIsAskedForOneShardAtATime(String name) {
        fleet.start(1, fleet::createPreparingJoin);
        fleet.warmUpMillis = 6000;
        Member broken = fleet.join(fleet.createPreparingJoin(name));
        broken.failsToPrepare = _ -> true;
        fleet.runFor(fleet.warmUpMillis + 800);

        for (int step = 0; step < 300; step++) {
            fleet.runFor(100);
            assertThat(broken.preparationIds.size()).as("running preparations").isLessThanOrEqualTo(1);
        }
    }

    @Test
    void leaveWithPreparedStandbysAndShortReleasesEndsWithinEightSeconds() {
        long releaseMillis = 60;
        fleet.shardCount = 512;
        fleet.configure(1, 0);
        Member leaving = fleet.start(2, fleet::createPreparingJoin).getFirst();
        fleet.runFor(SETTLE_MILLIS);
        leaving.ignoresReleaseRequests = true;

        leaving.startLeaving();
        for (long elapsedMillis = 0; elapsedMillis < 8000; elapsedMillis += releaseMillis) {
            fleet.runFor(releaseMillis);
            listRequestedReleases(leaving)
                    .forEach(shard -> leaving.resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_UNSPECIFIED));
        }

        assertThat(leaving.grants.size()).as("remaining shards").isZero();
    }
}
