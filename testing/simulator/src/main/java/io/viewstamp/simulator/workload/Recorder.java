package io.viewstamp.simulator.workload;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.NotAppliedException;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.History;
import io.viewstamp.testkit.history.MemoryHistory;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The history of a run, in true time. */
final class Recorder {
    private final Scheduler scheduler;
    private final List<Operation> operations = new ArrayList<>();
    private final Map<Grant, LeadershipInterval> intervalsByGrant = new HashMap<>();
    private long lastSequence;

    private record Grant(String client, String namespace, FencingToken token) {}

    /** The time for which a client has considered itself the holder of one grant. */
    private static final class LeadershipInterval {
        private final int operationIndex;
        private long endNanos;

        private LeadershipInterval(int operationIndex) {
            this.operationIndex = operationIndex;
        }
    }

    /** The operations of one request, whose outcome is unknown until it is completed. */
    final class Invocation {
        private final int firstIndex;
        private final int endIndex;

        private Invocation(int firstIndex, int endIndex) {
            this.firstIndex = firstIndex;
            this.endIndex = endIndex;
        }

        void recordOk(Result result) {
            complete(Outcome.OK, result);
        }

        void recordError(ViewstampException error) {
            scheduler.incrementCounter("client.error." + error.getCode());
            Outcome outcome = error instanceof NotAppliedException ? Outcome.FAIL : Outcome.UNKNOWN;
            complete(outcome, Result.failure(error.getCode().name()));
        }

        private void complete(Outcome outcome, Result result) {
            for (int index = firstIndex; index < endIndex; index++) {
                operations.set(index, operations.get(index).complete(outcome, result, scheduler.getNowNanos()));
                if (scheduler.isTracing()) {
                    scheduler.printTrace(operations.get(index).namespace() + " " + operations.get(index));
                }
            }
        }
    }

    Recorder(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Records one request; several {@code calls} are the writes of a transaction. */
    Invocation recordInvocation(String client, String namespace, Call... calls) {
        long nowNanos = scheduler.getNowNanos();
        lastSequence++;
        for (Call call : calls) {
            operations.add(Operation.invoke(client, namespace, lastSequence, call, nowNanos, nowNanos));
        }
        return new Invocation(operations.size() - calls.length, operations.size());
    }

    void recordObservation(String client, String namespace, Call call, Result result) {
        operations.add(Operation.observe(client, namespace, call, result, scheduler.getNowNanos()));
    }

    /** Records that {@code client} considers itself the leader now, which extends the interval of that grant. */
    void recordLeadership(String client, String namespace, FencingToken token) {
        long nowNanos = scheduler.getNowNanos();
        LeadershipInterval interval = intervalsByGrant.computeIfAbsent(new Grant(client, namespace, token), _ -> {
            Call call = Call.lead(token.election(), token.token());
            operations.add(Operation.invoke(client, namespace, 0, call, nowNanos, nowNanos));
            scheduler.printTrace(client + " leads " + namespace + " " + token);
            return new LeadershipInterval(operations.size() - 1);
        });
        interval.endNanos = nowNanos;
    }

    boolean hasLeaderSince(String namespace, String election, long startNanos) {
        return intervalsByGrant.entrySet().stream()
                .anyMatch(entry -> entry.getValue().endNanos >= startNanos
                        && entry.getKey().namespace.equals(namespace)
                        && entry.getKey().token.election().equals(election));
    }

    History createHistory() {
        for (LeadershipInterval interval : intervalsByGrant.values()) {
            Operation operation = operations.get(interval.operationIndex);
            operations.set(interval.operationIndex, operation.complete(Outcome.OK, Result.NONE, interval.endNanos));
        }
        MemoryHistory history = new MemoryHistory();
        for (Operation operation : operations) {
            history.add(operation);
            scheduler.incrementCounter("client." + operation.kind() + "." + operation.outcome());
        }
        return history;
    }
}
