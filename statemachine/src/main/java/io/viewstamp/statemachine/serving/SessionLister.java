package io.viewstamp.statemachine.serving;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ListSessionsRequest;
import io.viewstamp.protocol.ListSessionsResponse;
import io.viewstamp.protocol.SessionSummary;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;

/** Answers list_sessions. */
final class SessionLister {
    private static final int MAX_PAGE_BYTES = 128 * 1024;
    private static final int MAX_LISTED_SHARD_SETS = 16;

    private SessionLister() {}

    static ListSessionsResponse.Builder listSessions(NamespaceState state, ListSessionsRequest request) {
        ListSessionsResponse.Builder response =
                ListSessionsResponse.newBuilder().setRevision(state.keys.getRevision());
        int sizeBytes = 0;
        for (Session session : state.sessions.getSessions()) {
            if (!request.getWithDetails()) {
                response.addSessionIds(session.id);
            } else if (sizeBytes >= MAX_PAGE_BYTES) {
                return response.setMore(true);
            } else if (session.generation > request.getAfterGeneration()) {
                SessionSummary summary = summarizeSession(session);
                sizeBytes += summary.getSerializedSize();
                response.addSessions(summary);
            }
        }
        return response;
    }

    private static SessionSummary summarizeSession(Session session) {
        return SessionSummary.newBuilder()
                .setSessionId(session.id)
                .setGeneration(session.generation)
                .setTtlMillis(session.ttlMillis)
                .setElectionCount(session.elections.size())
                .addAllShardSets(session.shardSets.keySet().stream()
                        .limit(MAX_LISTED_SHARD_SETS)
                        .toList())
                .setValue(getFirstValue(session))
                .build();
    }

    private static ByteString getFirstValue(Session session) {
        if (!session.shardSets.isEmpty()) {
            return session.shardSets.firstEntry().getValue().getMemberValue(session);
        }
        if (session.elections.isEmpty()) {
            return ByteString.EMPTY;
        }
        Election election = session.elections.firstEntry().getValue();
        return election.candidates.getOrDefault(session, election.leaderValue);
    }
}
