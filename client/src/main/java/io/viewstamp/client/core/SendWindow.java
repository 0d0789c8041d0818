package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.Durations.SECOND_NANOS;

import io.viewstamp.protocol.Limits;

/**
 * The congestion window of one {@link CallQueue}: how many attempts may be in flight. A rejection or a delayed attempt
 * halves it. It then grows by one per round trip, and doubles per round trip once there is no sign of congestion.
 */
final class SendWindow {
    private static final int MAX_SIZE = Limits.MAX_PENDING_WRITES_PER_CLIENT;

    /**
     * A node cannot reject what waits in the network, and a renewal cannot overtake it. So a longer round trip counts
     * as congestion. The value is above the usual stalls of a healthy node, and well below a session's TTL.
     */
    private static final long MAX_ROUND_TRIP_NANOS = 500 * MILLISECOND_NANOS;

    /** Keeps some batching where round trips are long for another reason, such as a slow disk. */
    private static final int MIN_SIZE_AFTER_DELAY = 2;

    /** Beyond this, sessions are at risk, and the window drops to its minimum. */
    private static final long SEVERE_ROUND_TRIP_NANOS = 2 * MAX_ROUND_TRIP_NANOS;

    private static final long CONGESTION_PERIOD_NANOS = SECOND_NANOS;

    private double size = MAX_SIZE;
    private long lastDecreaseNanos = -CONGESTION_PERIOD_NANOS;
    private long lastRejectionNanos = -CONGESTION_PERIOD_NANOS;

    boolean hasCapacity(int inFlightCount) {
        return inFlightCount + 1 <= size;
    }

    void recordSuccess(long sentNanos, long nowNanos) {
        if (nowNanos - sentNanos <= MAX_ROUND_TRIP_NANOS) {
            size = Math.min(size + (isCongested(nowNanos) ? 1 / size : 1), MAX_SIZE);
        }
    }

    boolean isCongested(long nowNanos) {
        return nowNanos - lastDecreaseNanos < CONGESTION_PERIOD_NANOS;
    }

    void recordRejection(int inFlightCount, long nowNanos) {
        lastRejectionNanos = nowNanos;
        decreaseSize(Math.max(1, inFlightCount / 2), nowNanos);
    }

    /** An attempt from before the last decrease does not show its effect, and causes no further halving. */
    void checkDelay(long sentNanos, int inFlightCount, LossDetector lossDetector, long nowNanos) {
        if (nowNanos - sentNanos <= MAX_ROUND_TRIP_NANOS) {
            return;
        }
        int safeSize = lossDetector.getSafeWindowSize(nowNanos);
        if (nowNanos - sentNanos > SEVERE_ROUND_TRIP_NANOS) {
            decreaseSize(safeSize, nowNanos);
        } else if (sentNanos >= lastDecreaseNanos) {
            decreaseSize(Math.max(MIN_SIZE_AFTER_DELAY, inFlightCount / 2), nowNanos);
        }
        // Late answers do not grow the window, so one large frame would keep it small for as long as the node is slow.
        if (nowNanos - lastRejectionNanos >= CONGESTION_PERIOD_NANOS) {
            size = Math.max(size, safeSize);
        }
    }

    private void decreaseSize(int newSize, long nowNanos) {
        size = Math.min(size, newSize);
        lastDecreaseNanos = nowNanos;
    }
}
