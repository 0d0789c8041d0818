package io.viewstamp.statemachine.watch;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ObserveShardSetRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardOwnersPosition;
import io.viewstamp.protocol.ShardOwnersUpdate;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.namespace.Effects;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.shards.ShardSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The streams of the owners of shard sets. A stream sends the shards that have changed since its revision in one pass of one
 * or more parts, and repeats that until a pass shows one state. A pass of one part always does, so a stream completes
 * its table although the owners keep changing. See journal/bugs/routers-overload-members.md.
 */
final class ShardOwnerStreams {
    /** Stands for a table without owners. */
    private static final long EMPTY_TABLE_REVISION = -1;

    /**
     * While owners keep changing, one round over all streams of a set encodes about this many parts, or else this many entries
     * per stream. A set with fewer streams completes no outdated table.
     */
    static final int MAX_ENCODINGS_PER_ROUND = 16;

    private static final int MEDIAN_SAMPLE_COUNT = 32;

    private record PartKey(
            ObservedSet observedSet,
            boolean isPacked,
            long fromRevision,
            long version,
            int firstShard,
            int resumedTableSize)
            implements EncodingCache.Key<OwnerPart> {}

    final TransferPacer pacer;
    private final NamespaceState state;
    private final FanOut fanOut;
    private final Map<String, ObservedSet> observedSets = new HashMap<>();

