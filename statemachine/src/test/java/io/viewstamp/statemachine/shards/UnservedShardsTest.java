package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.TestFleet.BATCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No shard may stay unserved while a worker could serve it. See journal/bugs/open-planner-and-overload-bugs.md. */
class UnservedShardsTest {
    private final TestFleet fleet = new TestFleet(30);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerlessShardsDoNotWaitForOtherPreparationsAtTheMaximum(boolean failsToPrepare) {
        int maxShards = 10;
        List<Member> owners =
                fleet.start(3, name -> fleet.createPreparingJoin(name).setMaxShards(maxShards));
        fleet.warmUpMillis = 10_000;
        Member added = fleet.join(fleet.createPreparingJoin("added").setMaxShards(maxShards));
        added.failsToPrepare = _ -> failsToPrepare;
        fleet.runFor(BATCH_MILLIS);

        owners.getFirst().close();
        fleet.runFor(failsToPrepare ? 90_000 : BATCH_MILLIS);

        assertThat(fleet.getOwners().size()).as("owned shards").isEqualTo(fleet.shardCount);
    }

    @Test
    void declinedShardMovesInABalancedSet() {
        fleet.shardCount = 6;
        Member owner = fleet.start(2).stream()
                .filter(member -> 2 * member.grants.size() >= fleet.shardCount)
                .findFirst()
                .orElseThrow();
        int shard = owner.getShards().getFirst();

        owner.resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_DECLINED);
        fleet.runFor(BATCH_MILLIS);

        assertThat(fleet.getOwners().get(shard)).isNotNull().isNotEqualTo(owner.workerName);
        assertThat(fleet.getLoads()).containsExactly(3, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declineEndsAnOperatorsMoveButNoPin(boolean isPinned) {
        List<Member> workers = fleet.start(2);
        int shard = workers.getFirst().getShards().getFirst();
        fleet.manage(TestFleet.createMove(shard, "w1", isPinned));
        fleet.runFor(BATCH_MILLIS);

        workers.getLast().resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_DECLINED);
        fleet.runFor(BATCH_MILLIS);

        assertThat(fleet.getOwners()).containsEntry(shard, isPinned ? "w1" : "w0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void declinedShardReachesTheOnlyWorkerThatKeepsIt(int keeperIndex) {
        fleet.shardCount = 14;
        List<Member> workers = new ArrayList<>(fleet.start(3));
        Member keeper = workers.remove(keeperIndex);
        List<Integer> shards =
                workers.stream().map(worker -> worker.getShards().getFirst()).toList();

        for (int shard : shards) {
            for (int step = 0; step < 10; step++) {
                workers.forEach(worker -> worker.resignShard(shard, ShardResignReason.SHARD_RESIGN_REASON_DECLINED));
                fleet.runFor(100);
            }
        }

        assertThat(keeper.getShards()).containsAll(shards);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shardThatIsDeclinedAtEachGrantBacksOff(int workerCount) {
        List<Member> workers = fleet.start(workerCount);
        int declineCount = 0;

        for (int step = 0; step < 1000; step++) {
            for (Member worker : workers) {
                declineCount += worker.grants.containsKey(0) ? 1 : 0;
                worker.resignShard(0, ShardResignReason.SHARD_RESIGN_REASON_DECLINED);
            }
            fleet.runFor(10);
        }

        assertThat(declineCount).isBetween(6, 9);
        fleet.runFor(16_000);
        assertThat(fleet.getOwners()).hasSize(fleet.shardCount);
    }

    @Test
    void pinnedShardDoesNotWaitForThePreparationOfTheShardThatItDisplaces() {
        List<Member> workers =
                fleet.start(2, name -> fleet.createPreparingJoin(name).setMaxShards(15));
        int shard = workers.getFirst().getShards().getFirst();
        workers.getFirst().ignoresPreparations = true;

        fleet.manage(TestFleet.createMove(shard, "w1", true));
        fleet.runFor(BATCH_MILLIS);

        assertThat(fleet.getOwners()).hasSize(fleet.shardCount).containsEntry(shard, "w1");
    }
}
