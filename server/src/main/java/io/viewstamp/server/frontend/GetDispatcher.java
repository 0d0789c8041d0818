package io.viewstamp.server.frontend;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.admission.GroupCaller;
import io.viewstamp.server.admission.QueuedRequest;
import io.viewstamp.server.admission.RequestLimit;
import io.viewstamp.server.admission.RequestQueue;
import io.viewstamp.server.admission.RequestSource;
import io.viewstamp.server.hosting.HostingContext;
import io.viewstamp.server.hosting.ReplicaLoop;
import io.viewstamp.server.serving.BackupVersion;
import io.viewstamp.server.serving.LinkRounds;
import io.viewstamp.server.serving.SharedReads;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.Transport;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import io.viewstamp.statemachine.codec.GetBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the gets of one loop's connections. This loop admits each get and encodes its response. The group's loop sees only
 * {@link GetBatch batches}, so its work per get is one look-up. It treats a batch of one group like any other read. Groups
 * that have made a {@link SharedReads.Offer} share batches, which bypass their queues and rounds.
 */
public final class GetDispatcher {

    /** Enough for the batches of a saturated loop with 100 groups. */
    private static final int MAX_POOLED_BYTES = 6 * 1024 * 1024;

    private static final int BUFFER_BUDGET_PER_POOLED_BYTE = 8;

    /** After this time one more batch finds out whether its group still has a read rate. */
    private static final long UNBATCHED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ReplicaLoop replicaLoop;
    private final Loop loop;
    private final Transport transport;

    private final long maxPooledBytes;
    private final List<BatchSource> sources;
    private final Long2ObjectOpenHashMap<Group> groups = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<Batch> submittedBatches = new Long2ObjectOpenHashMap<>();
    private final ArrayDeque<Batcher> batchersWithNewGets = new ArrayDeque<>();
    private final ArrayDeque<Batch> pooledBatches = new ArrayDeque<>();
    private final Runnable submitTask = this::submitOpenBatches;
    private int pooledBytes;
    private long lastBatchId;
    private boolean isSubmissionScheduled;

    /** When the first get since the last submission was added. */
    private long iterationStartNanos;

    public GetDispatcher(ReplicaLoop replicaLoop, List<ReplicaLoop> replicaLoops, HostingContext context) {
        this.replicaLoop = replicaLoop;
        this.loop = replicaLoop.getLoop();
        this.transport = context.transport();
        this.maxPooledBytes = Math.min(
                MAX_POOLED_BYTES,
                context.budget().getBuffers().getLimit() / BUFFER_BUDGET_PER_POOLED_BYTE / replicaLoops.size());

        this.sources = replicaLoops.stream().map(BatchSource::new).toList();
    }

    /**
     * @param attachToGroup receives the id of each group of the connection's admitted gets
     * @param generalPath receives each get that needs a request of its own, and its weight
     */
    Client addClient(
            Consumer<ClientResponse> output,
            BooleanSupplier isWritable,
            LongConsumer attachToGroup,
            ObjIntConsumer<ClientRequest> generalPath) {
        return new Client(output, isWritable, attachToGroup, generalPath);
    }

    private void submitOpenBatches() {
        while (!batchersWithNewGets.isEmpty()) {
            batchersWithNewGets.remove().submitOpenBatch();
        }
        isSubmissionScheduled = false;
    }

    private void scheduleSubmission() {
        if (!isSubmissionScheduled) {
            isSubmissionScheduled = true;
            iterationStartNanos = loop.getNanoTime();
            loop.defer(submitTask);
        }
    }

    private Batch acquireBatch() {
        Batch batch = pooledBatches.pollLast();
        if (batch == null) {
            return new Batch();
        }
        pooledBytes -= batch.gets.estimateHeapBytes();
        return batch;
    }

    private void releaseBatch(Batch batch) {
        if (pooledBytes < maxPooledBytes) {
            Arrays.fill(batch.readers, 0, batch.gets.getSize(), null);
            Arrays.fill(batch.sharedReads, 0, batch.gets.getSize(), null);
            batch.gets.reset(0, 0);
            pooledBytes += batch.gets.estimateHeapBytes();
            pooledBatches.addLast(batch);
        }
    }

