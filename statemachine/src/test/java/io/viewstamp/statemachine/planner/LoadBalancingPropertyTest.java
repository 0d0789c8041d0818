package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Balances random Zipf loads over 2 to 24 workers, with equal or different weights. */
class LoadBalancingPropertyTest {
    private static final double MAX_RATIO = 1.15;

    private SplittableRandom random;
    private LoadedFleet loaded;
    private double exponent;

    private static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("viewstamp.seedCount", 12));
    }

    private void startFleet(int seed) {
        random = new SplittableRandom(seed);
        int workerCount = random.nextInt(2, 25);
        int maxWeight = random.nextInt(3) == 0 ? 4 : 1;
        exponent = random.nextDouble(0.3, 1.4);
        loaded = new LoadedFleet(workerCount * random.nextInt(10, 60));
        loaded.fleet.start(workerCount, id -> loaded.fleet.createJoin(id).setWeight(random.nextInt(1, maxWeight + 1)));
    }

    private IntToDoubleFunction drawLoads() {
        double[] loads = LoadedFleet.createZipfLoads(loaded.fleet.shardCount, exponent, random.nextLong());
        return shard -> loads[shard];
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void constantLoadsAreBalancedInAMinuteAndThenNothingMoves(int seed) throws IOException {
        startFleet(seed);
        loaded.loads = drawLoads();

        loaded.runFor(60_000);

        assertThat(loaded.computeMaxRatio(loaded.loads)).isLessThanOrEqualTo(MAX_RATIO);
        assertThat(loaded.runFor(90_000)).isZero();
        loaded.fleet.failOverToRestoredReplica();
        assertThat(loaded.runFor(90_000)).as("moves after a view change").isZero();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void lastingShiftIsBalancedAndThenNothingMoves(int seed) {
        startFleet(seed);
        loaded.loads = drawLoads();
        loaded.runFor(60_000);

        loaded.loads = drawLoads();
        loaded.runFor(150_000);

        assertThat(loaded.computeMaxRatio(loaded.loads)).isLessThanOrEqualTo(MAX_RATIO);
        assertThat(loaded.runFor(90_000)).isZero();
    }

    /** Each report is off by up to 50%, which for a hot shard is a large part of its worker's share. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void noisyLoadsMoveFewShards(int seed) {
        startFleet(seed);
        IntToDoubleFunction trueLoads = drawLoads();
        loaded.loads = shard -> trueLoads.applyAsDouble(shard) * random.nextDouble(0.5, 1.5);
        loaded.runFor(120_000);

        assertThat(loaded.runFor(600_000)).isLessThan(loaded.fleet.shardCount / 3);
    }

    /** Runs 10 minutes of two alternating distributions, and returns their mean. */
    private IntToDoubleFunction runAlternatingLoads() {
        List<IntToDoubleFunction> phases = List.of(drawLoads(), drawLoads());
        long phaseMillis = random.nextInt(1, 11) * LoadedFleet.RENEWAL_INTERVAL_MILLIS;
        loaded.loads = shard -> phases.get(Math.floorMod(Math.floorDiv(loaded.fleet.group.nowMillis, phaseMillis), 2))
                .applyAsDouble(shard);
        loaded.runFor(600_000);
        return shard ->
                (phases.getFirst().applyAsDouble(shard) + phases.getLast().applyAsDouble(shard)) / 2;
    }

    @Test
    void meanOfAlternatingLoadsIsBalanced() {
        listSeeds().forEach(seed -> {
            startFleet(seed);
            IntToDoubleFunction meanLoads = runAlternatingLoads();
            assertThat(loaded.computeMaxRatio(meanLoads)).isLessThanOrEqualTo(MAX_RATIO);
        });
    }

    @Test
    @ExpectedFailure("Three noisy shards per worker are too coarse for the balancer")
    void fewNoisyShardsAreBalanced() {
        random = new SplittableRandom(0);
        exponent = 0.55;
        loaded = new LoadedFleet(900);
        loaded.fleet.start(300, loaded.fleet::createJoin);
        IntToDoubleFunction trueLoads = drawLoads();
        loaded.loads = shard -> trueLoads.applyAsDouble(shard) * random.nextDouble(0.5, 1.5);

        loaded.runFor(90_000);

        assertThat(loaded.computeMaxRatio(trueLoads)).isLessThanOrEqualTo(MAX_RATIO);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void alternatingLoadsStopCausingMoves(int seed) {
        startFleet(seed);
        runAlternatingLoads();

        // An oscillation would move shards in every minute. A single later correction has one or two rounds.
        assertThat(IntStream.range(0, 10).filter(_ -> loaded.runFor(60_000) > 0).count())
                .isLessThanOrEqualTo(2);
    }
}
