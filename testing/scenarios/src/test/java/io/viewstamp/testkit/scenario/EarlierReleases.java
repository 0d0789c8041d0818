package io.viewstamp.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Builds the earlier releases from the Git history. */
final class EarlierReleases {
    private static final Map<String, String> COMMITS_BY_VERSION =
            Map.of("0.1.0", "d79eefa", "0.2.0", "6e2ff4e", "0.3.0", "af4a3cea", "0.4.0", "8a19ea18");

    private EarlierReleases() {}

    /** Returns a built checkout of {@code version}, once per {@code directory}. Synchronized, because Maven does not lock its local repository. */
    static synchronized Path buildRelease(String version, Path directory) throws IOException, InterruptedException {
        String builtReleases = System.getProperty("viewstamp.releases");
        if (builtReleases != null) {
            return Path.of(builtReleases, version);
        }
        if (Files.exists(directory.resolve(version))) {
            return directory.resolve(version);
        }
        String commit = COMMITS_BY_VERSION.get(version);
        Path log = directory.resolve("build.log");
        assumeTrue(runScript(log, "git cat-file -e $1", commit) == 0, "the Git history lacks commit " + commit);
        Path release = Files.createDirectory(directory.resolve(version));
        int exitCode = runScript(
                log, "git archive $1 | tar -x -C \"$2\" && \"$2/bin/viewstamp\" --version", commit, release.toString());
        assertThat(exitCode).as(contentOf(log.toFile())).isZero();
        return release;
    }

    /** Runs {@code script} in the root of the checkout, and returns its exit code. */
    private static int runScript(Path log, String script, String... arguments)
            throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder("bash", "-o", "pipefail", "-c", script, "bash");
        builder.command().addAll(List.of(arguments));
        return builder.directory(Path.of("../..").toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start()
                .waitFor();
    }
}
