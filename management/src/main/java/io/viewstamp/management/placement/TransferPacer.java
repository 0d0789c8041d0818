package io.viewstamp.management.placement;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Paces the primaries that balancing moves to this node, so that its request rate grows gradually and a slowdown shows
 * before the next transfer. Both delays depend on the group's rate relative to the node's. Idle groups bypass it.
 */
final class TransferPacer {
    /** In requests per second; a node that has just started serves this rate without delay. */
    private static final long MIN_NODE_RATE = 200;

    /** The pause after a transfer that doubles the node's rate. Clients follow a transfer within about 4 s. */
    private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(5);

    /** Scales the delay before a transfer, which lets the least busy of the competing groups go first. */
    private static final long ORDERING_DELAY_NANOS = SECONDS.toNanos(3);

    /** Planners repeat a refused request sooner than this. */
    private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(3);

    private long delayStartNanos;
    private long lastRequestNanos;

    TransferPacer(long nowNanos) {
        delayStartNanos = nowNanos;
        lastRequestNanos = nowNanos;
    }

    boolean tryAdmitTransfer(long groupRate, long nodeRate, long nowNanos) {
        if (nowNanos - lastRequestNanos > REQUEST_TIMEOUT_NANOS && nowNanos - delayStartNanos > 0) {
            delayStartNanos = nowNanos;
        }
        lastRequestNanos = nowNanos;
        double growth = (double) groupRate / Math.max(MIN_NODE_RATE, nodeRate);
        if (nowNanos - delayStartNanos < (long) (ORDERING_DELAY_NANOS * Math.log1p(growth))) {
            return false;
        }
        delayStartNanos = nowNanos + (long) (MAX_PAUSE_NANOS * Math.min(1, growth));
        return true;
    }
}
