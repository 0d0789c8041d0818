package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.Durations.SECOND_NANOS;

import io.viewstamp.protocol.Failure;

/** What one namespace knows about one member of its group. */
final class Member {
    private static final long INITIAL_RETRY_DELAY_NANOS = 5 * MILLISECOND_NANOS;
    private static final long MAX_RETRY_DELAY_NANOS = 500 * MILLISECOND_NANOS;
    private static final long REFUSAL_PERIOD_NANOS = 5 * SECOND_NANOS;

    final NodeConnection connection;

    /** The calls whose latest attempt waits for this member. */
    private int callCount;

    private long waitingSinceNanos;
    private long lateUntilNanos;
    private long retryNanos;
    private long refusingUntilNanos;
    private int refusalCount;

    Member(NodeConnection connection) {
        this.connection = connection;
    }

    void addCall(long nowNanos) {
        if (callCount++ == 0) {
            waitingSinceNanos = nowNanos;
        }
    }

    void removeCall() {
        callCount--;
    }

    boolean hasCalls() {
        return callCount > 0;
    }

    long getWaitingSinceNanos() {
        return waitingSinceNanos;
    }

    /** True if its calls should also be sent to another member. */
    boolean isLate(long nowNanos) {
        return connection.isSuspected() || nowNanos < lateUntilNanos;
    }

    /** Ends earlier if the member responds. */
    void markLateUntil(long timeNanos) {
        lateUntilNanos = timeNanos;
        waitingSinceNanos = timeNanos;
    }

    boolean isRefusing(long nowNanos) {
        return nowNanos < refusingUntilNanos;
    }

    /** Returns the time before which the member gets no further attempt. */
    long getRetryNanos() {
        return Math.max(retryNanos, lateUntilNanos);
    }

    void recordResponse(long nowNanos) {
        waitingSinceNanos = nowNanos;
        lateUntilNanos = 0;
    }

    /** All refusals during one delay count as one. */
    void recordRefusal(ClientCore core, Failure failure, long nowNanos) {
        refusingUntilNanos = nowNanos + REFUSAL_PERIOD_NANOS;
        if (nowNanos >= retryNanos) {
            retryNanos = nowNanos
                    + Durations.fromUnsignedMillis(failure.getRetryDelayMillis())
                    + core.computeBackoffNanos(INITIAL_RETRY_DELAY_NANOS, refusalCount++, MAX_RETRY_DELAY_NANOS);
        }
    }

    void clearRefusals() {
        refusingUntilNanos = 0;
        retryNanos = 0;
        refusalCount = 0;
    }
}
