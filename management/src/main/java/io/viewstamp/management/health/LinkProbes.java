package io.viewstamp.management.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * The probes on the replication connections to one process. A round trip includes both send queues and both event loops.
 * Only its excess over the shortest one is a delay, so a distant node is not a slow one.
 */
final class LinkProbes {
    private static final long NORMAL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** A probe is overdue once a heartbeat has overtaken it by this much. A paused process sends no heartbeat. */
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(500);

    private static final int MAX_PENDING_COUNT = 64;

    /** The send times of the unanswered probes, the oldest first. */
    private final ArrayDeque<Long> pendingNanos = new ArrayDeque<>();

    private long minRoundTripNanos = Long.MAX_VALUE;
    private long nextSendNanos;
    private long lastHeartbeatNanos;
    private long maxDelayNanos = -1;
    private int connectionIndex;

    LinkProbes(long nowNanos) {
        nextSendNanos = nowNanos;
        lastHeartbeatNanos = nowNanos;
    }

    /** Returns true if a probe is to be sent now. An {@code urgent} peer gets one at each call. */
    boolean tryStartProbe(boolean urgent, long nowNanos) {
        if (nowNanos - nextSendNanos < 0 && (!urgent || pendingNanos.size() >= MAX_PENDING_COUNT / 2)) {
            return false;
        }
        nextSendNanos = nowNanos + NORMAL_INTERVAL_NANOS;
        if (pendingNanos.size() == MAX_PENDING_COUNT) {
            pendingNanos.removeLast();
        }
        pendingNanos.add(nowNanos);
        return true;
    }

    int getConnectionIndex() {
        return connectionIndex;
    }

    /** Probes stay on a slow connection, because one congested connection can carry all of a node's traffic. */
    void selectNextConnection() {
        connectionIndex++;
    }

    void onHeartbeat(long nowNanos) {
        lastHeartbeatNanos = nowNanos;
    }

    void onResponse(long sentNanos, long nowNanos) {
        if (pendingNanos.contains(sentNanos)) {
            pendingNanos.removeIf(timeNanos -> timeNanos - sentNanos <= 0);
            minRoundTripNanos = Math.min(minRoundTripNanos, nowNanos - sentNanos);
            maxDelayNanos = Math.max(maxDelayNanos, nowNanos - sentNanos - minRoundTripNanos);
        }
    }

    void discardPendingProbes() {
        pendingNanos.clear();
    }

    /** Returns the longest delay since the previous call, or -1. The responses that follow one stall are one sample. */
    long pollDelayNanos(long nowNanos) {
        long delayNanos = maxDelayNanos;
        maxDelayNanos = -1;
        if (delayNanos < 0 && !pendingNanos.isEmpty() && lastHeartbeatNanos - pendingNanos.getFirst() > OVERDUE_NANOS) {
            long baseNanos = minRoundTripNanos == Long.MAX_VALUE ? 0 : minRoundTripNanos;
            return Math.max(0, nowNanos - pendingNanos.getFirst() - baseNanos);
        }
        return delayNanos;
    }
}
