package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Change;
import io.viewstamp.testkit.promises.Event.Item;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.WatchStream;
import io.viewstamp.testkit.promises.Event.Write;
import io.viewstamp.testkit.promises.Event.WriteKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Every change that any client learned of, from an acknowledgement, a read or a watch. A write with an unknown outcome
 * that nobody saw is missing, so checks conclude nothing from the absence of a change.
 */
final class ChangeLog {
    static final String DELETED = "";

    record NamespaceKey(String namespace, String key) {}

    /** One client's report that a change took place. */
    record Observation(String namespace, Change change) {}

    private final Map<String, NavigableMap<String, NavigableMap<Long, String>>> valuesByNamespace = new HashMap<>();
    private final Map<String, Write> writesByValue = new HashMap<>();
    private final Map<NamespaceKey, List<Write>> deletionsByKey = new HashMap<>();
    private final Map<String, TreeSet<Long>> revisionsByValue = new HashMap<>();
    private final Set<Observation> observations = new HashSet<>();

    ChangeLog(RunRecord record) {
        // Acknowledgements come first, so that a read that contradicts one is the violation.
        for (Write write : record.getEvents(Write.class)) {
            writesByValue.put(write.value(), write);
            if (write.kind() == WriteKind.DELETE) {
                deletionsByKey
                        .computeIfAbsent(
                                new NamespaceKey(
                                        write.call().namespace(), write.keys().getFirst()),
                                _ -> new ArrayList<>())
                        .add(write);
            }
            if (write.outcome() == Outcome.OK) {
                addWrite(write, write.revision());
            }
        }
        for (Read read : record.getEvents(Read.class)) {
            for (Item item : read.items()) {
                addObservation(read.call().namespace(), new Change(item.key(), item.value(), item.modRevision()));
            }
        }
        for (WatchStream stream : record.getEvents(WatchStream.class)) {
            stream.changes().forEach(change -> addObservation(stream.namespace(), change));
        }
    }

    /** Returns the values of each key with the prefix, by revision. */
    Map<String, NavigableMap<Long, String>> getKeyHistories(String namespace, String prefix) {
        return valuesByNamespace
                .getOrDefault(namespace, Collections.emptyNavigableMap())
                .subMap(prefix, prefix + Character.MAX_VALUE);
    }

    NavigableMap<Long, String> getKeyHistory(String namespace, String key) {
        return getKeyHistories(namespace, key).getOrDefault(key, Collections.emptyNavigableMap());
    }

    /** Returns the ascending revisions at which the write was acknowledged or seen; more than one is a violation. */
    List<Long> getRevisions(Write write) {
        TreeSet<Long> revisions = revisionsByValue.get(write.value());
        return revisions == null ? List.of() : List.copyOf(revisions);
    }

    Set<Observation> getObservations() {
        return observations;
    }

    /** Returns true if some client sent a write that could have caused the change. */
    boolean isRequested(Observation observation) {
        Change change = observation.change();
        if (change.value().equals(DELETED)) {
            return getDeletions(observation.namespace(), change.key()).stream()
                    .anyMatch(write -> write.outcome() == Outcome.UNKNOWN
                            || (write.outcome() == Outcome.OK && write.revision() == change.revision()));
        }
        Write write = writesByValue.get(change.value());
        return write != null
                && write.call().namespace().equals(observation.namespace())
                && write.keys().contains(change.key());
    }

    /** Returns true if a deletion with an unknown outcome may have removed the key before the read ended. */
    boolean mayBeDeleted(Call read, String key) {
        return getDeletions(read.namespace(), key).stream()
                .anyMatch(write ->
                        write.outcome() == Outcome.UNKNOWN && write.call().startNanos() < read.endNanos());
    }

    private List<Write> getDeletions(String namespace, String key) {
        return deletionsByKey.getOrDefault(new NamespaceKey(namespace, key), List.of());
    }

    private void addObservation(String namespace, Change change) {
        if (observations.add(new Observation(namespace, change))) {
            Write write = writesByValue.get(change.value());
            if (write == null) {
                addChange(namespace, change);
            } else {
                addWrite(write, change.revision());
            }
        }
    }

    /** One visible key of a transaction implies all the others at the same revision. */
    private void addWrite(Write write, long revision) {
        revisionsByValue.computeIfAbsent(write.value(), _ -> new TreeSet<>()).add(revision);
        String value = write.kind() == WriteKind.DELETE ? DELETED : write.value();
        write.keys().forEach(key -> addChange(write.call().namespace(), new Change(key, value, revision)));
    }

    private void addChange(String namespace, Change change) {
        valuesByNamespace
                .computeIfAbsent(namespace, _ -> new TreeMap<>())
                .computeIfAbsent(change.key(), _ -> new TreeMap<>())
                .putIfAbsent(change.revision(), change.value());
    }
}
