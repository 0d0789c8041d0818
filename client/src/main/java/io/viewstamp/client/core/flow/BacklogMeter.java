package io.viewstamp.client.core.flow;

import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

/**
 * Decides whether a queue's backlog has room for a call. Any backlog that can be served in time is accepted. One that cannot starts
 * <em>shedding</em>, which lasts until the backlog is empty and limits it to a quarter of a timeout.
 */
public final class BacklogMeter {
    private static final long PERIOD_NANOS = SECOND_NANOS;
    private static final int SHEDDING_TIMEOUT_DIVISOR = 4;

    private long periodStartNanos;
    private int resultCount;
    private long previousIntervalNanos;

    /** The time between results in the better of the last two periods, so that one stall does not count; 0 if unknown. */
    private long intervalNanos;

    private boolean isShedding;

    /** Call this when a backlog begins. */
    public void reset(long nowNanos) {
        periodStartNanos = nowNanos;
        resultCount = 0;
        previousIntervalNanos = 0;
        intervalNanos = 0;
        isShedding = false;
    }

    public void recordResult(long nowNanos) {
        resultCount++;
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            long latestNanos = (nowNanos - periodStartNanos) / resultCount;
            intervalNanos = previousIntervalNanos == 0 ? intervalNanos : Math.min(latestNanos, previousIntervalNanos);
            previousIntervalNanos = latestNanos;
            periodStartNanos = nowNanos;
            resultCount = 0;
        }
    }

    /** Call this when a call of the backlog cannot be served in time. The estimate applies until an interval has been measured. */
    public void startShedding(long estimatedIntervalNanos) {
        isShedding = true;
        intervalNanos = intervalNanos == 0 ? estimatedIntervalNanos : intervalNanos;
    }

    /** Returns true if a call has waited for longer than shedding permits. */
    public static boolean isStale(long startNanos, long deadlineNanos, long nowNanos) {
        return nowNanos - startNanos > (deadlineNanos - startNanos) / SHEDDING_TIMEOUT_DIVISOR;
    }

    public boolean hasRoom(int backlogCount, long timeoutNanos) {
        long waitNanos = backlogCount * intervalNanos;
        isShedding |= waitNanos > timeoutNanos;
        return !isShedding || waitNanos <= timeoutNanos / SHEDDING_TIMEOUT_DIVISOR;
    }
}
