package io.viewstamp.testkit.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.viewstamp.testkit.conformance.ConformanceSuite.CaseResult;
import io.viewstamp.testkit.conformance.cases.Case;
import io.viewstamp.testkit.conformance.cases.Cases;
import io.viewstamp.testkit.conformance.proxy.Defect;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the whole suite for Java and for each directory of clients/. */
class ConformanceTest {
    static Stream<String> listClients() throws IOException {
        return Stream.concat(Stream.of("java"), ClientDirectories.listLanguages().stream());
    }

    /** Reports a client that lacks a feature as a skipped test, with the names of its cases. */
    @ParameterizedTest
    @MethodSource("listClients")
    void clientSupportsEveryCase(String client) throws IOException {
        assumeThat(ConformanceSuite.listUnsupportedCases(ClientDirectories.CHECKOUT, client))
                .extracting(Case::name)
                .as("the unsupported cases of client=%s", client)
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listClients")
    void clientPassesEverySupportedCase(String client) throws Exception {
        List<String> command = ConformanceSuite.findAdapterCommand(ClientDirectories.CHECKOUT, client);
        Process probe = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        probe.getOutputStream().close();
        int exitCode = probe.waitFor();
        ClientDirectories.skipIfNotInstalled(exitCode);
        assertThat(exitCode)
                .as("the adapter's exit code at the end of its input")
                .isZero();

        try (ConformanceSuite suite = new ConformanceSuite(command, Path.of("target/conformance", client))) {
            List<Case> cases = new ArrayList<>(Cases.ALL);
            cases.removeAll(ConformanceSuite.listUnsupportedCases(ClientDirectories.CHECKOUT, client));
            List<CaseResult> results = suite.runCases(cases, Defect.NONE, _ -> {});
            assertThat(results).hasSameSizeAs(cases);
            assertThat(results)
                    .filteredOn(result -> !result.violations().isEmpty())
                    .isEmpty();
        }
    }
}
