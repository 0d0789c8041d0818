package io.viewstamp.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.testkit.checker.RandomHistories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFormatTest {
    private static final String INVOCATION =
            "{\"client\":1,\"type\":\"invoke\",\"time_ns\":5,\"namespace\":\"ns\",\"operation\":\"put\",\"key\":\"a\",\"value\":\"1\"}";

    @TempDir
    Path directory;

    @Test
    void jsonPreservesArgumentsAndResults() throws IOException {
        MemoryHistory original = RandomHistories.generateHistory(1, 3000);
        Path file = directory.resolve("history.jsonl");
        JsonHistory.writeFile(original, file);
        assertThat(listOperations(JsonHistory.readFile(file)).toString())
                .isEqualTo(listOperations(original).toString());
    }

    @Test
    void jsonInvocationWithoutCompletionIsUnknown() throws IOException {
        Path file = Files.writeString(directory.resolve("history.jsonl"), INVOCATION);
        assertThat(listOperations(JsonHistory.readFile(file)))
                .extracting(Operation::outcome)
                .containsExactly(Outcome.UNKNOWN);
    }

    @Test
    void jsonErrorNamesTheLineAndTheField() throws IOException {
        Path file = Files.write(directory.resolve("h"), List.of(INVOCATION, INVOCATION.replace("invoke", "ok")));
        assertThatThrownBy(() -> JsonHistory.readFile(file))
                .isInstanceOf(HistoryFormatException.class)
                .hasMessageContaining("h:2: field revision");
    }

    @Test
    void compactFormPreservesOperationsAndHidesReplacedOnes() throws IOException {
        List<Operation> expected = listOperations(RandomHistories.generateHistory(2, 20_000));
        try (CompactHistoryWriter writer = new CompactHistoryWriter(directory, "w")) {
            for (Operation operation : expected) {
                writer.replace(writer.append(operation.complete(Outcome.UNKNOWN, Result.NONE, 0)), operation);
            }
            // Read before the writer closes, as after a kill.
            CompactHistory history = CompactHistory.openDirectory(directory);
            assertThat(listOperations(history)).isEqualTo(expected);
            List<Operation> window = new ArrayList<>();
            history.forEachScheduledBetween("ns", 9000, 9500, window::add);
            assertThat(window)
                    .isNotEmpty()
                    .isEqualTo(expected.stream()
                            .filter(operation ->
                                    operation.scheduledNanos() >= 9000 && operation.scheduledNanos() < 9500)
                            .toList());
        }
    }

    @Test
    void compactFormRefusesAnUnknownVersion() throws IOException {
        try (CompactHistoryWriter writer = new CompactHistoryWriter(directory, "w")) {
            writer.append(Operation.invoke("c", "ns", 0, Call.get("a"), 0, 0));
        }
        try (FileChannel file = FileChannel.open(directory.resolve("w.history"), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(4).putInt(0, 9), CompactFormat.VERSION_OFFSET);
        }
        assertThatThrownBy(() -> CompactHistory.openDirectory(directory)).hasMessageContaining("version=9");
    }

    private static List<Operation> listOperations(History history) {
        List<Operation> operations = new ArrayList<>();
        history.forEachOperation("ns", operations::add);
        return operations;
    }
}
