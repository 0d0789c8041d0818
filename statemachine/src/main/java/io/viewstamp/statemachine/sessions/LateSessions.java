package io.viewstamp.statemachine.sessions;

import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.SessionRef;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** The sessions whose renewals have told this primary that their clients' deadlines have passed. */
public final class LateSessions {
    private final SessionTable sessions;

    /**
     * @param revision the state's revision at the renewal's arrival
     * @param endMillis one TTL after that, because a write can arrive later than a renewal
     */
    private record LateRenewal(long revision, long endMillis) {}

    /** The last one of each session id. */
    private final Long2ObjectLinkedOpenHashMap<LateRenewal> renewals = new Long2ObjectLinkedOpenHashMap<>(0);

    public LateSessions(SessionTable sessions) {
        this.sessions = sessions;
    }

    public void recordRenewal(RenewSessionsRequest request, long revision, long nowMillis) {
        while (!renewals.isEmpty() && renewals.get(renewals.firstLongKey()).endMillis() <= nowMillis) {
            renewals.removeFirst();
            if (renewals.isEmpty()) {
                renewals.trim();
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
                renewals.putAndMoveToLast(session.id, new LateRenewal(revision, nowMillis + session.ttlMillis));
            }
        }
    }

    /**
     * Returns true if the session has recently been late while it had the grant with {@code token}, unless for longer than
     * {@link Limits#MAX_LATE_MILLIS}.
     */
    public boolean wasLateDuringGrant(long sessionId, long token, long nowMillis) {
        LateRenewal renewal = renewals.get(sessionId);
        return renewal != null && renewal.endMillis() > nowMillis && token != 0 && token <= renewal.revision();
    }
}
