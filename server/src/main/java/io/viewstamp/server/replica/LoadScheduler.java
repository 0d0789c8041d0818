package io.viewstamp.server.replica;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Starts the {@link StateLoader}s of one loop's backups, a few at a time. They wait while a replica of the loop recovers,
 * because its group tolerates one failure fewer until then. A primary starts its own loader at once.
 */
public final class LoadScheduler {
    /** A recovery may wait for an absent member indefinitely. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Lets decoding overlap execution, and bounds the length of a loop iteration. */
    private static final int MAX_STARTED_COUNT = 3;

    /** In the order in which they began to wait. */
    private final SequencedSet<HostedState> waitingStates = new LinkedHashSet<>();

    private final Set<HostedState> startedStates = new HashSet<>();
    private final Set<HostedState> recoveringStates = new HashSet<>();

    /** Must be called when the loader of {@code state} or the status of its replica has changed. */
    public void updateState(HostedState state) {
        StateLoader loader = state.getLoader();
        setMembership(waitingStates, state, loader != null && !loader.isStarted() && !state.isUnloaded());
        setMembership(startedStates, state, loader != null && loader.isStarted());
        setMembership(recoveringStates, state, state.isRecovering());
    }

    private static void setMembership(Set<HostedState> states, HostedState state, boolean isMember) {
        if (isMember) {
            states.add(state);
        } else {
            states.remove(state);
        }
    }

    /** Starts the loader that has waited longest. {@code isUrgent} means that a recovery may be waiting for the loads. */
    public void startNextLoader(boolean isUrgent) {
        HostedState oldest =
                startedStates.size() < MAX_STARTED_COUNT && !waitingStates.isEmpty() ? waitingStates.getFirst() : null;
        if (oldest != null
                && (isUrgent || recoveringStates.isEmpty() || getLoader(oldest).getAgeNanos() >= MAX_DELAY_NANOS)) {
            oldest.startLoader();
        }
    }

    private static StateLoader getLoader(HostedState state) {
        return Objects.requireNonNull(state.getLoader());
    }
}
