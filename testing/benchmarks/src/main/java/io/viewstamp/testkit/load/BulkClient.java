package io.viewstamp.testkit.load;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Limits;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.driver.DriverNamespace.Reply;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.workload.NamespacePlan;
import io.viewstamp.testkit.workload.ValueCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Writes every key before a run or reads every key after it, and records both. Serves one such step. */
final class BulkClient {
    private static final int CONCURRENT_NAMESPACES = 4;
    private static final int CONCURRENT_REQUESTS = 4;
    private static final int MAX_BATCH_BYTES = 512 * 1024;

    private final LoopContext context;
    private final DriverClient client;
    private final String clientName;
    private long batchCount;

    BulkClient(LoopContext context) {
        this.context = context;
        client = context.openClient(context.workload.timeoutMillis());
        clientName = "bulk" + context.loopIndex;
    }

    CompletableFuture<Void> preloadNamespaces(List<NamespacePlan> namespaces) {
        return forEachNamespace(namespaces, this::preloadNamespace);
    }

    CompletableFuture<Void> readBackNamespaces(List<NamespacePlan> namespaces) {
        return forEachNamespace(namespaces, this::readBackNamespace);
    }

    private CompletableFuture<Void> forEachNamespace(
            List<NamespacePlan> namespaces, Function<NamespacePlan, CompletableFuture<?>> action) {
        return Futures.forEachInWindow(context.loop, namespaces.iterator(), CONCURRENT_NAMESPACES, action)
                .thenCompose(_ -> client.closeAsync());
    }

    private CompletableFuture<Void> preloadNamespace(NamespacePlan namespace) {
        DriverNamespace target = client.openNamespace(namespace.name());
        int valueBytes = context.workload.valueBytes();
        int batchKeys = Math.min(Limits.MAX_TXN_OPERATIONS, MAX_BATCH_BYTES / Math.max(1, valueBytes));
        return Futures.forEachInWindow(
                context.loop,
                IntStream.iterate(0, first -> first < namespace.keyCount(), first -> first + batchKeys)
                        .iterator(),
                CONCURRENT_REQUESTS,
                first -> context.retry(
                        () -> writeBatch(namespace, target, first, Math.min(namespace.keyCount(), first + batchKeys))));
    }

    /** Each attempt has new values and its own client name, so it is one transaction that is ordered with no other. */
    private CompletableFuture<Reply> writeBatch(
            NamespacePlan namespace, DriverNamespace target, int firstKey, int endKey) {
        String batchName = clientName + "." + ++batchCount;
        Map<String, ByteString> values = new LinkedHashMap<>();
        List<Operation> invocations = new ArrayList<>();
        long nowNanos = System.nanoTime();
        for (int i = firstKey; i < endKey; i++) {
            long id = context.allocateValueId();
            Call call = Call.put(namespace.formatKey(i), ValueCodec.formatId(id));
            values.put(call.key(), context.plan.getValues().createValue(id));
            invocations.add(Operation.invoke(batchName, namespace.name(), 1, call, LoopContext.UNSCHEDULED, nowNanos));
        }
        return target.putAll(values).whenComplete((response, error) -> {
            long completeNanos = System.nanoTime();
            DriverClient.Failure failure = error == null ? null : client.classifyError(error);
            Outcome outcome = failure == null ? Outcome.OK : failure.outcome();
            Result result = failure == null ? context.toResult(response) : Result.failure(failure.error());
            invocations.forEach(put -> context.history.append(put.complete(outcome, result, completeNanos)));
        });
    }

    /** Scans the namespace, then reads each key that the scan did not return, which records its absence. */
    private CompletableFuture<Void> readBackNamespace(NamespacePlan namespace) {
        DriverNamespace target = client.openNamespace(namespace.name());
        Set<String> missingKeys = new HashSet<>();
        IntStream.range(0, namespace.keyCount()).forEach(i -> missingKeys.add(namespace.formatKey(i)));
        return scanPages(namespace, target, "", missingKeys)
                .thenCompose(_ ->
                        Futures.forEachInWindow(context.loop, missingKeys.iterator(), CONCURRENT_REQUESTS, key -> {
                            long invokeNanos = System.nanoTime();
                            return context.retry(() -> target.get(key))
                                    .thenAccept(response -> recordRead(namespace, key, response, invokeNanos));
                        }));
    }

    private CompletableFuture<Void> scanPages(
            NamespacePlan namespace, DriverNamespace target, String afterKey, Set<String> missingKeys) {
        long invokeNanos = System.nanoTime();
        return context.retry(() -> target.scanAfter(afterKey)).thenCompose(items -> {
            for (DriverNamespace.Item item : items) {
                missingKeys.remove(item.key());
                recordRead(namespace, item.key(), item.response(), invokeNanos);
            }
            return items.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : scanPages(namespace, target, items.getLast().key(), missingKeys);
        });
    }

    private void recordRead(NamespacePlan namespace, String key, Reply response, long invokeNanos) {
        context.history.append(
                Operation.invoke(clientName, namespace.name(), 0, Call.get(key), LoopContext.UNSCHEDULED, invokeNanos)
                        .complete(Outcome.OK, context.toResult(response), System.nanoTime()));
    }
}
