package io.viewstamp.statemachine;

import io.viewstamp.protocol.Limits;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The wait that keeps the leaders and lock holders of a group apart from those of its successor. Any ephemeral key may
 * be a lock, because the lock recipes of etcd's clients consist of ordinary transactions.
 */
final class GrantDelay {
    private GrantDelay() {}

    /** Returns the milliseconds for which a client may rely on the grants and ephemeral keys of a sealed state. */
    static long computeAfterSeal(NamespaceState state) {
        long delayMillis = state.elections.getLongestGrantTtlMillis();
        for (Session session : state.sessions.getSessions()) {
            if (!state.keys.getSessionKeys(session.id).isEmpty()) {
                delayMillis = Math.max(delayMillis, session.getLockWaitMillis());
            }
        }
        return delayMillis;
    }

    /** Returns the same for a state whose later entries are unknown, in which any session may have acquired a lock. */
    static long computeWithoutSeal(NamespaceState state) {
        long delayMillis = Math.max(Limits.MAX_CANDIDATE_TTL_MILLIS, state.sessions.getLongestLockWaitMillis());
        Hold hold = findActivationHold(state);
        return hold == null ? delayMillis : Math.max(delayMillis, hold.durationMillis);
    }

    /** Holds are ordered by op-number, and none precedes the activation. */
    private static @Nullable Hold findActivationHold(NamespaceState state) {
        Collection<Hold> holds = state.elections.getHolds();
        Hold first = holds.isEmpty() ? null : holds.iterator().next();
        return first != null && first.coversAllElections ? first : null;
    }
}
