package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deadlines that a supervisor sends to its watchdog. A stall only shortens the time that remains of one. */
class WatchdogDeadlineTest {
    private static final long TTL_CENTISECONDS = 900;

    /** Runs in place of bash. It records the centiseconds that remain of each deadline, unless a whole hour does. */
    private static final String RECORDING_SHELL = """
            #!/bin/sh
            bash=$(PATH=${PATH#*:}; command -v bash)
            [ "$3" = viewstamp-watchdog ] || exec "$bash" "$@"
            while read -r line; do
              read -r uptime _ </proc/uptime
              remaining=$((${line%;} - ${uptime%.*}${uptime#*.}))
              [ $remaining -gt 360000 ] || echo $remaining >>"${0%/*}/remaining"
              echo "$line"
            done | "$bash" "$@"
            """;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(1).addJvmOptions("-XX:TieredStopAtLevel=1"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"elect leader", "shards join set --shards 1 --worker w"})
    void everyDeadlineIsWithin85PercentOfTheTtl(String arguments, @TempDir Path directory) throws IOException {
        Path shell = Files.writeString(directory.resolve("bash"), RECORDING_SHELL);
        assertThat(shell.toFile().setExecutable(true)).isTrue();
        Path remainingFile = Files.createFile(directory.resolve("remaining"));

        try (CommandRunner cli = new CommandRunner(cluster.getEndpoints())) {
            cli.startThroughLauncher(
                    Map.of("PATH", directory + ":" + System.getenv("PATH")),
                    arguments + " --ttl " + 10 * TTL_CENTISECONDS + "ms -- sleep 600");

            // A deadline that has just been renewed shows even a small excess.
            Polling.waitUntilAsserted(
                    CommandRunner.TIMEOUT,
                    () -> assertThat(readNumbers(remainingFile))
                            .hasSizeGreaterThan(1)
                            .anyMatch(remaining -> remaining > TTL_CENTISECONDS * 83 / 100));
        }
        // The uptime is rounded down to centiseconds.
        assertThat(readNumbers(remainingFile)).allMatch(remaining -> remaining <= TTL_CENTISECONDS * 85 / 100 + 1);
    }

    private static List<Long> readNumbers(Path file) {
        try {
            return Files.readAllLines(file).stream().map(Long::valueOf).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
