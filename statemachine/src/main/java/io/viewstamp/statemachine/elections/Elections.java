package io.viewstamp.statemachine.elections;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Fence;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ListElectionsResponse;
import io.viewstamp.protocol.ResignRequest;
import io.viewstamp.protocol.ShardReleaseReason;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.CandidateState;
import io.viewstamp.statemachine.format.ElectionState;
import io.viewstamp.statemachine.format.HoldState;
import io.viewstamp.statemachine.format.SnapshotHeader;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionIndex;
import io.viewstamp.statemachine.sessions.SessionTable;
import io.viewstamp.statemachine.work.ReplayCost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The elections and holds of a namespace; {@code ShardSets} decides the grants of those that are shards. A command
 * first ends grants and candidacies, and all new grants follow. An election is thus granted at most once per revision,
 * and never to a session that the same command ends.
 */
public final class Elections {
    private static final int PAGE_ELECTION_COUNT = 200;

    public final ElectionBudget budget = new ElectionBudget();
    public final ReplayCost replayCost;

    private final GrantChanges changes;

    /** Elections with a leader, candidate or hold, and all shards. */
    private final ElectionIndex electionsByName = new ElectionIndex();

    private final TreeMap<String, Election> plainElections = new TreeMap<>();
    private final SessionIndex<Election> electionsBySession = new SessionIndex<>();
    private final TreeMap<Long, Hold> holds = new TreeMap<>();
    private final Set<Election> dirtyElections = new LinkedHashSet<>();
    private boolean areGrantsSuspended;

    public Elections(GrantChanges changes, ReplayCost replayCost) {
        this.replayCost = replayCost;
        this.changes = changes;
    }

    /** Returns, by name, the elections and shards in which {@code session} leads or waits. */
    public NavigableMap<String, Election> getElections(Session session) {
        return electionsBySession.getValues(session);
    }

    public long getStoredBytes() {
        return budget.getStoredBytes();
    }

    /** Returns the number of elections, including those that are shards. */
    public int getElectionCount() {
        return electionsByName.getCount();
    }

    public @Nullable Hold findHold(long id) {
        return holds.get(id);
    }

    /** Returns the hold with the lowest id that is at least {@code minId}. */
    public @Nullable Hold findHoldFrom(long minId) {
        Map.Entry<Long, Hold> entry = holds.ceilingEntry(minId);
        return entry == null ? null : entry.getValue();
    }

    public Collection<Hold> getHolds() {
        return holds.values();
    }

    public boolean areGrantsSuspended() {
        return areGrantsSuspended;
    }

    public LeaderInfo getLeaderInfo(String name, long revision) {
        Election election = electionsByName.findElection(name);
        return election == null
                ? LeaderInfo.newBuilder().setRevision(revision).build()
                : election.toLeaderInfo(revision);
    }

    public ListElectionsResponse.Builder listElections(String afterName, long revision) {
        ListElectionsResponse.Builder page = ListElectionsResponse.newBuilder();
        for (Election election : plainElections.tailMap(afterName, false).values()) {
            if (page.getElectionsCount() == PAGE_ELECTION_COUNT) {
                return page.setMore(true);
            }
            page.addElections(election.toSummary(revision));
        }
        return page;
    }

    public boolean isCurrent(Fence fence) {
        Election election = electionsByName.findElection(fence.getElection());
        return election != null && election.leader != null && election.token == fence.getToken();
    }

    public void checkFence(Fence fence) {
        if (!isCurrent(fence)) {
            throw new RequestException(
                    FailureCode.FENCED,
                    "token=" + fence.getToken() + " is not the current grant of election=" + fence.getElection());
        }
    }

    /** Returns how long a current leader may consider itself one after its last possible renewal. */
    public long getLongestGrantTtlMillis() {
        return electionsByName
                .streamElections()
                .mapToLong(election -> election.leader == null ? 0 : election.leader.ttlMillis)
                .max()
                .orElse(0);
    }

    public void campaign(String name, Session session, ByteString value) {
        checkCandidateTtl(session);
        Election election = electionsByName.findElection(name);
        if (election != null && election.shardSet != null) {
            if (!election.shardSet.isReplaceable()) {
                throw new RequestException(
                        FailureCode.INVALID_ARGUMENT,
                        "election=" + name + " is a shard of shard_set=" + election.shardSet.getName());
            }
            election.shardSet.drop();
            election = null;
        }
        if (getElections(session).containsKey(name)) {
            return;
        }
        budget.checkCapacity(ElectionBudget.getEntryBytes(name, value));
        if (election == null) {
            election = addPlainElection(name);
        }
        addCandidate(election, session, value);
        dirtyElections.add(election);
    }

