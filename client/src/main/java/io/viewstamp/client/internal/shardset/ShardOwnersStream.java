package io.viewstamp.client.internal.shardset;

import com.google.protobuf.ByteString;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.internal.request.DefaultRawNamespace;
import io.viewstamp.client.internal.request.ResumableStream;
import io.viewstamp.client.internal.shardset.OwnerArray.Worker;
import io.viewstamp.protocol.ObserveShardSetRequest;
import io.viewstamp.protocol.PackedShardOwners;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardOwnersPosition;
import io.viewstamp.protocol.ShardOwnersUpdate;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Observes a shard set, and resumes from its last complete table. At most one table waits for the listener, and a later one
 * replaces it, so a slow listener never suspends the stream.
 */
public final class ShardOwnersStream extends ResumableStream<Supplier<ShardOwnersTable>> {
    private final ObserveShardSetRequest request;
    private final AtomicReference<@Nullable ShardOwnersTable> undeliveredTable = new AtomicReference<>();

    /** The workers to which a table refers, so that each exists once however many updates have named it. */
    private final Map<Worker, WeakReference<Worker>> workers = new WeakHashMap<>();

    /** After the last complete batch. */
    private OwnerArray owners = OwnerArray.EMPTY;

    private ShardOwnersPosition position = ShardOwnersPosition.getDefaultInstance();

    /** Null between batches. */
    private OwnerArray.@Nullable Builder batch;

    public ShardOwnersStream(
            DefaultRawNamespace namespace, ObserveShardSetRequest request, StreamListener<ShardOwners> listener) {
        super(namespace, new ChangeReporter(listener));
        this.request = request;
    }

    @Override
    protected Request.Builder createRequest() {
        return Request.newBuilder()
                .setObserveShardSet(
                        request.toBuilder().setAcceptPackedOwners(true).setPosition(position));
    }

    @Override
    protected void handleResponse(Response response, boolean reopened) {
        ShardOwnersUpdate update = response.getObserveShardSet();
        if (reopened || batch == null) {
            batch = (reopened && !update.getResumed() ? OwnerArray.EMPTY : owners).toBuilder();
        }
        // Release 0.3.0 sends this form.
        for (ShardOwnersUpdate.Owner owner : update.getOwnersList()) {
            Worker worker = owner.getToken() == 0
                    ? null
                    : internWorker(owner.getValue(), owner.getInstanceId(), owner.getSessionId());
            batch.setOwner(owner.getShard(), worker, owner.getToken());
        }
        applyPackedOwners(update.getPackedOwners(), batch);
        if (!update.getMore()) {
            owners = batch.build();
            batch = null;
            position = update.getPosition();
            ShardOwnersTable table = new ShardOwnersTable(update.getRevision(), update.getShardCount(), owners);
            if (undeliveredTable.getAndSet(table) == null) {
                deliver(() -> Objects.requireNonNull(undeliveredTable.getAndSet(null)), 0);
            }
        }
    }

    private void applyPackedOwners(PackedShardOwners packed, OwnerArray.Builder builder) {
        List<Worker> namedWorkers = packed.getWorkersList().stream()
                .map(worker -> internWorker(worker.getValue(), worker.getInstanceId(), worker.getSessionId()))
                .toList();
        int shard = 0;
        long token = 0;
        for (int index = 0; index < packed.getShardDeltasCount(); index++) {
            shard += packed.getShardDeltas(index);
            token += packed.getTokenDeltas(index);
            int workerNumber = packed.getWorkerNumbers(index);
            builder.setOwner(shard, workerNumber == 0 ? null : namedWorkers.get(workerNumber - 1), token);
        }
    }

    private Worker internWorker(ByteString value, String instanceId, long sessionId) {
        Worker worker = new Worker(value.toStringUtf8(), instanceId, sessionId);
        return Objects.requireNonNullElse(
                workers.computeIfAbsent(worker, WeakReference::new).get(), worker);
    }

    /** Passes the latest table to the application's listener, if it differs from the one that the listener has. */
    private static final class ChangeReporter implements StreamListener<Supplier<ShardOwnersTable>> {
        private final StreamListener<ShardOwners> listener;
        private OwnerArray reportedOwners = OwnerArray.EMPTY;

        /** Negative at first, so that the first table is always reported. */
        private int reportedShardCount = -1;

        ChangeReporter(StreamListener<ShardOwners> listener) {
            this.listener = listener;
        }

        @Override
        public void onMessage(Supplier<ShardOwnersTable> latestTable) {
            ShardOwnersTable table = latestTable.get().withChangesSince(reportedOwners);
            boolean hasChanged = table.getShardCount() != reportedShardCount
                    || !table.getChangedShards().isEmpty();
            reportedOwners = table.getOwners();
            reportedShardCount = table.getShardCount();
            if (hasChanged) {
                listener.onMessage(table);
            }
        }

        @Override
        public void onError(ViewstampException error) {
            listener.onError(error);
        }
    }
}
