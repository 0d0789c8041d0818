package io.viewstamp.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.storage.StoredGroup.Condition;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class WatermarkTest {
    /** The workload's writes include those of metadata alone, as a promise in a view change is. */
    @Test
    void rollbackOfAnyDurableWriteIsDetected() throws IOException {
        int rollbackCount = 0;
        for (int stepCount = 30; stepCount < 250; stepCount++) {
            StorageWorkload workload = new StorageWorkload(1, 1);
            workload.start(workload.disk.mount());
            workload.runSteps(stepCount);
            SimulatedDisk.Backup backup = workload.disk.createBackup();
            StorageWorkload.State durableState = workload.getAllowedStates().getFirst();
            workload.runSteps(1);
            if (workload.getAllowedStates().getFirst().equals(durableState)) {
                continue;
            }

            workload.disk.restoreBackup(backup);

            assertThat(workload.reopen(workload.disk.mount()).conditions()).allMatch(Condition.STALE::equals);
            rollbackCount++;
        }
        assertThat(rollbackCount).isGreaterThan(10);
    }
}
