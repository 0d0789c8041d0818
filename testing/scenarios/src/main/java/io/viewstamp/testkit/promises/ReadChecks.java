package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Change;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.ReadKind;
import io.viewstamp.testkit.promises.Event.WatchStream;
import io.viewstamp.testkit.promises.Event.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Revisions name a total order of each namespace. That order is a linearization if it agrees with real time and every
 * read returns the state at its revision, so no search is needed.
 */
final class ReadChecks {
    private record OrderedCall(Call call, long endNanos, long revision, boolean mutation, Event event) {}

    private ReadChecks() {}

    /** A case is a call, compared with the greatest revision that any client had received before it started. */
    static Verdict checkRealTimeOrder(RunRecord record, ChangeLog log) {
        List<OrderedCall> calls = new ArrayList<>();
        for (Write write : record.getEvents(Write.class)) {
            long endNanos = write.outcome() == Outcome.OK ? write.call().endNanos() : Event.NEVER;
            log.getRevisions(write)
                    .forEach(revision -> calls.add(new OrderedCall(write.call(), endNanos, revision, true, write)));
        }
        for (Read read : record.getEvents(Read.class)) {
            if (read.outcome() == Outcome.OK && read.kind() != ReadKind.HISTORICAL && read.kind() != ReadKind.CACHE) {
                calls.add(new OrderedCall(read.call(), read.call().endNanos(), read.revision(), false, read));
            }
        }
        Verdict verdict = new Verdict();
        calls.stream()
                .collect(Collectors.groupingBy(ordered -> ordered.call().namespace()))
                .values()
                .forEach(namespaceCalls -> checkNamespaceOrder(namespaceCalls, verdict));
        return verdict;
    }

    /** A case is a read: it has exactly the keys and values of its revision, in key order. */
    static Verdict checkReads(RunRecord record, ChangeLog log, Set<ReadKind> kinds) {
        Verdict verdict = new Verdict();
        for (Read read : record.getEvents(Read.class)) {
            if (read.outcome() != Outcome.OK || !kinds.contains(read.kind())) {
                continue;
            }
            List<Change> actual = read.items().stream()
                    .map(item -> new Change(item.key(), item.value(), item.modRevision()))
                    .toList();
            Set<String> actualKeys = actual.stream().map(Change::key).collect(Collectors.toSet());
            List<Change> expected = new ArrayList<>();
            log.getKeyHistories(read.call().namespace(), read.prefix()).forEach((key, history) -> {
                Map.Entry<Long, String> latest = history.floorEntry(read.revision());
                if (latest != null
                        && !latest.getValue().equals(ChangeLog.DELETED)
                        && (actualKeys.contains(key) || !log.mayBeDeleted(read.call(), key))) {
                    expected.add(new Change(key, latest.getValue(), latest.getKey()));
                }
            });
            compareChanges(expected, actual, read, verdict);
        }
        return verdict;
    }

    /** A case is one known change in a watch's range: it was delivered exactly once, in revision order. */
    static Verdict checkWatches(RunRecord record, ChangeLog log) {
        Verdict verdict = new Verdict();
        for (WatchStream stream : record.getEvents(WatchStream.class)) {
            Set<Change> undelivered = new HashSet<>();
            log.getKeyHistories(stream.namespace(), stream.prefix())
                    .forEach((key, history) -> history.tailMap(stream.startRevision())
                            .forEach((revision, value) -> undelivered.add(new Change(key, value, revision))));
            long previousRevision = 0;
            for (Change change : stream.changes()) {
                verdict.addCase(
                        undelivered.remove(change) && change.revision() >= previousRevision,
                        "an event is repeated, reordered, wrong or out of range",
                        change,
                        stream);
                previousRevision = change.revision();
            }
            undelivered.stream()
                    .filter(change -> change.revision() <= stream.completeRevision())
                    .forEach(change -> verdict.addCase(false, "a watch skipped an event", change, stream));
        }
        return verdict;
    }

    private static void compareChanges(List<Change> expected, List<Change> actual, Read read, Verdict verdict) {
        int index = 0;
        while (index < Math.min(expected.size(), actual.size())
                && expected.get(index).equals(actual.get(index))) {
            index++;
        }
        verdict.addCase(
                index == expected.size() && index == actual.size(),
                "a read differs from the state at its revision (read, first expected, first actual)",
                read,
                index < expected.size() ? expected.get(index) : null,
                index < actual.size() ? actual.get(index) : null);
    }

    private static void checkNamespaceOrder(List<OrderedCall> calls, Verdict verdict) {
        List<OrderedCall> byEnd = new ArrayList<>(calls);
        byEnd.sort(Comparator.comparingLong(OrderedCall::endNanos));
        List<OrderedCall> byStart = new ArrayList<>(calls);
        byStart.sort(Comparator.comparingLong(ordered -> ordered.call().startNanos()));
        Map<Long, Event> writesByRevision = new HashMap<>();
        OrderedCall latest = null;
        int endedCount = 0;
        for (OrderedCall current : byStart) {
            while (endedCount < byEnd.size()
                    && byEnd.get(endedCount).endNanos() < current.call().startNanos()) {
                OrderedCall ended = byEnd.get(endedCount++);
                if (latest == null || ended.revision() > latest.revision()) {
                    latest = ended;
                }
            }
            if (latest != null) {
                verdict.addCase(
                        current.revision() >= latest.revision() + (current.mutation() ? 1 : 0),
                        "a call is ordered before one that ended before it started",
                        current.event(),
                        latest.event());
            }
            Event other = current.mutation() ? writesByRevision.put(current.revision(), current.event()) : null;
            if (other != null) {
                verdict.addViolation("two writes have one revision", current.revision(), current.event(), other);
            }
        }
    }
}
