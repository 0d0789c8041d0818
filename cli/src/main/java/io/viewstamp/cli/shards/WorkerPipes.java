package io.viewstamp.cli.shards;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** The JSON Lines protocol on a worker's standard input and output. No call blocks on a worker that does not read. */
final class WorkerPipes {
    /** A longer line is no answer, and is copied without being buffered. */
    private static final int MAX_RESPONSE_BYTES = 4096;

    /** The worker blocks once this much of its output waits for a slow reader. Until then, its answers are read. */
    private static final int MAX_QUEUED_OUTPUT_BYTES = 16 << 20;

    private static final int QUEUE_ENTRY_BYTES = 64;

    /** Python writes NaN and Infinity, and such a load must get an error instead of passing as ordinary output. */
    private final ObjectMapper mapper = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final Executor writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("viewstamp-worker-input").daemon().factory());

    /** Ignores a closed pipe: such a worker has exited, or is ended at the release timeout. */
    private final PrintStream input;

    private final AtomicLong sentBytes = new AtomicLong();
    private final AtomicLong writtenBytes = new AtomicLong();

    private final Executor copier = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("viewstamp-output-copier").daemon().factory());
    private final Semaphore freeQueueBytes = new Semaphore(MAX_QUEUED_OUTPUT_BYTES);
    private final CompletableFuture<Boolean> outputCopied = new CompletableFuture<>();

    /** Offers each line with a JSON object to {@code eventHandler}, and copies all that it does not accept to {@code otherOutput}. */
    WorkerPipes(
            OutputStream workerInput,
            InputStream workerOutput,
            PrintStream otherOutput,
            Predicate<JsonNode> eventHandler) {
        input = new PrintStream(workerInput, true, StandardCharsets.UTF_8);
        Thread.ofPlatform()
                .name("viewstamp-worker-output")
                .daemon()
                .start(() -> readOutput(workerOutput, otherOutput, eventHandler));
    }

    void sendAcquired(int shard, long token) {
        sendLine("{\"event\": \"acquired\", \"shard\": " + shard + ", \"token\": " + token + "}");
    }

    void sendRelease(int shard, boolean isHandoff) {
        sendLine("{\"event\": \"release\", \"shard\": " + shard + ", \"reason\": \"" + (isHandoff ? "handoff" : "lost")
                + "\"}");
    }

    void sendPrepare(int shard, long id) {
        sendLine("{\"event\": \"prepare\", \"shard\": " + shard + ", \"preparation\": " + id + "}");
    }

    void sendDiscard(int shard) {
        sendLine("{\"event\": \"discard\", \"shard\": " + shard + "}");
    }

    /** Returns the length of all events so far, including those that wait for room in the pipe. */
    long getSentBytes() {
        return sentBytes.get();
    }

    /** Returns the length of the events that the pipe has accepted. */
    long getWrittenBytes() {
        return writtenBytes.get();
    }

    void sendHeartbeat() {
        sendLine("{\"event\": \"heartbeat\"}");
    }

    void closeInput() {
        writer.execute(input::close);
    }

    /** Completes once the worker's output has ended, and all of it was copied. */
    CompletableFuture<?> whenOutputCopied() {
        return outputCopied;
    }

    private void copyOutput(byte[] bytes, PrintStream otherOutput) {
        int queuedBytes = bytes.length + QUEUE_ENTRY_BYTES;
        freeQueueBytes.acquireUninterruptibly(queuedBytes);
        copier.execute(() -> {
            otherOutput.writeBytes(bytes);
            otherOutput.flush();
            freeQueueBytes.release(queuedBytes);
        });
    }

    private void sendLine(String line) {
        byte[] bytes = (line + "\n").getBytes(StandardCharsets.UTF_8);
        sentBytes.addAndGet(bytes.length);
        writer.execute(() -> {
            input.writeBytes(bytes);
            writtenBytes.addAndGet(bytes.length);
        });
    }

    private void readOutput(InputStream workerOutput, PrintStream otherOutput, Predicate<JsonNode> eventHandler) {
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
                    if (!(isLineStart && isLineEnd && tryHandleEvent(buffer.toByteArray(), eventHandler))) {
                        copyOutput(buffer.toByteArray(), otherOutput);
                    }
                    buffer.reset();
                    isLineStart = isLineEnd;
                }
            } while (next >= 0);
        } catch (IOException e) {
            LoggerFactory.getLogger(WorkerPipes.class).debug("cannot read the output of COMMAND", e);
        } finally {
            copier.execute(() -> outputCopied.complete(true));
        }
    }

    private boolean tryHandleEvent(byte[] line, Predicate<JsonNode> eventHandler) {
        try {
            JsonNode event = mapper.readTree(line);
            return event.isObject() && eventHandler.test(event);
        } catch (IOException e) {
            return false;
        }
    }
}
