package io.viewstamp.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CounterCheckerTest {
    private final CounterChecker checker = new CounterChecker();

    @Test
    void acceptsConcurrentResultsInEitherOrderAndAnUnknownOutcome() {
        checker.recordStart();
        long first = checker.recordStart();
        long second = checker.recordStart();
        assertThat(checker.checkResult(second, 3)).isEmpty();
        assertThat(checker.checkResult(first, 1)).isEmpty();
    }

    @Test
    void rejectsLostUpdate() {
        long first = checker.recordStart();
        long second = checker.recordStart();
        assertThat(checker.checkResult(first, 1)).isEmpty();
        assertThat(checker.checkResult(second, 1)).contains("two increments returned value=1");
    }

    @Test
    void rejectsDecreasingValue() {
        checker.recordStart();
        assertThat(checker.checkResult(checker.recordStart(), 2)).isEmpty();
        assertThat(checker.checkResult(checker.recordStart(), 1)).isPresent();
    }

    @Test
    void rejectsAppliedRefusal() {
        checker.recordStart();
        checker.recordRefusal();
        assertThat(checker.checkResult(checker.recordStart(), 2)).isPresent();
    }
}