    private void onResponse(ClientResponse response, SharedReads.@Nullable Offer offer) {
        if (response.getId() == 0) {
            Response notice = response.toMessage();
            getGroup(notice.getRouteChange().getGroupId()).routeNotice = notice;
            return;
        }
        Batch batch = submittedBatches.remove(response.getId());
        if (response instanceof GetBatch.Result result) {
            batch.readers[0].group.setOffer(offer);
            finishBatch(batch, result);
            return;
        }
        // A failed batch is not reused, because the group's loop may still refer to it.
        Response.Builder failure = response.toMessage().toBuilder();
        if (failure.getFailure().getReason() == FailureReason.RATE_LIMITED) {
            splitBatch(batch);
            return;
        }
        for (int index = 0; index < batch.gets.getSize(); index++) {
            batch.finishGet(
                    index,
                    ClientResponse.fromMessage(
                            failure.setId(batch.requestIds[index]).build()));
        }
        if (batch.readers[0].group.routeNotice == null) {
            // The node may not host the group, in which case nothing else would remove it.
            removeGroup(batch.gets.groupId());
        }
    }

    /** The clients of a group with a read rate take turns, which they cannot within a batch. */
    private void splitBatch(Batch batch) {
        Group group = batch.readers[0].group;
        group.unbatchedUntilNanos = loop.getNanoTime() + UNBATCHED_NANOS;
        group.isUnbatched = true;
        for (int index = 0; index < batch.gets.getSize(); index++) {
            Reader reader = batch.readers[index];
            reader.addWeight(-batch.weights[index]);
            if (!reader.client.isClosed) {
                reader.client.generalPath.accept(
                        batch.gets.copyGet(index, batch.requestIds[index], group.groupId), batch.weights[index]);
            }
        }
    }

    private void finishBatch(Batch batch, GetBatch.Result result) {
        for (int index = 0; index < batch.gets.getSize(); index++) {
            long requestId = batch.requestIds[index];
            if (batch.gets.isAnswered(index)) {
                batch.finishGet(index, result.createResponse(index, requestId));
            } else {
                Reader reader = batch.readers[index];
                reader.group.setOffer(null);
                reader.group.addGet(
                        batch.gets.copyGet(index, requestId, reader.group.groupId), batch.weights[index], 0, reader);
            }
        }
        releaseBatch(batch);
    }

    private Group getGroup(long groupId) {
        return groups.computeIfAbsent(groupId, _ -> new Group(groupId));
    }

    /** Open gets still receive their responses. */
    private void removeGroup(long groupId) {
        Group group = groups.remove(groupId);
        if (group != null) {
            group.readers.forEach(reader -> reader.client.readers.remove(groupId));
        }
    }

    /** One connection. */
    final class Client {
        private final Consumer<ClientResponse> output;
        private final BooleanSupplier isWritable;
        private final LongConsumer attachToGroup;
        private final ObjIntConsumer<ClientRequest> generalPath;
        private final Long2ObjectOpenHashMap<Reader> readers = new Long2ObjectOpenHashMap<>(2);
        private boolean isClosed;

        private Client(
                Consumer<ClientResponse> output,
                BooleanSupplier isWritable,
                LongConsumer attachToGroup,
                ObjIntConsumer<ClientRequest> generalPath) {
            this.output = output;
            this.isWritable = isWritable;
            this.attachToGroup = attachToGroup;
            this.generalPath = generalPath;
        }

        void addGet(ClientRequest.Get get, int weight) {
            Reader reader = readers.get(get.groupId());
            if (reader == null) {
                reader = new Reader(this, getGroup(get.groupId()));
                readers.put(get.groupId(), reader);
                reader.group.readers.add(reader);
            }
            Group group = reader.group;
            if (group.needsGeneralPath()) {
                generalPath.accept(get, weight);
                return;
            }
            if (!group.limit.hasCapacity(reader.openWeight, weight)) {
                reader.sendRefusal(get, group.limit.createRefusal(weight));
                return;
            }
            if (!reader.attached) {
                reader.attached = true;
                attachToGroup.accept(get.groupId());
            }
            reader.addWeight(weight);
            if (group.queue.tryBypass(weight)) {
                group.selectBatcher().addGet(get, weight, 0, reader);
            } else {
                group.queue.add(new QueuedGet(get, weight, loop.getNanoTime(), reader));
            }
        }

        /** Omits a repetition: the group's loop notifies a connection that has also sent it other requests. */
        void sendRouteNotice(Response notice) {
            Reader reader = readers.get(notice.getRouteChange().getGroupId());
            if (reader == null) {
                output.accept(ClientResponse.fromMessage(notice));
            } else {
                reader.sendIfNew(notice);
            }
        }

        void close() {
            isClosed = true;
            readers.values().forEach(reader -> reader.group.readers.remove(reader));
        }
    }

    /** A get that waits for the loop's scheduler. */
    private static final class QueuedGet extends QueuedRequest {
        private final Reader reader;

        QueuedGet(ClientRequest.Get get, int weight, long arrivalNanos, Reader reader) {
            super(get, weight, arrivalNanos);
            this.reader = reader;
        }

