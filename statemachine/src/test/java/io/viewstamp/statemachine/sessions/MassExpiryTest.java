package io.viewstamp.statemachine.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.util.List;
import org.junit.jupiter.api.Test;

class MassExpiryTest {
    private static final int ENTRY_COUNT = 4;

    @Test
    void sessionsWithManyShardsExpireInSeveralEntries() {
        TestFleet fleet = new TestFleet(ENTRY_COUNT * SessionTimers.MAX_ELECTIONS_PER_EXPIRY);
        TestGroup group = fleet.group;
        List<TestFleet.Member> members = fleet.start(2 * ENTRY_COUNT);
        fleet.runFor(TestFleet.BATCH_MILLIS);
        assertThat(fleet.getLoads()).containsOnly(SessionTimers.MAX_ELECTIONS_PER_EXPIRY / 2);
        members.forEach(member -> group.tryRenew(member.sessionId));
        List.copyOf(members).forEach(TestFleet.Member::crash);
        group.advanceTime(TestFleet.TTL_MILLIS - TestGroup.TICK_MILLIS);

        group.nowMillis += 2 * TestGroup.TICK_MILLIS;
        group.primary.tick();
        group.runConfirmations();

        assertThat(group.getUncommittedCount()).isEqualTo(ENTRY_COUNT);
        group.runUntilIdle();
        assertThat(members).noneMatch(member -> group.hasSession(member.sessionId));
    }
}
