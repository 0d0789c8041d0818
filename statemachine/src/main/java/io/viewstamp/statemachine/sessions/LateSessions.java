package io.viewstamp.statemachine.sessions;

import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.SessionRef;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** The sessions whose renewals have told this primary that their clients' deadlines have passed. */
public final class LateSessions {
    private final SessionTable sessions;

    /** By session id, one TTL after its last late renewal, because a write can arrive later than a renewal. */
    private final Long2LongLinkedOpenHashMap endMillis = new Long2LongLinkedOpenHashMap(0);

    public LateSessions(SessionTable sessions) {
        this.sessions = sessions;
    }

    public void recordRenewal(RenewSessionsRequest request, long nowMillis) {
        while (!endMillis.isEmpty() && endMillis.get(endMillis.firstLongKey()) <= nowMillis) {
            endMillis.removeFirstLong();
            if (endMillis.isEmpty()) {
                endMillis.trim();
            }
        }
        long delayMillis = Integer.toUnsignedLong(request.getDelayMillis());
        if (delayMillis == 0) {
            return;
        }
        for (SessionRef reference : request.getSessionsList()) {
            Session session = sessions.findSession(reference);
            // The first unacknowledged renewal was due a third of the TTL after the last acknowledged one.
            long lateMillis = session == null ? -1 : delayMillis - session.ttlMillis * 2 / 3;
            if (session != null && lateMillis >= 0 && lateMillis < Limits.MAX_LATE_MILLIS) {
                endMillis.putAndMoveToLast(session.id, nowMillis + session.ttlMillis);
            }
        }
    }

    /** Returns false again for a session that has been late for longer than {@link Limits#MAX_LATE_MILLIS}. */
    public boolean isLate(long sessionId, long nowMillis) {
        return endMillis.getOrDefault(sessionId, nowMillis) > nowMillis;
    }
}
