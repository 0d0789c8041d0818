package io.viewstamp.server.admission;

import io.viewstamp.server.transport.Loop;
import java.util.HashMap;
import java.util.Map;

/** The recently refused clients of one queue, by their backlog keys, and how often each may still go first. */
final class RefusedClients {
    /** A refusal leaves its client a window of few calls, so one turn would serve it far less than the others. */
    static final int PRIORITY_TURN_COUNT = 4;

    private static final long RETENTION_NANOS = 2 * RequestScheduler.MAX_RETRY_DELAY_NANOS;

    private final Loop loop;
    private Map<Object, Integer> recentCounts = new HashMap<>(0);
    private Map<Object, Integer> earlierCounts = new HashMap<>(0);
    private boolean isExpiryScheduled;

    RefusedClients(Loop loop) {
        this.loop = loop;
    }

    void add(Object key) {
        earlierCounts.remove(key);
        recentCounts.put(key, PRIORITY_TURN_COUNT);
        scheduleExpiry();
    }

    boolean tryTakePriorityTurn(Object key) {
        return tryDecrement(recentCounts, key) || tryDecrement(earlierCounts, key);
    }

    private static boolean tryDecrement(Map<Object, Integer> counts, Object key) {
        Integer count = counts.remove(key);
        if (count != null && count > 1) {
            counts.put(key, count - 1);
        }
        return count != null;
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            loop.schedule(RETENTION_NANOS, this::expireKeys);
        }
    }

    private void expireKeys() {
        isExpiryScheduled = false;
        earlierCounts = recentCounts;
        recentCounts = new HashMap<>(0);
        if (!earlierCounts.isEmpty()) {
            scheduleExpiry();
        }
    }
}
