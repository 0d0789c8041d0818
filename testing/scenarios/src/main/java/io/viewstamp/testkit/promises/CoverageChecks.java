package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.promises.Event.BackupWindow;
import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Grant;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.ReadKind;
import io.viewstamp.testkit.promises.Event.Renewal;
import io.viewstamp.testkit.promises.Event.WatchDelivery;
import io.viewstamp.testkit.promises.Event.Write;
import java.util.List;
import java.util.stream.Stream;

/** Requires that backups served enough of the record. The other checks judge those results together with all others. */
final class CoverageChecks {
    static final int MIN_CALL_COUNT = 50;

    /** For what a client does at most a few times per second. */
    private static final int MIN_PERIODIC_COUNT = 3;

    private CoverageChecks() {}

    static Verdict checkReads(RunRecord record) {
        Stream<Call> calls = record.getEvents(Read.class).stream()
                .filter(read -> read.outcome() == Outcome.OK)
                .filter(read -> read.kind() != ReadKind.CACHE && read.kind() != ReadKind.WRITE_RESULT)
                .map(Read::call);
        return countCalls(record, calls, MIN_CALL_COUNT);
    }

    static Verdict checkWrites(RunRecord record) {
        Stream<Call> calls = record.getEvents(Write.class).stream()
                .filter(write -> write.outcome() == Outcome.OK)
                .map(Write::call);
        return countCalls(record, calls, MIN_CALL_COUNT);
    }

    static Verdict checkWatches(RunRecord record) {
        return countCalls(
                record,
                record.getEvents(WatchDelivery.class).stream().map(WatchDelivery::interval),
                MIN_PERIODIC_COUNT);
    }

    static Verdict checkGrants(RunRecord record) {
        return countCalls(record, record.getEvents(Grant.class).stream().map(Grant::held), MIN_PERIODIC_COUNT);
    }

    static Verdict checkRenewals(RunRecord record) {
        return countCalls(record, record.getEvents(Renewal.class).stream().map(Renewal::interval), MIN_PERIODIC_COUNT);
    }

    /** A case is a call inside a {@link BackupWindow}. */
    private static Verdict countCalls(RunRecord record, Stream<Call> calls, int minCount) {
        List<BackupWindow> windows = record.getEvents(BackupWindow.class);
        Verdict verdict = new Verdict();
        calls.filter(call -> windows.stream().anyMatch(window -> call.isInside(window.interval())))
                .forEach(_ -> verdict.addCase(true, ""));
        if (verdict.getCaseCount() < minCount) {
            verdict.addViolation("backups served " + verdict.getCaseCount() + " cases, expected at least " + minCount);
        }
        return verdict;
    }
}
