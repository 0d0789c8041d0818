package io.viewstamp.statemachine.log;

import io.viewstamp.statemachine.ServiceContext;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The clock against which sessions expire. It never runs faster than the monotonic clock, so no renewal is shortened,
 * and it stops while the primary is paused or refuses clients, or its quorum does not answer, so an outage does not count.
 */
public final class ServingClock {
    /** The most that one pause of the primary, or one unanswered confirmation, adds to the clock. */
    private static final long MAX_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ServiceContext context;
    private final long initialMillis;
    private long elapsedNanos;
    private long lastReadNanos;
    private long lastRunningNanos;
    private boolean isProbing;
    private long probeStartNanos;

    public ServingClock(ServiceContext context, long initialMillis) {
        this.context = context;
        this.initialMillis = initialMillis;
        this.lastReadNanos = context.getNanoTime();
        this.lastRunningNanos = context.getRunningNanos();
    }

    public long getMillis() {
        return initialMillis + getElapsedMillis();
    }

    /** Returns the time for which this primary has served. */
    public long getElapsedMillis() {
        long nowNanos = context.getNanoTime();
        long runningNanos = context.getRunningNanos();
        // A gap between two readings is no pause as far as the event loop has run without this group.
        long allowedNanos = isProbing
                ? Math.max(0, probeStartNanos + MAX_STALL_NANOS - lastReadNanos)
                : Math.max(MAX_STALL_NANOS, runningNanos - lastRunningNanos);
        lastRunningNanos = runningNanos;
        elapsedNanos += context.isRefusingClients() ? 0 : Math.min(nowNanos - lastReadNanos, allowedNanos);
        lastReadNanos = nowNanos;
        return TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
    }

    /** Unless a probe is in progress, asks the quorum through {@code confirmation} and then runs {@code action}. */
    public void probeQuorum(Consumer<Runnable> confirmation, Runnable action) {
        if (isProbing) {
            return;
        }
        getElapsedMillis();
        isProbing = true;
        probeStartNanos = lastReadNanos;
        confirmation.accept(() -> {
            getElapsedMillis();
            isProbing = false;
            action.run();
        });
    }
}
