package io.viewstamp.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InFlightLimitTest {
    private final TestLoop loop = new TestLoop();
    private final TestSource source =
            new TestSource(loop, loop.createLimit(1 << 20).createGroupShare());
    private boolean isNodeShared = true;
    private boolean areLinksBacklogged;
    private int notificationCount;
    private final InFlightLimit limit =
            new InFlightLimit(_ -> isNodeShared, () -> areLinksBacklogged, () -> notificationCount++);

    private OpenRequest fillLimit() {
        OpenRequest request = source.tryOpen(TestSource.createRead(), InFlightLimit.MAX_SHARED_WEIGHT);
        limit.addRequest(request, 0);
        assertThat(limit.hasCapacity(InFlightLimit.MAX_BLOCKING_NANOS - 1)).isFalse();
        return request;
    }

    @Test
    void sharedNodeLimitsTheWeightInFlightUntilAResponseOrATimeout() {
        source.caller.finish(fillLimit());
        assertThat(notificationCount).isOne();
        assertThat(limit.hasCapacity(0)).isTrue();

        OpenRequest expired = fillLimit();
        assertThat(limit.hasCapacity(InFlightLimit.MAX_BLOCKING_NANOS)).isTrue();

        fillLimit();
        source.caller.finish(expired);
        assertThat(limit.hasCapacity(0)).isFalse();
        isNodeShared = false;
        assertThat(limit.hasCapacity(0)).isTrue();
    }

    @Test
    void backloggedLinksPermitOneWriteInFlight() {
        areLinksBacklogged = true;
        assertThat(limit.hasCapacity(0)).isTrue();
        OpenRequest request = source.tryOpen(TestSource.createRead(), 1);
        limit.addRequest(request, 0);
        assertThat(limit.hasCapacity(2 * InFlightLimit.MAX_BLOCKING_NANOS)).isFalse();

        source.caller.finish(request);

        assertThat(notificationCount).isOne();
        assertThat(limit.hasCapacity(0)).isTrue();
    }
}
