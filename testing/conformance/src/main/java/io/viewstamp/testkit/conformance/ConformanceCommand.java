package io.viewstamp.testkit.conformance;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.viewstamp.testkit.conformance.ConformanceSuite.CaseResult;
import io.viewstamp.testkit.conformance.cases.Case;
import io.viewstamp.testkit.conformance.cases.Cases;
import io.viewstamp.testkit.conformance.proxy.Defect;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code viewstamp-test conformance}. */
@Command(
        name = "conformance",
        description = "Checks a client against its obligations, on nodes with TLS and under faults.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ConformanceCommand implements Callable<Integer> {
    @Spec
    CommandLine.Model.CommandSpec spec;

    @Option(
            names = "--client",
            required = true,
            paramLabel = "LANGUAGE",
            description = "java, or a directory of clients/.")
    String client;

    @Option(names = "--case", split = ",", paramLabel = "NAME", description = "Runs only these cases.")
    @Nullable
    List<String> caseNames;

    @Option(
            names = "--defect",
            paramLabel = "DEFECT",
            description = "Plants a defect, so the run should fail: ${COMPLETION-CANDIDATES}.")
    Defect defect = Defect.NONE;

    @Option(
            names = "--output",
            paramLabel = "DIRECTORY",
            description = "Keeps the nodes' logs and each case's history.")
    @Nullable
    Path outputDirectory;

    @Option(names = "--json", description = "Prints the results as JSON.")
    boolean printsJson;

    @Override
    public Integer call() throws IOException {
        List<String> adapterCommand;
        List<Case> cases;
        List<String> unsupportedNames;
        try {
            Path checkout = Path.of(System.getProperty("viewstamp.checkout", "."));
            adapterCommand = ConformanceSuite.findAdapterCommand(checkout, client);
            List<Case> unsupported =
                    caseNames == null ? ConformanceSuite.listUnsupportedCases(checkout, client) : List.of();
            unsupportedNames = unsupported.stream().map(Case::name).toList();
            cases = caseNames == null
                    ? Cases.ALL.stream()
                            .filter(testCase -> !unsupported.contains(testCase))
                            .toList()
                    : caseNames.stream().map(Cases::findCase).toList();
        } catch (IllegalArgumentException e) {
            throw new CommandLine.ParameterException(spec.commandLine(), e.getMessage(), e);
        }
        List<CaseResult> results;
        try (ConformanceSuite suite = new ConformanceSuite(adapterCommand, outputDirectory)) {
            results = suite.runCases(cases, defect, printsJson ? _ -> {} : this::printResult);
        }
        long failedCount = results.stream()
                .filter(result -> !result.violations().isEmpty())
                .count();
        ObjectMapper mapper = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
        spec.commandLine()
                .getOut()
                .println(
                        printsJson
                                ? mapper.writeValueAsString(Map.of(
                                        "client", client, "cases", results, "unsupported_cases", unsupportedNames))
                                : (results.size() - failedCount) + " cases passed, " + failedCount + " failed"
                                        + (unsupportedNames.isEmpty()
                                                ? ""
                                                : "; UNSUPPORTED: " + String.join(", ", unsupportedNames)));
        return failedCount == 0 ? 0 : 1;
    }

    private void printResult(CaseResult result) {
        PrintWriter output = spec.commandLine().getOut();
        output.printf(
                "%s  %-26s %5.1f s  %6d recorded operations%n",
                result.violations().isEmpty() ? "pass" : "FAIL",
                result.name(),
                result.durationMillis() / 1000.0,
                result.checkedOperationCount());
        result.violations().forEach(violation -> output.print(violation.indent(6)));
        output.flush();
    }
}