        @Override
        protected Object getBacklogKey() {
            return reader;
        }
    }

    /** The gets of one connection to one group. */
    private final class Reader {
        private final Client client;
        private final Group group;
        private long openWeight;
        private boolean attached;
        private @Nullable Response checkedNotice;
        private @Nullable Response sentNotice;

        Reader(Client client, Group group) {
            this.client = client;
            this.group = group;
        }

        void addWeight(int weight) {
            group.limit.onCallerWeightChanged(openWeight, openWeight + weight);
            openWeight += weight;
        }

        void sendRefusal(ClientRequest get, Failure overload) {
            ReplicaLoop target = group.source.target;
            client.output.accept(ClientResponse.fromMessage(Response.newBuilder()
                    .setId(get.id())
                    .setFailure(target.equals(replicaLoop) ? overload : target.checkStall(overload))
                    .build()));
            // The node may not host the group, in which case nothing else would remove it.
            if (group.routeNotice == null && group.limit.isIdle()) {
                removeGroup(group.groupId);
            }
        }

        @SuppressWarnings("ReferenceEquality")
        void sendRouteIfChanged() {
            Response notice = group.routeNotice;
            if (notice != checkedNotice && notice != null && client.isWritable.getAsBoolean()) {
                checkedNotice = notice;
                sendIfNew(notice);
            }
        }

        void sendIfNew(Response notice) {
            if (!Objects.equals(notice, sentNotice)) {
                sentNotice = notice;
                client.output.accept(ClientResponse.fromMessage(notice));
            }
        }
    }

    /** Fills batches, and submits each when it is full or the iteration ends. */
    private abstract class Batcher {
        /** 0 for batches of several groups. */
        final long groupId;

        final BatchSource source;
        private @Nullable Batch openBatch;

        Batcher(long groupId, BatchSource source) {
            this.groupId = groupId;
            this.source = source;
        }

        final void addGet(ClientRequest.Get get, int weight, long waitNanos, Reader reader) {
            Batch batch = openBatch == null ? startBatch(waitNanos) : openBatch;
            int index = batch.gets.addGet(get);
            batch.requestIds[index] = get.id();
            batch.weights[index] = weight;
            batch.readers[index] = reader;
            batch.sharedReads[index] = reader.group.sharedReads;
            if (batch.gets.isFull()) {
                submitOpenBatch();
            }
        }

        /** The batch reports the delay of its first get for all. */
        private Batch startBatch(long waitNanos) {
            scheduleSubmission();
            batchersWithNewGets.add(this);
            Batch batch = acquireBatch();
            batch.gets.reset(++lastBatchId, groupId);
            batch.arrivalNanos = replicaLoop.estimateArrivalNanos() - waitNanos;
            openBatch = batch;
            return batch;
        }

        /** No get joins a submitted batch, so the quorum confirmation begins after the arrival of each. */
        final void submitOpenBatch() {
            Batch batch = openBatch;
            if (batch != null) {
                openBatch = null;
                submitBatch(batch);
            }
        }

        abstract void submitBatch(Batch batch);
    }

    /** The gets of this loop to one group. */
    private final class Group extends Batcher implements RequestQueue.Dispatcher<QueuedGet> {
        private final RequestQueue<QueuedGet> queue = new RequestQueue<>(replicaLoop.getRequestScheduler(), this);
        private final RequestLimit.GroupShare limit =
                replicaLoop.getRequestLimit().createGroupShare();
        private final Set<Reader> readers = new LinkedHashSet<>();
        private @Nullable Response routeNotice;

        // From the group's latest offer.
        private @Nullable SharedBatcher sharedBatcher;
        private @Nullable SharedReads sharedReads;
        private long offerExpiryNanos;

        private boolean isUnbatched;
        private long unbatchedUntilNanos;

        Group(long groupId) {
            super(groupId, sources.get(transport.getLoopIndex(groupId)));
        }

        void setOffer(SharedReads.@Nullable Offer offer) {
            sharedBatcher = offer == null ? null : source.getSharedBatcher(offer.rounds());
            sharedReads = offer == null ? null : offer.reads();
            offerExpiryNanos = offer == null ? 0 : offer.expiryNanos();
        }

        boolean needsGeneralPath() {
            isUnbatched = isUnbatched && loop.getNanoTime() - unbatchedUntilNanos < 0;
            return isUnbatched;
        }

        Batcher selectBatcher() {
            scheduleSubmission();
            return sharedBatcher != null && iterationStartNanos - offerExpiryNanos < 0 ? sharedBatcher : this;
        }

