package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.client.Entry;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Page;
import io.viewstamp.client.Transaction;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.GetLeaderRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.simulator.runtime.Randomness;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One client's recorded reads and writes in one namespace. No value is written twice. */
final class KeyActor {
    static final String KEY_PREFIX = "k/";
    static final List<String> KEYS = List.of("k/a", "k/b", "k/c", "k/d", "k/e");

    private final ClientProcess process;
    private final String clientName;
    private final Namespace namespace;
    private final Recorder recorder;
    private final Map<String, Long> modRevisionsByKey = new HashMap<>();
    private int valueCount;
    private long lastWrittenNanos = -1;

    KeyActor(ClientProcess process, String clientName, Namespace namespace, Recorder recorder) {
        this.process = process;
        this.clientName = clientName;
        this.namespace = namespace;
        this.recorder = recorder;
    }

    /** Returns true if a put that was sent at or after {@code startNanos} has been acknowledged. */
    boolean hasWrittenSince(long startNanos) {
        return lastWrittenNanos >= startNanos;
    }

    void sendRandomRequest() {
        String key = drawElement(process.random, KEYS);
        switch (process.random.nextInt(10)) {
            case 0, 1, 2 -> process.ignoreOutcome(readKey(key));
            case 3, 4 -> compareAndSet(key);
            case 5 -> deleteKey(key);
            case 6 -> commitTransaction();
            case 7 -> readLeader();
            default -> putKey();
        }
    }

    CompletableFuture<Page> readKey(String key) {
        CompletableFuture<Page> future = namespace.getRangeAsync(KeyRange.key(key), 1);
        recordCall(
                future,
                page -> {
                    if (page.entries().isEmpty()) {
                        modRevisionsByKey.remove(key);
                        return Result.atRevision(page.revision());
                    }
                    Entry entry = page.entries().getFirst();
                    modRevisionsByKey.put(key, entry.modRevision());
                    return Result.found(page.revision(), entry.valueString(), entry.modRevision());
                },
                Call.get(key));
        return future;
    }

    void putKey() {
        String key = drawElement(process.random, KEYS);
        String value = createValue();
        long sentNanos = process.scheduler.getNowNanos();
        recordCall(
                namespace.putAsync(key, value),
                revision -> {
                    lastWrittenNanos = Math.max(lastWrittenNanos, sentNanos);
                    modRevisionsByKey.put(key, revision);
                    return Result.written(revision);
                },
                Call.put(key, value));
    }

    /** Only a node may seal a namespace. The refusal is not logged, so it also leaves a gap in the request numbers. */
    void sendForbiddenCommand() {
        Command seal = Command.newBuilder().setSeal(Empty.getDefaultInstance()).build();
        process.onCompletion(
                namespace.getRaw().execute(seal),
                _ -> {
                    throw new AssertionError(clientName + " has sealed " + namespace.getName());
                },
                error -> process.scheduler.incrementCounter("client.SEAL." + error.getCode()));
    }

    void putFenced(FencingToken token) {
        String key = drawElement(process.random, KEYS);
        String value = createValue();
        recordCall(
                namespace.withFence(token).putAsync(key, value),
                Result::written,
                Call.put(key, value).withFence(token.election(), token.token()));
    }

    private void compareAndSet(String key) {
        String value = createValue();
        long expectedRevision = modRevisionsByKey.getOrDefault(key, 0L);
        recordCall(
                namespace.compareAndSetAsync(key, value, expectedRevision),
                result -> result.succeeded() ? Result.written(result.revision()) : Result.atRevision(result.revision()),
                Call.compareAndSet(key, value, expectedRevision));
    }

    private void deleteKey(String key) {
        recordCall(
                namespace.deleteAsync(key),
                result -> result.deletedCount() > 0
                        ? Result.written(result.revision())
                        : Result.atRevision(result.revision()),
                Call.delete(key));
    }

    private void commitTransaction() {
        List<String> keys = Randomness.drawElements(process.random, KEYS, 2);
        String value = createValue();
        recordCall(
                namespace.commitAsync(
                        Transaction.of(Operation.put(keys.get(0), value), Operation.put(keys.get(1), value))),
                result -> Result.written(result.revision()),
                Call.put(keys.get(0), value),
                Call.put(keys.get(1), value));
    }

    private void readLeader() {
        Request request = Request.newBuilder()
                .setGetLeader(GetLeaderRequest.newBuilder().setElection(SessionActor.ELECTION))
                .build();
        recordCall(
                namespace.getRaw().call(request),
                response -> Result.leader(
                        response.getLeader().getRevision(), response.getLeader().getToken()),
                Call.getLeader(SessionActor.ELECTION));
    }

    private <T> void recordCall(CompletableFuture<T> future, Function<T, Result> toResult, Call... calls) {
        Recorder.Invocation invocation = recorder.recordInvocation(clientName, namespace.getName(), calls);
        process.onCompletion(future, reply -> invocation.recordOk(toResult.apply(reply)), invocation::recordError);
    }

    private String createValue() {
        int paddingLength = drawPercent(process.random, 2) ? process.random.nextInt(5000) : 0;
        return clientName + "#" + ++valueCount + " ".repeat(paddingLength);
    }
}
