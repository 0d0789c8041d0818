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
                SessionSummary summary = summarizeSession(state, session);
                sizeBytes += summary.getSerializedSize();
                response.addSessions(summary);
            }
        }
        return response;
    }

    private static SessionSummary summarizeSession(NamespaceState state, Session session) {
        return SessionSummary.newBuilder()
                .setSessionId(session.id)
                .setGeneration(session.generation)
                .setTtlMillis(session.ttlMillis)
                .setElectionCount(state.elections.getElections(session).size())
                .addAllShardSets(state.shardSets.getShardSets(session).keySet().stream()
                        .limit(MAX_LISTED_SHARD_SETS)
                        .toList())
                .setValue(getFirstValue(state, session))
                .build();
    }

    private static ByteString getFirstValue(NamespaceState state, Session session) {
        if (!state.shardSets.getShardSets(session).isEmpty()) {
            return state.shardSets.getShardSets(session).firstEntry().getValue().getMemberValue(session);
        }
        if (state.elections.getElections(session).isEmpty()) {
            return ByteString.EMPTY;
        }
        Election election = state.elections.getElections(session).firstEntry().getValue();
        return election.candidates.getOrDefault(session, election.leaderValue);
    }
}
