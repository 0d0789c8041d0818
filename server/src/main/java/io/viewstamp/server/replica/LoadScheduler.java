package io.viewstamp.server.replica;

import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Starts the {@link StateLoader}s of one loop's backups, a few at a time. They wait while a replica of the loop recovers,
 * because its group tolerates one failure fewer until then. A primary starts its own loader at once.
 */
public final class LoadScheduler {
    /** A recovery may wait for an absent member indefinitely. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Lets decoding overlap execution, and bounds the length of a loop iteration. */
    private static final int MAX_STARTED_COUNT = 3;

    private LoadScheduler() {}

    /** Starts the loader that has waited longest. {@code isUrgent} means that a recovery may be waiting for the loads. */
    public static <G> void startNextLoader(
            Collection<G> groups, Function<G, HostedState> stateOfGroup, boolean isUrgent) {
        HostedState oldest = null;
        long oldestAgeNanos = -1;
        int startedCount = 0;
        for (G group : groups) {
            HostedState state = stateOfGroup.apply(group);
            StateLoader loader = state.getLoader();
            if (loader != null && loader.isStarted()) {
                startedCount++;
            } else if (loader != null && !loader.isPostponed() && loader.getAgeNanos() > oldestAgeNanos) {
                oldest = state;
                oldestAgeNanos = loader.getAgeNanos();
            }
        }
        if (oldest != null
                && startedCount < MAX_STARTED_COUNT
                && (isUrgent
                        || oldestAgeNanos >= MAX_DELAY_NANOS
                        || groups.stream().map(stateOfGroup).noneMatch(HostedState::isRecovering))) {
            oldest.startLoader();
        }
    }
}
