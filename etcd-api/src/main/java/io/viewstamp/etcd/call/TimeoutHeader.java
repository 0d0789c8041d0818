package io.viewstamp.etcd.call;

import io.grpc.Context;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The header that gives a call its deadline, in gRPC and in the JSON gateway. */
public final class TimeoutHeader {
    public static final String NAME = "grpc-timeout";
    public static final long NO_TIMEOUT = -1;

    private static final int MAX_DIGIT_COUNT = 8;

    private TimeoutHeader() {}

    /** Returns {@link #NO_TIMEOUT} if {@code text} is invalid. */
    public static long parseNanos(String text) {
        int digitCount = text.length() - 1;
        TimeUnit unit = digitCount < 1 || digitCount > MAX_DIGIT_COUNT ? null : findUnit(text.charAt(digitCount));
        try {
            return unit == null ? NO_TIMEOUT : unit.toNanos(Integer.parseUnsignedInt(text, 0, digitCount, 10));
        } catch (NumberFormatException _) {
            return NO_TIMEOUT;
        }
    }

    public static String describeInvalidValue(String text) {
        return NAME + " '" + text + "' is not up to 8 digits and a unit";
    }

    public static Context.CancellableContext createContext(
            Context parent, long timeoutNanos, ScheduledExecutorService loop) {
        return timeoutNanos == NO_TIMEOUT
                ? parent.withCancellation()
                : parent.withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS, loop);
    }

    private static @Nullable TimeUnit findUnit(char letter) {
        return switch (letter) {
            case 'H' -> TimeUnit.HOURS;
            case 'M' -> TimeUnit.MINUTES;
            case 'S' -> TimeUnit.SECONDS;
            case 'm' -> TimeUnit.MILLISECONDS;
            case 'u' -> TimeUnit.MICROSECONDS;
            case 'n' -> TimeUnit.NANOSECONDS;
            default -> null;
        };
    }
}
