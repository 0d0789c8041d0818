package io.viewstamp.statemachine.sessions;

import io.viewstamp.statemachine.RequestException;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Counts the sessions that each client has opened while the namespace had a limit on them. Replicated with the sessions. */
final class SessionOwners {
    private final Long2IntOpenHashMap sessionCountsByOwnerId = new Long2IntOpenHashMap(0);
    private int ownedSessionCount;

    void checkLimit(long ownerId, long maxSessionCount) {
        if (ownerId != 0 && sessionCountsByOwnerId.get(ownerId) >= maxSessionCount) {
            throw RequestException.newClientLimitExceeded("sessions_per_client", maxSessionCount);
        }
    }

    void countSession(Session session, int increment) {
        if (session.ownerId != 0) {
            ownedSessionCount += increment;
            sessionCountsByOwnerId.addTo(session.ownerId, increment);
            sessionCountsByOwnerId.remove(session.ownerId, 0);
        }
    }

    int getOwnedSessionCount() {
        return ownedSessionCount;
    }
}
