package io.viewstamp.statemachine.legacy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ShardReleaseReason;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.protocol.ShardSetSummary;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.format.CandidateState;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTable;
import io.viewstamp.statemachine.shards.ShardSets;
import io.viewstamp.statemachine.shards.UnmanagedShardSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard set below feature level 2. Replicas of earlier releases execute the same log, so its decisions must never
 * change; see {@code LevelOneCompatibilityTest}. A free shard goes to the least loaded member, and the load of a member
 * counts the shards that it owns and has not been asked to release.
 */
public final class LevelOneShardSet extends UnmanagedShardSet {
    private static final class Member {
        final Session session;
        final ByteString value;
        final IntRBTreeSet keptShards = new IntRBTreeSet();

        /** Breaks ties of load, so that a member that has just resigned a shard is the last to receive one. */
        long changeSequence;

        Member(Session session, ByteString value) {
            this.session = session;
            this.value = value;
        }

        int getLoad() {
            return keptShards.size();
        }
    }

    /** The shards with neither an owner nor a hold. */
    private final IntRBTreeSet freeShards = new IntRBTreeSet();

    private final Long2ObjectOpenHashMap<Member> members = new Long2ObjectOpenHashMap<>();
    private final TreeSet<Member> membersByLoad =
            new TreeSet<>(Comparator.comparingInt(Member::getLoad).thenComparingLong(member -> member.changeSequence));
    private final int[] memberCountByLoad;
    private long nextChangeSequence;

    public LevelOneShardSet(String name, int shardCount, ShardSets table) {
        super(name, table);
        this.memberCountByLoad = new int[shardCount + 2];
        addElections(shardCount);
        elections.forEach(this::updateAvailability);
    }

    @Override
    public int getShardCount() {
        return elections.size();
    }

    @Override
    public boolean acceptsShardCount(JoinShardSetRequest request) {
        return request.getShardCount() == elections.size();
    }

    @Override
    public boolean isIdle() {
        return false;
    }

    @Override
    public boolean isVisible() {
        return true;
    }

    @Override
    public boolean isUnused() {
        return members.isEmpty() && freeShards.size() == elections.size();
    }

    @Override
    public ByteString getMemberValue(Session session) {
        return members.get(session.id).value;
    }

    @Override
    public String getInstanceId(Session session) {
        return "";
    }

    @Override
    public List<Session> getSessions() {
        return membersByLoad.stream().map(member -> member.session).toList();
    }

    @Override
    public void addMember(Session session, ByteString value) {
        registerMember(session, value);
        Member member = new Member(session, value);
        members.put(session.id, member);
        addToLoadOrder(member);
    }

    @Override
    public void removeMember(Session session, boolean isExpired) {
        Member member = members.remove(session.id);
        unregisterMember(session, member.value);
        removeFromLoadOrder(member);
    }

    @Override
    public void endGrant(Election election, @Nullable ShardResignReason reason) {
        Session owner = requireNonNull(election.leader);
        table.elections.endGrant(election);
        updateLoad(election, owner);
    }

    @Override
    public void onHoldEnded(Election election) {
        updateAvailability(election);
    }

    @Override
    public void onGrantsResumed() {}

    @Override
    public void updateGrants(long token) {
        if (members.isEmpty() || table.elections.areGrantsSuspended()) {
            return;
        }
        while (!freeShards.isEmpty()) {
            Election shard = elections.get(freeShards.firstInt());
            Member member = membersByLoad.first();
            table.elections.grant(shard, member.session, member.value, token);
            updateLoad(shard, member.session);
        }
        while (isUneven()) {
            Member busiest = membersByLoad.last();
            Election shard = elections.get(busiest.keptShards.lastInt());
            table.elections.requestRelease(shard, ShardReleaseReason.SHARD_RELEASE_REASON_UNSPECIFIED);
            updateLoad(shard, busiest.session);
        }
    }

    /** Returns false if granting the shards that nobody keeps yields an even spread. */
    private boolean isUneven() {
        // In an even spread, the remainder is the number of members with one shard more than the quotient.
        int highLoad = elections.size() / members.size() + 1;
        return membersByLoad.last().getLoad() > highLoad
                || memberCountByLoad[highLoad] > elections.size() % members.size();
    }

    /** Records the state of {@code shard} after a change that concerns {@code session}, its present or last owner. */
    private void updateLoad(Election shard, Session session) {
        Member member = members.get(session.id);
        removeFromLoadOrder(member);
        if (shard.leader != null && !shard.isReleaseRequested) {
            member.keptShards.add(shard.shardIndex);
        } else {
            member.keptShards.remove(shard.shardIndex);
        }
        addToLoadOrder(member);
        updateAvailability(shard);
    }

    private void updateAvailability(Election shard) {
        if (shard.isFree()) {
            freeShards.add(shard.shardIndex);
        } else {
            freeShards.remove(shard.shardIndex);
        }
    }

    private void addToLoadOrder(Member member) {
        member.changeSequence = nextChangeSequence++;
        membersByLoad.add(member);
        memberCountByLoad[member.getLoad()]++;
    }

    private void removeFromLoadOrder(Member member) {
        membersByLoad.remove(member);
        memberCountByLoad[member.getLoad()]--;
    }

    @Override
    public ShardSetInfo toInfo(long revision) {
        ShardSetInfo.Builder info = ShardSetInfo.newBuilder().setRevision(revision);
        membersByLoad.stream()
                .sorted(Comparator.comparingLong(member -> member.session.id))
                .forEach(member -> info.addMembers(ShardSetInfo.Member.newBuilder()
                        .setSessionId(member.session.id)
                        .setValue(member.value)));
        elections.forEach(shard -> info.addShards(shard.toShardInfo()));
        return info.build();
    }

    @Override
    public ShardSetSummary toSummary() {
        return summarizeElections().setMemberCount(members.size()).build();
    }

    @Override
    public Supplier<ShardSetState> captureState() {
        List<Member> capturedMembers = List.copyOf(membersByLoad);
        Supplier<ShardSetState.Builder> capturedElections = captureElections();
        return () -> {
            ShardSetState.Builder state = capturedElections.get();
            capturedMembers.forEach(
                    member -> state.addMembers(Election.toCandidateState(member.session, member.value)));
            return state.build();
        };
    }

    @Override
    public void restoreState(ShardSetState state, SessionTable sessions) {
        for (CandidateState member : state.getMembersList()) {
            addMember(sessions.getSession(member.getSessionId(), 0), member.getValue());
        }
        for (Election shard : elections) {
            table.elections.restoreShard(shard, state.getShards(shard.shardIndex), sessions);
            if (shard.leader != null) {
                updateLoad(shard, shard.leader);
            }
            updateAvailability(shard);
        }
        // The order among members of equal load decides later grants.
        for (CandidateState memberState : state.getMembersList()) {
            Member member = members.get(memberState.getSessionId());
            removeFromLoadOrder(member);
            addToLoadOrder(member);
        }
    }
}
