package io.viewstamp.client.internal;

import io.viewstamp.client.ShardListener;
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
final class ShardRegistry {
    record SetId(String namespace, String shardSet) {}

    private record ShardId(SetId setId, int shard) {}

    record InstanceId(SetId setId, String id) {}

    record NamespaceInstanceId(String namespace, String id) {}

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
    final Map<InstanceId, Long> incarnations = new HashMap<>();

    /** The membership whose incarnation the first join of another set repeats, so that the same process wins in both. */
    final Map<NamespaceInstanceId, DefaultShardMembership> latestMemberships = new HashMap<>();

    /** Kept like {@link #incarnations}. */
    final Map<InstanceId, ProcessStart> processStarts = new HashMap<>();

    /** By instance id, the membership whose {@link ProcessStart} the first join of another set shares, in any namespace. */
    final Map<String, DefaultShardMembership> latestMembershipsById = new HashMap<>();

    /** The instance ids that a newer process has taken over, in any namespace. */
    final Set<String> replacedInstanceIds = new LinkedHashSet<>();

    /** See {@link HandoffWarmUp}. */
    boolean isWarmedUp;

    ShardRegistry(ClientContext context) {
        this.context = context;
    }

    /** The caller must add a holder with the result, which is dropped with its last holder. */
    ListenerState getListenerState(SetId setId, ShardListener listener) {
        return listenersBySet
                .computeIfAbsent(setId, key -> new IdentityHashMap<>(2))
                .computeIfAbsent(listener, key -> new ListenerState(context.createShardCallbackQueue()));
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
    Signal createStoppedSignal() {
        return Signal.allOf(holdersByShard.values().stream()
                .flatMap(List::stream)
                .map(ShardHolder::getStopped)
                .toList());
    }

    private static ShardId getShardId(ShardHolder holder) {
        return new ShardId(holder.getMembership().getSetId(), holder.getShard());
    }
}
