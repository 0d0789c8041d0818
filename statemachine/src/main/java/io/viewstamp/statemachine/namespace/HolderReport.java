package io.viewstamp.statemachine.namespace;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.statemachine.elections.Hold;
import io.viewstamp.statemachine.sessions.Session;
import java.util.Collection;

/** Reports how long clients may rely on the grants and ephemeral keys of a state, for the waits of its successor. */
final class HolderReport {
    private HolderReport() {}

    /** Scans all sessions only for a sealed state. */
    static void addFields(NamespaceState state, NamespaceInfo.Builder info) {
        LockWaitInfo wait = state.lockWait.getInfo();
        if (wait.getState() != LockWaitInfo.State.NONE) {
            info.setLockWait(wait);
        }
        long inheritedMillis = LockWaits.getInheritedTtlMillis(wait);
        long endedMillis =
                state.hasFeatureLevel(FeatureLevel.STATED_LOCK_WAIT) ? 0 : state.lockDelays.getEndedLockTtlMillis();
        info.setLongestTtlMillis(
                Math.max(state.sessions.getLongestTtlMillis(), Math.max(inheritedMillis, endedMillis)));
        if (state.lifecycle != NamespaceInfo.Lifecycle.SEALED) {
            info.setLongestKeyTtlMillis(computeKeyTtlMillis(state, state.sessions.getLongSessions()));
            return;
        }
        long keyMillis = computeKeyTtlMillis(state, state.sessions.getSessions());
        long electionMillis = computeElectionTtlMillis(state);
        info.setLongestKeyTtlMillis(keyMillis)
                .setLongestElectionTtlMillis(electionMillis)
                .setLongestGrantTtlMillis(Math.max(electionMillis, Math.max(keyMillis, inheritedMillis)));
    }

    private static long computeKeyTtlMillis(NamespaceState state, Collection<Session> sessions) {
        return sessions.stream()
                .filter(session -> !state.keys.getSessionKeys(session.id).isEmpty())
                .mapToLong(session -> session.ttlMillis)
                .max()
                .orElse(0);
    }

    /** A hold stands for a former leader, whose TTL is at most that of a candidate. */
    private static long computeElectionTtlMillis(NamespaceState state) {
        Hold lockHold = state.lockWait.findHold();
        long holdMillis = state.elections.getHolds().stream()
                .filter(hold -> hold.coversAllElections || !hold.equals(lockHold))
                .mapToLong(hold -> Math.min(hold.durationMillis, Limits.MAX_CANDIDATE_TTL_MILLIS))
                .max()
                .orElse(0);
        return Math.max(holdMillis, state.elections.getLongestGrantTtlMillis());
    }
}