    public void resign(ResignRequest request, Session session) {
        Election election = getElections(session).get(request.getElection());
        long token = request.getToken();
        if (election == null || (token != 0 && !(election.isLedBy(session) && election.token == token))) {
            return;
        }
        if (election.shardSet == null) {
            withdraw(election, session);
        } else {
            election.shardSet.endGrant(election, request.getReason());
            election.shardSet.markDirty();
        }
    }

    /** A shard records {@code revision}, which is 0 below the feature level that stores it. */
    public void proclaim(Fence fence, ByteString value, long revision) {
        checkFence(fence);
        Election election = requireNonNull(electionsByName.findElection(fence.getElection()));
        budget.checkCapacity(election.computeAddedBytes(value));
        election.proclaimRevision = election.shardSet == null ? 0 : revision;
        setLeaderValue(election, value);
    }

    /** Ends the grants and candidacies of a session that has left its shard sets. */
    public void removeSession(Session session) {
        new ArrayList<>(getElections(session).values()).forEach(election -> withdraw(election, session));
    }

    /** Keeps the elections that {@code sessions} lead from being granted again for the longest of their TTLs. */
    public void holdGrants(List<Session> sessions, long holdId) {
        Hold hold = new Hold(
                holdId,
                sessions.stream().mapToLong(session -> session.ttlMillis).max().orElse(0),
                false);
        for (Session session : sessions) {
            for (Election election : getElections(session).values()) {
                if (election.isLedBy(session)) {
                    addToHold(election, hold);
                }
            }
        }
        if (!hold.elections.isEmpty()) {
            addHold(hold);
        }
    }

    public void addHold(Hold hold) {
        holds.put(hold.id, hold);
        areGrantsSuspended |= hold.coversAllElections;
        changes.addedHold = hold;
    }

    /** Returns true if the hold had suspended all grants. */
    public boolean endHold(long holdId) {
        Hold hold = holds.remove(holdId);
        if (hold == null) {
            return false;
        }
        if (hold.coversAllElections) {
            areGrantsSuspended = false;
            dirtyElections.addAll(plainElections.values());
        }
        for (Election election : hold.elections) {
            election.hold = null;
            if (election.shardSet == null) {
                dirtyElections.add(election);
            } else {
                election.shardSet.onHoldEnded(election);
                election.shardSet.markDirty();
            }
        }
        return hold.coversAllElections;
    }

    /** Makes every grant outside shard sets that the preceding changes allow, and drops unused elections. */
    public void updateGrants(long token) {
        if (!dirtyElections.isEmpty()) {
            dirtyElections.forEach(election -> updateElection(election, token));
            dirtyElections.clear();
        }
    }

    private void updateElection(Election election, long token) {
        if (!election.isFree()) {
            return;
        }
        if (election.candidates.isEmpty()) {
            electionsByName.removeElection(election);
            plainElections.remove(election.name);
        } else if (!areGrantsSuspended) {
            grantToFirstCandidate(election, token);
        }
    }

    private void grantToFirstCandidate(Election election, long token) {
        Session first = election.candidates.sequencedKeySet().getFirst();
        ByteString value = election.removeCandidate(first);
        budget.addBytes(-value.size());
        grant(election, first, value, token);
    }

    public void grant(Election election, Session session, ByteString value, long token) {
        if (!election.isFree()) {
            throw new IllegalStateException(
                    "election=" + election.name + " with token=" + election.token + " is not free for token=" + token);
        }
        election.leader = session;
        election.token = token;
        election.reservedValueBytes = election.shardSet == null
                ? 0
                : (char) election.shardSet.getMemberValue(session).size();
        setLeaderValue(election, value);
        electionsBySession.addValue(session, election.name, election);
    }

    public void requestRelease(Election election, ShardReleaseReason reason) {
        replayCost.chargeChange();
        election.isReleaseRequested = true;
        election.releaseReasonNumber = (byte) reason.getNumber();
        changes.changedElections.add(election);
    }

    public void endGrant(Election election) {
        electionsBySession.removeValue(requireNonNull(election.leader), election.name);
        election.leader = null;
        election.token = 0;
        election.proclaimRevision = 0;
        election.isReleaseRequested = false;
        election.releaseReasonNumber = ShardReleaseReason.SHARD_RELEASE_REASON_UNSPECIFIED_VALUE;
        setLeaderValue(election, ByteString.EMPTY);
    }

    private void withdraw(Election election, Session session) {
        if (election.isLedBy(session)) {
            endGrant(election);
        } else {
            electionsBySession.removeValue(session, election.name);
            budget.addBytes(-election.removeCandidate(session).size());
        }
        budget.addBytes(-ElectionBudget.getEntryBytes(election.name, ByteString.EMPTY));
        dirtyElections.add(election);
    }

