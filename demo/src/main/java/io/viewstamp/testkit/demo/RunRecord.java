package io.viewstamp.testkit.demo;

import io.viewstamp.client.FencingToken;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.MemoryHistory;
import io.viewstamp.testkit.history.Result;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What the workers have reported: the history for the checker, and the latest grant of each shard. Thread-safe. */
final class RunRecord {
    record Grant(String worker, long token) {}

    private final MemoryHistory history = new MemoryHistory();
    private final Consumer<String> handoffPrinter;
    private final Map<Integer, Grant> latestGrants = new TreeMap<>();
    private final Map<Grant, Map<Integer, Long>> firstWriteNanos = new HashMap<>();
    private final Map<String, MemoryHistory.Invocation> pendingWrites = new HashMap<>();
    private final Map<String, Long> writeStartNanos = new HashMap<>();
    private final Map<Integer, Long> confirmedWriteStartNanos = new HashMap<>();
    private long confirmedWriteCount;
    private long longestWriteNanos;
    private long handoffCount;

    RunRecord(Consumer<String> handoffPrinter) {
        this.handoffPrinter = handoffPrinter;
    }

    static void recordFailure(MemoryHistory.Invocation invocation, FailureCode code, long nowNanos) {
        if (code == FailureCode.OUTCOME_UNKNOWN) {
            invocation.recordUnknown(code.name(), nowNanos);
        } else {
            invocation.recordFailure(code == FailureCode.FENCED ? Result.FENCED : code.name(), nowNanos);
        }
    }

    /** A worker has one write in flight at a time. */
    synchronized void addEvent(String worker, WorkerEvent event) {
        switch (event.type()) {
            case ACQUIRED -> addGrant(event.shard(), new Grant(worker, event.token()));
            case WRITE_STARTED -> startWrite(worker, event);
            case WRITE_SUCCEEDED -> {
                long startNanos = Objects.requireNonNull(writeStartNanos.get(worker));
                Objects.requireNonNull(pendingWrites.remove(worker))
                        .recordOk(Result.written(Long.parseLong(event.detail())), event.timeNanos());
                confirmedWriteStartNanos.put(event.shard(), startNanos);
                confirmedWriteCount++;
                longestWriteNanos = Math.max(longestWriteNanos, event.timeNanos() - startNanos);
            }
            case WRITE_FAILED ->
                recordFailure(
                        Objects.requireNonNull(pendingWrites.remove(worker)),
                        FailureCode.valueOf(event.detail()),
                        event.timeNanos());
        }
    }

    private void addGrant(int shard, Grant grant) {
        Grant previous = latestGrants.put(shard, grant);
        if (previous != null) {
            handoffCount++;
            handoffPrinter.accept("  shard %d: %s -> %s, token %d -> %d"
                    .formatted(shard, previous.worker(), grant.worker(), previous.token(), grant.token()));
        }
    }

    private void startWrite(String worker, WorkerEvent event) {
        String election = FencingToken.forShard(Worker.SHARD_SET, event.shard(), event.token())
                .election();
        // The loss of a grant is final, so the worker has been the owner ever since its first write.
        long ownerSinceNanos = firstWriteNanos
                .computeIfAbsent(new Grant(worker, event.token()), _ -> new HashMap<>())
                .computeIfAbsent(event.shard(), _ -> event.timeNanos());
        history.recordLeadership(worker, Worker.NAMESPACE, election, event.token(), ownerSinceNanos, event.timeNanos());
        Call call = Call.put(Worker.getKey(event.shard()), Worker.getValue(worker, event.writeNumber()))
                .withFence(election, event.token());
        pendingWrites.put(worker, history.invoke(worker, Worker.NAMESPACE, call, event.timeNanos()));
        writeStartNanos.put(worker, event.timeNanos());
    }

    MemoryHistory getHistory() {
        return history;
    }

    synchronized List<Integer> listShards(String worker) {
        return latestGrants.keySet().stream()
                .filter(shard -> getGrant(shard).worker().equals(worker))
                .toList();
    }

    synchronized Grant getGrant(int shard) {
        return Objects.requireNonNull(latestGrants.get(shard));
    }

    /** Returns true if every shard has a confirmed write that began after sinceNanos. */
    synchronized boolean isEveryShardWritten(long sinceNanos) {
        return confirmedWriteStartNanos.values().stream()
                        .filter(startNanos -> startNanos - sinceNanos > 0)
                        .count()
                == Worker.SHARD_COUNT;
    }

    synchronized long getConfirmedWriteCount() {
        return confirmedWriteCount;
    }

    synchronized long getHandoffCount() {
        return handoffCount;
    }

    /** Returns the latency of the slowest confirmed write since the previous call. */
    synchronized Duration takeLongestWrite() {
        Duration longest = Duration.ofNanos(longestWriteNanos);
        longestWriteNanos = 0;
        return longest;
    }
}
