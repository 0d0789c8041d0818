package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.Durations.SECOND_NANOS;

import java.util.function.BooleanSupplier;

/**
 * Tells whether the late answers on a connection come from the network or from a busy node. A node's kernel
 * acknowledges packets however busy the node is, so only the network causes frequent retransmissions. Holding calls back
 * from a busy node would make each of them wait for more of its slow round trips. See journal/failover.md.
 */
final class LossDetector {
    /** A poll is a system call. */
    static final long POLL_INTERVAL_NANOS = 100 * MILLISECOND_NANOS;

    private static final long LOSS_PERIOD_NANOS = SECOND_NANOS;

    /** About twice TCP's initial congestion window, which delays a renewal little even on a slow link. */
    private static final int SAFE_WINDOW_BYTES = 32 * 1024;

    private static final int MAX_SAFE_WINDOW_SIZE = 16;

    private final BooleanSupplier lossPoller;
    private long nextPollNanos;
    private long lossEndNanos;

    /** A moving average of the sizes of requests and responses. One large frame must not serialize the small ones. */
    private int recentFrameBytes;

    LossDetector(BooleanSupplier lossPoller) {
        this.lossPoller = lossPoller;
    }

    void recordFrame(int frameBytes) {
        recentFrameBytes += (frameBytes - recentFrameBytes) / MAX_SAFE_WINDOW_SIZE;
    }

    boolean hasRecentLoss(long nowNanos) {
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            if (lossPoller.getAsBoolean()) {
                lossEndNanos = nowNanos + LOSS_PERIOD_NANOS;
            }
        }
        return nowNanos < lossEndNanos;
    }

    /** Returns true if there is no loss, and {@code callCount} calls are sent within two round trips. */
    boolean isShortQueue(int callCount, long nowNanos) {
        return !hasRecentLoss(nowNanos) && callCount <= 2 * getSafeWindowSize(nowNanos);
    }

    /** Returns how many attempts may stay in flight although answers are late. */
    int getSafeWindowSize(long nowNanos) {
        return hasRecentLoss(nowNanos)
                ? 1
                : Math.max(1, Math.min(SAFE_WINDOW_BYTES / (recentFrameBytes + 1), MAX_SAFE_WINDOW_SIZE));
    }
}
