package io.viewstamp.server.transport;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether the renewal traffic to one node takes its replication connection, where it shares packets, or the renewal
 * connection, where it waits for no other message. Only the age of an unanswered request shows a backlog in all buffers
 * of both directions, so that starts a diversion. Thread-safe; a race costs at most a repeated message. See
 * journal/decisions/renewal-connections.md.
 */
final class RenewalDiversion {
    /** While a backlog lasts, the renewals of one moment in each such period wait until they are overdue. */
    private static final long REQUEST_DIVERSION_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long RESPONSE_DIVERSION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private volatile long requestStartNanos;
    private volatile long requestEndNanos;
    private volatile long responseEndNanos;

    RenewalDiversion(long nowNanos) {
        requestEndNanos = nowNanos;
        responseEndNanos = nowNanos;
    }

    /** Starts or extends the diversion of requests, and returns true if one from {@code sentNanos} preceded it. */
    boolean divertRequests(long sentNanos, long nowNanos) {
        if (!areRequestsDiverted(nowNanos)) {
            requestStartNanos = nowNanos;
        }
        requestEndNanos = nowNanos + REQUEST_DIVERSION_NANOS;
        return sentNanos - requestStartNanos < 0;
    }

    boolean areRequestsDiverted(long nowNanos) {
        return requestEndNanos - nowNanos > 0;
    }

    /** A request has arrived on a renewal connection. Its sender cannot tell which direction has the backlog. */
    void divertResponses(long nowNanos) {
        responseEndNanos = nowNanos + RESPONSE_DIVERSION_NANOS;
    }

    boolean areResponsesDiverted(long nowNanos) {
        return responseEndNanos - nowNanos > 0;
    }
}
