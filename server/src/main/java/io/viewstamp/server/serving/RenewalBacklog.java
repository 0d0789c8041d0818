package io.viewstamp.server.serving;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Collects a node's evidence that renewals wait for the service: in its loops, in handshakes or in the network. Each piece
 * postpones expiry a little, so one slow client changes nothing, while a steady stream of them stops it. Thread-safe.
 */
public final class RenewalBacklog {
    private static final long MIN_LOOP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MIN_CLIENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long NANOS_PER_DELAYED_CLIENT = TimeUnit.MILLISECONDS.toNanos(200);

    /** How long expiry stays postponed after the last evidence, for the clients that are the last to return. */
    private static final long MAX_REMAINING_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long RECENT_LOOP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final AtomicLong endNanos;
    private volatile long loopDelayEndNanos;
    private volatile long lastEvidenceNanos;

    public RenewalBacklog(long nowNanos) {
        endNanos = new AtomicLong(nowNanos);
        loopDelayEndNanos = nowNanos;
        lastEvidenceNanos = nowNanos;
    }

    /** Not cumulative, because one pause of the process delays every loop. */
    public void recordLoopDelay(long delayNanos, long nowNanos) {
        if (delayNanos >= MIN_LOOP_DELAY_NANOS) {
            loopDelayEndNanos = nowNanos + RECENT_LOOP_DELAY_NANOS;
            lastEvidenceNanos = nowNanos;
            endNanos.updateAndGet(oldNanos ->
                    nowNanos + Math.min(Math.max(oldNanos - nowNanos, 2 * delayNanos), MAX_REMAINING_NANOS));
        }
    }

    /** A client has waited this long for its handshake, or has tried this long to renew. */
    public void recordClientDelay(long delayNanos, long nowNanos) {
        if (delayNanos >= MIN_CLIENT_DELAY_NANOS) {
            lastEvidenceNanos = nowNanos;
            endNanos.updateAndGet(oldNanos -> nowNanos
                    + Math.min(Math.max(0, oldNanos - nowNanos) + NANOS_PER_DELAYED_CLIENT, MAX_REMAINING_NANOS));
        }
    }

    /** A client's delay can be that of its link, but a loop's delay is the node's own. */
    boolean hasRecentLoopDelay(long nowNanos) {
        return loopDelayEndNanos - nowNanos > 0;
    }

    /** Changes whenever a backlog may have begun for some member. */
    public long getLastEvidenceNanos() {
        return lastEvidenceNanos;
    }

    /**
     * Returns whether renewals may be waiting for a member that entered its view at {@code viewStartNanos}. Only the part of
     * a delay within that view counts, so the pause that has deposed a primary is no evidence in its next view.
     */
    boolean exists(long viewStartNanos, long nowNanos) {
        long evidenceNanos = lastEvidenceNanos;
        long maxDelayNanos = evidenceNanos - viewStartNanos;
        return endNanos.get() - nowNanos > 0
                && maxDelayNanos >= MIN_LOOP_DELAY_NANOS
                && nowNanos - evidenceNanos < 2 * maxDelayNanos;
    }
}
