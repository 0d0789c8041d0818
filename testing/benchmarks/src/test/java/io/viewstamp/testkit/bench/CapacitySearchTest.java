package io.viewstamp.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacitySearchTest {
    @Test
    void findsTheHighestPassingRate() throws InterruptedException {
        assertThat(CapacitySearch.findCapacity(1_000_000, rate -> rate <= 700_000))
                .isBetween(665_000.0, 700_000.0);
        assertThat(CapacitySearch.findCapacity(100_000, rate -> rate <= 6000)).isBetween(5700.0, 6000.0);
        assertThat(CapacitySearch.findCapacity(100_000, _ -> false)).isZero();
    }

    @Test
    void exceedsTheSaturatedRate() throws InterruptedException {
        assertThat(CapacitySearch.findCapacity(50_000, rate -> rate <= 120_000)).isBetween(114_000.0, 120_000.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void ignoresOneOutlier(int outlierStep) throws InterruptedException {
        AtomicInteger stepCount = new AtomicInteger();
        assertThat(CapacitySearch.findCapacity(
                        1_000_000, rate -> (rate <= 700_000) != (stepCount.incrementAndGet() == outlierStep)))
                .isBetween(665_000.0, 700_000.0);
    }

    @Test
    void scalesThePinnedCoresDownOnSmallMachines() {
        CoreAssignment large = CoreAssignment.assignCores(CoreAssignment.parseCpuList("0-31"), 3, 12);
        assertThat(large.coresByNode().getLast()).containsExactly(8, 9, 10, 11);
        assertThat(large.generatorCores()).hasSize(20);

        CoreAssignment small = CoreAssignment.assignCores(CoreAssignment.parseCpuList("2,4-10"), 3, 12);
        assertThat(small.coresByNode()).containsExactly(List.of(2), List.of(4), List.of(5));
        assertThat(CoreAssignment.assignCores(List.of(0, 1), 3, 12).coresByNode())
                .isEmpty();
    }
}
