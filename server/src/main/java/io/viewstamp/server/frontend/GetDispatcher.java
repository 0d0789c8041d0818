package io.viewstamp.server.frontend;

import io.viewstamp.protocol.Response;
import io.viewstamp.server.admission.RequestLimit;
import io.viewstamp.server.admission.RequestSource;
import io.viewstamp.server.hosting.HostingContext;
import io.viewstamp.server.hosting.ReplicaLoop;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.Transport;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import io.viewstamp.statemachine.codec.GetBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the gets of one loop's connections. This loop admits each get and encodes its response. The group's loop sees only
 * {@link GetBatch batches}, which it treats like any other read, so a busy group's work per get is one look-up.
 */
public final class GetDispatcher {

    /** Enough for the batches of a saturated loop with 100 groups. */
    private static final int MAX_POOLED_BYTES = 6 * 1024 * 1024;

    private static final int BUFFER_BUDGET_PER_POOLED_BYTE = 8;

    private final ReplicaLoop replicaLoop;
    private final Loop loop;
    private final Transport transport;

    private final long maxPooledBytes;
    private final List<BatchSource> sources;
    private final Long2ObjectOpenHashMap<Group> groups = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<Batch> submittedBatches = new Long2ObjectOpenHashMap<>();
    private final List<Group> groupsWithNewGets = new ArrayList<>();
    private final ArrayDeque<Batch> pooledBatches = new ArrayDeque<>();
    private final Runnable submitTask = this::submitOpenBatches;
    private int pooledBytes;
    private long lastBatchId;

    public GetDispatcher(ReplicaLoop replicaLoop, List<ReplicaLoop> replicaLoops, HostingContext context) {
        this.replicaLoop = replicaLoop;
        this.loop = replicaLoop.getLoop();
        this.transport = context.transport();
        this.maxPooledBytes = Math.min(
                MAX_POOLED_BYTES,
                context.budget().getBuffers().getLimit() / BUFFER_BUDGET_PER_POOLED_BYTE / replicaLoops.size());

        this.sources = replicaLoops.stream().map(BatchSource::new).toList();
    }

    /** @param attachToGroup receives the id of each group of the connection's admitted gets */
    Client addClient(Consumer<ClientResponse> output, BooleanSupplier isWritable, LongConsumer attachToGroup) {
        return new Client(output, isWritable, attachToGroup);
    }

