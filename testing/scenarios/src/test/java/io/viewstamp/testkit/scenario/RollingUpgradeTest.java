package io.viewstamp.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Builds each earlier release from the Git history, and upgrades a cluster of it under load. */
@Execution(ExecutionMode.CONCURRENT)
class RollingUpgradeTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource("0.3.0, af4a3cea")
    void completesWithoutViolation(String version, String commit) throws IOException, InterruptedException {
        assumeTrue(runScript("git cat-file -e $1", commit) == 0, "the Git history lacks commit " + commit);
        Path release = Files.createDirectory(directory.resolve(version));
        buildRelease(commit, release);

        StringWriter output = new StringWriter();
        int exitCode = new CommandLine(new ScenarioCommand())
                .setOut(new PrintWriter(output, true))
                .execute(
                        "rolling-upgrade",
                        "--small",
                        "--json",
                        "--from=" + release,
                        "--output-directory=" + directory.resolve("logs"));

        assertThat(exitCode).as("%s; the logs are in %s", output, directory).isZero();
        JsonNode result = new ObjectMapper().readTree(output.toString());
        assertThat(result.required("violation_count").asLong()).isZero();
        assertThat(result.required("checked_operation_count").asLong()).isPositive();
        assertThat(result.required("compared_shard_count").asLong()).isPositive();
    }

    private void buildRelease(String commit, Path release) throws IOException, InterruptedException {
        // Maven does not lock its local repository against another process.
        synchronized (RollingUpgradeTest.class) {
            int exitCode = runScript(
                    "git archive $1 | tar -x -C \"$2\" && \"$2/bin/viewstamp\" --version", commit, release.toString());
            assertThat(exitCode).as(contentOf(getScriptLog().toFile())).isZero();
        }
    }

    private Path getScriptLog() {
        return directory.resolve("build.log");
    }

    /** Runs script in the root of the checkout, and returns its exit code. */
    private int runScript(String script, String... arguments) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder("bash", "-o", "pipefail", "-c", script, "bash");
        builder.command().addAll(List.of(arguments));
        return builder.directory(Path.of("../..").toFile())
                .redirectErrorStream(true)
                .redirectOutput(getScriptLog().toFile())
                .start()
                .waitFor();
    }
}
