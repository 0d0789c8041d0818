package io.viewstamp.testkit.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The entries of feature levels 1 to 4 produce the same responses and snapshots as on the release that logged them.
 * A failure means that a change of execution lacks a new feature level. The first differing line locates the entry.
 */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
class ReleaseReplayTest {
    private final String version;

    ReleaseReplayTest(String version) {
        this.version = version;
    }

    @Test
    void logsOfARealNodeReplayFromTheirCheckpoints(@TempDir Path directory) throws IOException {
        Path dataDirectory =
                ReleaseFixtures.extractDataDirectory(ReleaseFixtures.getFile(version, "node.zip"), directory);

        assertThat(LogReplay.replayDataDirectory(dataDirectory))
                .isEqualTo(readChecksums("node.checksums"))
                .anyMatch(line -> !line.contains(" checkpoint=0 "));
    }

    @Test
    void randomLogsReplay() throws IOException {
        assertRandomLogsReplay(false);
    }

    @Test
    void randomLogsReplayAcrossSnapshots() throws IOException {
        assertRandomLogsReplay(true);
    }

    private void assertRandomLogsReplay(boolean isReloaded) throws IOException {
        assertThat(LogReplay.replayRandomLogs(ReleaseFixtures.getFile(version, "random-logs.gz"), isReloaded))
                .containsExactlyElementsOf(readChecksums("random-logs.checksums"));
    }

    private List<String> readChecksums(String name) throws IOException {
        return Files.readAllLines(ReleaseFixtures.getFile(version, name));
    }
}