    ShardOwnerStreams(ServiceContext context, NamespaceState state, FanOut fanOut) {
        this.pacer = new TransferPacer(context);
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
                observedSet.recordChange();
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
        long version;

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
                recordChange();
            }
        }

        void recordChange() {
            version++;
            while (!currentStreams.isEmpty()) {
                currentStreams.removeFirst().markBehind();
            }
        }

        OwnerPart encodePart(PartKey key) {
            OwnerEncoder encoder = new OwnerEncoder(state.shardSets.findShardSet(name), key.isPacked());
            LongArrayList revisions = new LongArrayList();
            int endShard = Math.max(changes.getTableSize(), key.resumedTableSize());
            int shard = changes.findChangedShard(key.fromRevision(), key.firstShard(), endShard);
            while (shard < endShard && !encoder.isFull()) {
                encoder.addShard(shard, key.fromRevision() != EMPTY_TABLE_REVISION);
                revisions.add(changes.getRevision(shard));
                shard = changes.findChangedShard(key.fromRevision(), shard + 1, endShard);
            }
            return new OwnerPart(
                    encoder.toByteArray(),
                    new OwnerPart.Source(
                            version,
                            changes.getLastRevision(),
                            state.keys.getRevision(),
                            shardCount,
                            changes.getTableSize()),
                    shard < endShard ? shard : 0,
                    estimateMedian(revisions),
                    Math.min(revisions.size(), streamCount) / MAX_ENCODINGS_PER_ROUND);
        }
    }

    private static long estimateMedian(LongArrayList values) {
        long[] samples = new long[Math.min(values.size(), MEDIAN_SAMPLE_COUNT)];
        Arrays.setAll(samples, index -> values.getLong(index * values.size() / samples.length));
        Arrays.sort(samples);
        return samples.length == 0 ? EMPTY_TABLE_REVISION : samples[samples.length / 2];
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

        /** Of the oldest part of the current pass. */
        private OwnerPart.@Nullable Source passSource;

        /** Of the newest part that has been sent. After a pass of several parts, it can be ahead of {@link #revision}. */
        private long sentVersion;

        // When the request was confirmed. No complete table is older.
        private long startVersion;
        private long startRevision;

        private boolean hasResponded;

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
        boolean startsAtOnce() {
            return true;
        }

        @Override
        void start() {
            observedSet = observedSets.computeIfAbsent(request.getShardSet(), ObservedSet::new);
            observedSet.streamCount++;
            startVersion = observedSet.version;
            startRevision = state.keys.getRevision();
            ShardOwnersPosition position = request.getPosition();
            if (position.getGroupId() == groupId
                    && position.getRevision() > 0
                    && position.getRevision() <= startRevision) {
                revision = position.getRevision();
                resumedTableSize = position.getTableSize();
            }
            isBehind = true;
        }

        @Override
        void stop() {
            pacer.removeStream(this);
            if (observedSet != null) {
                observedSet.currentStreams.remove(this);
                if (--observedSet.streamCount == 0) {
                    observedSets.remove(observedSet.name);
                }
            }
        }

        @Override
        void catchUp() {
            ShardOwnersUpdate.Builder update =
                    ShardOwnersUpdate.newBuilder().setResumed(!hasResponded && revision != EMPTY_TABLE_REVISION);
            ObservedSet observed = requireNonNull(observedSet);
            OwnerPart part = selectPart(observed);
            if (pacer.tryStartResponse(this, part.bytes().length)) {
                sendPart(observed, part, update);
            } else if (!hasResponded) {
                // Without a response, the caller would take the member for slow and ask another.
                send(Response.newBuilder()
                        .setObserveShardSet(update.setRevision(startRevision).setMore(true)));
            }
            hasResponded = true;
        }

        private void sendPart(ObservedSet observed, OwnerPart part, ShardOwnersUpdate.Builder update) {
            boolean isWholePass = nextShard == 0 && part.nextShard == 0;
            OwnerPart.Source source = nextShard == 0
                            || part.source.version()
                                    < requireNonNull(passSource).version()
                    ? part.source
                    : requireNonNull(passSource);
            passSource = source;
            sentVersion = Math.max(sentVersion, part.source.version());
            nextShard = part.nextShard;
            if (nextShard == 0) {
                revision = source.changeRevision();
                resumedTableSize = 0;
            }
            isBehind = nextShard != 0 || source.version() != observed.version;
            if (!isBehind) {
                observed.currentStreams.add(this);
            }
            boolean isComplete = !isBehind
                    || (isWholePass
                            && source.version() >= startVersion
                            && observed.streamCount >= MAX_ENCODINGS_PER_ROUND);
            if (isComplete && request.getAcceptPackedOwners() && state.hasFeatureLevel(FeatureLevel.OWNER_POSITIONS)) {
                update.setPosition(ShardOwnersPosition.newBuilder()
                        .setGroupId(groupId)
                        .setRevision(revision)
                        .setTableSize(source.tableSize()));
            }
            update.setRevision(isBehind ? Math.max(startRevision, source.stateRevision()) : state.keys.getRevision())
                    .setShardCount(source.shardCount())
                    .setMore(!isComplete);
            sendShared(Response.OBSERVE_SHARD_SET_FIELD_NUMBER, update.build(), part.bytes());
        }

        private OwnerPart selectPart(ObservedSet observed) {
            boolean isWholeTable = revision == EMPTY_TABLE_REVISION;
            if (!isWholeTable
                    && nextShard == 0
                    && fanOut.encodings.findRecentEncoding(MAX_ENCODINGS_PER_ROUND, this::canSendChanges)
                            instanceof OwnerPart recent) {
                recent.outdatedUseCount -= recent.source.version() == observed.version ? 0 : 1;
                return recent;
            }
            // A whole table is shared although it is outdated, because the next pass corrects it at a much lower cost.
            PartKey key = new PartKey(
                    observed,
                    request.getAcceptPackedOwners(),
                    revision,
                    isWholeTable ? 0 : observed.version,
                    nextShard,
                    resumedTableSize);
            return fanOut.encodings.getEncoding(key, () -> observed.encodePart(key));
        }

        /** Returns true for a whole pass that starts at or before this stream's revision, and is mostly new to its caller. */
        private boolean canSendChanges(EncodingCache.Key<?> cacheKey, EncodingCache.Encoding encoding) {
            return cacheKey instanceof PartKey key
                    && encoding instanceof OwnerPart part
                    && key.observedSet().equals(observedSet)
                    && key.isPacked() == request.getAcceptPackedOwners()
                    && key.firstShard() == 0
                    && part.nextShard == 0
                    && key.fromRevision() != EMPTY_TABLE_REVISION
                    && key.fromRevision() <= revision
                    && revision < part.medianRevision
                    && sentVersion <= part.source.version()
                    && resumedTableSize <= Math.max(key.resumedTableSize(), part.source.tableSize())
                    && (part.outdatedUseCount > 0 || part.source.version() == key.observedSet().version);
        }
    }
}
