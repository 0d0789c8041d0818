package io.viewstamp.server.serving;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Measures how long a group has been unavailable, as one of its replicas sees it. */
public final class OutageMeter {
    /** A restarted replica takes its stored view for a working one until it has tried to reach the primary. */
    private static final long MIN_AVAILABLE_NANOS = TimeUnit.MILLISECONDS.toNanos(480);

    private final TickClock clock;
    private OptionalLong lastAvailableNanos = OptionalLong.empty();
    private boolean isAvailable;
    private long availableSinceNanos;

    public OutageMeter(TickClock clock) {
        this.clock = clock;
    }

    /** Called on each tick of the group. The value holds for the ticks that the group skips afterwards. */
    public void setAvailable(boolean available) {
        advance();
        if (available && !isAvailable) {
            availableSinceNanos = clock.getLastTickNanos();
        }
        isAvailable = available;
    }

    /** Returns 0 for the gap of an ordinary view change. */
    public long getOutageNanos(long nowNanos) {
        advance();
        long outageNanos = lastAvailableNanos.isEmpty() ? Long.MAX_VALUE : nowNanos - lastAvailableNanos.getAsLong();
        return outageNanos < TickClock.MIN_OUTAGE_NANOS ? 0 : outageNanos;
    }

    private void advance() {
        if (!isAvailable) {
            return;
        }
        if (clock.getOutageEndNanos() - availableSinceNanos > 0) {
            recordAvailability(clock.getOutageStartNanos());
            availableSinceNanos = clock.getOutageEndNanos();
        }
        recordAvailability(clock.getLastTickNanos());
    }

    private void recordAvailability(long untilNanos) {
        if (untilNanos - availableSinceNanos >= MIN_AVAILABLE_NANOS) {
            lastAvailableNanos = OptionalLong.of(untilNanos);
        }
    }
}
