package io.viewstamp.client.core.runtime;

import java.time.Duration;

/** Arithmetic on the core's time scale. */
public final class Durations {
    /** A time that is never reached. */
    public static final long NEVER = Long.MAX_VALUE;

    public static final long MILLISECOND_NANOS = 1_000_000;
    public static final long SECOND_NANOS = 1_000_000_000;

    /** About 73 years, so that adding it to the current time cannot overflow. */
    private static final Duration MAX_DURATION = Duration.ofNanos(Long.MAX_VALUE / 4);

    private Durations() {}

    public static long toPositiveNanos(String parameterName, Duration duration) {
        if (duration.isNegative() || duration.isZero()) {
            throw new IllegalArgumentException(parameterName + "=" + duration + " is not positive");
        }
        return (duration.compareTo(MAX_DURATION) > 0 ? MAX_DURATION : duration).toNanos();
    }

    /** Converts a {@code uint32} field of milliseconds to nanoseconds. */
    public static long fromUnsignedMillis(int millis) {
        return Integer.toUnsignedLong(millis) * MILLISECOND_NANOS;
    }

    /** Returns the {@code timeout_millis} of a request: at least 1, or 0 if {@code deadlineNanos} is {@link #NEVER}. */
    public static int toTimeoutMillis(long deadlineNanos, long nowNanos) {
        long remainingMillis = Math.max(1, (deadlineNanos - nowNanos) / MILLISECOND_NANOS);
        return deadlineNanos == NEVER ? 0 : (int) Math.min(remainingMillis, Integer.MAX_VALUE);
    }
}
