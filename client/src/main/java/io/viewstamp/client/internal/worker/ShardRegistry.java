package io.viewstamp.client.internal.worker;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.request.ClientContext;
import io.viewstamp.client.internal.session.DefaultSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * What one client's shard memberships leave to later ones, also of other sessions: the grants and preparations whose last callback has
 * not returned, and the identity of each instance id. Confined to the loop.
 */
public final class ShardRegistry {
    record SetId(String namespace, String shardSet) {}

    /** The unfinished grants and preparations that one worker has of one shard. A later one starts no callback before they finish. */
    record Predecessors(List<ShardHolder> holders, List<ShardPreparation> preparations) {}

    private record ShardId(SetId setId, int shard) {}

    /** @param shard {@link #ALL_SHARDS} for serial callbacks */
    private record QueueId(SetId setId, ShardListener listener, int shard) {
        @Override
        @SuppressWarnings("ReferenceEquality") // Two equal listeners can be different workers.
        public boolean equals(@Nullable Object object) {
            return object instanceof QueueId other
                    && setId.equals(other.setId)
                    && listener == other.listener
                    && shard == other.shard;
        }

        @Override
        public int hashCode() {
            return Objects.hash(setId, System.identityHashCode(listener), shard);
        }
    }

    private record SharedQueue(ShardCallbackQueue queue, int userCount) {}

    private static final int ALL_SHARDS = -1;

    private final ClientContext context;
    private final Map<ShardId, List<ShardHolder>> holdersByShard = new LinkedHashMap<>();
    private final Map<ShardId, List<ShardPreparation>> preparationsByShard = new HashMap<>();
    private final Map<QueueId, SharedQueue> queues = new HashMap<>();
    private final AtomicLong lastCallbackReturnNanos = new AtomicLong();
    private long nextHangLogNanos;

    /** By instance id, with the most recently used record last. */
    private final Map<String, List<ProcessRecord>> processRecords = new HashMap<>();

    /** See {@link HandoffWarmUp}. */
    boolean isWarmedUp;

    public ShardRegistry(ClientContext context) {
        this.context = context;
    }

    /** Returns the identity for a join. A set that was joined before gets the same one, so that its successor stays. */
    ProcessRecord selectProcessRecord(String instanceId, SetId setId, DefaultSession joiningSession) {
        List<ProcessRecord> records = processRecords.computeIfAbsent(instanceId, key -> new ArrayList<>(1));
        ProcessRecord latest = records.isEmpty() ? null : records.get(records.size() - 1);
        ProcessRecord selected = records.stream()
                .filter(record -> record.hasJoined(setId))
                .findFirst()
                .orElseGet(
                        () -> latest == null || latest.hasLeftAllSets() ? new ProcessRecord(joiningSession) : latest);
        records.remove(selected);
        records.add(selected);
        selected.recordJoinStart(setId);
        return selected;
    }

    /** Returns the queue for the callbacks of {@code shard}, which is kept until the caller has been added and has finished. */
    ShardCallbackQueue retainQueue(DefaultShardMembership membership, int shard) {
        return queues.compute(
                        getQueueId(membership, shard),
                        (id, shared) -> shared == null
                                ? new SharedQueue(new ShardCallbackQueue(context, lastCallbackReturnNanos), 1)
                                : new SharedQueue(shared.queue(), shared.userCount() + 1))
                .queue();
    }

    private void releaseQueue(DefaultShardMembership membership, int shard) {
        queues.computeIfPresent(
                getQueueId(membership, shard),
                (id, shared) ->
                        shared.userCount() == 1 ? null : new SharedQueue(shared.queue(), shared.userCount() - 1));
    }

    /** Logs once per {@code timeoutNanos}, because one hung callback can delay thousands of grants. */
    void logHang(Leadership grant, long timeoutNanos) {
        if (context.getNowNanos() >= nextHangLogNanos) {
            nextHangLogNanos = context.getNowNanos() + timeoutNanos;
            LoggerFactory.getLogger(ShardRegistry.class)
                    .warn(
                            "{} has waited {} for a shard callback to return, or for a thread of callbackExecutor",
                            grant,
                            Duration.ofNanos(timeoutNanos));
        }
    }

    /** Adds {@code holder} until it has finished, and returns what precedes it. */
    Predecessors addHolder(ShardHolder holder) {
        return addOwner(holdersByShard, holder);
    }

    /** Adds {@code preparation} until it has finished, and returns what precedes it. */
    Predecessors addPreparation(ShardPreparation preparation) {
        return addOwner(preparationsByShard, preparation);
    }

    private <T extends ShardCallbackQueue.Owner> Predecessors addOwner(Map<ShardId, List<T>> ownersByShard, T owner) {
        Predecessors predecessors =
                new Predecessors(listSameWorker(holdersByShard, owner), listSameWorker(preparationsByShard, owner));
        ShardId shardId = getShardId(owner);
        List<T> owners = ownersByShard.computeIfAbsent(shardId, key -> new ArrayList<>(1));
        owners.add(owner);
        owner.getFinished().addListener(failure -> {
            owners.remove(owner);
            if (owners.isEmpty()) {
                ownersByShard.remove(shardId);
            }
            releaseQueue(owner.getMembership(), owner.getShard());
        });
        return predecessors;
    }

    private static <T extends ShardCallbackQueue.Owner> List<T> listSameWorker(
            Map<ShardId, List<T>> ownersByShard, ShardCallbackQueue.Owner owner) {
        return ownersByShard.getOrDefault(getShardId(owner), List.of()).stream()
                .filter(other -> other.getMembership().isSameWorker(owner.getMembership()))
                .toList();
    }

    /** Returns a signal that fires once every present grant is released by its listener or has timed out. */
    public Signal createStoppedSignal() {
        return Signal.allOf(holdersByShard.values().stream()
                .flatMap(List::stream)
                .map(ShardHolder::getStopped)
                .toList());
    }

    /** Returns a signal that fires once the present grants in the serial queue of {@code membership} have run all callbacks. */
    Signal createFinishedSignal(DefaultShardMembership membership) {
        QueueId serialQueueId = getQueueId(membership, ALL_SHARDS);
        return Signal.allOf(holdersByShard.values().stream()
                .flatMap(List::stream)
                .filter(holder -> serialQueueId.equals(getQueueId(holder.getMembership(), holder.getShard())))
                .map(ShardHolder::getFinished)
                .toList());
    }

    /** Returns a signal that fires when a hung callback next blocks the release of any present grant. */
    public Signal createHangSignal() {
        return createHangSignal(membership -> true);
    }

    Signal createHangSignal(Predicate<DefaultShardMembership> awaited) {
        Signal detected = new Signal();
        holdersByShard.values().stream()
                .flatMap(List::stream)
                .filter(holder -> awaited.test(holder.getMembership()))
                .forEach(holder -> holder.getHangDetected().addListener(detected::fire));
        return detected;
    }

    /** True while a shard callback of this client starts a blocking call. Callable from any thread. */
    public boolean isCallbackBlocking() {
        return ShardCallbackQueue.isCallbackBlocking(membership -> equals(membership.getRegistry()));
    }

    private static QueueId getQueueId(DefaultShardMembership membership, int shard) {
        return new QueueId(
                membership.getSetId(),
                membership.getListener(),
                membership.getOptions().hasParallelCallbacks() ? shard : ALL_SHARDS);
    }

    private static ShardId getShardId(ShardCallbackQueue.Owner owner) {
        return new ShardId(owner.getMembership().getSetId(), owner.getShard());
    }
}
