package io.viewstamp.server.hosting;

/**
 * Tells a stalled event loop from a busy one. A loop that is behind but still runs tasks must not be reported: its peers
 * would take over its primaries, fall behind in turn, and the view changes would never end.
 */
final class StallMeter {
    private long observedTaskCount = -1;
    private long progressNanos;

    /** Returns how long the loop has had an overdue timer and has started no task, as far as the calls observed. */
    long measureStallNanos(long startedTaskCount, long timerOverdueNanos, long nowNanos) {
        if (startedTaskCount != observedTaskCount) {
            observedTaskCount = startedTaskCount;
            progressNanos = nowNanos;
        }
        return Math.max(0, Math.min(timerOverdueNanos, nowNanos - progressNanos));
    }
}
