package io.viewstamp.testkit.scenario.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.testkit.scenario.ScenarioCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class RandomFaultsTest {
    @Test
    void shortRunHasNoViolation(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path logDirectory) throws IOException {
        StringWriter output = new StringWriter();

        int exitCode = new CommandLine(new ScenarioCommand())
                .setOut(new PrintWriter(output))
                .execute("random-faults", "--small", "--json", "--output-directory", logDirectory.toString());

        assertThat(exitCode).as("%s; the logs are in %s", output, logDirectory).isZero();
        JsonNode result = new ObjectMapper().readTree(output.toString());
        assertThat(List.of("fault_count", "assigned_load_count", "checked_operation_count"))
                .allMatch(field -> result.required(field).asLong() > 0);
    }

    @Test
    void planDependsOnlyOnTheSeedAndContainsEveryKind() {
        List<Fault> first = new FaultPlanner(1, true).planRound(Duration.ofMinutes(2));

        assertThat(first).extracting(Fault::kind).contains(FaultKind.values());
        assertThat(new FaultPlanner(1, true).planRound(Duration.ofMinutes(2)))
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("random")
                .isEqualTo(first);
    }

    @Test
    void planForTwoLossesResizesNoGroup() {
        assertThat(new FaultPlanner(1, false).planRound(Duration.ofMinutes(2)))
                .extracting(Fault::kind)
                .contains(FaultKind.WIPED_DISK)
                .doesNotContain(FaultKind.RESIZE);
    }
}