    private void submitOpenBatches() {
        groupsWithNewGets.forEach(Group::submitOpenBatch);
        groupsWithNewGets.clear();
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
            batch.gets.reset(0, 0);
            pooledBytes += batch.gets.estimateHeapBytes();
            pooledBatches.addLast(batch);
        }
    }

    private void onResponse(ClientResponse response) {
        if (response.getId() == 0) {
            Response notice = response.toMessage();
            getGroup(notice.getRouteChange().getGroupId()).routeNotice = notice;
            return;
        }
        Batch batch = submittedBatches.remove(response.getId());
        if (response instanceof GetBatch.Result result) {
            for (int index = 0; index < batch.gets.getSize(); index++) {
                batch.finishGet(index, result.createResponse(index, batch.requestIds[index]));
            }
            releaseBatch(batch);
            return;
        }
        // A failed batch is not reused, because the group's loop may still refer to it.
        Response.Builder failure = response.toMessage().toBuilder();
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
        private final Long2ObjectOpenHashMap<Reader> readers = new Long2ObjectOpenHashMap<>(2);

        private Client(Consumer<ClientResponse> output, BooleanSupplier isWritable, LongConsumer attachToGroup) {
            this.output = output;
            this.isWritable = isWritable;
            this.attachToGroup = attachToGroup;
        }

        /** Returns null, or the reason for which {@code get} is not admitted. */
        @Nullable
        String tryDispatch(ClientRequest.Get get, int weight) {
            Reader reader = readers.get(get.groupId());
            if (reader == null) {
                reader = new Reader(this, getGroup(get.groupId()));
                readers.put(get.groupId(), reader);
                reader.group.readers.add(reader);
            }
            if (!reader.group.limit.hasCapacity(reader.openWeight, false)) {
                String refusal = reader.group.limit.describeRefusal();
                if (reader.group.routeNotice == null && reader.group.limit.isIdle()) {
                    removeGroup(get.groupId());
                }
                return refusal;
            }
            if (!reader.attached) {
                reader.attached = true;
                attachToGroup.accept(get.groupId());
            }
            reader.addWeight(weight);
            reader.group.addGet(get, weight, reader);
            return null;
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
            readers.values().forEach(reader -> reader.group.readers.remove(reader));
        }
    }

    /** The gets of one connection to one group. */
    private static final class Reader {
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

    /** The gets of this loop to one group. */
    private final class Group {
        private final long groupId;
        private final RequestLimit.GroupShare limit =
                replicaLoop.getRequestLimit().createGroupShare();
        private final Set<Reader> readers = new LinkedHashSet<>();
        private @Nullable Response routeNotice;
        private @Nullable Batch openBatch;
        private long arrivalNanos;

        Group(long groupId) {
            this.groupId = groupId;
        }

        void addGet(ClientRequest.Get get, int weight, Reader reader) {
            Batch batch = openBatch == null ? startBatch() : openBatch;
            int index = batch.gets.addGet(get);
            batch.requestIds[index] = get.id();
            batch.weights[index] = weight;
            batch.readers[index] = reader;
            if (batch.gets.isFull()) {
                submitOpenBatch();
            }
        }

        private Batch startBatch() {
            if (groupsWithNewGets.isEmpty()) {
                loop.defer(submitTask);
            }
            groupsWithNewGets.add(this);
            arrivalNanos = replicaLoop.estimateArrivalNanos();
            Batch batch = acquireBatch();
            batch.gets.reset(++lastBatchId, groupId);
            openBatch = batch;
            return batch;
        }

        /** No get joins a submitted batch, so the quorum confirmation begins after the arrival of each. */
        void submitOpenBatch() {
            Batch batch = openBatch;
            if (batch != null) {
                openBatch = null;
                submittedBatches.put(batch.gets.id(), batch);
                sources.get(transport.getLoopIndex(groupId)).submitBatch(batch.gets, arrivalNanos);
            }
        }
    }

    /** A {@link GetBatch}, and what only this loop needs of each get. */
    private static final class Batch {
        private final GetBatch gets = new GetBatch();
        private final long[] requestIds = new long[GetBatch.MAX_GET_COUNT];
        private final int[] weights = new int[GetBatch.MAX_GET_COUNT];
        private final Reader[] readers = new Reader[GetBatch.MAX_GET_COUNT];

        void finishGet(int index, ClientResponse response) {
            Reader reader = readers[index];
            reader.addWeight(-weights[index]);
            reader.sendRouteIfChanged();
            reader.client.output.accept(response);
        }
    }

    /** This dispatcher on the loop of some groups. */
    private final class BatchSource extends RequestSource {
        private final ReplicaLoop target;

        BatchSource(ReplicaLoop target) {
            this.target = target;
        }

        void submitBatch(GetBatch batch, long arrivalNanos) {

            if (target.equals(replicaLoop)) {
                target.onRequest(batch, 1, arrivalNanos, this);
            } else {
                loop.post(target.getLoop(), () -> target.onRequest(batch, 1, arrivalNanos, this));
            }
        }

        @Override
        public void send(ClientResponse response) {
            if (target.equals(replicaLoop)) {
                onResponse(response);
            } else {
                target.getLoop().post(loop, () -> onResponse(response));
            }
        }

        @Override
        public void onCallerRemoved(long groupId) {
            if (target.equals(replicaLoop)) {
                removeGroup(groupId);
            } else {
                target.getLoop().post(loop, () -> removeGroup(groupId));
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public boolean isNode() {
            return false;
        }

        /** An iteration then answers one quantum of gets for each loop that encodes responses. */
        @Override
        public int getQueueWeight(ClientRequest request, int weight) {
            return Math.ceilDiv(((GetBatch) request).getSize(), sources.size());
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
