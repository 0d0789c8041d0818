package io.viewstamp.server.hosting;

import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Starts the {@link StateLoader}s of one loop's backups, a few at a time. They wait while a replica of the loop recovers,
 * because its group tolerates one failure fewer until then. A primary starts its own loader at once.
 */
final class LoadScheduler {
    /** A recovery may wait for an absent member indefinitely. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Lets decoding overlap execution, and bounds the length of a loop iteration. */
    private static final int MAX_STARTED_COUNT = 3;

    private LoadScheduler() {}

    /** @param isUrgent a recovery may be waiting for the loads */
    static void startNextLoader(Collection<HostedGroup> groups, boolean isUrgent) {
        HostedGroup oldest = null;
        long oldestAgeNanos = -1;
        int startedCount = 0;
        for (HostedGroup group : groups) {
            StateLoader loader = group.getState().getLoader();
            if (loader != null && loader.isStarted()) {
                startedCount++;
            } else if (loader != null && !loader.isPostponed() && loader.getAgeNanos() > oldestAgeNanos) {
                oldest = group;
                oldestAgeNanos = loader.getAgeNanos();
            }
        }
        if (oldest != null
                && startedCount < MAX_STARTED_COUNT
                && (isUrgent
                        || oldestAgeNanos >= MAX_DELAY_NANOS
                        || groups.stream().noneMatch(HostedGroup::isRecovering))) {
            oldest.getState().startLoader();
        }
    }
}
