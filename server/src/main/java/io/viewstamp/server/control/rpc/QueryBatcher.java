package io.viewstamp.server.control.rpc;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.FailureCode;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits the load from queries that any client may send and whose cost grows with the cluster. Queries with equal keys run
 * in turn, and those that have waited share one run. A run starts after all its queries have arrived, so no result is stale.
 */
public final class QueryBatcher<K, V extends MessageLite> {
    static final int MAX_BATCH_SIZE = 1024;

    /** A run that takes longer waits for an unresponsive node, and must not use up the timeouts of later queries. */
    static final long MAX_TURN_MILLIS = 500;

    /** The loop of each client's connection filters and encodes its own copy of a result. */
    static final int MAX_RESULT_BYTES_PER_MILLISECOND = 64 * 1024;

    private record Query<V>(Supplier<CompletableFuture<V>> operation, CompletableFuture<V> result) {}

    private final Scheduler scheduler;

    /** The next batch of each key whose turn is taken. */
    private final Map<K, ArrayDeque<Query<V>>> batchesByKey = new HashMap<>();

    public QueryBatcher(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public CompletableFuture<V> submitQuery(K key, Supplier<CompletableFuture<V>> operation) {
        boolean isIdle = !batchesByKey.containsKey(key);
        ArrayDeque<Query<V>> batch = batchesByKey.computeIfAbsent(key, _ -> new ArrayDeque<>());
        if (batch.size() >= MAX_BATCH_SIZE) {
            return CompletableFuture.failedFuture(new ControlException(
                    FailureCode.OVERLOADED, MAX_BATCH_SIZE + " requests of this kind are already waiting"));
        }
        Query<V> query = new Query<>(operation, new CompletableFuture<>());
        batch.add(query);
        if (isIdle) {
            runNextBatch(key);
        }
        return query.result();
    }

    private void runNextBatch(K key) {
        ArrayDeque<Query<V>> batch = batchesByKey.remove(key);
        if (batch == null || batch.isEmpty()) {
            return;
        }
        batchesByKey.put(key, new ArrayDeque<>(0));
        CompletableFuture<V> run = Futures.invoke(batch.getLast().operation());
        CompletableFuture<Long> deliveryMillis = new CompletableFuture<>();
        scheduler.consume(run, result -> deliveryMillis.complete(deliverResult(batch, result)), failure -> {
            batch.forEach(query -> query.result().completeExceptionally(failure));
            deliveryMillis.complete(0L);
        });
        scheduler.schedule(MAX_TURN_MILLIS, () -> deliveryMillis.complete(0L));
        var _ = deliveryMillis.thenAccept(millis -> scheduler.schedule(millis + 1, () -> runNextBatch(key)));
    }

    /** Returns the milliseconds for which the deliveries last. */
    private long deliverResult(ArrayDeque<Query<V>> batch, V result) {
        long deliveredBytes = 0;
        for (Query<V> query : batch) {
            long delayMillis = deliveredBytes / MAX_RESULT_BYTES_PER_MILLISECOND;
            if (delayMillis == 0) {
                query.result().complete(result);
            } else {
                scheduler.schedule(delayMillis, () -> query.result().complete(result));
            }
            deliveredBytes += result.getSerializedSize();
        }
        return deliveredBytes / MAX_RESULT_BYTES_PER_MILLISECOND;
    }
}
