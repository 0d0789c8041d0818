package io.viewstamp.testkit.load;

import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads the intervals that {@link GrantRecorder} records, also while the generators run. */
public final class GrantIntervals {
    private GrantIntervals() {}

    /** Returns the intervals that end from {@code startNanos} on, by token. {@code otherConsumer} gets the other operations. */
    public static Map<String, NavigableMap<Long, Operation>> collectByElection(
            CompactHistory history, String namespace, long startNanos, Consumer<Operation> otherConsumer) {
        Map<String, NavigableMap<Long, Operation>> intervalsByElection = new HashMap<>();
        Function<Operation, NavigableMap<Long, Operation>> getIntervals =
                lead -> intervalsByElection.computeIfAbsent(lead.call().election(), _ -> new TreeMap<>());
        // Each renewal replaces the record of a grant, also during this scan, and every version has the time of the
        // grant.
        history.forEachScheduledBetween(
                namespace,
                startNanos,
                Long.MAX_VALUE,
                operation -> {
                    if (operation.kind() == OperationKind.LEAD) {
                        getIntervals.apply(operation).put(operation.call().token(), operation);
                    } else {
                        otherConsumer.accept(operation);
                    }
                },
                replaced -> {
                    if (replaced.kind() == OperationKind.LEAD) {
                        getIntervals
                                .apply(replaced)
                                .merge(replaced.call().token(), replaced, GrantIntervals::chooseVersion);
                    }
                });
        return intervalsByElection;
    }

    /** Prefers the version that has ended, and otherwise the later deadline. */
    private static Operation chooseVersion(Operation known, Operation replaced) {
        return known.result().error().isEmpty() && replaced.completeNanos() > known.completeNanos() ? replaced : known;
    }
}
