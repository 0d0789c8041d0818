package io.viewstamp.statemachine.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.TestGroup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A primary that pauses again and again, and therefore assumes that renewals are waiting. */
class PausedExpiryTest {
    private static final long TTL_MILLIS = 3000;

    private final TestGroup group = TestGroup.createActive();
    private final long sessionId = group.openSession(TTL_MILLIS);

    private void runWithPauses(long durationMillis, long pauseMillis, long runMillis) {
        group.mayRenewalsBeWaiting = true;
        for (long endMillis = group.nowMillis + durationMillis; group.nowMillis < endMillis; ) {
            group.nowMillis += pauseMillis;
            group.advanceTime(runMillis);
        }
    }

    @Test
    void shortPausesCountTowardsThePostponementOnlyAfterTheDeadline() {
        runWithPauses(50_000, 700, 150);
        assertThat(group.tryRenew(sessionId)).isTrue();
        runWithPauses(TTL_MILLIS + 60_000, 700, 150);
        assertThat(group.hasSession(sessionId)).isTrue();

        runWithPauses(6000, 700, 150);
        assertThat(group.hasSession(sessionId)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"2000, 150", "700, 20"})
    void outagesAndALoopThatNeverCatchesUpDoNotCount(long pauseMillis, long runMillis) {
        runWithPauses(150_000, pauseMillis, runMillis);

        assertThat(group.tryRenew(sessionId)).isTrue();
    }
}
