package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each backup in turn misses the primary for 40 ms, as when all links become slow at once. */
class SuspicionTest {
    private static int countViewsAfterSeparateGaps(long intervalMillis) {
        TestGroup group = new TestGroup(1, "A", "B", "C");
        group.eventCounts.clear();
        for (String link : new String[] {"A>B", "A>C"}) {
            group.cutLinks.add(link);
            group.run(40);
            group.heal();
            group.run(intervalMillis);
        }
        return group.eventCounts.getOrDefault(ProtocolEvent.VIEW_STARTED, 0);
    }

    @Test
    void expiredSuspicionCausesNoViewChange() {
        assertThat(countViewsAfterSeparateGaps(Timeouts.SUSPICION_LIFETIME_MILLIS + 100))
                .isZero();
    }

    @Test
    void withdrawnSuspicionCausesNoViewChange() {
        assertThat(countViewsAfterSeparateGaps(100)).isZero();
    }
}
