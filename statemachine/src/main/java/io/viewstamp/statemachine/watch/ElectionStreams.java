package io.viewstamp.statemachine.watch;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.PreparationList;
import io.viewstamp.protocol.ReplacedMembership;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.elections.GrantChanges;
import io.viewstamp.statemachine.namespace.Effects;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.shards.ManagedShardSet;
import io.viewstamp.statemachine.shards.ShardSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The streams of an election's leader and of a session's grants. One that was behind resumes with the latest state. */
final class ElectionStreams {
    /** A node closes a connection whose frame holds most of its send buffers for long. */
    private static final int GRANT_PAGE_BYTES = 1 << 20;

    private record LeaderKey(LeaderInfo info) implements EncodingCache.Key<EncodedMessage> {}

    private final NamespaceState state;
    private final FanOut fanOut;
    private final Subscriptions<String, LeaderStream> leaderStreams = new Subscriptions<>();
    private final Subscriptions<Long, GrantStream> grantStreams = new Subscriptions<>();

    ElectionStreams(NamespaceState state, FanOut fanOut) {
        this.state = state;
        this.fanOut = fanOut;
    }

    ResponseStream createLeaderStream(Request request, Caller caller) {
        return new LeaderStream(request, caller);
    }

    ResponseStream createGrantStream(Request request, Caller caller) {
        return new GrantStream(request, caller);
    }

    List<ResponseStream> getGrantStreams(Session session) {
        return new ArrayList<>(grantStreams.getStreams(session.id));
    }

    void publishChanges(Effects effects) {
        long revision = state.keys.getRevision();
        Map<Long, GrantsUpdate.Builder> updates = new LinkedHashMap<>();
        for (Session replacedSession : effects.grants.replacedSessions) {
            updates.put(replacedSession.id, listReplacedMemberships(replacedSession));
        }
        for (GrantChanges.PreparationChange change : effects.grants.changedPreparations) {
            addPreparation(
                    updates.computeIfAbsent(
                            change.sessionId(), _ -> GrantsUpdate.newBuilder().setRevision(revision)),
                    change);
        }
        for (Election election : effects.grants.changedElections) {
            for (LeaderStream stream : leaderStreams.getStreams(election.name)) {
                if (stream.checkReady()) {
                    stream.sendLeader();
                }
            }
            if (election.leader != null) {
                updates.computeIfAbsent(
                                election.leader.id,
                                _ -> GrantsUpdate.newBuilder().setRevision(revision))
                        .addGrants(election.toGrant());
            }
        }
        updates.forEach((sessionId, update) -> {
            for (GrantStream stream : grantStreams.getStreams(sessionId)) {
                if (stream.checkReady()) {
                    stream.resumeRevision = revision;
                    stream.sendUpdate(update);
                } else {
                    stream.hasMissedChange = true;
                }
            }
        });
    }

    private static void addPreparation(GrantsUpdate.Builder update, GrantChanges.PreparationChange change) {
        int lastIndex = update.getPreparationsCount() - 1;
        PreparationList.Builder list = lastIndex >= 0
                        && update.getPreparationsOrBuilder(lastIndex)
                                .getShardSet()
                                .equals(change.shardSet())
                ? update.getPreparationsBuilder(lastIndex)
                : update.addPreparationsBuilder().setShardSet(change.shardSet());
        list.addShards(change.shardIndex()).addIds(change.id());
    }

    private void listPreparations(Session session, GrantsUpdate.Builder update) {
        for (ShardSet shardSet : state.shardSets.getShardSets(session).values()) {
            if (shardSet instanceof ManagedShardSet managedSet
                    && managedSet.getMember(session).settings.getPrepares()) {
                update.addPreparations(managedSet.preparations.createList(managedSet.getMember(session)));
            }
        }
        update.setListsAllPreparations(true);
    }