    /** Sets the leader's value and reports the election as changed. Every change of the leader must call this. */
    private void setLeaderValue(Election election, ByteString value) {
        replayCost.chargeChange();
        budget.addBytes(election.computeAddedBytes(value));
        election.leaderValue = value;
        changes.changedElections.add(election);
        if (election.shardSet != null) {
            changes.shardsWithNewOwner.add(election);
            changes.changedShardSets.add(election.shardSet.getName());
        }
    }

    private Election addPlainElection(String name) {
        Election election = new Election(name, null, 0);
        electionsByName.addElection(election);
        plainElections.put(name, election);
        return election;
    }

    /** Checks that no election has the name of a shard from {@code fromIndex} up to {@code shardCount}. */
    public void checkShardNames(String shardSet, int fromIndex, int shardCount) {
        for (int index = fromIndex; index < shardCount; index++) {
            String name = shardSet + "/" + index;
            replayCost.chargeScan(1);
            if (plainElections.containsKey(name)) {
                throw new RequestException(
                        FailureCode.ALREADY_EXISTS,
                        "election=" + name + " is in use, and shard_set=" + shardSet + " needs that name");
            }
        }
    }

    public Election addShard(ElectionGroup shardSet, int index) {
        replayCost.chargeChange();
        Election shard = new Election(shardSet.getName() + "/" + index, shardSet, index);
        electionsByName.addElection(shard);
        return shard;
    }

    /** Makes {@code shard} part of a set that replaces its own, with the same name and shards. */
    public void transferShard(Election shard, ElectionGroup shardSet) {
        shard.shardSet = shardSet;
        electionsByName.replaceShardSet(shardSet);
    }

    public void removeShard(Election shard) {
        electionsByName.removeElection(shard);
    }

    private void addCandidate(Election election, Session session, ByteString value) {
        election.addCandidate(session, value);
        electionsBySession.addValue(session, election.name, election);
        budget.addBytes(ElectionBudget.getEntryBytes(election.name, value));
    }

    private static void addToHold(Election election, Hold hold) {
        election.hold = hold;
        hold.elections.add(election);
    }

    public static void checkCandidateTtl(Session session) {
        if (session.ttlMillis > Limits.MAX_CANDIDATE_TTL_MILLIS) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT,
                    "ttl_millis=" + session.ttlMillis + " of session_id=" + session.id
                            + " exceeds a candidate's limit of " + Limits.MAX_CANDIDATE_TTL_MILLIS);
        }
    }

    /** Copies what may change, and returns the task that encodes the copy on any thread. */
    public Consumer<SnapshotHeader.Builder> captureState() {
        List<Hold> capturedHolds = List.copyOf(holds.values());
        List<Election.Capture> capturedElections =
                plainElections.values().stream().map(Election::captureState).toList();
        return header -> {
            capturedHolds.forEach(hold -> header.addHolds(HoldState.newBuilder()
                    .setId(hold.id)
                    .setDurationMillis(hold.durationMillis)
                    .setCoversAllElections(hold.coversAllElections)));
            capturedElections.forEach(
                    election -> header.addElections(election.encodeState().toByteString()));
        };
    }

    public void restoreState(SnapshotHeader header, SessionTable sessions) throws IOException {
        for (HoldState state : header.getHoldsList()) {
            addHold(new Hold(state.getId(), state.getDurationMillis(), state.getCoversAllElections()));
        }
        for (ByteString encoded : header.getElectionsList()) {
            ElectionState state = ElectionState.parseFrom(encoded);
            Election election = addPlainElection(state.getName());
            for (CandidateState candidate : state.getCandidatesList()) {
                addCandidate(election, sessions.getSession(candidate.getSessionId(), 0), candidate.getValue());
            }
            if (state.getToken() != 0) {
                grantToFirstCandidate(election, state.getToken());
            }
            restoreHold(election, state);
            changes.clear();
        }
    }

    /** Restores the grant and the hold of a shard, after the members of its set. */
    public void restoreShard(Election shard, ElectionState state, SessionTable sessions) {
        if (state.getToken() != 0) {
            CandidateState owner = state.getCandidates(0);
            grant(shard, sessions.getSession(owner.getSessionId(), 0), owner.getValue(), state.getToken());
            shard.proclaimRevision = state.getProclaimRevision();
            if (state.getReleaseRequested()) {
                requestRelease(shard, requireNonNull(ShardReleaseReason.forNumber(state.getReleaseReasonValue())));
            }
        }
        restoreHold(shard, state);
    }

    private void restoreHold(Election election, ElectionState state) {
        if (state.getHoldId() != 0) {
            addToHold(election, requireNonNull(holds.get(state.getHoldId())));
        }
    }
}
