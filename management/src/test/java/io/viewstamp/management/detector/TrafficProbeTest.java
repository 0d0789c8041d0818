package io.viewstamp.management.detector;

import static io.viewstamp.management.Traffic.AWAITED;
import static io.viewstamp.management.Traffic.NONE;
import static io.viewstamp.management.Traffic.RECEIVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.management.Traffic;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrafficProbeTest {
    private static long countProbes(Traffic... polls) {
        TrafficProbe probe = new TrafficProbe();
        probe.recordResponse(0, 0);
        return Stream.of(polls).filter(traffic -> probe.onPoll(traffic, 0)).count();
    }

    @Test
    void probesOnlyABusyLinkOrForAnAwaitedMessage() {
        assertThat(countProbes(RECEIVED, NONE, RECEIVED, RECEIVED, NONE)).isZero();
        assertThat(countProbes(RECEIVED, RECEIVED, RECEIVED, NONE, NONE)).isOne();
        assertThat(countProbes(NONE, AWAITED)).isOne();
    }

    @Test
    void probesAgainIfTrafficButNoResponseFollowsAProbe() {
        assertThat(countProbes(RECEIVED, RECEIVED, RECEIVED, NONE, RECEIVED, NONE))
                .isEqualTo(2);
    }

    @Test
    void responseMayBeLateByTheToleratedStallOrByOneRoundTrip() {
        TrafficProbe probe = new TrafficProbe();
        probe.recordResponse(0, 8);
        assertThat(probe.onPoll(AWAITED, 1000)).isTrue();

        assertThat(probe.getDeadlineNanos(37)).isEqualTo(1000 + 8 + 37);
        assertThat(probe.getDeadlineNanos(5)).isEqualTo(1000 + 8 + 8);
    }
}
