package io.viewstamp.testkit.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.process.ChildProcesses;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs clients/LANGUAGE/check, which has that language's formatter, linter, type checker and tests, beside a cluster. */
class ClientChecksTest {
    @ParameterizedTest
    @MethodSource("io.viewstamp.testkit.conformance.ClientDirectories#listLanguages")
    void checksPass(String language, @TempDir Path directory) throws Exception {
        Path script =
                ClientDirectories.CHECKOUT.resolve("clients").resolve(language).resolve("check");
        Path output = directory.resolve("output");
        try (LocalCluster cluster = LocalCluster.start(new ClusterOptions(3))) {
            ProcessBuilder builder = new ProcessBuilder(script.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile());
            builder.environment().put("VIEWSTAMP_TEST_ENDPOINTS", String.join(",", cluster.getEndpoints()));
            Process process = ChildProcesses.start(builder);
            if (!process.waitFor(10, TimeUnit.MINUTES)) {
                process.descendants().forEach(ProcessHandle::destroyForcibly);
                process.destroyForcibly();
            }
            ClientDirectories.skipIfNotInstalled(process.waitFor());
            assertThat(process.exitValue())
                    .withFailMessage("%s", Files.readString(output))
                    .isZero();
        }
    }
}
