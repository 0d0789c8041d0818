package io.viewstamp.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallMeterTest {
    private final StallMeter meter = new StallMeter();

    @Test
    void aLoopThatStartsNoTaskIsStalled() {
        meter.measureStallNanos(7, 0, 1000);
        assertThat(meter.measureStallNanos(7, 480, 1500)).isEqualTo(480);
    }

    @Test
    void aLoopThatIsBehindButRunsTasksIsNotStalled() {
        meter.measureStallNanos(7, 0, 1000);
        assertThat(meter.measureStallNanos(8, 480, 1500)).isZero();
        assertThat(meter.measureStallNanos(8, 580, 1600)).isEqualTo(100);
    }

    @Test
    void anIdleLoopIsNotStalled() {
        meter.measureStallNanos(7, 0, 1000);
        assertThat(meter.measureStallNanos(7, -20, 1500)).isZero();
    }
}
