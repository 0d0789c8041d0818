package io.viewstamp.testkit.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.viewstamp.testkit.conformance.ConformanceSuite.CaseResult;
import io.viewstamp.testkit.conformance.cases.Cases;
import io.viewstamp.testkit.conformance.proxy.Defect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the whole suite for Java and for each directory of clients/. */
class ConformanceTest {
    static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();

    /** An adapter exits with this code if its language's tools are not installed. */
    private static final int EXIT_NOT_INSTALLED = 69;

    static List<String> listClients() throws IOException {
        Path clients = CHECKOUT.resolve("clients");
        try (Stream<Path> entries = Files.isDirectory(clients) ? Files.list(clients) : Stream.empty()) {
            Stream<String> names = entries.filter(Files::isDirectory)
                    .map(path -> path.getFileName().toString());
            return Stream.concat(Stream.of("java"), names.sorted()).toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listClients")
    void clientPassesEveryCase(String client) throws Exception {
        List<String> command = ConformanceSuite.findAdapterCommand(CHECKOUT, client);
        Process probe = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        probe.getOutputStream().close();
        int exitCode = probe.waitFor();
        assumeTrue(exitCode != EXIT_NOT_INSTALLED || "true".equals(System.getenv("CI")), "the tools are not installed");
        assertThat(exitCode)
                .as("the adapter's exit code at the end of its input")
                .isZero();

        try (ConformanceSuite suite = new ConformanceSuite(command, Path.of("target/conformance", client))) {
            List<CaseResult> results = suite.runCases(Cases.ALL, Defect.NONE, _ -> {});
            assertThat(results).hasSameSizeAs(Cases.ALL);
            assertThat(results)
                    .filteredOn(result -> !result.violations().isEmpty())
                    .isEmpty();
        }
    }
}
