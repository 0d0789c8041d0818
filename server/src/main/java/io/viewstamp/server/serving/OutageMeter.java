package io.viewstamp.server.serving;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Measures how long a group has been unavailable, as one of its replicas sees it. */
public final class OutageMeter {
    private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A restarted replica takes its stored view for a working one until it has tried to reach the primary. */
    private static final int MIN_AVAILABLE_TICKS = 25;

    private OptionalLong lastAvailableNanos = OptionalLong.empty();
    private int availableTickCount;
    private long lastTickNanos;

    public void tick(boolean available, long nowNanos) {
        boolean wasPaused = nowNanos - lastTickNanos >= MIN_OUTAGE_NANOS;
        lastTickNanos = nowNanos;
        availableTickCount = available && !wasPaused ? Math.min(availableTickCount + 1, MIN_AVAILABLE_TICKS) : 0;
        if (availableTickCount == MIN_AVAILABLE_TICKS) {
            lastAvailableNanos = OptionalLong.of(nowNanos);
        }
    }

    /** Returns 0 for the gap of an ordinary view change. */
    public long getOutageNanos(long nowNanos) {
        long outageNanos = lastAvailableNanos.isEmpty() ? Long.MAX_VALUE : nowNanos - lastAvailableNanos.getAsLong();
        return outageNanos < MIN_OUTAGE_NANOS ? 0 : outageNanos;
    }
}
