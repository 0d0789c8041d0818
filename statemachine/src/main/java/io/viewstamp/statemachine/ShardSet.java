package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.format.ShardSetState;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which member of a shard set receives a shard and which releases one, in logarithmic time per move. The load
 * of a member counts the shards that it owns and has not been asked to release.
 */
final class ShardSet {
    static final class Member {
        final Session session;
        final ByteString value;
        private final IntRBTreeSet keptShards = new IntRBTreeSet();

        /** Breaks ties of load, so that a member that has just resigned a shard is the last to receive one. */
        private long changeSequence;

        private Member(Session session, ByteString value) {
            this.session = session;
            this.value = value;
        }

        private int getLoad() {
            return keptShards.size();
        }
    }

    final String name;
    final List<Election> shards;

    /** The shards with neither an owner nor a hold. */
    private final IntRBTreeSet freeShards = new IntRBTreeSet();

    private final Long2ObjectOpenHashMap<Member> members = new Long2ObjectOpenHashMap<>();
    private final TreeSet<Member> membersByLoad =
            new TreeSet<>(Comparator.comparingInt(Member::getLoad).thenComparingLong(member -> member.changeSequence));
    private final int[] memberCountByLoad;
    private final TreeMap<Integer, Integer> memberCountByValueBytes = new TreeMap<>();
    private long nextChangeSequence;

    ShardSet(String name, int shardCount) {
        this.name = name;
        this.shards = new ArrayList<>(shardCount);
        this.memberCountByLoad = new int[shardCount + 2];
        for (int index = 0; index < shardCount; index++) {
            shards.add(new Election(name + "/" + index, this, index));
            freeShards.add(index);
        }
    }

    Collection<Member> getMembers() {
        return membersByLoad;
    }

    boolean isUnused() {
        return members.isEmpty() && freeShards.size() == shards.size();
    }

    /** Each grant copies its member's value and cannot be refused, so every shard reserves the largest value. */
    long getReservedBytes() {
        return memberCountByValueBytes.isEmpty() ? 0 : (long) shards.size() * memberCountByValueBytes.lastKey();
    }

    int getMemberValueBytes(Session session) {
        return members.get(session.id).value.size();
    }

    void addMember(Session session, ByteString value) {
        memberCountByValueBytes.merge(value.size(), 1, Integer::sum);
        Member member = new Member(session, value);
        members.put(session.id, member);
        addToLoadOrder(member);
    }

    /** Removes a member whose grants have ended. */
    Member removeMember(Session session) {
        Member member = members.remove(session.id);
        memberCountByValueBytes.computeIfPresent(member.value.size(), (_, count) -> count == 1 ? null : count - 1);
        removeFromLoadOrder(member);
        return member;
    }

    /** Records the state of {@code shard} after a change that concerns {@code session}, its present or last owner. */
    void updateLoad(Election shard, Session session) {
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

    void updateAvailability(Election shard) {
        if (shard.leader == null && shard.hold == null) {
            freeShards.add(shard.shardIndex);
        } else {
            freeShards.remove(shard.shardIndex);
        }
    }

    /** Makes the member the last of those with its load. */
    void moveToLast(Session session) {
        Member member = members.get(session.id);
        removeFromLoadOrder(member);
        addToLoadOrder(member);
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

    /** Returns a shard for {@link #getLeastLoadedMember}, or null if there is no shard or no member. */
    @Nullable
    Election findShardToGrant() {
        return freeShards.isEmpty() || members.isEmpty() ? null : shards.get(freeShards.firstInt());
    }

    Member getLeastLoadedMember() {
        return membersByLoad.first();
    }

    /** Returns a shard that must move, or null if granting the shards that nobody keeps yields an even spread. */
    @Nullable
    Election findShardToRelease() {
        if (members.isEmpty()) {
            return null;
        }
        // In an even spread, the remainder is the number of members with one shard more than the quotient.
        int highLoad = shards.size() / members.size() + 1;
        Member busiest = membersByLoad.last();
        boolean isUneven = busiest.getLoad() > highLoad || memberCountByLoad[highLoad] > shards.size() % members.size();
        return isUneven ? shards.get(busiest.keptShards.lastInt()) : null;
    }

    ShardSetInfo toInfo(long revision) {
        ShardSetInfo.Builder info = ShardSetInfo.newBuilder().setRevision(revision);
        membersByLoad.stream()
                .sorted(Comparator.comparingLong(member -> member.session.id))
                .forEach(member -> info.addMembers(ShardSetInfo.Member.newBuilder()
                        .setSessionId(member.session.id)
                        .setValue(member.value)));
        for (Election shard : shards) {
            info.addShards(ShardSetInfo.Shard.newBuilder()
                    .setSessionId(shard.leader == null ? 0 : shard.leader.id)
                    .setToken(shard.token)
                    .setReleaseRequested(shard.isReleaseRequested));
        }
        return info.build();
    }

    /** Copies what may change, and returns the task that encodes the copy on any thread. */
    Supplier<ShardSetState> captureState() {
        List<Member> capturedMembers = List.copyOf(membersByLoad);
        List<Election.Capture> capturedShards =
                shards.stream().map(Election::captureState).toList();
        return () -> {
            ShardSetState.Builder state = ShardSetState.newBuilder().setName(name);
            capturedMembers.forEach(
                    member -> state.addMembers(Election.toCandidateState(member.session, member.value)));
            capturedShards.forEach(shard -> state.addShards(shard.encodeState()));
            return state.build();
        };
    }
}
