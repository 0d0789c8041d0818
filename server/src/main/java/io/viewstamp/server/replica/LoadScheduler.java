package io.viewstamp.server.replica;

import io.viewstamp.server.transport.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders the work of one loop's {@link StateLoader}s. A primary starts its own loader at once, and its slices come
 * first, because its group serves nothing until then. Backups start a few at a time. They wait for the primaries, and
 * while a replica of the loop recovers, because its group tolerates one failure fewer until then.
 */
public final class LoadScheduler {
    /** A recovery may wait for an absent member indefinitely. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Once a primary has loaded, its clients reconnect, renew their sessions and send their backlog. */
    private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The same on a busy loop, which competes with the compilers. See journal/experiments/restart-time.md. */
    private static final long BUSY_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A loop is busy if it has used this share of a core since that load. */
    private static final double BUSY_CPU_SHARE = 0.25;

    /** Lets decoding overlap execution. */
    private static final int MAX_STARTED_COUNT = 3;

    /**
     * An iteration has one slice, which leaves requests most of their budget of CPU time. Beyond that, primaries load for
     * as long as the loop's other work has taken, within these two limits.
     */
    private static final long MAX_PRIMARY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MAX_PRIMARY_SLICE_COUNT = 100;

    private final Loop loop;

    /** In the order in which they began to wait. */
    private final SequencedSet<HostedState> waitingStates = new LinkedHashSet<>();

    /** In the order in which they started. */
    private final SequencedSet<HostedState> startedStates = new LinkedHashSet<>();

    private final Set<HostedState> recoveringStates = new HashSet<>();
    private final Map<HostedState, Runnable> slicesByState = new HashMap<>();
    private boolean areSlicesScheduled;
    private long scheduledNanos;
    private @Nullable HostedState lastLoadedPrimary;
    private long primaryLoadedNanos;
    private long primaryLoadedCpuNanos;

    public LoadScheduler(Loop loop) {
        this.loop = loop;
    }

    /** Must be called when the loader of {@code state} or the status of its replica has changed. */
    public void updateState(HostedState state) {
        StateLoader loader = state.getLoader();
        if (loader == null && startedStates.contains(state) && state.isPrimary()) {
            lastLoadedPrimary = state;
            primaryLoadedNanos = loop.getNanoTime();
            primaryLoadedCpuNanos = loop.getCpuNanos();
        }
        setMembership(waitingStates, state, loader != null && !loader.isStarted() && !state.isUnloaded());
        setMembership(startedStates, state, loader != null && loader.isStarted());
        setMembership(recoveringStates, state, state.isRecovering());
        if (!startedStates.contains(state)) {
            slicesByState.remove(state);
        }
    }

    /** Runs {@code slice} in a later iteration, unless the loader of {@code state} is replaced before that. */
    public void scheduleSlice(HostedState state, Runnable slice) {
        slicesByState.put(state, slice);
        scheduleSlices();
    }

    private void scheduleSlices() {
        if (!areSlicesScheduled && !slicesByState.isEmpty()) {
            areSlicesScheduled = true;
            scheduledNanos = loop.getNanoTime();
            loop.runInNextIteration(this::runSlices);
        }
    }

    /** Finishes one loader before the next, so that some groups serve early instead of all of them late. */
    private void runSlices() {
        long startNanos = loop.getNanoTime();
        long primaryNanos = Math.min(startNanos - scheduledNanos, MAX_PRIMARY_NANOS);
        for (int count = 0; count < MAX_PRIMARY_SLICE_COUNT && !slicesByState.isEmpty(); count++) {
            HostedState next = selectNextState();
            if (count > 0 && !(next.isPrimary() && loop.getNanoTime() - startNanos < primaryNanos)) {
                break;
            }
            Objects.requireNonNull(slicesByState.remove(next)).run();
        }
        areSlicesScheduled = false;
        scheduleSlices();
    }

    private HostedState selectNextState() {
        List<HostedState> candidates =
                startedStates.stream().filter(slicesByState::containsKey).toList();
        return candidates.stream().filter(HostedState::isPrimary).findFirst().orElse(candidates.getFirst());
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
        if (oldest != null && (isUrgent || !mustWait(oldest))) {
            oldest.startLoader();
        }
    }

    private boolean mustWait(HostedState backup) {
        return startedStates.stream().anyMatch(HostedState::isPrimary)
                || isBacklogExpected()
                || (!recoveringStates.isEmpty() && getLoader(backup).getAgeNanos() < MAX_DELAY_NANOS);
    }

    /** A restarted primary may learn only after its load that it has a successor. */
    private boolean isBacklogExpected() {
        if (lastLoadedPrimary != null && hasBacklogEnded()) {
            lastLoadedPrimary = null;
        }
        return lastLoadedPrimary != null && lastLoadedPrimary.isPrimary();
    }

    private boolean hasBacklogEnded() {
        long elapsedNanos = loop.getNanoTime() - primaryLoadedNanos;
        return elapsedNanos >= BUSY_BACKLOG_NANOS
                || (elapsedNanos >= BACKLOG_NANOS
                        && loop.getCpuNanos() - primaryLoadedCpuNanos < BUSY_CPU_SHARE * elapsedNanos);
    }

    private static StateLoader getLoader(HostedState state) {
        return Objects.requireNonNull(state.getLoader());
    }
}
