package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.promises.Event.Observation;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.RefusalWindow;
import io.viewstamp.testkit.promises.Event.Write;
import java.util.List;

/** Checks of results whose expected value follows from the fault or the step that the run had set up. */
final class FaultChecks {
    private FaultChecks() {}

    /** A case is a call that started and ended inside a window of the promise. */
    static Verdict checkRefusals(RunRecord record, Promise promise) {
        List<Read> reads = record.getEvents(Read.class);
        List<Write> writes = record.getEvents(Write.class);
        Verdict verdict = new Verdict();
        for (RefusalWindow window : record.getEvents(RefusalWindow.class)) {
            if (window.promise() != promise) {
                continue;
            }
            for (Read read : reads) {
                if (read.call().isInside(window.interval())) {
                    verdict.addCase(!read.outcome().hasResponse(), "a read was served without a quorum", read, window);
                }
            }
            for (Write write : writes) {
                if (write.call().isInside(window.interval())) {
                    verdict.addCase(
                            !write.outcome().hasResponse(), "a write was served without a quorum", write, window);
                }
            }
        }
        return verdict;
    }

    static Verdict checkObservations(RunRecord record, Promise promise) {
        Verdict verdict = new Verdict();
        for (Observation observation : record.getEvents(Observation.class)) {
            if (observation.promise() == promise) {
                verdict.addCase(
                        observation.allowed().contains(observation.actual()),
                        observation.subject() + " (allowed, actual)",
                        observation.allowed(),
                        observation.actual());
            }
        }
        return verdict;
    }
}
