package io.viewstamp.timing;

import java.util.concurrent.TimeUnit;

/** Tells whether more than one user has recently used a resource. Thread-safe; a race only delays a detection. */
public final class SharedUseDetector {
    /** Longer than the renewal interval of a session with the default TTL. */
    private static final long SHARED_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Threads that share the detector write to it at most this often. */
    private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private volatile long lastUserId;
    private volatile long lastChangeNanos;

    public SharedUseDetector(long nowNanos) {
        lastChangeNanos = nowNanos - SHARED_PERIOD_NANOS;
    }

    /** {@code userId} is not 0. */
    public void recordUse(long userId, long nowNanos) {
        if (lastUserId == 0) {
            lastUserId = userId;
        } else if (userId != lastUserId && nowNanos - lastChangeNanos >= UPDATE_INTERVAL_NANOS) {
            lastUserId = userId;
            lastChangeNanos = nowNanos;
        }
    }

    public boolean isShared(long nowNanos) {
        return nowNanos - lastChangeNanos < SHARED_PERIOD_NANOS;
    }
}
