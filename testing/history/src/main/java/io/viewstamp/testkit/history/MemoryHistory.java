package io.viewstamp.testkit.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A thread-safe history in memory. It reads no clock, so a simulation can use it. */
public final class MemoryHistory implements History {
    private final Map<String, List<Operation>> operationsByNamespace = new TreeMap<>();
    private long lastSequence;

    /**
     * Records a call just before it is sent. Its outcome is unknown until it is completed. Writes of one {@code client}
     * must take effect in the order of these calls, so concurrent threads need different client names.
     */
    public synchronized Invocation invoke(String client, String namespace, Call call, long nowNanos) {
        add(Operation.invoke(client, namespace, ++lastSequence, call, nowNanos, nowNanos));
        List<Operation> operations = getOperations(namespace);
        return new Invocation(operations, operations.size() - 1);
    }

    /** Records the start, an event or the progress of a watch, or the re-creation of a namespace. */
    public void observe(String client, String namespace, Call call, Result result, long nowNanos) {
        add(Operation.observe(client, namespace, call, result, nowNanos));
    }

    /** Records an interval in which {@code client} considered itself the leader. A grant may have many intervals. */
    public void recordLeadership(
            String client, String namespace, String election, long token, long startNanos, long endNanos) {
        add(Operation.invoke(client, namespace, 0, Call.lead(election, token), startNanos, startNanos)
                .complete(Outcome.OK, Result.NONE, endNanos));
    }

    public synchronized void add(Operation operation) {
        getOperations(operation.namespace()).add(operation);
    }

    @Override
    public synchronized List<String> listNamespaces() {
        return List.copyOf(operationsByNamespace.keySet());
    }

    @Override
    public void forEachOperation(String namespace, Consumer<Operation> consumer) {
        List<Operation> snapshot;
        synchronized (this) {
            snapshot = List.copyOf(operationsByNamespace.getOrDefault(namespace, List.of()));
        }
        snapshot.forEach(consumer);
    }

    private List<Operation> getOperations(String namespace) {
        return operationsByNamespace.computeIfAbsent(namespace, _ -> new ArrayList<>());
    }

    /** A recorded call that awaits its answer. */
    public final class Invocation {
        private final List<Operation> operations;
        private final int index;

        private Invocation(List<Operation> operations, int index) {
            this.operations = operations;
            this.index = index;
        }

        public void recordOk(Result result, long nowNanos) {
            complete(Outcome.OK, result, nowNanos);
        }

        /** Records that the call was not applied. {@code error} is {@link Result#FENCED} for a rejected token. */
        public void recordFailure(String error, long nowNanos) {
            complete(Outcome.FAIL, Result.failure(error), nowNanos);
        }

        public void recordUnknown(String error, long nowNanos) {
            complete(Outcome.UNKNOWN, Result.failure(error), nowNanos);
        }

        private void complete(Outcome outcome, Result result, long nowNanos) {
            synchronized (MemoryHistory.this) {
                operations.set(index, operations.get(index).complete(outcome, result, nowNanos));
            }
        }
    }
}
