package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.Durations.SECOND_NANOS;

/**
 * Spaces the connections that one namespace opens because its primary is silent. If the cause is congestion, each of
 * them costs as many packets as several calls, and all clients open them at once. See journal/scale.md.
 */
final class LookupBackoff {
    private static final long INITIAL_DELAY_NANOS = 500 * MILLISECOND_NANOS;
    private static final long MAX_DELAY_NANOS = 8 * SECOND_NANOS;

    private long delayNanos;
    private long nextConnectNanos;

    /** Returns true if a connection may be opened now. The delay doubles, or restarts after an idle period. */
    boolean tryAcquireConnection(long nowNanos) {
        if (nowNanos < nextConnectNanos) {
            return false;
        }
        boolean wasIdle = nowNanos > nextConnectNanos + MAX_DELAY_NANOS;
        delayNanos = wasIdle || delayNanos == 0 ? INITIAL_DELAY_NANOS : Math.min(2 * delayNanos, MAX_DELAY_NANOS);
        nextConnectNanos = nowNanos + delayNanos;
        return true;
    }

    /** Called when the locator adopts another route. */
    void reset() {
        delayNanos = 0;
        nextConnectNanos = 0;
    }
}
