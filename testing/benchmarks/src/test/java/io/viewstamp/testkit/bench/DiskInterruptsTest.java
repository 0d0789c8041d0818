package io.viewstamp.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DiskInterruptsTest {
    @Test
    void findsTheCoreWithMostNewDeviceInterrupts() {
        List<String> before = createTable("5000 0 0", "0 0 0");
        assertThat(DiskInterrupts.findMajorityCore(before, createTable("5009 0 100", "0 999 0")))
                .contains(3);
        assertThat(DiskInterrupts.findMajorityCore(before, createTable("5030 30 40", "0 999 0")))
                .isEmpty();
    }

    private static List<String> createTable(String deviceCounts, String timerCounts) {
        return List.of(
                "  CPU0 CPU1 CPU3", " 25: " + deviceCounts + " virtio1", "LOC: " + timerCounts + " Timer", "ERR: 0");
    }
}
