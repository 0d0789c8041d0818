package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
}
