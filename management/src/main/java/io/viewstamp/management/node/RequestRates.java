package io.viewstamp.management.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.LocalReplica;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** Measures the requests per second of each group whose primary is on this node, in consecutive windows. */
final class RequestRates {
    private static final long WINDOW_NANOS = SECONDS.toNanos(10);

    /** Backups serve the reads until the clients have followed a new primary, so its first window is discarded. */
    private static final long FIRST_WINDOW_NANOS = SECONDS.toNanos(5);

    private record Window(long startNanos, long startCount, boolean first, OptionalLong previousRate) {}

    private Map<Long, Window> windows = Map.of();

    void recordCounts(Collection<LocalReplica> replicas, long nowNanos) {
        Map<Long, Window> nextWindows = new HashMap<>();
        for (LocalReplica replica : replicas) {
            if (replica.serving()) {
                nextWindows.put(replica.groupId(), advanceWindow(replica, nowNanos));
            }
        }
        windows = nextWindows;
    }

    /** Returns the rate in the last complete window, if there is one. */
    OptionalLong findRate(long groupId) {
        Window window = windows.get(groupId);
        return window == null ? OptionalLong.empty() : window.previousRate();
    }

    private Window advanceWindow(LocalReplica replica, long nowNanos) {
        Window window = windows.get(replica.groupId());
        long requestCount = replica.requestCount();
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
