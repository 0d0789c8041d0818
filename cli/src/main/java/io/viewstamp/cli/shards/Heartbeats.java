package io.viewstamp.cli.shards;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Decides when COMMAND gets a heartbeat, and when it has failed. COMMAND may handle one event at a time, so every answer
 * restarts the timeout. Only the time in which the supervisor runs is counted. Not thread-safe.
 */
final class Heartbeats {
    static final long MIN_TIMEOUT_MILLIS = 100;

    private static final int HEARTBEATS_PER_TIMEOUT = 10;

    /** Events without an answer show no progress, so a burst of them contains heartbeats. */
    private static final int MAX_UNANSWERED_EVENT_COUNT = 16;

    /** A longer gap between polls is a pause of the supervisor, during which an answer may have arrived unread. */
    private static final long MAX_COUNTED_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final long timeoutNanos;
    private final Runnable sender;
    private long lastPollNanos;
    private long silentNanos;
    private long sentCount;
    private long answeredCount;
    private int unansweredEventCount;

    Heartbeats(Duration timeout, Runnable sender, long nowNanos) {
        this.timeoutNanos = timeout.toNanos();
        this.sender = sender;
        this.lastPollNanos = nowNanos;
    }

    /** Sends a heartbeat if one is due. Returns false if COMMAND has missed the timeout. */
    boolean poll(long nowNanos) {
        silentNanos += Math.min(nowNanos - lastPollNanos, MAX_COUNTED_GAP_NANOS);
        lastPollNanos = nowNanos;
        if (answeredCount == sentCount && silentNanos >= timeoutNanos / HEARTBEATS_PER_TIMEOUT) {
            sendHeartbeat();
        }
        return silentNanos < timeoutNanos;
    }

    long getSentCount() {
        return sentCount;
    }

    long getAnsweredCount() {
        return answeredCount;
    }

    /** Call this after sending an event that COMMAND does not answer. */
    void onEventSent() {
        if (++unansweredEventCount >= MAX_UNANSWERED_EVENT_COUNT) {
            sendHeartbeat();
        }
    }

    /** Also for a heartbeat that COMMAND sends by itself. */
    void onHeartbeat() {
        answeredCount = Math.min(answeredCount + 1, sentCount);
        onAnswer();
    }

    /** Call this for the answer to any other event. Without a pending heartbeat, it only postpones the next. */
    void onAnswer() {
        silentNanos = 0;
    }

    private void sendHeartbeat() {
        if (sentCount++ == answeredCount) {
            silentNanos = 0;
        }
        unansweredEventCount = 0;
        sender.run();
    }
}
