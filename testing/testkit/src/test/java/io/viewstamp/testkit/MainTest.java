package io.viewstamp.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.JsonHistory;
import io.viewstamp.testkit.history.MemoryHistory;
import io.viewstamp.testkit.history.Result;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void checkHistoryExitsWithTheVerdict() throws IOException {
        Path file = directory.resolve("history.jsonl");
        MemoryHistory history = new MemoryHistory();
        history.invoke("c", "ns", Call.put("a", "1"), 1).recordOk(Result.written(2), 2);
        JsonHistory.writeFile(history, file);
        assertThat(execute("check-history", file.toString())).isZero();

        history.invoke("c", "ns", Call.get("a"), 3).recordOk(Result.atRevision(2), 4);
        JsonHistory.writeFile(history, file);
        assertThat(execute("check-history", file.toString(), "--json")).isEqualTo(1);
        assertThat(new ObjectMapper()
                        .readTree(output.toString())
                        .get("violation_count")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void checkHistoryRefusesAMalformedFile() throws IOException {
        Path file = Files.writeString(directory.resolve("history.jsonl"), "{\n");
        assertThat(execute("check-history", file.toString())).isEqualTo(2);
        assertThat(errors.toString()).contains("history.jsonl:1:");
    }

    @Test
    void benchRefusesInvalidInputBeforeItStartsACluster() {
        assertThat(execute("bench", "absent")).isEqualTo(2);
        assertThat(execute("bench", "forlane", "--rate", "0")).isEqualTo(2);
        assertThat(execute("bench", "forlane", "--part", "4/4")).isEqualTo(2);
        assertThat(execute("bench", "forlane", "--rate-factors", "1,0")).isEqualTo(2);
        assertThat(errors.toString())
                .contains("workload=absent", "ops_per_second=0", "part_index=4", "--rate-factors=[1.0, 0.0]");
    }

    @Test
    void benchCallsChecksEverySuiteAtASmallScale() {
        assertThat(execute("bench", "calls", "--scales", "0.01", "--no-warm-up"))
                .as("%s", errors)
                .isZero();
        assertThat(output.toString()).contains("pages of 500", "election handoff", "rolling deploy", " cli ");
    }

    private int execute(String... arguments) {
        output.getBuffer().setLength(0);
        return Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
    }
}
