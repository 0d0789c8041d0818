package io.viewstamp.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;

/** Runs {@code viewstamp-test bench} in this JVM. */
final class BenchRunner {
    private final StringWriter errors = new StringWriter();

    JsonNode runBench(int expectedExitCode, String arguments) throws IOException {
        StringWriter output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(("bench " + arguments + " --json").split(" ", -1));
        assertThat(exitCode).as("%s%s", errors, output).isEqualTo(expectedExitCode);
        return new ObjectMapper().readTree(output.toString());
    }

    /** Returns the standard error of all runs. */
    String getErrors() {
        return errors.toString();
    }
}
