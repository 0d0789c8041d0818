package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleBiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the reported loads that justify no move. */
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
    void equalLoadsThatAllDropToZeroMoveNothing() {
        fleet.start(4);
        runReports(20_000, (_, _) -> FULL_LOAD);

        assertThat(runReports(100_000, (_, _) -> 0)).as("moves").isZero();
        assertThat(runReports(100_000, (_, _) -> FULL_LOAD))
                .as("moves after the idle period")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {23, 26, 29, 32, 35, 38})
    void dropToZeroMovesNothingAtAnyPhaseOfTheAverages(int activeSeconds) {
        fleet.start(4);
        runReports(1000L * activeSeconds, (_, _) -> FULL_LOAD);

        assertThat(runReports(100_000, (_, _) -> 0) + runReports(100_000, (_, _) -> FULL_LOAD))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void newWorkerOfAnIdleSetGetsItsShare(int activeShardCount) {
        List<Member> members = fleet.start(4);
        List<Integer> activeShards = members.stream()
                .limit(activeShardCount)
                .map(member -> member.getShards().getFirst())
                .toList();
        ToDoubleBiFunction<Member, Integer> idleLoads = (_, shard) -> activeShards.indexOf(shard) + 1;
        runReports(20_000, (_, _) -> FULL_LOAD);
        runReports(100_000, idleLoads);

        fleet.join(fleet.createJoin("added"));
        runReports(60_000, idleLoads);
        assertThat(fleet.getLoads()).allMatch(count -> count >= 0.75 * SHARD_COUNT / 5 && count <= SHARD_COUNT / 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 35, 38, 40, 42, 45, 60, 80})
    void shiftIsBalancedWhileTheTotalSwings(int periodSeconds) {
        List<Integer> heavyShards = fleet.start(4).getFirst().getShards();
        DoubleSupplier total = () -> 1 + 0.5 * Math.sin(2 * Math.PI * fleet.group.nowMillis / (1000.0 * periodSeconds));
        runReports(20_000, (_, _) -> total.getAsDouble());
        loaded.loads = shard -> heavyShards.contains(shard) ? 2.2 : 0.6;

        runReports(120_000, (_, shard) -> total.getAsDouble() * loaded.loads.applyAsDouble(shard));

        assertThat(loaded.computeMaxRatio(loaded.loads)).isLessThan(1.15);
    }

    @Test
    void shiftIsBalancedAfterTheMeanHasFallen() {
        List<Integer> heavyShards = fleet.start(4).getFirst().getShards();
        runReports(20_000, (_, _) -> FULL_LOAD);
        loaded.loads = shard -> heavyShards.contains(shard) ? 2 : 1;

        runReports(60_000, (_, shard) -> loaded.loads.applyAsDouble(shard));

        assertThat(loaded.computeMaxRatio(loaded.loads)).isLessThan(1.1);
    }

    @Test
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
