package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.promises.Event.BulkRead;
import io.viewstamp.testkit.promises.Event.BulkReadKind;
import io.viewstamp.testkit.promises.Event.BulkSize;
import io.viewstamp.testkit.promises.Event.BulkState;
import io.viewstamp.testkit.promises.Event.ReaderEnd;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Compares what {@link BulkReader} saw with the states that {@link BulkWriter} created. */
final class BulkChecks {
    private BulkChecks() {}

    /** A case is a read: it has the size of its revision, which is current unless a watch or a cache reported it. */
    static Verdict checkReads(RunRecord record, Promise promise, Set<BulkReadKind> kinds) {
        NavigableMap<Long, BulkState> statesByRevision = new TreeMap<>();
        NavigableMap<Long, BulkState> statesByNanos = new TreeMap<>();
        for (BulkState state : record.getEvents(BulkState.class)) {
            if (state.acknowledgedNanos() == Event.NEVER) {
                // Only deletions follow the first failure, and it allows their result.
                statesByRevision.putIfAbsent(state.revision(), state);
            } else {
                statesByRevision.put(state.revision(), state);
                statesByNanos.put(state.acknowledgedNanos(), state);
                statesByRevision.tailMap(state.revision(), false).clear();
            }
        }
        Verdict verdict = FaultChecks.checkObservations(record, promise);
        for (BulkRead read : record.getEvents(BulkRead.class)) {
            if (!kinds.contains(read.kind())) {
                continue;
            }
            Map.Entry<Long, BulkState> state = statesByRevision.floorEntry(read.revision());
            List<BulkSize> expected = state == null
                            || (read.kind() == BulkReadKind.BACKUP
                                    && state.getValue().ephemeral())
                    ? List.of(BulkSize.EMPTY)
                    : state.getValue().sizes();
            verdict.addCase(
                    expected.contains(read.size()), "a read differs from the state at its revision", read, state);
            Map.Entry<Long, BulkState> earlier =
                    statesByNanos.lowerEntry(read.call().startNanos());
            boolean mayLag = read.kind() == BulkReadKind.WATCH || read.kind() == BulkReadKind.CACHE;
            if (!mayLag && earlier != null && earlier.getValue().revision() > read.revision()) {
                verdict.addViolation("a read lacks a write that ended before it started", read, earlier.getValue());
            }
        }
        return verdict;
    }

    /** A case is the end of a reader that had made progress within its idle timeout. */
    static Verdict checkRetainedHistory(RunRecord record) {
        Verdict verdict = new Verdict();
        for (ReaderEnd end : record.getEvents(ReaderEnd.class)) {
            if (end.idle().endNanos() - end.idle().startNanos() < end.idleTimeoutNanos()) {
                verdict.addCase(!end.compacted(), "a healthy reader ended as compacted", end);
            }
        }
        return verdict;
    }
}
