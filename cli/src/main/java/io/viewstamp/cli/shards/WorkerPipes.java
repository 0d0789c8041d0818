package io.viewstamp.cli.shards;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import org.slf4j.LoggerFactory;

/** The JSON Lines protocol on a worker's standard input and output. No call blocks on a worker that does not read. */
final class WorkerPipes {
    /** A longer line is no answer, and is copied without being buffered. */
    private static final int MAX_RESPONSE_BYTES = 4096;

    private static final Duration OUTPUT_TIMEOUT = Duration.ofSeconds(1);

    private final ObjectMapper mapper = new ObjectMapper();
    private final Executor writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("viewstamp-worker-input").daemon().factory());

    /** Ignores a closed pipe: such a worker has exited, or is ended at the release timeout. */
    private final PrintStream input;

    private final Thread reader;

    /** Passes the shard of each answer to {@code onReleased}, and copies all other output to {@code otherOutput}. */
    WorkerPipes(OutputStream workerInput, InputStream workerOutput, PrintStream otherOutput, IntConsumer onReleased) {
        input = new PrintStream(workerInput, true, StandardCharsets.UTF_8);
        reader = Thread.ofPlatform()
                .name("viewstamp-worker-output")
                .daemon()
                .start(() -> readOutput(workerOutput, otherOutput, onReleased));
    }

    void sendAcquired(int shard, long token) {
        sendLine("{\"event\": \"acquired\", \"shard\": " + shard + ", \"token\": " + token + "}");
    }

    void sendRelease(int shard, boolean isHandoff) {
        sendLine("{\"event\": \"release\", \"shard\": " + shard + ", \"reason\": \"" + (isHandoff ? "handoff" : "lost")
                + "\"}");
    }

    void closeInput() {
        writer.execute(input::close);
    }

    /** Waits for the last output of a worker that has exited. */
    void drainOutput() throws InterruptedException {
        reader.join(OUTPUT_TIMEOUT);
    }

    private void sendLine(String line) {
        writer.execute(() -> input.print(line + "\n"));
    }

    private void readOutput(InputStream workerOutput, PrintStream otherOutput, IntConsumer onReleased) {
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        boolean isLineStart = true;
        try (workerOutput) {
            int next;
            do {
                next = workerOutput.read();
                if (next >= 0) {
                    buffer.write(next);
                }
                boolean isLineEnd = next < 0 || next == '\n';
                if (isLineEnd || buffer.size() >= MAX_RESPONSE_BYTES) {
                    OptionalInt shard =
                            isLineStart && isLineEnd ? parseResponse(buffer.toByteArray()) : OptionalInt.empty();
                    if (shard.isPresent()) {
                        onReleased.accept(shard.getAsInt());
                    } else {
                        buffer.writeTo(otherOutput);
                        otherOutput.flush();
                    }
                    buffer.reset();
                    isLineStart = isLineEnd;
                }
            } while (next >= 0);
        } catch (IOException e) {
            LoggerFactory.getLogger(WorkerPipes.class).debug("cannot read the output of COMMAND", e);
        }
    }

    private OptionalInt parseResponse(byte[] line) {
        try {
            JsonNode response = mapper.readTree(line);
            return response.path("event").asText().equals("released")
                            && response.path("shard").isInt()
                    ? OptionalInt.of(response.path("shard").intValue())
                    : OptionalInt.empty();
        } catch (IOException e) {
            return OptionalInt.empty();
        }
    }
}
