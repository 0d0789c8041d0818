package io.viewstamp.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.testkit.bench.Report;
import io.viewstamp.testkit.scenario.run.Scenario;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.scenario.run.ScenarioRunner;
import io.viewstamp.testkit.scenario.run.ScenarioSize;
import io.viewstamp.testkit.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs the small form of each scenario on real processes. A failure leaves the node logs behind. */
class ScenarioTest {
    private final StringWriter output = new StringWriter();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path logDirectory;

    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest
    @CsvSource({
        "mass-view-change, pause_failover_p99_ms",
        "recovery-under-load, dead_source_recovery_ms",
        "split-heal, agreement_ms",
        "rebalance, restart_time_to_balance_ms",
        "overload, overload_goodput_fraction",
        "full-nodes, refilled_bytes",
        "catalog-down, wipe_recovery_ms",
        "node-faults, reboot_all_time_to_healthy_ms"
    })
    void completesWithoutViolation(String name, String lastFigure) throws IOException {
        int exitCode = execute(name, "--small", "--json", "--output-directory", logDirectory.toString());

        assertThat(exitCode).as("%s; the logs are in %s", output, logDirectory).isZero();
        JsonNode result = new ObjectMapper().readTree(output.toString());
        assertThat(result.required("violation_count").asLong()).isZero();
        assertThat(result.required("checked_operation_count").asLong()).isPositive();
        assertThat(result.required(lastFigure).isNumber()).isTrue();
    }

    @Test
    void refusesAnUnknownName() {
        assertThat(execute("absent")).isEqualTo(2);
        assertThat(output.toString()).contains("scenario=absent", "split-heal");
    }

    @Test
    void reportsFailedChecksAndStillChecksTheHistory() throws IOException, InterruptedException {
        Scenario failing = new Scenario() {
            @Override
            public void injectFaults(ScenarioRun run) throws InterruptedException {
                run.expectRefusal("while healthy", run.listNamespaces().getFirst(), Duration.ofSeconds(3));
                run.cluster.getNode("n1").pause();
                throw new IllegalStateException("a wait timed out");
            }
        };
        Workload workload = ScenarioSize.SMALL
                .createWorkload()
                .withField("five_member_namespace_count", 0)
                .withField("node_count", 3);
        Report report = new Report();

        assertThat(new ScenarioRunner(failing, ScenarioSize.SMALL, 1, false, logDirectory, report)
                        .runScenario(workload))
                .isEqualTo(2);
        report.print(new PrintWriter(output), true);
        assertThat(output.toString())
                .contains("operations while healthy", "a wait timed out", "\"history_violation_count\":0");
    }

    private int execute(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return new CommandLine(new ScenarioCommand())
                .setOut(writer)
                .setErr(writer)
                .execute(arguments);
    }
}
