package io.viewstamp.client.internal.shardset;

import io.viewstamp.client.StreamListener;
import io.viewstamp.client.internal.request.DefaultRawNamespace;
import io.viewstamp.client.internal.request.ResumableStream;
import io.viewstamp.protocol.ObserveShardSetRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardOwnersUpdate;
import io.viewstamp.protocol.ShardOwnersUpdate.Owner;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** Observes a shard set. Delivers each batch as one update, sorted by shard, that applies to the previous batch. */
public final class ShardOwnersStream extends ResumableStream<ShardOwnersUpdate> {
    private final ObserveShardSetRequest request;
    private final Map<Integer, Owner> batch = new TreeMap<>();

    /** The shards that have an owner in the listener's table. */
    private final BitSet ownedShards = new BitSet();

    public ShardOwnersStream(
            DefaultRawNamespace namespace, ObserveShardSetRequest request, StreamListener<ShardOwnersUpdate> listener) {
        super(namespace, listener);
        this.request = request;
    }

    @Override
    protected Request.Builder createRequest() {
        return Request.newBuilder().setObserveShardSet(request);
    }

    @Override
    protected void handleResponse(Response response, boolean reopened) {
        if (reopened) {
            // The first batch lists every owner, so a shard that it omits has lost its owner.
            batch.clear();
            ownedShards.stream()
                    .forEach(shard ->
                            batch.put(shard, Owner.newBuilder().setShard(shard).build()));
        }
        ShardOwnersUpdate update = response.getObserveShardSet();
        update.getOwnersList().forEach(owner -> batch.put(owner.getShard(), owner));
        if (!update.getMore()) {
            ShardOwnersUpdate merged = update.toBuilder()
                    .clearOwners()
                    .addAllOwners(batch.values())
                    .build();
            batch.forEach((shard, owner) -> ownedShards.set(shard, owner.getToken() != 0));
            batch.clear();
            deliver(merged);
        }
    }
}
