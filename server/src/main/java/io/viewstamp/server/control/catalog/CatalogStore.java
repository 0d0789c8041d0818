package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.Write;
import io.viewstamp.server.api.LocalGroups;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.cluster.GroupIds;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import io.viewstamp.server.control.rpc.Formats;
import io.viewstamp.server.control.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The catalog's records, read and written through the local replica while it is primary. Every update is a
 * compare-and-set, so a workflow that continues on a deposed primary cannot contradict its successor.
 */
final class CatalogStore {
    private static final String NAMESPACE_PREFIX = "namespace/";
    // One key for each aborted, deleted or replaced group, so that a later primary can repeat the announcement.
    private static final String DELETED_GROUP_PREFIX = "deleted-group/";
    private static final String REPLACED_GROUP_PREFIX = "replaced-group/";
    private static final ByteString NEXT_GROUP_ID_KEY = ByteString.copyFromUtf8("next-group-id");
    // Present once a rebuilt catalog has a record for every group of the earlier ones.
    private static final ByteString INVENTORY_KEY = ByteString.copyFromUtf8("inventory-complete");
    // Has no value. The revision of each write is a process number.
    private static final ByteString PROCESS_NUMBER_KEY = ByteString.copyFromUtf8("process-number");
    private static final int PROCESS_REVISION_BITS = 48;
    private static final int GROUP_ID_BLOCK_SIZE = 64;
    private static final int SCAN_PAGE_SIZE = 1_000;

    private final ControlContext context;
    private final LocalGroups localGroups;
    private final long catalogId;
    private long nextGroupId;
    private long groupIdLimit;
    private long groupIdReservationRevision;
    private CompletableFuture<Empty> groupIdReservation = Futures.completeEmpty();
    private boolean closed;

    /** @param revision the modification revision; 0 if the name has no record */
    record Entry(String namespace, NamespaceRecord record, long revision) {}

    CatalogStore(ControlContext context, LocalGroups localGroups, long catalogId) {
        this.context = context;
        this.localGroups = localGroups;
        this.catalogId = catalogId;
    }

    /** Fails all later operations, so that no workflow competes with those of a later view on the same node. */
    void close() {
        closed = true;
    }

    /** Returns true if an earlier catalog was lost, so that a name without a record may have a history. */
    boolean isRebuilt() {
        return GroupIds.getGeneration(catalogId) > 0;
    }

    CompletableFuture<CommandResult> activate() {
        return write(Command.newBuilder()
                .setActivate(
                        ActivateRequest.newBuilder().setStartRevision(1).setQuotaBytes(Limits.DEFAULT_QUOTA_BYTES)));
    }

    CompletableFuture<Boolean> isInventoryComplete() {
        return isRebuilt() ? readKey(INVENTORY_KEY).thenApply(Optional::isPresent) : completedFuture(true);
    }

    CompletableFuture<CommandResult> markInventoryComplete() {
        return write(Command.newBuilder().setPut(PutRequest.newBuilder().setKey(INVENTORY_KEY)));
    }

    /** Returns a number above all earlier ones. It starts with the generation, because a rebuilt catalog restarts its revisions. */
    CompletableFuture<Long> allocateProcessNumber() {
        return write(Command.newBuilder().setPut(PutRequest.newBuilder().setKey(PROCESS_NUMBER_KEY)))
                .thenApply(result ->
                        ((long) GroupIds.getGeneration(catalogId) << PROCESS_REVISION_BITS) + result.getRevision());
    }

    /** Returns true for a namespace's group that an earlier catalog has created. */
    boolean isInherited(long groupId) {
        return groupId < GroupIds.getFirstNamespaceId(catalogId);
    }

    /** Returns true if an earlier catalog has deleted a group of {@code namespace}. */
    boolean hasInheritedDeletion(String namespace) {
        return isRebuilt() && context.directory().hasDeletedGroup(namespace, GroupIds.getFirstNamespaceId(catalogId));
    }

