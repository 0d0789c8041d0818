package io.viewstamp.server.budget;

import java.util.concurrent.TimeUnit;

/** A token bucket that holds one window, gains one in each {@link MemoryLedger#UPDATE_INTERVAL_NANOS}, and may be overdrawn. */
public final class TokenBucket {
    /** By then every member has measured the write that has overdrawn the window. */
    private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private double availableBytes = Double.MAX_VALUE;
    private long refillNanos;
    private long chargeNanos;

    public void refill(long windowBytes, long nowNanos) {
        if (nowNanos - chargeNanos >= MAX_DEBT_NANOS) {
            availableBytes = Math.max(0, availableBytes);
        }
        // The threads that share a window may call it out of the order of their clock readings.
        double intervalCount = (double) Math.max(0, nowNanos - refillNanos) / MemoryLedger.UPDATE_INTERVAL_NANOS;
        availableBytes = Math.min((double) windowBytes, availableBytes + intervalCount * windowBytes);
        refillNanos = nowNanos;
    }

    public boolean isOpen() {
        return availableBytes > 0;
    }

    public void charge(long bytes) {
        availableBytes -= bytes;
        chargeNanos = refillNanos;
    }
}
