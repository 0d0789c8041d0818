package io.viewstamp.server.hosting;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.SetAsideReplica;
import io.viewstamp.replication.StoredReplica;
import io.viewstamp.server.budget.ReplicaUsage;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.serving.NamespaceService;
import io.viewstamp.storage.GroupStorage;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint and the log of a replica whose group a forced recovery has replaced. They stay in the storage under
 * metadata that marks them, so setting them aside needs no disk space. Only the log stays in memory. Used on the group's loop.
 */
final class SetAsideGroup {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideGroup.class);

    /** The first byte of the metadata. That of a running replica is a format version, counted from 1. */
    private static final byte METADATA_MARKER = (byte) 0x80;

    private static final int ENTRY_OVERHEAD_BYTES = 24;

    private final HostingContext context;
    private final GroupStorage storage;
    private final StoredReplica stored;
    private final SetAsideReplica description;

    private SetAsideGroup(
            HostingContext context, GroupStorage storage, StoredReplica stored, SetAsideReplica description) {
        this.context = context;
        this.storage = storage;
        this.stored = stored;
        this.description = description;
        long logBytes = stored.entries().stream()
                .mapToLong(entry -> (long) entry.length + ENTRY_OVERHEAD_BYTES)
                .sum();
        // No checkpoint frees this log, so it counts as state.
        context.ledger()
                .setUsage(context.ledger().openAccount(description.getGroupId()), ReplicaUsage.ofState(logBytes));
    }

    /** Takes over the storage of a stopped replica, which holds {@code stored} once its writes are durable. */
    static SetAsideGroup create(
            HostingContext context, GroupStorage storage, StoredReplica stored, SetAsideReplica description) {
        LOG.warn(
                "Node {} has set its replica of group {} aside, which a forced recovery of namespace {} has replaced;"
                        + " see: viewstamp set-aside list",
                context.nodeName(),
                description.getGroupId(),
                description.getNamespace());
        SetAsideGroup group = new SetAsideGroup(context, storage, stored, description);
        storage.append(group.encodeMetadata(), stored.getOpNumber() + 1, List.of(), stored.commitNumber());
        return group;
    }

    static boolean isSetAside(StoredReplica stored) {
        return stored.metadata().length > 0 && stored.metadata()[0] == METADATA_MARKER;
    }

    static SetAsideGroup restore(HostingContext context, GroupStorage storage, StoredReplica stored) {
        try {
            SetAsideReplica description =
                    SetAsideReplica.parser().parseFrom(stored.metadata(), 1, stored.metadata().length - 1);
            // Damage to the disk may have discarded the log.
            return new SetAsideGroup(
                    context,
                    storage,
                    stored,
                    description.toBuilder().setOpNumber(stored.getOpNumber()).build());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private byte[] encodeMetadata() {
        return ByteBuffer.allocate(1 + description.getSerializedSize())
                .put(METADATA_MARKER)
                .put(description.toByteArray())
                .array();
    }

    SetAsideReplica getDescription() {
        return description;
    }

    /** Lets the WAL free the segments that hold the log. */
    void rewriteLog() {
        storage.rewrite(encodeMetadata(), stored.checkpointOpNumber(), stored.entries(), stored.commitNumber());
    }

    /** Returns the write sequence. */
    long delete() {
        context.ledger().closeAccount(description.getGroupId());
        return storage.delete();
    }

    /** Builds the state after the whole log. {@code callback} runs on any thread, with null if that fails. */
    void loadState(Consumer<@Nullable GroupService> callback) {
        NamespaceOptions options = context.options().namespace();
        if (stored.checkpointOpNumber() == 0) {
            applyLog(NamespaceService.create(new DetachedContext(), options), callback);
            return;
        }
        storage.loadCheckpoint(
                stored.checkpointOpNumber(),
                context.blockingExecutor(),
                content -> NamespaceService.restore(new DetachedContext(), content, options),
                service -> applyLog(service, callback));
    }

    private void applyLog(@Nullable GroupService service, Consumer<@Nullable GroupService> callback) {
        context.blockingExecutor().execute(() -> {
            try {
                if (service != null) {
                    service.applyAll(stored.getCommands());
                }
            } catch (RuntimeException e) {
                LOG.error("Cannot execute the set-aside log of group {}", description.getGroupId(), e);
                callback.accept(null);
                return;
            }
            callback.accept(service);
        });
    }

    /** A state that only executes entries and exports keys has no requests, streams or timers. */
    private static final class DetachedContext implements ServiceContext {
        @Override
        public RandomGenerator getRandom() {
            throw new IllegalStateException("a set-aside replica grants no release ticket");
        }

        @Override
        public long getNanoTime() {
            return 0;
        }

        @Override
        public long submit(byte[] command) {
            return REJECTED;
        }

        @Override
        public void confirmPrimary(Runnable action) {}

        @Override
        public void confirmNote(byte[] note, Runnable action) {}

        @Override
        public void collectNoteSummaries(Consumer<List<byte[]>> consumer) {}

        @Override
        public void runAtIterationEnd(Runnable action) {}

        @Override
        public void runInNextIteration(Runnable action) {}

        @Override
        public Route getRoute() {
            return Route.getDefaultInstance();
        }
    }
}
