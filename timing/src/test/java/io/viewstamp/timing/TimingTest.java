package io.viewstamp.timing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimingTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void backoffDoublesUpToItsLimitWithoutOverflow() {
        ExponentialBackoff backoff = new ExponentialBackoff(5, 30);
        assertThat(IntStream.range(0, 3).mapToLong(backoff::getDelay)).containsExactly(5L, 10L, 20L);
        assertThat(IntStream.range(3, 200).mapToLong(backoff::getDelay)).containsOnly(30L);
        assertThatThrownBy(() -> new ExponentialBackoff(0, 30)).hasMessageContaining("initialDelay=0");
    }

    @Test
    void jitterCoversTheUpperHalfOfTheDelay() {
        SplittableRandom random = new SplittableRandom(1);
        LongSummaryStatistics delays = LongStream.generate(
                        () -> new ExponentialBackoff(5, 30).getJitteredDelay(2, random))
                .limit(1000)
                .summaryStatistics();
        assertThat(delays.getMin()).isEqualTo(10);
        assertThat(delays.getMax()).isEqualTo(20);
    }

    @Test
    void peakHalvesUntilASampleExceedsIt() {
        DecayingPeak peak = new DecayingPeak(SECOND_NANOS);
        peak.addSample(800, -SECOND_NANOS);
        peak.addSample(300, 0);
        assertThat(peak.getPeakNanos(SECOND_NANOS)).isEqualTo(200);
        peak.addSample(300, SECOND_NANOS);
        assertThat(peak.getPeakNanos(2 * SECOND_NANOS)).isEqualTo(150);
    }

    @Test
    void baseRoundTripFallsAtOnceAndGrowsAtItsRate() {
        BaseRoundTrip base = new BaseRoundTrip(5);
        base.addSample(9_000_000, 0);
        base.addSample(1_000_000, 0);
        assertThat(base.getNanos()).isEqualTo(1_000_000);
        base.addSample(SECOND_NANOS, 2 * SECOND_NANOS);
        assertThat(base.getNanos()).isEqualTo(11_000_000);
    }
}
