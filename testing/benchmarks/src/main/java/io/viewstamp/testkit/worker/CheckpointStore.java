package io.viewstamp.testkit.worker;

import static io.viewstamp.testkit.worker.OwnershipWorkload.NAMESPACE;
import static io.viewstamp.testkit.worker.OwnershipWorkload.formatCheckpointKey;

import com.google.protobuf.ByteString;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.driver.DriverNamespace.Reply;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.CompactHistoryWriter;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.load.GrantRecorder;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the shards' checkpoints for one process, and records each call and each grant in its history.
 * Thread-safe. The future of a read or a fenced write has the value true if the call succeeded.
 */
public final class CheckpointStore {
    private final String clientName;
    private final DriverClient client;
    private final DriverNamespace namespace;
    private final CompactHistoryWriter history;
    private long writeCount;

    public CheckpointStore(String clientName, DriverClient client, Path historyDirectory) {
        this.clientName = clientName;
        this.client = client;
        namespace = client.openNamespace(NAMESPACE);
        try {
            history = new CompactHistoryWriter(historyDirectory, clientName);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public DriverNamespace getNamespace() {
        return namespace;
    }

    /** Writes the first checkpoints of the shards from {@code firstShard} to before {@code endShard}, atomically. */
    public void createCheckpoints(int firstShard, int endShard) {
        Map<String, ByteString> values = new LinkedHashMap<>();
        for (int shard = firstShard; shard < endShard; shard++) {
            values.put(formatCheckpointKey(shard), ByteString.copyFromUtf8("initial"));
        }
        long invokeNanos = System.nanoTime();
        Reply reply = namespace.putAll(values).join();
        values.forEach((key, value) -> append(complete(
                Operation.invoke(
                        clientName, NAMESPACE, firstShard + 1L, Call.put(key, value.toStringUtf8()), 0, invokeNanos),
                reply,
                null)));
    }

    public CompletableFuture<Boolean> readCheckpoint(int shard) {
        Operation invocation = createInvocation(Call.get(formatCheckpointKey(shard)));
        return namespace.get(invocation.call().key()).handle((reply, error) -> {
            append(complete(invocation, reply, error));
            return error == null;
        });
    }

    CompletableFuture<Boolean> writeCheckpoint(int shard, long token) {
        Call call = Call.put(formatCheckpointKey(shard), allocateValue())
                .withFence(NamespacePlan.formatShardElection(shard), token);
        Operation invocation = createInvocation(call);
        long recordOffset = append(invocation);
        return namespace
                .putFenced(call.key(), ByteString.copyFromUtf8(call.value()), call.election(), token)
                .handle((reply, error) -> {
                    replace(recordOffset, complete(invocation, reply, error));
                    return error == null;
                });
    }

    GrantRecorder createGrantRecorder(int shard, long token) {
        return new GrantRecorder(history, clientName, NAMESPACE, NamespacePlan.formatShardElection(shard), token);
    }

    /**
     * The interval ends now or at {@code deadlineNanos}, whichever is earlier. So the last record of a killed worker
     * ends before its exit, after which a successor may start at once. Its scheduled time is that of this call.
     */
    synchronized void recordGrant(GrantRecorder recorder, long deadlineNanos, String reason) {
        long nowNanos = System.nanoTime();
        recorder.recordInterval(Math.min(nowNanos, deadlineNanos), reason, nowNanos);
    }

    private synchronized String allocateValue() {
        return clientName + ":" + ++writeCount;
    }

    private synchronized long append(Operation operation) {
        return history.append(operation);
    }

    private synchronized void replace(long recordOffset, Operation operation) {
        history.replace(recordOffset, operation);
    }

    private Operation createInvocation(Call call) {
        long nowNanos = System.nanoTime();
        return Operation.invoke(clientName, NAMESPACE, 0, call, nowNanos, nowNanos);
    }

    private Operation complete(Operation invocation, Reply reply, @Nullable Throwable error) {
        long nowNanos = System.nanoTime();
        if (error != null) {
            DriverClient.Failure failure = client.classifyError(error);
            return invocation.complete(failure.outcome(), Result.failure(failure.error()), nowNanos);
        }
        return invocation.complete(Outcome.OK, reply.toResult(ByteString::toStringUtf8), nowNanos);
    }
}
