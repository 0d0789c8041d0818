package io.viewstamp.statemachine.shards;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.format.ShardMemberState;
import io.viewstamp.statemachine.format.TakeoverState;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of members by successors with their instance id. A client releases all its shards when it learns that
 * it is replaced. So while a successor prepares, its predecessor is told only after its last shard has moved, and is
 * reinstated if the successor leaves before.
 */
final class Takeovers {
    /** The takeover of {@code worker} from a member that has not been told, with the options of that member's join. */
    private record Takeover(Worker worker, Worker.Capacity capacity, long rejoinTimeoutMillis) {}

    private final ManagedShardSet shardSet;
    private final Map<ShardMember, Takeover> takeovers = new HashMap<>(0);

    /** The keys of {@link #takeovers} by worker, in the order of their joins. */
    private final Map<Worker, TreeSet<ShardMember>> predecessors = new HashMap<>(0);

    Takeovers(ManagedShardSet shardSet) {
        this.shardSet = shardSet;
    }

    /** Call this before {@code worker} gets the options of the successor's join. */
    void startTakeover(Worker worker, ShardMember predecessor, boolean successorPrepares) {
        addTakeover(predecessor, new Takeover(worker, worker.capacity, worker.rejoinTimeoutMillis));
        if (!successorPrepares) {
            completeTakeovers(worker);
        } else if (predecessor.ownedShardCount == 0) {
            completeTakeover(predecessor);
        }
    }

    private void addTakeover(ShardMember predecessor, Takeover takeover) {
        takeovers.put(predecessor, takeover);
        predecessors
                .computeIfAbsent(
                        takeover.worker(),
                        _ -> new TreeSet<>(Comparator.comparingLong(member -> member.settings.getId())))
                .add(predecessor);
    }

    /** Returns the worker whose successor prepares the shards of {@code member}, or null. */
    @Nullable
    Worker findWorker(ShardMember member) {
        Takeover takeover = takeovers.get(member);
        return takeover == null ? null : takeover.worker();
    }

    /** Returns the members that {@link #tryReinstate} can make the member of {@code worker} again. */
    Collection<ShardMember> getPredecessors(Worker worker) {
        TreeSet<ShardMember> members = predecessors.get(worker);
        return members == null ? List.of() : members;
    }

    void completeTakeovers(Worker worker) {
        TreeSet<ShardMember> members = predecessors.get(worker);
        if (members != null) {
            List.copyOf(members).forEach(this::completeTakeover);
        }
    }

    /** Tells {@code member} that it is replaced, if it has a successor. */
    void completeTakeover(ShardMember member) {
        if (removeTakeover(member) != null) {
            member.isReplaced = true;
            shardSet.table.changes.replacedSessions.add(member.session);
        }
    }

    /** Makes {@code member} an ordinary leaving member, if it has a successor. */
    void cancelTakeover(ShardMember member) {
        removeTakeover(member);
    }

    private @Nullable Takeover removeTakeover(ShardMember member) {
        Takeover takeover = takeovers.remove(member);
        if (takeover != null) {
            predecessors.computeIfPresent(
                    takeover.worker(), (_, members) -> members.remove(member) && members.isEmpty() ? null : members);
            shardSet.handoffs.markOwnedShards(member);
        }
        return takeover;
    }

    /** Replaces the member of {@code worker} with its latest predecessor. Returns false if it has none. */
    boolean tryReinstate(Worker worker) {
        TreeSet<ShardMember> members = predecessors.get(worker);
        if (members == null) {
            return false;
        }
        ShardMember predecessor = members.last();
        Takeover takeover = requireNonNull(removeTakeover(predecessor));
        shardSet.assignment.setCapacity(worker, takeover.capacity());
        worker.rejoinTimeoutMillis = takeover.rejoinTimeoutMillis();
        predecessor.isReinstated = true;
        shardSet.workers.attachMember(worker, predecessor);
        return true;
    }

    void encodeMember(ShardMember member, ShardMemberState.Builder state) {
        Takeover takeover = takeovers.get(member);
        if (takeover != null) {
            state.setTakeover(TakeoverState.newBuilder()
                    .setWorkerId(takeover.worker().id)
                    .setWeight(takeover.capacity().weight())
                    .setMaxShards(takeover.capacity().maxShards())
                    .setAcceptedShardCount(takeover.capacity().acceptedShardCount())
                    .setRejoinTimeoutMillis(takeover.rejoinTimeoutMillis()));
        }
    }

    void restoreMember(ShardMember member, ShardMemberState state) {
        if (state.hasTakeover()) {
            TakeoverState takeover = state.getTakeover();
            addTakeover(
                    member,
                    new Takeover(
                            shardSet.workers.getWorker(takeover.getWorkerId()),
                            ShardSetCodec.decodeCapacity(
                                    takeover.getWeight(), takeover.getMaxShards(), takeover.getAcceptedShardCount()),
                            takeover.getRejoinTimeoutMillis()));
        }
    }
}
