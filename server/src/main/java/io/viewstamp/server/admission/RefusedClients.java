package io.viewstamp.server.admission;

import io.viewstamp.server.transport.Loop;
import java.util.HashSet;
import java.util.Set;

/** The clients of one queue that were refused and have not returned yet, by their backlog keys. */
final class RefusedClients {
    private static final long RETENTION_NANOS = 2 * RequestScheduler.MAX_RETRY_DELAY_NANOS;

    private final Loop loop;
    private Set<Object> recentKeys = Set.of();
    private Set<Object> earlierKeys = Set.of();
    private boolean isExpiryScheduled;

    RefusedClients(Loop loop) {
        this.loop = loop;
    }

    void add(Object key) {
        if (recentKeys.isEmpty()) {
            recentKeys = new HashSet<>();
        }
        recentKeys.add(key);
        scheduleExpiry();
    }

    boolean remove(Object key) {
        return (recentKeys.contains(key) && recentKeys.remove(key))
                || (earlierKeys.contains(key) && earlierKeys.remove(key));
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            loop.schedule(RETENTION_NANOS, this::expireKeys);
        }
    }

    private void expireKeys() {
        isExpiryScheduled = false;
        earlierKeys = recentKeys;
        recentKeys = Set.of();
        if (!earlierKeys.isEmpty()) {
            scheduleExpiry();
        }
    }
}
