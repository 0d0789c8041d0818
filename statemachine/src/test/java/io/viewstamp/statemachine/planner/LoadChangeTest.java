package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleBiFunction;
import org.junit.jupiter.api.Test;

/** Changes of the reported loads that justify no move. See journal/bugs/open-planner-and-overload-bugs.md. */
class LoadChangeTest {
    private static final int SHARD_COUNT = 120;
    private static final double FULL_LOAD = 100;
    private static final long AVERAGE_WINDOW_MILLIS = 60_000;

    private final LoadedFleet loaded = new LoadedFleet(SHARD_COUNT);
    private final TestFleet fleet = loaded.fleet;

    /** Has the members report at different times, as separate processes do. Returns the number of grants. */
    private int runReports(long durationMillis, ToDoubleBiFunction<Member, Integer> loads) {
        int initialCount = fleet.grantCount;
        long endMillis = fleet.group.nowMillis + durationMillis;
        while (fleet.group.nowMillis < endMillis) {
            for (Member member : fleet.members) {
                List<Integer> shards = member.getShards();
                loaded.sendLoads(
                        member,
                        shards,
                        shards.stream()
                                .map(shard -> (float) loads.applyAsDouble(member, shard))
                                .toList());
                fleet.runFor(820);
            }
        }
        return fleet.grantCount - initialCount;
    }

    @Test
    @ExpectedFailure("The averages reach 0 at different times, and the ratios of the last remainders stay")
    void equalLoadsThatAllDropToZeroMoveNothing() {
        fleet.start(4);
        runReports(20_000, (_, _) -> FULL_LOAD);

        assertThat(runReports(100_000, (_, _) -> 0)).as("moves").isZero();
    }

    @Test
    @ExpectedFailure("Loads are relative to the present mean, so each nearly idle shard gets a worker to itself")
    void shardsWithoutLoadStayBesideThreeNearlyIdleOnes() {
        List<Integer> activeShards = fleet.start(4).stream()
                .limit(3)
                .map(member -> member.getShards().getFirst())
                .toList();
        runReports(20_000, (_, _) -> FULL_LOAD);

        runReports(100_000, (_, shard) -> activeShards.indexOf(shard) + 1);

        assertThat(fleet.getLoads()).allMatch(shardCount -> shardCount <= SHARD_COUNT / 3);
    }

    @Test
    @ExpectedFailure("A new owner's first reports replace the known average of a shard")
    void averageThatRestartsWithEachGrantDoesNotOverloadANewWorker() {
        fleet.start(3);
        runReports(20_000, (_, _) -> FULL_LOAD);
        Member added = fleet.join(fleet.createJoin("added"));
        Map<Integer, Long> firstReportsMillis = new HashMap<>();

        for (int round = 0; round < 40; round++) {
            runReports(1, (member, shard) -> {
                if (!member.equals(added)) {
                    return FULL_LOAD;
                }
                long ageMillis =
                        fleet.group.nowMillis - firstReportsMillis.computeIfAbsent(shard, _ -> fleet.group.nowMillis);
                return FULL_LOAD * (1 - Math.exp(-(double) ageMillis / AVERAGE_WINDOW_MILLIS));
            });
            assertThat(added.grants.size()).as("shards of the new worker").isLessThanOrEqualTo(SHARD_COUNT / 4 * 5 / 4);
        }
    }
}
