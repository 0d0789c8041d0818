package io.viewstamp.statemachine.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.Snapshot;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletionMemoryTest {
    @Test
    void deletionDoesNotCopyTheValuesThatACheckpointStillReads() throws IOException {
        TestGroup group = TestGroup.createActive();
        for (int index = 0; index < 100; index++) {
            group.execute(Requests.put("key" + index, "x".repeat(100_000)));
        }
        List<Snapshot> snapshots = List.of(group.primary.takeSnapshot(), group.backup.takeSnapshot());
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(group.execute(Requests.delete("k", "l")).getDeleteRange().getDeletedCount())
                .isEqualTo(100);

        assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes).isLessThan(5_000_000);
        snapshots.forEach(Snapshot::release);
        group.restoreBackup();
    }
}
