package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleasePacerTest {
    private static final long START_MILLIS = -1000;

    @ParameterizedTest
    @CsvSource({"4, 4", "60, 10"})
    void pauseFollowsEachRound(long roundMillis, long pauseMillis) {
        ReleasePacer pacer = new ReleasePacer();
        List<PlannedShard> shards = List.of(new PlannedShard(0), new PlannedShard(1));
        shards.forEach(shard -> pacer.setReady(shard, true));
        assertThat(pacer.selectReleases(START_MILLIS, 10)).containsExactly(shards.getFirst());

        long endMillis = START_MILLIS + roundMillis;
        pacer.onReleaseEnded(0);

        assertThat(pacer.selectReleases(endMillis, 10)).isEmpty();
        assertThat(pacer.getNextRoundMillis()).isEqualTo(endMillis + pauseMillis);
        assertThat(pacer.selectReleases(endMillis + pauseMillis - 1, 10)).isEmpty();
        assertThat(pacer.selectReleases(endMillis + pauseMillis, 10)).containsExactly(shards.getLast());
    }

    @ParameterizedTest
    @CsvSource({"256, 19", "256, 21", "256, 39", "256, 60", "256, 99", "256, 300", "2048, 60"})
    void parallelReleasesEndWithinEightSeconds(int shardCount, long releaseMillis) {
        assertThat(runReleases(shardCount, releaseMillis, false).totalMillis()).isLessThan(8000);
    }

    @ParameterizedTest
    @CsvSource({"10, 1", "60, 3", "99, 5"})
    void serialReleasesQueueOnlyBriefly(long releaseMillis, int maxQueuedCount) {
        assertThat(runReleases(256, releaseMillis, true).maxQueuedCount()).isLessThanOrEqualTo(maxQueuedCount);
    }

    private record Result(long totalMillis, int maxQueuedCount) {}

    private record Release(int index, long endMillis) {}

    private static Result runReleases(int shardCount, long releaseMillis, boolean isSerial) {
        ReleasePacer pacer = new ReleasePacer();
        IntStream.range(0, shardCount).forEach(index -> pacer.setReady(new PlannedShard(index), true));
        ArrayDeque<Release> releases = new ArrayDeque<>();
        int maxQueuedCount = 0;
        long nowMillis = 0;
        for (int endedCount = 0; endedCount < shardCount; nowMillis++) {
            for (; !releases.isEmpty() && releases.getFirst().endMillis() <= nowMillis; endedCount++) {
                pacer.onReleaseEnded(releases.removeFirst().index());
            }
            for (PlannedShard shard : pacer.selectReleases(nowMillis, 1024)) {
                long startMillis =
                        isSerial && !releases.isEmpty() ? releases.getLast().endMillis() : nowMillis;
                releases.add(new Release(shard.index, startMillis + releaseMillis));
            }
            maxQueuedCount = Math.max(maxQueuedCount, releases.size());
        }
        return new Result(nowMillis, maxQueuedCount);
    }
}
