package io.viewstamp.statemachine;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Fence;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.Limits;
import io.viewstamp.statemachine.format.CandidateState;
import io.viewstamp.statemachine.format.ElectionState;
import io.viewstamp.statemachine.format.HoldState;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.format.SnapshotHeader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The elections, shard sets and holds of a namespace. A command first ends grants and candidacies; {@link #updateGrants}
 * then makes all new grants. An election is thus granted at most once per revision, and never to a session that the
 * same command ends.
 */
final class Elections {
    /** Bounds the heap of names and values, apart from the quota, so that elections work when the quota is used up. */
    private static final long MAX_STORED_BYTES = 128L * 1024 * 1024;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final Effects effects;

    /** Elections with a leader, candidate or hold, and all shards. One map, so that no name can be both. */
    private final Map<String, Election> electionsByName = new HashMap<>();

    private final TreeMap<String, Election> plainElections = new TreeMap<>();
    private final TreeMap<String, ShardSet> shardSets = new TreeMap<>();
    private final TreeMap<Long, Hold> holds = new TreeMap<>();
    private final Set<Election> dirtyElections = new LinkedHashSet<>();
    private final Set<ShardSet> dirtyShardSets = new LinkedHashSet<>();
    private boolean areGrantsSuspended;
    private long storedBytes;

    Elections(Effects effects) {
        this.effects = effects;
    }

    Collection<Hold> getHolds() {
        return holds.values();
    }

    Set<String> getShardSetNames() {
        return shardSets.keySet();
    }

    LeaderInfo getLeaderInfo(String name, long revision) {
        Election election = electionsByName.get(name);
        return election == null
                ? LeaderInfo.newBuilder().setRevision(revision).build()
                : election.toLeaderInfo(revision);
    }

    ShardSet getShardSet(String name) {
        ShardSet shardSet = shardSets.get(name);
        if (shardSet == null) {
            throw new RequestException(FailureCode.NOT_FOUND, "shard_set=" + name + " has no members");
        }
        return shardSet;
    }

    boolean isCurrent(Fence fence) {
        Election election = electionsByName.get(fence.getElection());
        return election != null && election.leader != null && election.token == fence.getToken();
    }

    void checkFence(Fence fence) {
        if (!isCurrent(fence)) {
            throw new RequestException(
                    FailureCode.FENCED,
                    "token=" + fence.getToken() + " is not the current grant of election=" + fence.getElection());
        }
    }

    /** Returns how long a client may consider itself a leader after its last possible renewal. */
    long getLongestGrantTtlMillis() {
        long longestMillis = 0;
        for (Election election : electionsByName.values()) {
            longestMillis = Math.max(longestMillis, election.leader == null ? 0 : election.leader.ttlMillis);
        }
        for (Hold hold : holds.values()) {
            longestMillis = Math.max(longestMillis, hold.durationMillis);
        }
        return longestMillis;
    }

    void campaign(String name, Session session, ByteString value) {
        checkCandidateTtl(session);
        Election election = electionsByName.get(name);
        if (election != null && election.shardSet != null) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT,
                    "election=" + name + " is a shard of shard_set=" + election.shardSet.name);
        }
        if (session.elections.containsKey(name)) {
            return;
        }
        checkCapacity(getEntryBytes(name, value));
        if (election == null) {
            election = addPlainElection(name);
        }
        addCandidate(election, session, value);
        dirtyElections.add(election);
    }

    /** @param token when not 0, only the grant with this token ends */
    void resign(String name, Session session, long token) {
        Election election = session.elections.get(name);
        if (election != null && (token == 0 || (election.isLedBy(session) && election.token == token))) {
            withdraw(election, session);
        }
    }

    void proclaim(Fence fence, ByteString value) {
        checkFence(fence);
        Election election = requireNonNull(electionsByName.get(fence.getElection()));
        checkCapacity(election.computeAddedBytes(value));
        setLeaderValue(election, value);
        effects.changedElections.add(election);
    }

    void joinShardSet(JoinShardSetRequest request, Session session) {
        checkCandidateTtl(session);
        String name = request.getShardSet();
        ShardSet shardSet = shardSets.get(name);
        if (shardSet != null && shardSet.shards.size() != request.getShardCount()) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT,
                    "shard_count=" + request.getShardCount() + " differs from the " + shardSet.shards.size()
                            + " shards of shard_set=" + name);
        }
        if (session.shardSets.containsKey(name)) {
            return;
        }
        long valueCopyBytes =
                (long) request.getShardCount() * request.getValue().size();
        long addedShardBytes = shardSet == null
                ? getShardBytes(name, request.getShardCount()) + valueCopyBytes
                : Math.max(0, valueCopyBytes - shardSet.getReservedBytes());
        checkCapacity(getEntryBytes(name, request.getValue()) + addedShardBytes);
        if (shardSet == null) {
            shardSet = addShardSet(name, request.getShardCount());
        }
        addMember(shardSet, session, request.getValue());
        dirtyShardSets.add(shardSet);
    }

    void leaveShardSet(String name, Session session) {
        ShardSet shardSet = session.shardSets.remove(name);
        if (shardSet == null) {
            return;
        }
        for (Election election : new ArrayList<>(session.elections.values())) {
            if (shardSet.equals(election.shardSet)) {
                withdraw(election, session);
            }
        }
        storedBytes -= shardSet.getReservedBytes();
        storedBytes -= getEntryBytes(name, shardSet.removeMember(session).value);
        storedBytes += shardSet.getReservedBytes();
        dirtyShardSets.add(shardSet);
    }

    /** Ends the grants, candidacies and memberships of a session. */
    void removeSession(Session session) {
        new ArrayList<>(session.elections.values()).forEach(election -> withdraw(election, session));
        new ArrayList<>(session.shardSets.keySet()).forEach(name -> leaveShardSet(name, session));
    }

    /** Keeps the elections that {@code session} leads from being granted again for its TTL. */
    void holdGrants(Session session, long holdId) {
        Hold hold = new Hold(holdId, session.ttlMillis, false);
        for (Election election : session.elections.values()) {
            if (election.isLedBy(session)) {
                addToHold(election, hold);
            }
        }
        if (!hold.elections.isEmpty()) {
            addHold(hold);
        }
    }

    void addHold(Hold hold) {
        holds.put(hold.id, hold);
        areGrantsSuspended |= hold.coversAllElections;
        effects.addedHold = hold;
    }

    void endHold(long holdId) {
        Hold hold = holds.remove(holdId);
        if (hold == null) {
            return;
        }
        if (hold.coversAllElections) {
            areGrantsSuspended = false;
            dirtyElections.addAll(plainElections.values());
            dirtyShardSets.addAll(shardSets.values());
        }
        for (Election election : hold.elections) {
            election.hold = null;
            if (election.shardSet != null) {
                election.shardSet.updateAvailability(election);
            }
            markDirty(election);
        }
    }

    /** Makes every grant and release request that the preceding changes allow, and drops unused elections. */
    void updateGrants(long token) {
        if (dirtyElections.isEmpty() && dirtyShardSets.isEmpty()) {
            return;
        }
        dirtyElections.forEach(election -> updateElection(election, token));
        dirtyShardSets.forEach(shardSet -> updateShardSet(shardSet, token));
        dirtyElections.clear();
        dirtyShardSets.clear();
    }

    private void updateElection(Election election, long token) {
        if (election.leader != null || election.hold != null) {
            return;
        }
        if (election.candidates.isEmpty()) {
            electionsByName.remove(election.name);
            plainElections.remove(election.name);
        } else if (!areGrantsSuspended) {
            grantToFirstCandidate(election, token);
        }
    }

    private void updateShardSet(ShardSet shardSet, long token) {
        if (shardSet.isUnused()) {
            shardSets.remove(shardSet.name);
            shardSet.shards.forEach(shard -> electionsByName.remove(shard.name));
            storedBytes -= getShardBytes(shardSet.name, shardSet.shards.size());
            return;
        }
        if (areGrantsSuspended) {
            return;
        }
        for (Election shard = shardSet.findShardToGrant(); shard != null; shard = shardSet.findShardToGrant()) {
            ShardSet.Member member = shardSet.getLeastLoadedMember();
            grant(shard, member.session, member.value, token);
        }
        for (Election shard = shardSet.findShardToRelease(); shard != null; shard = shardSet.findShardToRelease()) {
            shard.isReleaseRequested = true;
            shardSet.updateLoad(shard, requireNonNull(shard.leader));
            effects.changedElections.add(shard);
        }
    }

    private void grantToFirstCandidate(Election election, long token) {
        Map.Entry<Session, ByteString> first = requireNonNull(election.candidates.pollFirstEntry());
        storedBytes -= first.getValue().size();
        grant(election, first.getKey(), first.getValue(), token);
    }

    private void grant(Election election, Session session, ByteString value, long token) {
        if (election.leader != null || election.hold != null) {
            throw new IllegalStateException(
                    "election=" + election.name + " with token=" + election.token + " is not free for token=" + token);
        }
        election.leader = session;
        election.token = token;
        election.reservedValueBytes = election.shardSet == null ? 0 : election.shardSet.getMemberValueBytes(session);
        setLeaderValue(election, value);
        session.elections.put(election.name, election);
        if (election.shardSet != null) {
            election.shardSet.updateLoad(election, session);
        }
        effects.changedElections.add(election);
    }

    private void withdraw(Election election, Session session) {
        session.elections.remove(election.name);
        if (election.isLedBy(session)) {
            election.leader = null;
            election.token = 0;
            election.isReleaseRequested = false;
            setLeaderValue(election, ByteString.EMPTY);
            effects.changedElections.add(election);
        } else {
            storedBytes -= requireNonNull(election.candidates.remove(session)).size();
        }
        if (election.shardSet == null) {
            storedBytes -= getEntryBytes(election.name, ByteString.EMPTY);
        } else {
            election.shardSet.updateLoad(election, session);
        }
        markDirty(election);
    }

    private void setLeaderValue(Election election, ByteString value) {
        storedBytes += election.computeAddedBytes(value);
        election.leaderValue = value;
    }

    private void markDirty(Election election) {
        if (election.shardSet == null) {
            dirtyElections.add(election);
        } else {
            dirtyShardSets.add(election.shardSet);
        }
    }

    private Election addPlainElection(String name) {
        Election election = new Election(name, null, 0);
        electionsByName.put(name, election);
        plainElections.put(name, election);
        return election;
    }

    private ShardSet addShardSet(String name, int shardCount) {
        ShardSet shardSet = new ShardSet(name, shardCount);
        for (Election shard : shardSet.shards) {
            if (electionsByName.containsKey(shard.name)) {
                throw new RequestException(
                        FailureCode.ALREADY_EXISTS,
                        "election=" + shard.name + " is in use, and shard_set=" + name + " needs that name");
            }
        }
        shardSet.shards.forEach(shard -> electionsByName.put(shard.name, shard));
        shardSets.put(name, shardSet);
        storedBytes += getShardBytes(name, shardCount);
        return shardSet;
    }

    private void addCandidate(Election election, Session session, ByteString value) {
        election.candidates.put(session, value);
        session.elections.put(election.name, election);
        storedBytes += getEntryBytes(election.name, value);
    }

    private void addMember(ShardSet shardSet, Session session, ByteString value) {
        storedBytes -= shardSet.getReservedBytes();
        shardSet.addMember(session, value);
        session.shardSets.put(shardSet.name, shardSet);
        storedBytes += getEntryBytes(shardSet.name, value) + shardSet.getReservedBytes();
    }

    private static void addToHold(Election election, Hold hold) {
        election.hold = hold;
        hold.elections.add(election);
    }

    private static long getEntryBytes(String name, ByteString value) {
        return (long) ENTRY_OVERHEAD_BYTES + name.length() + value.size();
    }

    private static long getShardBytes(String name, int shardCount) {
        return shardCount * getEntryBytes(name, ByteString.EMPTY);
    }

    private void checkCapacity(long addedBytes) {
        if (addedBytes > 0 && storedBytes + addedBytes > MAX_STORED_BYTES) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED,
                    "elections and shard sets would take " + (storedBytes + addedBytes) + " bytes, above the limit of "
                            + MAX_STORED_BYTES);
        }
    }

    private static void checkCandidateTtl(Session session) {
        if (session.ttlMillis > Limits.MAX_CANDIDATE_TTL_MILLIS) {
            throw new RequestException(
                    FailureCode.INVALID_ARGUMENT,
                    "ttl_millis=" + session.ttlMillis + " of session_id=" + session.id
                            + " exceeds a candidate's limit of " + Limits.MAX_CANDIDATE_TTL_MILLIS);
        }
    }

    /** Copies what may change, and returns the task that encodes the copy on any thread. */
    Consumer<SnapshotHeader.Builder> captureState() {
        List<Hold> capturedHolds = List.copyOf(holds.values());
        List<Election.Capture> capturedElections =
                plainElections.values().stream().map(Election::captureState).toList();
        List<Supplier<ShardSetState>> capturedShardSets =
                shardSets.values().stream().map(ShardSet::captureState).toList();
        return header -> {
            capturedHolds.forEach(hold -> header.addHolds(HoldState.newBuilder()
                    .setId(hold.id)
                    .setDurationMillis(hold.durationMillis)
                    .setCoversAllElections(hold.coversAllElections)));
            capturedElections.forEach(election -> header.addElections(election.encodeState()));
            capturedShardSets.forEach(shardSet -> header.addShardSets(shardSet.get()));
        };
    }

    void restoreState(SnapshotHeader header, SessionTable sessions) {
        for (HoldState state : header.getHoldsList()) {
            addHold(new Hold(state.getId(), state.getDurationMillis(), state.getCoversAllElections()));
        }
        for (ElectionState state : header.getElectionsList()) {
            Election election = addPlainElection(state.getName());
            for (CandidateState candidate : state.getCandidatesList()) {
                addCandidate(election, sessions.getSession(candidate.getSessionId(), 0), candidate.getValue());
            }
            if (state.getToken() != 0) {
                grantToFirstCandidate(election, state.getToken());
            }
            restoreHold(election, state);
        }
        header.getShardSetsList().forEach(state -> restoreShardSet(state, sessions));
    }

    private void restoreShardSet(ShardSetState state, SessionTable sessions) {
        ShardSet shardSet = addShardSet(state.getName(), state.getShardsCount());
        for (CandidateState member : state.getMembersList()) {
            addMember(shardSet, sessions.getSession(member.getSessionId(), 0), member.getValue());
        }
        for (Election shard : shardSet.shards) {
            ElectionState shardState = state.getShards(shard.shardIndex);
            if (shardState.getToken() != 0) {
                CandidateState owner = shardState.getCandidates(0);
                shard.isReleaseRequested = shardState.getReleaseRequested();
                grant(shard, sessions.getSession(owner.getSessionId(), 0), owner.getValue(), shardState.getToken());
            }
            restoreHold(shard, shardState);
            shardSet.updateAvailability(shard);
        }
        // The order among members of equal load decides later grants.
        state.getMembersList().forEach(member -> shardSet.moveToLast(sessions.getSession(member.getSessionId(), 0)));
    }

    private void restoreHold(Election election, ElectionState state) {
        if (state.getHoldId() != 0) {
            addToHold(election, requireNonNull(holds.get(state.getHoldId())));
        }
    }
}
