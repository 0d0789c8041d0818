package io.viewstamp.statemachine.watch;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardOwnersUpdate;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.namespace.Effects;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.shards.ShardSet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The streams of the owners of a shard set. One that is behind remembers only which shards it has not reported. */
final class ShardOwnerStreams {
    private static final int MAX_UPDATE_BYTES = 256 * 1024;

    private final NamespaceState state;
    private final Subscriptions<String, OwnerStream> streams = new Subscriptions<>();

    ShardOwnerStreams(NamespaceState state) {
        this.state = state;
    }

    ResponseStream createStream(Request request, Caller caller) {
        return new OwnerStream(request, caller);
    }

    void publishChanges(Effects effects) {
        for (Election shard : effects.grants.shardsWithNewOwner) {
            streams.getStreams(requireNonNull(shard.shardSet).getName())
                    .forEach(stream -> stream.unreportedShards.set(shard.shardIndex));
        }
        for (String name : effects.grants.changedShardSets) {
            streams.getStreams(name).forEach(OwnerStream::sendWhileReady);
        }
    }

    private final class OwnerStream extends ResponseStream {
        private final String name;
        private final BitSet unreportedShards = new BitSet();
        private int reportedShardCount;

        OwnerStream(Request request, Caller caller) {
            super(caller, request.getId());
            this.name = request.getObserveShardSet().getShardSet();
        }

        @Override
        void start() {
            streams.add(name, this);
            ShardSet shardSet = state.shardSets.findShardSet(name);
            if (shardSet != null) {
                shardSet.elections.forEach(
                        election -> unreportedShards.set(election.shardIndex, election.leader != null));
            }
            catchUp();
        }

        @Override
        void stop() {
            streams.remove(name, this);
        }

        @Override
        void catchUp() {
            sendUpdate(state.shardSets.findShardSet(name));
            isBehind = !unreportedShards.isEmpty();
        }

        void sendWhileReady() {
            ShardSet shardSet = state.shardSets.findShardSet(name);
            while ((!unreportedShards.isEmpty() || reportedShardCount != getShardCount(shardSet)) && checkReady()) {
                sendUpdate(shardSet);
            }
        }

        private void sendUpdate(@Nullable ShardSet shardSet) {
            reportedShardCount = getShardCount(shardSet);
            ShardOwnersUpdate.Builder update = ShardOwnersUpdate.newBuilder()
                    .setRevision(state.keys.getRevision())
                    .setShardCount(reportedShardCount);
            int sizeBytes = 0;
            for (int index = unreportedShards.nextSetBit(0);
                    index >= 0 && sizeBytes < MAX_UPDATE_BYTES;
                    index = unreportedShards.nextSetBit(index)) {
                ShardOwnersUpdate.Owner owner = describeOwner(shardSet, index);
                update.addOwners(owner);
                sizeBytes += owner.getSerializedSize();
                unreportedShards.clear(index);
            }
            send(Response.newBuilder().setObserveShardSet(update.setMore(!unreportedShards.isEmpty())));
        }
    }

    private static int getShardCount(@Nullable ShardSet shardSet) {
        return shardSet == null ? 0 : shardSet.getShardCount();
    }

    private static ShardOwnersUpdate.Owner describeOwner(@Nullable ShardSet shardSet, int index) {
        ShardOwnersUpdate.Owner.Builder owner =
                ShardOwnersUpdate.Owner.newBuilder().setShard(index);
        if (shardSet != null && index < shardSet.elections.size()) {
            Election election = shardSet.elections.get(index);
            if (election.leader != null) {
                owner.setToken(election.token)
                        .setSessionId(election.leader.id)
                        .setValue(election.leaderValue)
                        .setInstanceId(shardSet.getInstanceId(election.leader));
            }
        }
        return owner.build();
    }
}
