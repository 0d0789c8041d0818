package io.viewstamp.statemachine.shards;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.format.ProcessOrderState;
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
 * it is replaced. So if the shards must wait for preparations or for a limit on moves, the predecessor is told only
 * after its last shard has moved, and is reinstated if the successor leaves before.
 */
final class Takeovers {
    /** The planner's limit on releases in a set without a {@code max_moves}. A change needs a feature level. */
    private static final int MAX_IMMEDIATE_RELEASES = 1024;

    /**
     * The takeover of {@code worker} from a member that has not been told, with what that member's join had set.
     *
     * @param processOrder null if the takeover has started below {@link FeatureLevel#REVERSIBLE_TAKEOVERS}
     */
    private record Takeover(
            Worker worker,
            Worker.Capacity capacity,
            long rejoinTimeoutMillis,
            @Nullable ProcessOrderState processOrder) {}

    private final ManagedShardSet shardSet;
    private final Map<ShardMember, Takeover> takeovers = new HashMap<>(0);

    /** The keys of {@link #takeovers} by worker, in the order of their joins. */
    private final Map<Worker, TreeSet<ShardMember>> predecessors = new HashMap<>(0);

    Takeovers(ManagedShardSet shardSet) {
        this.shardSet = shardSet;
    }

    /** Call this before {@code worker} gets the options of the successor's join. */
    void startTakeover(Worker worker, ShardMember predecessor, boolean successorPrepares) {
        boolean isReversible = shardSet.table.hasFeatureLevel(FeatureLevel.REVERSIBLE_TAKEOVERS);
        ProcessOrderState processOrder = isReversible ? worker.captureProcessOrder() : null;
        addTakeover(predecessor, new Takeover(worker, worker.capacity, worker.rejoinTimeoutMillis, processOrder));
        if (!successorPrepares && !(isReversible && isLimited(worker))) {
            completeTakeovers(worker);
        } else if (predecessor.ownedShardCount == 0) {
            completeTakeover(predecessor);
        }
    }

    /** True if the release of all shards of the worker's predecessors at once could exceed a limit on moves. */
    private boolean isLimited(Worker worker) {
        return shardSet.table.settings.getSettings(shardSet.name).getMaxMoves() > 0
                || getPredecessors(worker).stream()
                                .mapToInt(member -> member.ownedShardCount)
                                .sum()
                        > MAX_IMMEDIATE_RELEASES;
    }

    private void addTakeover(ShardMember predecessor, Takeover takeover) {
        takeovers.put(predecessor, takeover);
        predecessors
                .computeIfAbsent(
                        takeover.worker(),
                        _ -> new TreeSet<>(Comparator.comparingLong(member -> member.settings.getId())))
                .add(predecessor);
    }

    /** Returns the worker whose successor takes over the shards of {@code member}, or null. */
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
        if (takeover.processOrder() == null) {
            predecessor.isReinstated = true;
        } else {
            worker.restoreProcessOrder(takeover.processOrder());
            shardSet.table.unnumberedProcesses.recordProcess(worker);
        }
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
            if (takeover.processOrder() != null) {
                state.getTakeoverBuilder().setProcessOrder(takeover.processOrder());
            }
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
                            takeover.getRejoinTimeoutMillis(),
                            takeover.hasProcessOrder() ? takeover.getProcessOrder() : null));
        }
    }
}