        @Override
        public boolean tryDispatch(QueuedGet get) {
            if (get.reader.client.isClosed) {
                get.reader.addWeight(-get.queueWeight);
            } else {
                selectBatcher()
                        .addGet((ClientRequest.Get) get.request, get.queueWeight, get.queueDelayNanos, get.reader);
            }
            return true;
        }

        @Override
        public void refuse(QueuedGet get, Failure refusal) {
            get.reader.addWeight(-get.queueWeight);
            get.reader.sendRefusal(get.request, refusal);
        }

        @Override
        void submitBatch(Batch batch) {
            submittedBatches.put(batch.gets.id(), batch);
            source.runOnTarget(() -> source.target.onRequest(batch.gets, 1, batch.arrivalNanos, source));
        }
    }

    /** The gets of this loop to the groups of one loop that rely on the same backup, or on their read leases. */
    private final class SharedBatcher extends Batcher {
        private final @Nullable LinkRounds rounds;

        SharedBatcher(BatchSource source, @Nullable LinkRounds rounds) {
            super(0, source);
            this.rounds = rounds;
        }

        @Override
        void submitBatch(Batch batch) {
            source.runOnTarget(() -> confirmBatch(batch));
        }

        /** Runs on the groups' loop. That loop may have lost its last group, and would then notice no timeout. */
        private void confirmBatch(Batch batch) {
            long queueDelayNanos = source.target.getLoop().getNanoTime() - batch.arrivalNanos;
            if (rounds != null && batch.getSharedReads(0).reliesOn(rounds)) {
                rounds.fetchVersion(version -> readRecords(batch, version, queueDelayNanos));
            } else {
                readRecords(batch, BackupVersion.NONE, queueDelayNanos);
            }
        }

        /** Runs on the groups' loop. */
        private void readRecords(Batch batch, long version, long queueDelayNanos) {
            for (int index = 0; index < batch.gets.getSize(); index++) {
                if (!batch.getSharedReads(index).tryRead(batch.gets, index, rounds, version)) {
                    batch.gets.setUnanswered(index);
                }
            }
            GetBatch.Result result = batch.gets.createResult();
            GroupCaller.addDelays(result, source.target.getLoop().getNanoTime() - batch.arrivalNanos, queueDelayNanos);
            source.runOnDispatcher(() -> finishBatch(batch, result));
        }
    }

    /** A {@link GetBatch}, and the origin and destination of each get. */
    private static final class Batch {
        private final GetBatch gets = new GetBatch();
        private final long[] requestIds = new long[GetBatch.MAX_GET_COUNT];
        private final int[] weights = new int[GetBatch.MAX_GET_COUNT];
        private final Reader[] readers = new Reader[GetBatch.MAX_GET_COUNT];

        /** Only the groups' loop calls these. */
        private final @Nullable SharedReads[] sharedReads = new SharedReads[GetBatch.MAX_GET_COUNT];

        private long arrivalNanos;

        void finishGet(int index, ClientResponse response) {
            Reader reader = readers[index];
            reader.addWeight(-weights[index]);
            reader.sendRouteIfChanged();
            reader.client.output.accept(response);
        }

        SharedReads getSharedReads(int index) {
            return Objects.requireNonNull(sharedReads[index]);
        }
    }

    /** This dispatcher on the loop of some groups. */
    private final class BatchSource extends RequestSource {
        private final ReplicaLoop target;

        /** Used on the dispatcher's loop. The key null stands for read leases. */
        private final Map<@Nullable LinkRounds, SharedBatcher> sharedBatchers = new HashMap<>();

        BatchSource(ReplicaLoop target) {
            this.target = target;
        }

        SharedBatcher getSharedBatcher(@Nullable LinkRounds rounds) {
            return sharedBatchers.computeIfAbsent(rounds, _ -> new SharedBatcher(this, rounds));
        }

        void runOnTarget(Runnable task) {
            runOnLoop(loop, target.getLoop(), task);
        }

        void runOnDispatcher(Runnable task) {
            runOnLoop(target.getLoop(), loop, task);
        }

        private static void runOnLoop(Loop current, Loop destination, Runnable task) {
            if (current.equals(destination)) {
                task.run();
            } else {
                current.post(destination, task);
            }
        }

        @Override
        public void send(ClientResponse response) {
            SharedReads.Offer offer =
                    response instanceof GetBatch.Result result ? target.createReadOffer(result.getGroupId()) : null;
            runOnDispatcher(() -> onResponse(response, offer));
        }

        @Override
        public void onCallerRemoved(long groupId) {
            runOnDispatcher(() -> removeGroup(groupId));
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public boolean isNode() {
            return false;
        }

        @Override
        public boolean hasManyClients() {
            return true;
        }

        @Override
        public void abort(String detail) {
            throw new IllegalStateException(detail);
        }
    }
}
