package io.viewstamp.server.serving;

import java.util.concurrent.TimeUnit;

/** Records the ticks of one loop, so that a group can tell a pause of the loop from the ticks that it has skipped. */
public final class TickClock {
    public static final long INTERVAL_MILLIS = 20;

    /** The shortest gap between two ticks that is an outage. */
    static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private long lastTickNanos;
    private long runningNanos;
    private long outageStartNanos;
    private long outageEndNanos;

    public TickClock(long nowNanos) {
        lastTickNanos = nowNanos;
        outageStartNanos = nowNanos;
        outageEndNanos = nowNanos;
    }

    public void recordTick(long nowNanos) {
        if (nowNanos - lastTickNanos >= MIN_OUTAGE_NANOS) {
            outageStartNanos = lastTickNanos;
            outageEndNanos = nowNanos;
        }
        runningNanos = getRunningNanos(nowNanos);
        lastTickNanos = nowNanos;
    }

    /** See {@link io.viewstamp.statemachine.ServiceContext#getRunningNanos}. */
    public long getRunningNanos(long nowNanos) {
        return runningNanos + Math.min(nowNanos - lastTickNanos, MAX_STEP_NANOS);
    }

    long getLastTickNanos() {
        return lastTickNanos;
    }

    /** Returns the time of the tick before the latest outage of the loop. */
    long getOutageStartNanos() {
        return outageStartNanos;
    }

    /** Returns the time of the tick after the latest outage of the loop. */
    long getOutageEndNanos() {
        return outageEndNanos;
    }
}
