package io.viewstamp.statemachine.watch;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ObserveShardSetRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardOwnersPosition;
import io.viewstamp.protocol.ShardOwnersUpdate;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.namespace.Effects;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.shards.ShardSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The streams of the owners of shard sets. A stream sends the shards that have changed since its revision in one pass of one
 * or more parts, and repeats that until no owner has changed during a pass. Streams at the same revision share each part.
 */
final class ShardOwnerStreams {
    /** Stands for a table without owners. */
    private static final long EMPTY_TABLE_REVISION = -1;

    /**
     * @param revision the part has the owners at this revision
     * @param nextShard the first shard of the next part, or 0 if this is the last of its pass
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Part(byte[] bytes, long revision, int nextShard) implements EncodingCache.Encoding {}

    private record PartKey(
            ObservedSet observedSet,
            boolean isPacked,
            long fromRevision,
            long toRevision,
            int firstShard,
            int resumedTableSize)
            implements EncodingCache.Key<Part> {}

    private final NamespaceState state;
    private final FanOut fanOut;
    private final Map<String, ObservedSet> observedSets = new HashMap<>();

    ShardOwnerStreams(NamespaceState state, FanOut fanOut) {
        this.state = state;
        this.fanOut = fanOut;
    }

    ResponseStream createStream(Request request, Caller caller) {
        return new OwnerStream(request, caller);
    }

    void publishChanges(Effects effects) {
        if (observedSets.isEmpty()) {
            return;
        }
        for (Election shard : effects.grants.shardsWithNewOwner) {
            ObservedSet observedSet =
                    observedSets.get(requireNonNull(shard.shardSet).getName());
            if (observedSet != null) {
                observedSet.changes.recordChange(shard.shardIndex, state.keys.getRevision());
                observedSet.markStreamsBehind();
            }
        }
        for (String name : effects.grants.changedShardSets) {
            ObservedSet observedSet = observedSets.get(name);
            if (observedSet != null) {
                observedSet.updateShardCount();
            }
        }
    }

    /** A set, which need not exist, with at least one stream. */
    private final class ObservedSet {
        final String name;
        final OwnerChanges changes;

        /** The streams that are not behind. A change costs nothing for the others. */
        final SequencedSet<OwnerStream> currentStreams = new LinkedHashSet<>();

        int streamCount;
        int shardCount;

        ObservedSet(String name) {
            this.name = name;
            this.changes = new OwnerChanges(state.shardSets.findShardSet(name), state.keys.getRevision());
            updateShardCount();
        }

        void updateShardCount() {
            ShardSet shardSet = state.shardSets.findShardSet(name);
            int newCount = shardSet == null ? 0 : shardSet.getShardCount();
            if (newCount != shardCount) {
                shardCount = newCount;
                markStreamsBehind();
            }
        }

        void markStreamsBehind() {
            while (!currentStreams.isEmpty()) {
                currentStreams.removeFirst().markBehind();
            }
        }

        Part encodePart(PartKey key) {
            OwnerEncoder encoder = new OwnerEncoder(state.shardSets.findShardSet(name), key.isPacked());
            int endShard = Math.max(changes.getTableSize(), key.resumedTableSize());
            int shard = changes.findChangedShard(key.fromRevision(), key.firstShard(), endShard);
            while (shard < endShard && !encoder.isFull()) {
                encoder.addShard(shard, key.fromRevision() != EMPTY_TABLE_REVISION);
                shard = changes.findChangedShard(key.fromRevision(), shard + 1, endShard);
            }
            return new Part(encoder.toByteArray(), changes.getLastRevision(), shard < endShard ? shard : 0);
        }
    }

    private final class OwnerStream extends ResponseStream {
        private final ObserveShardSetRequest request;
        private final long groupId;
        private @Nullable ObservedSet observedSet;

        /** The caller's table has all changes up to this revision. */
        private long revision = EMPTY_TABLE_REVISION;

        /** The size of the table with which the caller has resumed, until the end of the first pass. */
        private int resumedTableSize;

        /** The first shard of the next part; 0 between passes. */
        private int nextShard;

        /** The lowest revision of the parts of the current pass. */
        private long passRevision;

        OwnerStream(Request request, Caller caller) {
            super(fanOut, caller, request.getId());
            this.request = request.getObserveShardSet();
            this.groupId = request.getGroupId();
        }

        @Override
        boolean isBulk() {
            return true;
        }

        @Override
        void start() {
            observedSet = observedSets.computeIfAbsent(request.getShardSet(), ObservedSet::new);
            observedSet.streamCount++;
            ShardOwnersPosition position = request.getPosition();
            boolean isResumed = position.getGroupId() == groupId
                    && position.getRevision() > 0
                    && position.getRevision() <= state.keys.getRevision();
            if (isResumed) {
                revision = position.getRevision();
                resumedTableSize = position.getTableSize();
            }
            sendNextPart(ShardOwnersUpdate.newBuilder().setResumed(isResumed));
        }

        @Override
        void stop() {
            if (observedSet != null) {
                observedSet.currentStreams.remove(this);
                if (--observedSet.streamCount == 0) {
                    observedSets.remove(observedSet.name);
                }
            }
        }

        @Override
        void catchUp() {
            sendNextPart(ShardOwnersUpdate.newBuilder());
        }

        private void sendNextPart(ShardOwnersUpdate.Builder update) {
            ObservedSet source = requireNonNull(observedSet);
            long lastRevision = source.changes.getLastRevision();
            // A whole table is shared although it is outdated, because the next pass corrects it at a much lower cost.
            long toRevision = revision == EMPTY_TABLE_REVISION ? EMPTY_TABLE_REVISION : lastRevision;
            PartKey key = new PartKey(
                    source, request.getAcceptPackedOwners(), revision, toRevision, nextShard, resumedTableSize);
            Part part = fanOut.encodings.getEncoding(key, () -> source.encodePart(key));
            passRevision = nextShard == 0 ? part.revision() : Math.min(passRevision, part.revision());
            nextShard = part.nextShard();
            if (nextShard == 0) {
                revision = passRevision;
                resumedTableSize = 0;
            }
            isBehind = nextShard != 0 || revision < lastRevision;
            if (!isBehind) {
                source.currentStreams.add(this);
                if (request.getAcceptPackedOwners() && state.hasFeatureLevel(FeatureLevel.OWNER_POSITIONS)) {
                    update.setPosition(ShardOwnersPosition.newBuilder()
                            .setGroupId(groupId)
                            .setRevision(revision)
                            .setTableSize(source.changes.getTableSize()));
                }
            }
            update.setRevision(state.keys.getRevision())
                    .setShardCount(source.shardCount)
                    .setMore(isBehind);
            sendShared(Response.OBSERVE_SHARD_SET_FIELD_NUMBER, update.build(), part.bytes());
        }
    }
}
