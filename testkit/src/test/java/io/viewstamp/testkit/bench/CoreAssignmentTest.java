package io.viewstamp.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreAssignmentTest {
    private final CoreAssignment cores = CoreAssignment.assignCores(CoreAssignment.parseCpuList("0-5"), 1, 1);

    @Test
    void generatorsAvoidTheCoreWithMostDeviceInterrupts() {
        assertThat(listGeneratorCores(" 25:  9 0 0 0 0 900 PCI-MSIX virtio1-req.0"))
                .containsExactly(1, 2, 3, 4);
        assertThat(listGeneratorCores(" 25:  9 9 9 9 9 20 PCI-MSIX nvme0")).containsExactly(1, 2, 3, 4, 5);
    }

    private List<Integer> listGeneratorCores(String deviceLine) {
        return cores.excludeInterruptCore(
                        List.of("  CPU0 CPU1 CPU2 CPU3 CPU4 CPU5", deviceLine, "LOC: 0 99999 0 0 0 0 Timer", "ERR: 0"))
                .generatorCores();
    }
}
