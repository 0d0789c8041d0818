package io.viewstamp.statemachine;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The wait that keeps the leaders and lock holders of a group apart from those of its successor. Any ephemeral key may
 * be a lock, because the lock recipes of etcd's clients consist of ordinary transactions.
 */
final class GrantDelay {
    private static final int RETRY_DELAY_MILLIS = 1000;

    private GrantDelay() {}

    /**
     * Refuses, during the delay, a command that could give a lock a second holder. The refusal is the command's final
     * result, so its code is none that a client retries with the same request number.
     */
    static void checkElapsed(NamespaceState state) {
        Hold hold = findActivationHold(state);
        if (hold != null && state.hasFeatureLevel(2)) {
            throw new RequestException(Failure.newBuilder()
                    .setCode(FailureCode.FAILED_PRECONDITION)
                    .setMessage("the namespace accepts no etcd lease and no ephemeral key for grant_delay_millis="
                            + hold.durationMillis + " after its restore or forced recovery, while earlier locks expire")
                    .setRetryDelayMillis(RETRY_DELAY_MILLIS)
                    .build());
        }
    }

    /** Returns the milliseconds for which a client may rely on the grants and ephemeral keys of a sealed state. */
    static long computeAfterSeal(NamespaceState state) {
        long delayMillis = Math.max(state.elections.getLongestGrantTtlMillis(), computeForLongLocks(state));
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
        delayMillis = Math.max(delayMillis, computeForLongLocks(state));
        Hold hold = findActivationHold(state);
        return hold == null ? delayMillis : Math.max(delayMillis, hold.durationMillis);
    }

    /** A long TTL usually expires data, and counts in full only if one of the session's keys is known to be a lock. */
    private static long computeForLongLocks(NamespaceState state) {
        return !state.sessions.hasLongSessions()
                ? 0
                : state.keys
                        .lockKeys
                        .getSessionIds()
                        .longStream()
                        .mapToObj(sessionId -> state.sessions.findSession(sessionId, 0))
                        .filter(Objects::nonNull)
                        .mapToLong(session -> Math.min(session.ttlMillis, RequestValidator.MAX_GRANT_DELAY_MILLIS))
                        .max()
                        .orElse(0);
    }

    /** Holds are ordered by op-number, and none precedes the activation. */
    private static @Nullable Hold findActivationHold(NamespaceState state) {
        Collection<Hold> holds = state.elections.getHolds();
        Hold first = holds.isEmpty() ? null : holds.iterator().next();
        return first != null && first.coversAllElections ? first : null;
    }
}