    CompletableFuture<Integer> readFeatureLevel() {
        return call(Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance()))
                .thenApply(response -> response.getGetNamespaceInfo().getFeatureLevel());
    }

    CompletableFuture<Entry> read(String namespace) {
        return readKey(createNamespaceKey(namespace))
                .thenApply(found -> found.map(CatalogStore::parseEntry)
                        .orElseGet(() -> new Entry(namespace, NamespaceRecord.getDefaultInstance(), 0)))
                .thenApply(this::inheritGroup);
    }

    /** Only gossip knows what earlier catalogs have decided, and a returning node can add to that at any time. */
    private Entry inheritGroup(Entry entry) {
        NamespaceRecord.Builder record = entry.record().toBuilder();
        GroupDescriptor recorded =
                context.directory().findDescriptor(record.getActive().getGroupId());
        if (recorded != null
                && recorded.deleted()
                && isInherited(recorded.groupId())
                && !record.getActive().hasSeal()) {
            record.clearActive();
        }
        GroupDescriptor inherited = context.directory().findDescriptor(entry.namespace());
        if (!record.hasActive() && inherited != null && isInherited(inherited.groupId())) {
            record.getActiveBuilder().setGroupId(inherited.groupId()).setActivated(true);
        }
        return new Entry(entry.namespace(), record.build(), entry.revision());
    }

    /** Replaces {@code expected}; once that commits, announces the deletion of each group that the record drops. */
    CompletableFuture<Entry> update(Entry expected, NamespaceRecord.Builder update) {
        return update(expected, update, List.of());
    }

    /** Also deletes the groups {@code deletedIds}. */
    CompletableFuture<Entry> update(Entry expected, NamespaceRecord.Builder update, List<Long> deletedIds) {
        NamespaceRecord record = update.setFormatVersion(Formats.VERSION).build();
        String namespace = expected.namespace();
        List<Long> droppedIds = new ArrayList<>(getGroupIds(expected.record()));
        droppedIds.removeAll(getGroupIds(record));
        droppedIds.addAll(deletedIds);
        TxnRequest.Builder txn =
                createCompareAndSet(createNamespaceKey(namespace), expected.revision(), record.toByteString());
        for (long groupId : droppedIds) {
            txn.addSuccessBuilder()
                    .getPutBuilder()
                    .setKey(ByteString.copyFromUtf8(DELETED_GROUP_PREFIX + groupId))
                    .setValue(ByteString.copyFromUtf8(namespace));
        }
        long previousId = expected.record().getActive().getGroupId();
        // Only a forced recovery replaces one active group with another.
        boolean isReplacement = record.hasActive() && droppedIds.contains(previousId);
        if (isReplacement) {
            txn.addSuccessBuilder()
                    .getPutBuilder()
                    .setKey(ByteString.copyFromUtf8(REPLACED_GROUP_PREFIX + previousId))
                    .setValue(ByteString.copyFromUtf8(namespace));
        }
        return commit(txn).thenApply(revision -> {
            if (isReplacement) {
                announceReplacement(previousId, namespace);
            }
            droppedIds.forEach(groupId -> announceDeletion(groupId, namespace));
            return new Entry(namespace, record, revision);
        });
    }

    /**
     * Returns an id that no other call returns, on any primary, and that exceeds every id that {@code entry} has ever
     * named; clients ignore a successor with a lower id. A deposed primary can finish a creation from a later block,
     * so a block serves only entries that last changed before it was reserved.
     */
    CompletableFuture<Long> allocateGroupId(Entry entry) {
        if (nextGroupId < groupIdLimit && entry.revision() < groupIdReservationRevision) {
            return completedFuture(nextGroupId++);
        }
        if (groupIdReservation.isDone()) {
            groupIdReservation = reserveGroupIds();
        }
        return groupIdReservation.thenCompose(_ -> allocateGroupId(entry));
    }

    private CompletableFuture<Empty> reserveGroupIds() {
        return readKey(NEXT_GROUP_ID_KEY).thenCompose(counter -> {
            long firstId = counter.map(found -> Long.parseLong(found.getValue().toStringUtf8()))
                    .orElse(GroupIds.getFirstNamespaceId(catalogId));
            long limit = firstId + GROUP_ID_BLOCK_SIZE;
            long revision = counter.map(KeyValue::getModRevision).orElse(0L);
            return commit(createCompareAndSet(
                            NEXT_GROUP_ID_KEY, revision, ByteString.copyFromUtf8(Long.toString(limit))))
                    .thenApply(committedRevision -> {
                        groupIdReservationRevision = committedRevision;
                        nextGroupId = firstId;
                        groupIdLimit = limit;
                        return Empty.getDefaultInstance();
                    });
        });
    }

    CompletableFuture<Empty> scanEntries(Consumer<Entry> consumer) {
        return scanPrefix(NAMESPACE_PREFIX, keyValue -> consumer.accept(parseEntry(keyValue)));
    }

    /** Repeats the announcements that an earlier primary may not have sent. */
    CompletableFuture<Empty> announceDeletions() {
        return scanGroups(REPLACED_GROUP_PREFIX, this::announceReplacement)
                .thenCompose(_ -> scanGroups(DELETED_GROUP_PREFIX, this::announceDeletion));
    }

    private CompletableFuture<Empty> scanGroups(String prefix, BiConsumer<Long, String> consumer) {
        return scanPrefix(
                prefix,
                keyValue -> consumer.accept(
                        Long.parseLong(keyValue.getKey().toStringUtf8().substring(prefix.length())),
                        keyValue.getValue().toStringUtf8()));
    }

    void announceDeletion(long groupId, String namespace) {
        announceEnd(groupId, namespace, GroupDescriptor::toDeleted);
    }

    void announceReplacement(long groupId, String namespace) {
        announceEnd(groupId, namespace, GroupDescriptor::toReplaced);
    }

    private void announceEnd(long groupId, String namespace, UnaryOperator<GroupDescriptor> change) {
        GroupDescriptor known = context.findCommittedGroup(groupId);
        if (known == null || !known.deleted()) {
            context.directory()
                    .publishDescriptor(
                            change.apply(known == null ? Descriptors.createDeleted(groupId, namespace) : known));
        }
    }

    private static List<Long> getGroupIds(NamespaceRecord record) {
        return Stream.of(record.getActive().getGroupId(), record.getPending().getGroupId())
                .filter(groupId -> groupId != 0)
                .toList();
    }

    private static ByteString createNamespaceKey(String namespace) {
        return ByteString.copyFromUtf8(NAMESPACE_PREFIX + namespace);
    }

    private static Entry parseEntry(KeyValue keyValue) {
        String key = keyValue.getKey().toStringUtf8();
        return new Entry(
                key.substring(NAMESPACE_PREFIX.length()),
                Formats.parse(
                        NamespaceRecord.parser(),
                        keyValue.getValue(),
                        NamespaceRecord::getFormatVersion,
                        "catalog record " + key),
                keyValue.getModRevision());
    }

    private static TxnRequest.Builder createCompareAndSet(ByteString key, long expectedRevision, ByteString value) {
        TxnRequest.Builder txn = TxnRequest.newBuilder();
        txn.addComparesBuilder().setKey(key).setModRevision(expectedRevision);
        txn.addSuccessBuilder().getPutBuilder().setKey(key).setValue(value);
        return txn;
    }

    private CompletableFuture<Long> commit(TxnRequest.Builder txn) {
        return write(Command.newBuilder().setTxn(txn)).thenApply(result -> {
            if (!result.getTxn().getSucceeded()) {
                throw new ControlException(
                        FailureCode.OUTCOME_UNKNOWN,
                        "catalog key " + txn.getCompares(0).getKey().toStringUtf8() + " was changed concurrently");
            }
            return result.getRevision();
        });
    }

    private CompletableFuture<Empty> scanPrefix(String prefix, Consumer<KeyValue> consumer) {
        // '0' follows the '/' that ends the prefix.
        ByteString end = ByteString.copyFromUtf8(prefix.substring(0, prefix.length() - 1) + '0');
        return scanRange(ByteString.copyFromUtf8(prefix), end, consumer);
    }

    private CompletableFuture<Empty> scanRange(ByteString from, ByteString end, Consumer<KeyValue> consumer) {
        RangeRequest.Builder range =
                RangeRequest.newBuilder().setKey(from).setRangeEnd(end).setLimit(SCAN_PAGE_SIZE);
        return call(Request.newBuilder().setRange(range)).thenCompose(response -> {
            List<KeyValue> page = response.getRange().getKeyValuesList();
            page.forEach(consumer);
            return response.getRange().getMore() ? scanRange(getNextKey(page), end, consumer) : Futures.completeEmpty();
        });
    }

    /** Returns the smallest key after a page of ordered keys. */
    static ByteString getNextKey(List<KeyValue> page) {
        return page.getLast().getKey().concat(ByteString.copyFrom(new byte[1]));
    }

    private CompletableFuture<Optional<KeyValue>> readKey(ByteString key) {
        return call(Request.newBuilder().setRange(RangeRequest.newBuilder().setKey(key)))
                .thenApply(response ->
                        response.getRange().getKeyValuesList().stream().findFirst());
    }

    private CompletableFuture<CommandResult> write(Command.Builder command) {
        return call(Request.newBuilder().setWrite(Write.newBuilder().setCommand(command)))
                .thenApply(Response::getWrite);
    }

    /** Earlier steps of the calling workflow may have committed, so a lost primary role is OUTCOME_UNKNOWN. */
    private CompletableFuture<Response> call(Request.Builder request) {
        if (closed) {
            return CompletableFuture.failedFuture(new ControlException(
                    FailureCode.OUTCOME_UNKNOWN,
                    "the catalog's view on node " + context.identity().name() + " has ended"));
        }
        CompletableFuture<Response> response = new CompletableFuture<>();
        localGroups.callLocalGroup(request.setId(1).setGroupId(catalogId).build(), response::complete);
        return Futures.explainFailure(
                response.thenApply(GroupClient::checkResponse),
                FailureCode.OUTCOME_UNKNOWN,
                "a catalog operation failed");
    }
}
