package io.viewstamp.statemachine.log;

import java.util.concurrent.TimeUnit;

/**
 * A clock that continues across view changes. Entries set it, and each replica advances it on its own monotonic clock. A
 * replica that restores or replays it is behind until the next such entry. Only reports may depend on it.
 */
public final class LoggedClock {
    private long loggedMillis;

    /** Not replicated: when this replica learned {@link #loggedMillis}, unless {@link #isLocalTimeKnown} is false. */
    private long localNanos;

    private boolean isLocalTimeKnown;

    public long getLoggedMillis() {
        return loggedMillis;
    }

    public void setLoggedMillis(long millis) {
        loggedMillis = millis;
        isLocalTimeKnown = false;
    }

    boolean needsLocalTime() {
        return !isLocalTimeKnown;
    }

    void setLocalTime(long nowNanos) {
        localNanos = nowNanos;
        isLocalTimeKnown = true;
    }

    public long getMillis(long nowNanos) {
        return loggedMillis + (isLocalTimeKnown ? TimeUnit.NANOSECONDS.toMillis(nowNanos - localNanos) : 0);
    }
}
