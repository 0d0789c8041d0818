package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.SECOND_NANOS;

/**
 * Decides when an unanswered renewal makes the client replace its connection. After several lost packets, TCP waits
 * longer for the next retransmission than a session lasts, while a new connection works at once. No ping detects this
 * if watch events still arrive in the other direction.
 */
final class RenewalTimeout {
    private static final long MIN_TIMEOUT_NANOS = SECOND_NANOS;
    private static final long MAX_TIMEOUT_NANOS = 10 * SECOND_NANOS;
    private static final int MAX_DOUBLING_COUNT = 2;
    private static final int FINAL_TIMEOUT_FACTOR = 3;

    private long initialTimeoutNanos;

    /** Once doubled, it exceeds the renewal's own timeout, and only visible loss causes another reconnection. */
    private long finalTimeoutNanos;

    /** Timeouts since the last prompt answer. A new connection does not help against a node that is just slow. */
    private int doublingCount;

    /** {@code callTimeoutNanos} is the time that a new renewal has for all its attempts. */
    void recordStart(long callTimeoutNanos) {
        long timeoutNanos = Math.min(callTimeoutNanos / 4, MAX_TIMEOUT_NANOS);
        initialTimeoutNanos = Math.max(MIN_TIMEOUT_NANOS, timeoutNanos);
        finalTimeoutNanos = Math.max(MIN_TIMEOUT_NANOS, FINAL_TIMEOUT_FACTOR * timeoutNanos);
    }

    /** Applies during packet loss. */
    long getDeadlineNanos(Call renewal) {
        return renewal.sentNanos + (initialTimeoutNanos << doublingCount);
    }

    /** Without visible loss the node is probably busy, and reconnecting adds to its work; but a proxy may hide the loss. */
    long getFinalDeadlineNanos(Call renewal) {
        return renewal.sentNanos + (finalTimeoutNanos << doublingCount);
    }

    void recordTimeout() {
        doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
    }

    void recordAnswer(Call renewal, long nowNanos) {
        if (nowNanos - renewal.sentNanos < initialTimeoutNanos / 2) {
            doublingCount = 0;
        }
    }
}
