package io.viewstamp.client.internal.worker;

import io.viewstamp.client.ShardListener;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.request.ClientContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What one client's shard memberships leave to later ones, also of other sessions: the grants whose last callback has
 * not returned, and the incarnations of instance ids. Confined to the loop.
 */
public final class ShardRegistry {
    record SetId(String namespace, String shardSet) {}

    private record ShardId(SetId setId, int shard) {}

    record InstanceId(SetId setId, String id) {}

    private record JoinRecord(ProcessStart processStart, long incarnation) {}

    /** What the grants of one listener in one set share, across memberships. */
    static final class ListenerState {
        final ShardCallbackQueue callbacks;
        final Set<ShardHolder> holders = new LinkedHashSet<>();

        /** Grants whose serial callback has outlasted the release timeout and has not returned. */
        int overdueSerialCount;

        /** Written by the threads that run the callbacks. */
        volatile long lastCallbackStartNanos;

        private ListenerState(ShardCallbackQueue callbacks) {
            this.callbacks = callbacks;
        }
    }

    private final ClientContext context;
    private final Map<ShardId, List<ShardHolder>> holdersByShard = new LinkedHashMap<>();
    private final Map<SetId, IdentityHashMap<ShardListener, ListenerState>> listenersBySet = new HashMap<>();

    /** Kept for the life of the client, so that only its first join with an instance id displaces a newer process. */
    private final Map<InstanceId, JoinRecord> joinRecords = new HashMap<>();

    /** By instance id, the start that the join of a further set shares, so that the same process wins in all sets. */
    private final Map<String, ProcessStart> processStarts = new HashMap<>();

    /** The instance ids that a newer process has taken over, in any namespace. */
    final Set<String> replacedInstanceIds = new LinkedHashSet<>();

    /** See {@link HandoffWarmUp}. */
    boolean isWarmedUp;

    public ShardRegistry(ClientContext context) {
        this.context = context;
    }

    /** Returns a new start only for a set that the client has not joined, after it has left the previous one in order. */
    ProcessStart selectProcessStart(InstanceId instanceId) {
        JoinRecord earlier = joinRecords.get(instanceId);
        ProcessStart current = processStarts.get(instanceId.id());
        if (current == null
                || (current.hasLeftInOrder(instanceId.setId().namespace())
                        && !replacedInstanceIds.contains(instanceId.id()))) {
            current = earlier == null ? new ProcessStart(context.getRuntime()) : earlier.processStart();
            processStarts.put(instanceId.id(), current);
        }
        return earlier == null ? current : earlier.processStart();
    }

    /** Returns the incarnation for a join; 0 lets the namespace assign one. */
    long getIncarnation(InstanceId instanceId, ProcessStart processStart) {
        JoinRecord earlier = joinRecords.get(instanceId);
        if (earlier != null) {
            return earlier.incarnation();
        }
        // Namespaces share no order of incarnations, so a replaced process ranks last in a new one.
        return processStart.getIncarnation(
                instanceId.setId().namespace(), replacedInstanceIds.contains(instanceId.id()) ? 1 : 0);
    }

    void recordJoin(InstanceId instanceId, ProcessStart processStart, long incarnation) {
        joinRecords.put(instanceId, new JoinRecord(processStart, incarnation));
        processStarts.put(instanceId.id(), processStart);
        processStart.recordIncarnation(instanceId.setId().namespace(), incarnation);
    }

    /** The caller must add a holder with the result, which is dropped with its last holder. */
    ListenerState getListenerState(SetId setId, ShardListener listener) {
        return listenersBySet
                .computeIfAbsent(setId, key -> new IdentityHashMap<>(2))
                .computeIfAbsent(
                        listener,
                        key -> new ListenerState(new ShardCallbackQueue(
                                context.getListenerExecutor(), context.getFallbackExecutor(), context::getNowNanos)));
    }

    /** Adds {@code holder} and returns the earlier holders of its shard. */
    List<ShardHolder> addHolder(ShardHolder holder) {
        List<ShardHolder> holders = holdersByShard.computeIfAbsent(getShardId(holder), key -> new ArrayList<>(1));
        List<ShardHolder> predecessors = List.copyOf(holders);
        holders.add(holder);
        holder.getListenerState().holders.add(holder);
        return predecessors;
    }

    void removeHolder(ShardHolder holder) {
        ShardId shardId = getShardId(holder);
        List<ShardHolder> holders = Objects.requireNonNull(holdersByShard.get(shardId));
        holders.remove(holder);
        if (holders.isEmpty()) {
            holdersByShard.remove(shardId);
        }
        holder.getListenerState().holders.remove(holder);
        if (holder.getListenerState().holders.isEmpty()) {
            listenersBySet.computeIfPresent(shardId.setId(), (key, listeners) -> {
                listeners.remove(holder.getMembership().getListener());
                return listeners.isEmpty() ? null : listeners;
            });
        }
    }

    /** Returns a signal that fires once every present grant is released by its listener or has timed out. */
    public Signal createStoppedSignal() {
        return Signal.allOf(holdersByShard.values().stream()
                .flatMap(List::stream)
                .map(ShardHolder::getStopped)
                .toList());
    }

    /** True while a shard callback of this client starts a blocking call. Callable from any thread. */
    public boolean isCallbackBlocking() {
        return ShardHolder.isCallbackBlocking(membership -> equals(membership.getRegistry()));
    }

    private static ShardId getShardId(ShardHolder holder) {
        return new ShardId(holder.getMembership().getSetId(), holder.getShard());
    }
}
