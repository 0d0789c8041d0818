package io.viewstamp.management.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Measures the requests per second of busy replicas on this node, in consecutive windows. */
final class RequestRates {
    private static final long WINDOW_NANOS = SECONDS.toNanos(10);

    /** Backups serve the reads until the clients have followed a new primary, so its first window is discarded. */
    private static final long FIRST_WINDOW_NANOS = SECONDS.toNanos(5);

    private record Window(long startNanos, long startCount, boolean first, OptionalLong previousRate) {}

    private final Map<Long, Window> windows = new HashMap<>();

    /** Must be repeated for each group that {@link #isMeasuring}. */
    void recordCount(long groupId, long requestCount, long nowNanos) {
        windows.compute(groupId, (_, window) -> advanceWindow(window, requestCount, nowNanos));
    }

    boolean isMeasuring(long groupId) {
        return windows.containsKey(groupId);
    }

    /** Returns true if the last rate was 0, and the group has had no request since. */
    boolean isIdle(long groupId, long requestCount) {
        Window window = windows.get(groupId);
        return window != null
                && window.previousRate().equals(OptionalLong.of(0))
                && window.startCount() == requestCount;
    }

    void stopMeasuring(long groupId) {
        windows.remove(groupId);
    }

    /** Returns the rate in the last complete window, if there is one. */
    OptionalLong findRate(long groupId) {
        Window window = windows.get(groupId);
        return window == null ? OptionalLong.empty() : window.previousRate();
    }

    private static Window advanceWindow(@Nullable Window window, long requestCount, long nowNanos) {
        if (window == null || requestCount < window.startCount()) {
            return new Window(nowNanos, requestCount, true, OptionalLong.empty());
        }
        long elapsedNanos = nowNanos - window.startNanos();
        if (elapsedNanos < (window.first() ? FIRST_WINDOW_NANOS : WINDOW_NANOS)) {
            return window;
        }
        long rate = Math.round((requestCount - window.startCount()) * 1e9 / elapsedNanos);
        return new Window(nowNanos, requestCount, false, window.first() ? OptionalLong.empty() : OptionalLong.of(rate));
    }
}