    private GrantsUpdate.Builder listReplacedMemberships(Session session) {
        GrantsUpdate.Builder update = GrantsUpdate.newBuilder().setRevision(state.keys.getRevision());
        for (ShardSet shardSet : state.shardSets.getShardSets(session).values()) {
            if (shardSet instanceof ManagedShardSet managedSet && managedSet.getMember(session).isReplaced) {
                update.addReplacedMemberships(ReplacedMembership.newBuilder()
                        .setShardSet(shardSet.name)
                        .setMemberId(managedSet.getMember(session).settings.getId()));
            }
        }
        return update;
    }

    private final class LeaderStream extends ResponseStream {
        private final String election;
        private @Nullable LeaderInfo lastInfo;

        LeaderStream(Request request, Caller caller) {
            super(fanOut, caller, request.getId());
            this.election = request.getObserveLeader().getElection();
        }

        @Override
        void start() {
            leaderStreams.add(election, this);
            sendLeader();
        }

        @Override
        void stop() {
            leaderStreams.remove(election, this);
        }

        @Override
        void catchUp() {
            isBehind = false;
            sendLeader();
        }

        void sendLeader() {
            LeaderInfo info = state.elections.getLeaderInfo(election, state.keys.getRevision());
            if (lastInfo == null
                    || lastInfo.getToken() != info.getToken()
                    || !lastInfo.getValue().equals(info.getValue())) {
                lastInfo = info;
                EncodedMessage encoded =
                        fanOut.encodings.getEncoding(new LeaderKey(info), () -> new EncodedMessage(info.toByteArray()));
                sendShared(Response.LEADER_FIELD_NUMBER, LeaderInfo.getDefaultInstance(), encoded.bytes());
            }
        }
    }

    private final class GrantStream extends ResponseStream {
        private final SessionRef reference;

        /** The caller knows every current grant with a token up to this. */
        private long resumeRevision;

        /** The revision of the first page of an incomplete list. */
        private long listRevision;

        /** The first election of the next page; empty unless a list of the grants is incomplete. */
        private String nextElection = "";

        /** A grant has changed since the first page, so the list must be sent again after its last. */
        private boolean hasMissedChange;

        GrantStream(Request request, Caller caller) {
            super(fanOut, caller, request.getId());
            this.reference = request.getWatchGrants().getSession();
            this.resumeRevision = request.getWatchGrants().getResumeRevision();
        }

        @Override
        boolean hasPriority() {
            return true;
        }

        @Override
        void start() {
            catchUp();
            grantStreams.add(reference.getSessionId(), this);
        }

        @Override
        void stop() {
            grantStreams.remove(reference.getSessionId(), this);
        }

        @Override
        void catchUp() {
            Session session = state.sessions.getSession(reference);
            GrantsUpdate.Builder update = listReplacedMemberships(session);
            if (nextElection.isEmpty()) {
                hasMissedChange = false;
                listRevision = state.keys.getRevision();
            }
            Iterable<Election> remaining =
                    state.elections.getElections(session).tailMap(nextElection).values();
            nextElection = "";
            int pageBytes = 0;
            for (Election election : remaining) {
                if (pageBytes >= GRANT_PAGE_BYTES) {
                    nextElection = election.name;
                    break;
                }
                if (election.isLedBy(session) && (election.token > resumeRevision || election.isReleaseRequested)) {
                    Grant grant = election.toGrant();
                    update.addGrants(grant);
                    pageBytes += grant.getSerializedSize();
                }
            }
            if (nextElection.isEmpty()) {
                resumeRevision = listRevision;
            }
            isBehind = !nextElection.isEmpty() || hasMissedChange;
            if (!isBehind) {
                // The caller has every grant by now, so it discards no state of a shard that it has been granted.
                listPreparations(session, update);
            }
            sendUpdate(update);
        }

        void sendUpdate(GrantsUpdate.Builder update) {
            update.setResumeRevision(resumeRevision)
                    .setAcceptsResignShards(state.hasFeatureLevel(FeatureLevel.BATCHED_RESIGNATIONS));
            send(Response.newBuilder().setWatchGrants(update));
        }
    }
}
