package io.viewstamp.statemachine.planner;

import static java.util.Objects.requireNonNull;

import io.viewstamp.statemachine.shards.Worker.Availability;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The handoffs from or to a worker with a maximum. Such a shard takes capacity on both workers until its owner has
 * released it, because a grant is limited by the shards that a member owns.
 */
final class LimitedHandoffs {
    /** For a set without a maximum, in which no call changes it. */
    static final LimitedHandoffs EMPTY = new LimitedHandoffs();

    /**
     * A shard that is not assigned to the worker of its owner.
     *
     * @param receiver null while {@code shard} has no assignee
     * @param isOwnedByMember false if a predecessor owns the shard, which takes none of the member's capacity
     */
    record Handoff(
            PlannedShard shard,
            PlannedWorker owner,
            @Nullable PlannedWorker receiver,
            boolean isOwnedByMember) {
        private boolean isCancellable() {
            return receiver != null && !shard.isFixed() && owner.canKeep(shard);
        }
    }

    private final Int2ObjectMap<Handoff> handoffsByIndex = new Int2ObjectOpenHashMap<>(0);
    private final Map<PlannedWorker, Set<Handoff>> handoffsByOwner = new LinkedHashMap<>(0);
    private final Map<PlannedWorker, Set<Handoff>> handoffsByReceiver = new LinkedHashMap<>(0);

    /** Contains each worker whose assigned and outgoing shards together exceed its maximum. */
    private final Set<PlannedWorker> overcommittedWorkers = new LinkedHashSet<>(0);

    boolean isEmpty() {
        return handoffsByIndex.isEmpty();
    }

    /** Call this after each change of the view or the assignee of {@code shard}, with the worker of its owner. */
    void updateShard(PlannedShard shard, @Nullable PlannedWorker owner) {
        PlannedWorker receiver = shard.assignee;
        Handoff former = handoffsByIndex.remove(shard.index);
        if (former != null) {
            countHandoff(former, -1);
        }
        if (owner != null
                && !owner.equals(receiver)
                && !shard.view.isOwnerLeaving()
                && (owner.hasMaximum() || (receiver != null && receiver.hasMaximum()))) {
            Handoff handoff = new Handoff(shard, owner, receiver, shard.view.ownerId() == owner.view.memberId());
            handoffsByIndex.put(shard.index, handoff);
            countHandoff(handoff, 1);
            recordOvercommitment(owner);
        }
        if (receiver != null) {
            recordOvercommitment(receiver);
        }
    }

    private void countHandoff(Handoff handoff, int increment) {
        WorkerOrder.invalidate(handoff.owner());
        handoff.owner().outgoingCount += handoff.isOwnedByMember() ? increment : 0;
        updateIndex(handoffsByOwner, handoff.owner(), handoff, increment);
        if (handoff.receiver() != null) {
            updateIndex(handoffsByReceiver, handoff.receiver(), handoff, increment);
        }
    }

    private static void updateIndex(
            Map<PlannedWorker, Set<Handoff>> index, PlannedWorker worker, Handoff handoff, int increment) {
        if (increment > 0) {
            index.computeIfAbsent(worker, _ -> new LinkedHashSet<>(2)).add(handoff);
        } else {
            index.computeIfPresent(
                    worker, (_, handoffs) -> handoffs.remove(handoff) && handoffs.isEmpty() ? null : handoffs);
        }
    }

    private void recordOvercommitment(PlannedWorker worker) {
        if (isOvercommitted(worker)) {
            overcommittedWorkers.add(worker);
        }
    }

    private static boolean isOvercommitted(PlannedWorker worker) {
        return worker.outgoingCount > 0 && worker.getFreeCapacity() < 0;
    }

    /** Returns a handoff whose cancellation gives {@code receiver} capacity for one shard. */
    @Nullable
    Handoff findCancellableHandoff(PlannedWorker receiver) {
        return receiver.getFreeCapacity() < 0
                ? null
                : handoffsByReceiver.getOrDefault(receiver, Set.of()).stream()
                        .filter(Handoff::isCancellable)
                        .findFirst()
                        .orElse(null);
    }

    /** Returns a handoff that can be cancelled, and whose receiver passes {@code filter}. */
    @Nullable
    Handoff findCancellableHandoff(Predicate<PlannedWorker> filter) {
        for (Map.Entry<PlannedWorker, Set<Handoff>> entry : handoffsByOwner.entrySet()) {
            // This skips all shards of a drained worker at once.
            if (entry.getKey().isAtLeast(Availability.STUCK)) {
                for (Handoff handoff : entry.getValue()) {
                    if (handoff.isCancellable() && filter.test(requireNonNull(handoff.receiver()))) {
                        return handoff;
                    }
                }
            }
        }
        return null;
    }

    /** Returns a worker that passes {@code filter}, and has capacity once its outgoing shards are released. */
    @Nullable
    PlannedWorker findReleasingWorker(Predicate<PlannedWorker> filter) {
        return handoffsByOwner.keySet().stream()
                .filter(worker -> worker.isBelowMaximum() && filter.test(worker))
                .findFirst()
                .orElse(null);
    }

    /** Returns the served shards that their owners must release before they can be granted their ownerless ones. */
    List<PlannedShard> listBlockingShards(List<PlannedShard> shards) {
        if (overcommittedWorkers.isEmpty()) {
            return List.of();
        }
        overcommittedWorkers.removeIf(worker -> !isOvercommitted(worker));
        List<PlannedShard> blockingShards = new ArrayList<>();
        for (PlannedWorker worker : overcommittedWorkers) {
            long memberId = worker.view.memberId();
            int[] freeCount = {worker.getMaxShards()};
            worker.shards.forEachIndex(index -> {
                long ownerId = shards.get(index).view.ownerId();
                freeCount[0] -= ownerId == 0 || ownerId == memberId ? 1 : 0;
            });
            List<PlannedShard> servedShards = requireNonNull(handoffsByOwner.get(worker)).stream()
                    .filter(Handoff::isOwnedByMember)
                    .map(Handoff::shard)
                    .filter(PlannedShard::isServed)
                    .sorted(Comparator.comparing(shard -> shard.view.isPrepared(shard.getAssigneeId())))
                    .toList();
            // The prepared shards are last.
            blockingShards.addAll(
                    servedShards.subList(Math.clamp(freeCount[0], 0, servedShards.size()), servedShards.size()));
        }
        return blockingShards;
    }
}
