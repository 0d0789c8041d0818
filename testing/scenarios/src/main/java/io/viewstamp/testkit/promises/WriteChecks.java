package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.promises.Event.Item;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.ReadKind;
import io.viewstamp.testkit.promises.Event.Write;
import io.viewstamp.testkit.promises.Event.WriteKind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks of what writes did, given what their clients were told. */
final class WriteChecks {
    private WriteChecks() {}

    /** A case is one key of an acknowledged put: the final read has its value, or a later one. */
    static Verdict checkDurability(RunRecord record) {
        Map<ChangeLog.NamespaceKey, Item> finalItems = collectFinalItems(record);
        Set<String> finalNamespaces = record.getEvents(Read.class).stream()
                .filter(read -> read.kind() == ReadKind.FINAL && read.outcome() == Outcome.OK)
                .map(read -> read.call().namespace())
                .collect(Collectors.toSet());
        Set<ChangeLog.NamespaceKey> deletedKeys = record.getEvents(Write.class).stream()
                .filter(write -> write.kind() == WriteKind.DELETE)
                .flatMap(WriteChecks::listKeys)
                .collect(Collectors.toSet());
        Verdict verdict = new Verdict();
        for (Write write : record.getEvents(Write.class)) {
            if (write.outcome() != Outcome.OK
                    || !finalNamespaces.contains(write.call().namespace())) {
                continue;
            }
            // The final state of keys with deletions is covered by ReadChecks.checkReads.
            listKeys(write).filter(key -> !deletedKeys.contains(key)).forEach(key -> {
                Item item = finalItems.get(key);
                boolean durable = item != null
                        && (item.modRevision() > write.revision()
                                || (item.modRevision() == write.revision()
                                        && item.value().equals(write.value())));
                verdict.addCase(durable, "the final read lacks an acknowledged write", write, item);
            });
        }
        return verdict;
    }

    /** A case is a visible write, which has one revision, or a key, whose version counts each put at most once. */
    static Verdict checkAtMostOnce(RunRecord record, ChangeLog log) {
        Verdict verdict = new Verdict();
        Map<ChangeLog.NamespaceKey, Long> possiblePutCounts = new HashMap<>();
        for (Write write : record.getEvents(Write.class)) {
            List<Long> revisions = log.getRevisions(write);
            if (!revisions.isEmpty()) {
                verdict.addCase(revisions.size() == 1, "a write has several revisions", write, revisions);
            }
            if (write.outcome().mayBeApplied() && write.kind() != WriteKind.DELETE) {
                listKeys(write).forEach(key -> possiblePutCounts.merge(key, 1L, Long::sum));
            }
        }
        collectFinalItems(record).forEach((key, item) -> {
            long putCount = possiblePutCounts.getOrDefault(key, 0L);
            verdict.addCase(item.version() <= putCount, "a key's version exceeds its put count", key, item, putCount);
        });
        return verdict;
    }

    /** A case is a compare-and-set that took effect or reported a mismatch. Its key is never deleted. */
    static Verdict checkCompareAndSet(RunRecord record, ChangeLog log) {
        Verdict verdict = new Verdict();
        for (Write write : record.getEvents(Write.class)) {
            if (write.kind() != WriteKind.COMPARE_AND_SET) {
                continue;
            }
            NavigableMap<Long, String> history =
                    log.getKeyHistory(write.call().namespace(), write.keys().getFirst());
            for (long revision : log.getRevisions(write)) {
                long previous = Objects.requireNonNullElse(history.lowerKey(revision), 0L);
                verdict.addCase(
                        previous == write.expectedRevision(), "applied after another revision", write, previous);
            }
            if (write.outcome() == Outcome.NO_CHANGE) {
                long current = Objects.requireNonNullElse(history.floorKey(write.revision()), 0L);
                verdict.addCase(current != write.expectedRevision(), "rejected at the expected revision", write);
            }
        }
        return verdict;
    }

    /** A case is a visible write, also one with an unknown outcome, and the previous visible write of its client. */
    static Verdict checkClientOrder(RunRecord record, ChangeLog log) {
        Verdict verdict = new Verdict();
        Map<List<String>, Write> previousByClient = new HashMap<>();
        record.getEvents(Write.class).stream()
                .filter(write -> !log.getRevisions(write).isEmpty())
                .sorted(Comparator.comparingLong(Write::sequence))
                .forEach(write -> {
                    Write previous = previousByClient.put(
                            List.of(write.call().client(), write.call().namespace()), write);
                    if (previous != null) {
                        List<Long> earlier = log.getRevisions(previous);
                        List<Long> later = log.getRevisions(write);
                        verdict.addCase(
                                earlier.getLast() < later.getFirst(),
                                "writes took effect out of call order",
                                previous,
                                earlier,
                                write,
                                later);
                    }
                });
        return verdict;
    }

    /** A case is a write that was reported as not applied. A change that nobody requested is a violation too. */
    static Verdict checkNotApplied(RunRecord record, ChangeLog log) {
        Verdict verdict = new Verdict();
        for (Write write : record.getEvents(Write.class)) {
            if (!write.outcome().mayBeApplied()) {
                List<Long> revisions = log.getRevisions(write);
                verdict.addCase(revisions.isEmpty(), "a rejected write is visible", write, revisions);
            }
        }
        log.getObservations().stream()
                .filter(observation -> !log.isRequested(observation))
                .forEach(observation -> verdict.addViolation("no accepted write explains a change", observation));
        return verdict;
    }

    private static Stream<ChangeLog.NamespaceKey> listKeys(Write write) {
        return write.keys().stream()
                .map(key -> new ChangeLog.NamespaceKey(write.call().namespace(), key));
    }

    private static Map<ChangeLog.NamespaceKey, Item> collectFinalItems(RunRecord record) {
        Map<ChangeLog.NamespaceKey, Item> items = new HashMap<>();
        for (Read read : record.getEvents(Read.class)) {
            if (read.kind() == ReadKind.FINAL) {
                read.items()
                        .forEach(item ->
                                items.put(new ChangeLog.NamespaceKey(read.call().namespace(), item.key()), item));
            }
        }
        return items;
    }
}
