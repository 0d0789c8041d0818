package io.viewstamp.testkit.load;

import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.CompactHistoryWriter;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;

/**
 * Keeps one record of a grant's interval in a history. The caller serializes all use of the history writer.
 *
 * <p>The error of the record's result says why the grant ended, and is empty while it lasts. The scheduled time is not
 * before the interval's end, so that a query by time finds an interval that ends then, and its successor.
 */
public final class GrantRecorder {
    public static final String OPEN = "";
    public static final String RESIGNED = "RESIGNED";
    public static final String LOST = "LOST";

    private static final long NOT_RECORDED = -1;

    private final CompactHistoryWriter history;
    private final Operation start;
    private long recordOffset = NOT_RECORDED;

    /** The interval begins now. Nothing is recorded before {@link #recordInterval}. */
    public GrantRecorder(CompactHistoryWriter history, String client, String namespace, String election, long token) {
        this.history = history;
        start = Operation.invoke(client, namespace, 0, Call.lead(election, token), 0, System.nanoTime());
    }

    public long getStartNanos() {
        return start.invokeNanos();
    }

    /** Replaces the previous record. {@code reason} is {@link #OPEN}, {@link #RESIGNED} or {@link #LOST}. */
    public void recordInterval(long endNanos, String reason, long scheduledNanos) {
        Operation interval =
                start.withScheduledNanos(scheduledNanos).complete(Outcome.OK, Result.failure(reason), endNanos);
        recordOffset =
                recordOffset == NOT_RECORDED ? history.append(interval) : history.replace(recordOffset, interval);
    }
}
