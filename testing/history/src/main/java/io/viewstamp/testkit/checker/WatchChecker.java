package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks that each watch delivers the changes under its prefix once and in order. {@link KeyChecker} checks values. */
final class WatchChecker {
    private record WatchKey(String client, long watchId) {}

    private record Change(long revision, String key) {}

    private final ViolationLog violations;
    private final Map<WatchKey, Operation> starts = new HashMap<>();
    private final Map<WatchKey, List<Operation>> deliveries = new LinkedHashMap<>();

    WatchChecker(ViolationLog violations) {
        this.violations = violations;
    }

    void addOperation(Operation operation) {
        WatchKey key = new WatchKey(operation.client(), operation.call().watchId());
        if (operation.kind() == OperationKind.WATCH) {
            starts.putIfAbsent(key, operation);
        } else {
            deliveries.computeIfAbsent(key, _ -> new ArrayList<>()).add(operation);
        }
    }

    /** {@code writes} must be sorted by revision. */
    void check(List<Write> writes) {
        Map<String, List<Write>> writesByPrefix = groupByPrefix(writes);
        deliveries.forEach((key, delivered) -> {
            Operation start = starts.get(key);
            if (start == null) {
                violations.report(
                        ViolationKind.WATCH_UNEXPECTED_EVENT,
                        "watch_id=" + key.watchId() + " was never started",
                        delivered.getFirst());
            } else {
                checkWatch(
                        start,
                        delivered,
                        writesByPrefix.getOrDefault(start.call().key(), List.of()));
            }
        });
    }

    private Map<String, List<Write>> groupByPrefix(List<Write> writes) {
        Map<String, List<Write>> writesByPrefix = new HashMap<>();
        Set<Integer> prefixLengths = new TreeSet<>();
        for (Operation start : starts.values()) {
            writesByPrefix.put(start.call().key(), new ArrayList<>());
            prefixLengths.add(start.call().key().length());
        }
        for (int length : prefixLengths) {
            for (Write write : writes) {
                String key = write.getKey();
                List<Write> matching = key.length() < length ? null : writesByPrefix.get(key.substring(0, length));
                if (matching != null) {
                    matching.add(write);
                }
            }
        }
        return writesByPrefix;
    }

    private void checkWatch(Operation start, List<Operation> delivered, List<Write> expected) {
        Set<Change> seen = new HashSet<>();
        long completeRevision = start.result().revision();
        Operation previous = start;
        for (Operation delivery : delivered) {
            long revision = delivery.result().revision();
            if (delivery.kind() == OperationKind.WATCH_PROGRESS) {
                completeRevision = Math.max(completeRevision, revision);
            } else if (!delivery.call().key().startsWith(start.call().key())) {
                violations.report(
                        ViolationKind.WATCH_UNEXPECTED_EVENT, "the key is outside the prefix", start, delivery);
            } else if (!seen.add(new Change(revision, delivery.call().key())) || revision <= completeRevision) {
                violations.report(
                        ViolationKind.WATCH_ORDER,
                        "the event of revision=" + revision + " is repeated or late",
                        previous,
                        delivery);
            } else {
                // More events of this revision may follow.
                completeRevision = revision - 1;
            }
            previous = delivery;
        }
        int end = Write.countUpTo(expected, completeRevision);
        for (int i = Write.countUpTo(expected, start.result().revision()); i < end; i++) {
            Write write = expected.get(i);
            if (!seen.contains(new Change(write.revision(), write.getKey()))) {
                violations.report(
                        ViolationKind.WATCH_GAP,
                        "the watch reached revision=" + completeRevision + " without revision=" + write.revision(),
                        start,
                        write.operation());
            }
        }
    }
}
