package io.viewstamp.testkit.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.checker.HistoryChecker;
import io.viewstamp.testkit.process.ChildProcesses;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DemoTest {
    @Test
    void demoShowsHandoffsAndPasses() throws Exception {
        Process demo = ChildProcesses.start(
                new ProcessBuilder(ChildProcesses.buildJavaCommand("client", List.of(), Demo.class, List.of()))
                        .redirectErrorStream(true));

        String output = new String(demo.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(output)
                .containsSubsequence(
                        "kill -9 node", "kill -9 worker-1", "worker-1 -> worker-", "Rejected with FENCED", "PASSED");
        assertThat(demo.waitFor()).isZero();
    }

    @Test
    void recordExposesOverlappingOwners() {
        RunRecord record = new RunRecord(_ -> {});
        addWrite(record, "a", 1, 1, 100);
        addWrite(record, "b", 3, 1, 200);
        assertThat(HistoryChecker.checkHistory(record.getHistory()).isValid()).isTrue();

        record.addEvent("a", new WorkerEvent(WorkerEvent.Type.WRITE_STARTED, 0, 1, 2, "", 300));

        assertThat(HistoryChecker.checkHistory(record.getHistory()).isValid()).isFalse();
    }

    private static void addWrite(RunRecord record, String worker, long token, long writeNumber, long timeNanos) {
        String revision = Long.toString(token + 1);
        record.addEvent(worker, new WorkerEvent(WorkerEvent.Type.WRITE_STARTED, 0, token, writeNumber, "", timeNanos));
        record.addEvent(
                worker,
                new WorkerEvent(WorkerEvent.Type.WRITE_SUCCEEDED, 0, token, writeNumber, revision, timeNanos + 10));
    }
}
