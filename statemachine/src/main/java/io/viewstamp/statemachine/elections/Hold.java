package io.viewstamp.statemachine.elections;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A period in which elections stay without a leader, because a former leader may not know that its grant ended. The hold
 * of a running lock wait has no elections.
 */
public final class Hold {
    /** Of the hold with which an activation delays locks. The id of any other hold is an op-number. */
    public static final long LOCK_HOLD_ID = 0;

    public final long id;
    public final long durationMillis;

    /** True for the delay after activation. */
    public final boolean coversAllElections;

    final List<Election> elections = new ArrayList<>();

    // Not replicated. Each replica counts from a moment at which it knew the hold to be committed, so a view change
    // neither shortens nor restarts the wait.
    private boolean isTimerStarted;
    private long startNanos;

    public Hold(long id, long durationMillis, boolean coversAllElections) {
        this.id = id;
        this.durationMillis = durationMillis;
        this.coversAllElections = coversAllElections;
    }

    /** Starts this replica's timer unless it is running, and returns whether the duration has passed. */
    public boolean pollTimer(long nowNanos) {
        if (!isTimerStarted) {
            isTimerStarted = true;
            startNanos = nowNanos;
        }
        return nowNanos - startNanos >= TimeUnit.MILLISECONDS.toNanos(durationMillis);
    }

    /** Makes this replica's timer elapse within {@code remainingMillis}. */
    public void limitTimer(long nowNanos, long remainingMillis) {
        long limitedStartNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(durationMillis - remainingMillis);
        if (!isTimerStarted || limitedStartNanos - startNanos < 0) {
            isTimerStarted = true;
            startNanos = limitedStartNanos;
        }
    }

    /** Returns the whole duration while this replica's timer has not started. */
    public long getRemainingMillis(long nowNanos) {
        return Math.max(
                0, durationMillis - (isTimerStarted ? TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos) : 0));
    }
}
