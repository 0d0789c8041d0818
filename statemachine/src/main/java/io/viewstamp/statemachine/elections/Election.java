package io.viewstamp.statemachine.elections;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ElectionSummary;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.ShardReleaseReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.format.CandidateState;
import io.viewstamp.statemachine.format.ElectionState;
import io.viewstamp.statemachine.sessions.Session;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The state of one election or shard, which {@link Elections} changes. */
public final class Election {
    private static final int SUMMARY_CANDIDATE_COUNT = 10;
    private static final int SUMMARY_VALUE_BYTES = 128;
    private static final SequencedMap<Session, ByteString> NO_CANDIDATES =
            Collections.unmodifiableSequencedMap(new LinkedHashMap<>());

    public final String name;

    /** Null unless this is a shard. */
    public @Nullable ElectionGroup shardSet;

    public final int shardIndex;

    /** The waiting sessions and their values, in the order of their campaigns; always empty for a shard. */
    public SequencedMap<Session, ByteString> candidates = NO_CANDIDATES;

    public @Nullable Session leader;

    public ByteString leaderValue = ByteString.EMPTY;

    /** The size of the owner's membership value, which the shard set already accounts for; 0 unless this is a shard. It has 16 bits, which saves 8 bytes per election. */
    char reservedValueBytes;

    /** The revision of the grant; 0 without a leader. */
    public long token;

    /** The revision at which the owner of a shard has last proclaimed a value; 0 if that has not been recorded. */
    long proclaimRevision;

    public boolean isReleaseRequested;

    /** The number of a {@link ShardReleaseReason}. A reference would add 8 bytes to each election. */
    byte releaseReasonNumber;

    public @Nullable Hold hold;

    Election(String name, @Nullable ElectionGroup shardSet, int shardIndex) {
        this.name = name;
        this.shardSet = shardSet;
        this.shardIndex = shardIndex;
    }

    /** Appends a candidate. The map is created on demand, because an empty one would be a third of an election's heap. */
    void addCandidate(Session session, ByteString value) {
        if (candidates.isEmpty()) {
            candidates = new LinkedHashMap<>();
        }
        candidates.put(session, value);
    }

    /** Returns the candidate's value. */
    ByteString removeCandidate(Session session) {
        ByteString value = Objects.requireNonNull(candidates.remove(session));
        if (candidates.isEmpty()) {
            candidates = NO_CANDIDATES;
        }
        return value;
    }

    /** Returns the revision at which a shard's current grant got its value. */
    public long getValueRevision() {
        return Math.max(token, proclaimRevision);
    }

    public boolean isFree() {
        return leader == null && hold == null;
    }

    public boolean isLedBy(Session session) {
        return session.equals(leader);
    }

    /** Returns by how much the accounted size would grow if {@code value} replaced {@link #leaderValue}. */
    int computeAddedBytes(ByteString value) {
        return Math.max(value.size(), reservedValueBytes) - Math.max(leaderValue.size(), reservedValueBytes);
    }

    LeaderInfo toLeaderInfo(long revision) {
        return LeaderInfo.newBuilder()
                .setRevision(revision)
                .setToken(token)
                .setSessionId(leader == null ? 0 : leader.id)
                .setValue(leaderValue)
                .setWaitingCandidateCount(candidates.size())
                .build();
    }

    ElectionSummary toSummary(long revision) {
        return ElectionSummary.newBuilder()
                .setElection(name)
                .setLeader(toLeaderInfo(revision).toBuilder().setValue(truncateValue(leaderValue)))
                .addAllCandidateValues(candidates.values().stream()
                        .limit(SUMMARY_CANDIDATE_COUNT)
                        .map(Election::truncateValue)
                        .toList())
                .build();
    }

    private static ByteString truncateValue(ByteString value) {
        return value.substring(0, Math.min(value.size(), SUMMARY_VALUE_BYTES));
    }

    public Grant toGrant() {
        return Grant.newBuilder()
                .setElection(name)
                .setKind(shardSet == null ? Grant.Kind.ELECTION : Grant.Kind.SHARD)
                .setToken(token)
                .setReleaseRequested(isReleaseRequested)
                .setReleaseReasonValue(releaseReasonNumber)
                .build();
    }

    public ShardSetInfo.Shard.Builder toShardInfo() {
        return ShardSetInfo.Shard.newBuilder()
                .setSessionId(leader == null ? 0 : leader.id)
                .setToken(token)
                .setReleaseRequested(isReleaseRequested);
    }

    public Capture captureState() {
        return new Capture(
                shardSet == null ? name : "",
                token,
                proclaimRevision,
                hold == null ? 0 : hold.id,
                isReleaseRequested,
                releaseReasonNumber,
                leader,
                leaderValue,
                candidates.isEmpty() ? List.of() : List.copyOf(candidates.entrySet()));
    }

    /** An election at one moment, which any thread may encode. The map entry of a candidate never changes. */
    public record Capture(
            String name,
            long token,
            long proclaimRevision,
            long holdId,
            boolean isReleaseRequested,
            int releaseReasonNumber,
            @Nullable Session leader,
            ByteString leaderValue,
            List<Map.Entry<Session, ByteString>> candidates) {
        public ElectionState encodeState() {
            ElectionState.Builder state = ElectionState.newBuilder()
                    .setName(name)
                    .setToken(token)
                    .setProclaimRevision(proclaimRevision)
                    .setHoldId(holdId)
                    .setReleaseRequested(isReleaseRequested)
                    .setReleaseReasonValue(releaseReasonNumber);
            if (leader != null) {
                state.addCandidates(toCandidateState(leader, leaderValue));
            }
            candidates.forEach(
                    candidate -> state.addCandidates(toCandidateState(candidate.getKey(), candidate.getValue())));
            return state.build();
        }
    }

    public static CandidateState toCandidateState(Session session, ByteString value) {
        return CandidateState.newBuilder()
                .setSessionId(session.id)
                .setValue(value)
                .build();
    }
}
