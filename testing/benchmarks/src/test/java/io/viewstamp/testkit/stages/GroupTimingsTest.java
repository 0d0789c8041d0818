package io.viewstamp.testkit.stages;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupTimingsTest {
    @TempDir
    Path directory;

    @Test
    void followsThePrimaryThroughAFailover() throws IOException {
        ProcessTimings failed = readLog("""
                DEBUG TimingLog - event=serving time_ns=5 group_id=7
                DEBUG TimingLog - event=loop time_ns=5000 duration_ns=4900
                """);
        ProcessTimings backup = readLog("""
                [900ns] Safepoint "G1CollectForAllocation", Time since last: 1 ns, Total: 50 ns, Threads: 1 runnable
                """);
        ProcessTimings successor = readLog("""
                DEBUG TimingLog - event=view_change time_ns=110 group_id=8
                DEBUG TimingLog - event=view_change time_ns=200 group_id=7
                DEBUG TimingLog - event=serving time_ns=300 group_id=7
                [500ns] Safepoint "G1CollectForAllocation", Time since last: 1 ns, Total: 50 ns, Threads: 1 runnable
                DEBUG TimingLog - event=loop time_ns=600 duration_ns=200
                DEBUG TimingLog - event=loop time_ns=520 duration_ns=10
                DEBUG TimingLog - event=sync time_ns=800 duration_ns=100
                """);
        GroupTimings group = new GroupTimings(7, List.of(failed, successor, backup), 100, true);

        assertThat(Stream.of(150, 250, 350, 460, 550, 750, 860).map(time -> group.findStage(time, true)))
                .containsExactly(
                        Stage.DETECTION,
                        Stage.VIEW_CHANGE,
                        Stage.OTHER,
                        Stage.PRIMARY_PAUSE,
                        Stage.PRIMARY_LOOP,
                        Stage.SYNC,
                        Stage.BACKUP_PAUSE);
        assertThat(group.findStage(750, false)).isEqualTo(Stage.OTHER);
    }

    private ProcessTimings readLog(String text) throws IOException {
        return ProcessTimings.readLog(Files.writeString(directory.resolve("node.log"), text));
    }
}
