package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.History;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Checks one namespace in two passes. The first collects writes, watches and grants. The second compares each answer
 * with them, so reads, which are most of a history, are not held in memory.
 */
final class NamespaceChecker {
    private final History history;
    private final String namespace;
    private final ViolationLog violations;
    private final RealTimeChecker realTime;
    private final ElectionChecker elections;
    private final WatchChecker watches;
    private final Map<String, KeyChecker> keys = new HashMap<>();
    private final NavigableSet<Long> recreationRevisions = new TreeSet<>();
    private long operationCount;

    NamespaceChecker(History history, String namespace, long uncertaintyNanos) {
        this.history = history;
        this.namespace = namespace;
        violations = new ViolationLog(namespace);
        realTime = new RealTimeChecker(history, namespace, uncertaintyNanos, violations);
        elections = new ElectionChecker(uncertaintyNanos, violations);
        watches = new WatchChecker(violations);
    }

    CheckResult check() {
        history.forEachOperation(namespace, this::collectOperation);
        realTime.computeBounds();
        keys.values().forEach(KeyChecker::sortWrites);
        history.forEachOperation(namespace, this::checkResponse);

        List<Write> writes = new ArrayList<>();
        for (KeyChecker key : keys.values()) {
            key.checkDeferredResponses();
            writes.addAll(key.getWrites());
        }
        writes.sort(Write.BY_REVISION);
        writes.stream().filter(write -> !write.operation().isOk()).forEach(realTime::checkObservedWrite);
        checkWriteOrder(writes);
        elections.check(writes);
        watches.check(writes);
        return violations.toResult(operationCount);
    }

    private void collectOperation(Operation operation) {
        operationCount++;
        realTime.addCompletion(operation);
        if (operation.kind().isWrite()) {
            getKeyChecker(operation).addWrite(operation);
        }
        if (!operation.call().election().isEmpty()) {
            elections.addOperation(operation);
        }
        if (operation.outcome() == Outcome.OK) {
            switch (operation.kind()) {
                case WATCH, WATCH_EVENT, WATCH_PROGRESS -> watches.addOperation(operation);
                case RECREATE_NAMESPACE ->
                    recreationRevisions.add(operation.result().revision());
                default -> {}
            }
        }
    }

    private void checkResponse(Operation operation) {
        if (!operation.isOk()) {
            return;
        }
        realTime.checkInvocation(operation);
        switch (operation.kind()) {
            case GET, CAS, DELETE, WATCH_EVENT -> getKeyChecker(operation).addAnswer(operation);
            default -> {}
        }
    }

    private KeyChecker getKeyChecker(Operation operation) {
        return keys.computeIfAbsent(operation.call().key(), _ -> new KeyChecker(this));
    }

    private void checkWriteOrder(List<Write> writes) {
        Map<String, Write> latestByClient = new HashMap<>();
        Write previous = null;
        for (Write write : writes) {
            Operation operation = write.operation();
            if (previous != null && previous.revision() == write.revision() && !isOneTransaction(previous, write)) {
                violations.report(
                        ViolationKind.DUPLICATE_REVISION,
                        "two writes have revision=" + write.revision(),
                        previous.operation(),
                        operation);
            }
            previous = write;
            Write earlier = operation.sequence() > 0 && write.attributed()
                    ? latestByClient.put(operation.client(), write)
                    : null;
            if (earlier != null
                    && earlier.revision() < write.revision()
                    && earlier.operation().sequence() >= operation.sequence()) {
                violations.report(
                        ViolationKind.CLIENT_ORDER,
                        "sequence=%d took effect at revision=%d, before sequence=%d at revision=%d"
                                .formatted(
                                        earlier.operation().sequence(),
                                        earlier.revision(),
                                        operation.sequence(),
                                        write.revision()),
                        earlier.operation(),
                        operation);
            }
        }
    }

    private static boolean isOneTransaction(Write first, Write second) {
        return first.operation().sequence() > 0
                && first.operation().sequence() == second.operation().sequence()
                && first.operation().client().equals(second.operation().client());
    }

    /** Returns the revision at which the namespace that contains {@code revision} was re-created, or 0. */
    long getFirstRevision(long revision) {
        if (recreationRevisions.isEmpty()) {
            return 0;
        }
        Long first = recreationRevisions.floor(revision);
        return first == null ? 0 : first;
    }

    ViolationLog getViolations() {
        return violations;
    }

    RealTimeChecker getRealTime() {
        return realTime;
    }
}
