package io.viewstamp.statemachine.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.TestGroup;
import org.junit.jupiter.api.Test;

class MixedTtlTest {
    private static final long TTL_MILLIS = 40_000;

    private final TestGroup group = TestGroup.createActive();

    @Test
    void sessionWithAShortTtlDelaysNoOtherExpiryAfterAViewChange() {
        long silentId = group.openSession(TTL_MILLIS);
        group.advanceTime(9000);
        group.openSession(2000);
        group.advanceTime(6000);

        group.changeView(true, 0);
        group.runUntilIdle();
        group.advanceTime(TTL_MILLIS - 15_000 + 500);

        assertThat(group.hasSession(silentId)).as("exists 500 ms after its TTL").isFalse();
    }
}
