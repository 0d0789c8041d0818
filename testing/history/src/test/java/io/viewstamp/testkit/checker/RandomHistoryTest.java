package io.viewstamp.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RandomHistoryTest {
    @Test
    void acceptsEveryHistoryOfTheSequentialModel() {
        for (long seed = 0; seed < 2000; seed++) {
            CheckResult result = HistoryChecker.checkHistory(RandomHistories.generateHistory(seed, 1000));
            assertThat(result.operationCount()).isGreaterThan(200);
            assertThat(result.violations()).as("seed=" + seed).isEmpty();
        }
    }
}
