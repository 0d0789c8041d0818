package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportKeysRequest;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.server.api.LocalGroups;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
import io.viewstamp.server.control.cluster.Arguments;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.CatalogRequest;
import io.viewstamp.server.control.rpc.ControlProto.GroupIdList;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.PendingGroup;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import io.viewstamp.server.control.rpc.Scheduler;
import io.viewstamp.server.control.status.StatusReporter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs catalog requests during one view in which this node is the catalog's primary. It begins by finishing or aborting
 * the workflows that earlier primaries left behind.
 */
final class CatalogPrimary {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogPrimary.class);

    private static final int MAX_RUNNING_REQUESTS = 4_096;
    private static final long RETRY_DELAY_MILLIS = 1_000;

    /** A slow request can fail between two calls of its forwarding node, whose next call would run it again. */
    private static final long FAILURE_RETENTION_MILLIS = 500;

    /** A restore whose client sends nothing for this long is aborted. */
    private static final long RESTORE_IDLE_TIMEOUT_MILLIS = 60_000;

    private final ControlContext context;
    private final Scheduler scheduler;
    private final CatalogStore store;
    private final SuccessorWaits successorWaits;
    private final NamespaceLifecycle lifecycle;
    private final ForcedRecovery forcedRecovery;
    private final NamespaceDeletion deletion;
    private final CatalogInventory inventory;

    // The recorded groups of earlier catalogs whose descriptors only gossip can supply.
    private final Set<Long> undescribedGroupIds = new TreeSet<>();
    // By request token: a repeated request joins the running one.
    private final Map<Long, CompletableFuture<Reply>> runningRequests = new HashMap<>();
    // By name: completes when the last queued workflow has ended.
    private final Map<String, CompletableFuture<?>> workflowQueues = new HashMap<>();
    private final Set<String> unfinishedNames = new HashSet<>();
    private final Map<Long, Restore> restoresByGroupId = new HashMap<>();
    private boolean ready;
    private boolean closed;

    private record Restore(String namespace, List<String> members, long idleDeadlineNanos) {}

    CatalogPrimary(ControlContext context, LocalGroups localGroups, GroupStarter starter, long catalogId) {
        this.context = context;
        this.scheduler = context.scheduler();
        this.store = new CatalogStore(context, localGroups, catalogId);
        this.successorWaits = new SuccessorWaits(context, store, this::clearExpiredWait);
        this.lifecycle = new NamespaceLifecycle(context, store, starter, successorWaits);
        this.inventory = new CatalogInventory(context, store, lifecycle, this::finishInBackground);
        this.forcedRecovery = new ForcedRecovery(context, lifecycle, starter, inventory);
        this.deletion = new NamespaceDeletion(context, store, lifecycle, inventory);
    }

    void start() {
        runUntilSuccess(
                () -> store.activate()
                        .thenCompose(_ -> store.announceDeletions())
                        .thenCompose(_ -> inventory.loadProgress())
                        .thenCompose(_ -> store.scanEntries(this::resumeEntry)),
                () -> {
                    ready = true;
                    runUntilSuccess(this::createDefaultNamespace, () -> {});
                    if (store.isRebuilt()) {
                        runUntilSuccess(inventory::finishInheritedWorkflows, () -> {});
                    }
                });
    }

    /** Stops background work. Steps in progress end with their next catalog operation. */
    void close() {
        closed = true;
        store.close();
    }

    boolean isInventoryComplete() {
        return ready && inventory.isComplete();
    }

    List<String> getAwaitedNodes() {
        return ready ? inventory.getAwaitedNodes() : List.of();
    }

    CompletableFuture<Reply> handle(CatalogRequest request) {
        if (!ready) {
            throw new ControlException(FailureCode.UNAVAILABLE, "the catalog's primary is still reading its records");
        }
        if (request.getConfirmGroupIdsCount() > 0) {
            return confirmGroups(request.getConfirmGroupIdsList());
        }
        if (!request.hasRequest()) {
            return store.read(request.getResolve())
                    .thenApply(entry -> request.getBind() ? createBindingReply(entry) : createResolveReply(entry));
        }
        long token = request.getRequest().getRequestToken();
        CompletableFuture<Reply> running = runningRequests.get(token);
        if (running != null) {
            return running;
        }
        if (runningRequests.size() >= MAX_RUNNING_REQUESTS) {
            throw new ControlException(
                    FailureCode.OVERLOADED, "the catalog has " + MAX_RUNNING_REQUESTS + " requests in progress");
        }
        CompletableFuture<Reply> result = runRequest(request.getRequest());
        runningRequests.put(token, result);
        long slowDeadlineNanos = scheduler.computeDeadline(NodeRpc.UPDATE_TIMEOUT_MILLIS - FAILURE_RETENTION_MILLIS);
        scheduler.consume(result, _ -> runningRequests.remove(token), _ -> {
            if (scheduler.isExpired(slowDeadlineNanos)) {
                scheduler.schedule(FAILURE_RETENTION_MILLIS, () -> runningRequests.remove(token));
            } else {
                runningRequests.remove(token);
            }
        });
        return result;
    }

    private CompletableFuture<Reply> runRequest(AdminRequest request) {
        long deadlineNanos = scheduler.computeDeadline(request.getTimeoutMillis());
        return switch (request.getBodyCase()) {
            case LIST_NAMESPACES -> inventory.tryComplete().thenApply(_ -> createListReply());
            case CREATE_NAMESPACE -> create(request, deadlineNanos);
            case DELETE_NAMESPACE ->
                runWorkflow(
                                request.getDeleteNamespace().getNamespace(),
                                deadlineNanos,
                                entry -> deletion.delete(entry, request, deadlineNanos))
                        .thenApply(CatalogPrimary::createDeletionReply);
            case FORCE_RECOVERY ->
                runWorkflow(
                                request.getForceRecovery().getNamespace(),
                                deadlineNanos,
                                entry -> forcedRecovery.recover(entry, request))
                        .thenApply(this::createGroupReply);
            case ALLOCATE_PROCESS_NUMBER ->
                store.allocateProcessNumber()
                        .thenApply(number ->
                                Reply.newBuilder().setProcessNumber(number).build());
            case IMPORT_KEYS -> importKeys(request.getImportKeys(), deadlineNanos);
            case FINISH_RESTORE ->
                runWorkflow(
                                request.getFinishRestore().getNamespace(),
                                deadlineNanos,
                                entry -> lifecycle.finishRestore(entry, request))
                        .thenApply(this::createGroupReply);
            default -> throw Arguments.reject("the catalog does not run request " + request.getBodyCase());
        };
    }

    private CompletableFuture<Reply> confirmGroups(List<Long> groupIds) {
        return Futures.runAll(groupIds, this::isGroupCurrent).thenApply(verdicts -> {
            GroupIdList.Builder confirmed = GroupIdList.newBuilder();
            IntStream.range(0, groupIds.size())
                    .filter(verdicts::get)
                    .forEach(index -> confirmed.addGroupIds(groupIds.get(index)));
            return Reply.newBuilder().setConfirmedGroups(confirmed).build();
        });
    }

    /** A forced recovery records its pending group before any other step, and a deletion its flag. */
    private CompletableFuture<Boolean> isGroupCurrent(long groupId) {
        GroupDescriptor group = context.findCommittedGroup(groupId);
        // Until its inventory is complete, a rebuilt catalog may not know what its predecessor has replaced.
        if (group == null || !inventory.isComplete()) {
            return completedFuture(false);
        }
        return store.read(group.namespace())
                .thenApply(Entry::record)
                .thenApply(record -> record.getActive().getGroupId() == groupId
                        && !record.getActive().getDeleting()
                        && !record.hasPending());
    }

    private Reply createListReply() {
        undescribedGroupIds.removeIf(groupId -> context.directory().findDescriptor(groupId) != null);
        if (!undescribedGroupIds.isEmpty()) {
            throw new ControlException(
                    FailureCode.UNAVAILABLE,
                    "the descriptors of the groups " + undescribedGroupIds + " have not arrived yet");
        }
        return Reply.newBuilder()
                .setNamespaces(new StatusReporter(context)
                        .listNamespaces().toBuilder().setIncompleteReason(inventory.explainIncompleteness()))
                .build();
    }

    private static Reply createBindingReply(Entry entry) {
        return Reply.newBuilder()
                .setBinding(RequestBinding.newBuilder().setGroupId(RequestHistory.getLatestGroupId(entry.record())))
                .build();
    }

    private Reply createResolveReply(Entry entry) {
        if (inventory.isUndetermined(entry)) {
            throw new ControlException(FailureCode.UNAVAILABLE, inventory.explainIncompleteness());
        }
        return createGroupReply(entry);
    }

    private CompletableFuture<Reply> create(AdminRequest request, long deadlineNanos) {
        return runWorkflow(
                        request.getCreateNamespace().getNamespace(),
                        deadlineNanos,
                        entry -> lifecycle.create(entry, request))
                .thenApply(entry -> {
                    if (entry.record().hasActive()) {
                        return createGroupReply(entry);
                    }
                    PendingGroup pending = entry.record().getPending();
                    return createGroupReply(Descriptors.createInitial(
                            pending.getGroupId(), entry.namespace(), pending.getMembersList()));
                });
    }

    private CompletableFuture<Reply> importKeys(ImportKeysRequest request, long deadlineNanos) {
        long groupId = request.getGroupId();
        Restore restore = restoresByGroupId.get(groupId);
        // The caller's right was checked against the request's namespace.
        if (restore == null
                || !(request.getNamespace().isEmpty() || request.getNamespace().equals(restore.namespace()))) {
            throw NamespaceLifecycle.createNoRestoreFailure(groupId);
        }
        if (request.getAbort()) {
            return abortRestore(groupId, restore).thenApply(_ -> createDoneReply());
        }
        refreshRestore(groupId, restore.namespace(), restore.members());
        CompletableFuture<CommandResult> result = new GroupClient(context, groupId, restore.members())
                .write(Command.newBuilder().setImportKeys(request.getKeys()), deadlineNanos);
        return Futures.explainFailure(result, FailureCode.OUTCOME_UNKNOWN, "the import did not commit")
                .thenApply(_ -> createDoneReply());
    }

    /** Finishes an init whose caller is gone. A default namespace that an operator has deleted stays deleted. */
    private CompletableFuture<Entry> createDefaultNamespace() {
        AdminRequest request = ClusterInitializer.createDefaultNamespaceRequest(
                context.directory().getClusterId());
        return enqueueWorkflow(request.getCreateNamespace().getNamespace(), entry -> {
            NamespaceRecord record = entry.record();
            return store.isRebuilt() || RequestHistory.getLatestGroupId(record) > 0
                    ? completedFuture(entry)
                    : lifecycle.create(entry, request);
        });
    }

    private Reply createGroupReply(Entry entry) {
        if (!entry.record().hasActive()) {
            throw NamespaceLifecycle.createNotFoundFailure(entry.namespace());
        }
        return createGroupReply(lifecycle.publishActiveGroup(entry));
    }

    private static Reply createGroupReply(GroupDescriptor descriptor) {
        return Reply.newBuilder().setGroup(Descriptors.toGroupState(descriptor)).build();
    }

    private static Reply createDeletionReply(Entry entry) {
        NamespaceRecord record = entry.record();
        Reply.Builder reply =
                Reply.newBuilder().setDeletedGroupId(record.hasActive() ? 0 : record.getDeletionGroupId());
        return (record.hasLockWait() ? reply.setLockWait(record.getLockWait()) : reply).build();
    }

    private static Reply createDoneReply() {
        return Reply.newBuilder().setDone(Empty.getDefaultInstance()).build();
    }

    /** Queues a request's workflow. If it fails half way, the rest is finished or aborted in the background. */
    private CompletableFuture<Entry> runWorkflow(
            String namespace, long deadlineNanos, Function<Entry, CompletableFuture<Entry>> workflow) {
        CompletableFuture<Entry> result = new CompletableFuture<>();
        AtomicBoolean started = new AtomicBoolean();
        ControlException timeout = new ControlException(
                FailureCode.UNAVAILABLE, "an earlier request for namespace " + namespace + " was still running");
        // A deletion can take minutes, in which the requests behind it would use up MAX_RUNNING_REQUESTS.
        scheduler.schedule(scheduler.getRemainingMillis(deadlineNanos), () -> {
            if (!started.get()) {
                result.completeExceptionally(timeout);
            }
        });
        scheduler.consume(
                inventory
                        .requireDetermined(namespace)
                        .thenCompose(_ -> enqueueWorkflow(namespace, entry -> {
                            if (result.isDone() || scheduler.isExpired(deadlineNanos)) {
                                throw timeout;
                            }
                            started.set(true);
                            return workflow.apply(entry);
                        })),
                result::complete,
                result::completeExceptionally);
        return Futures.recover(result, failure -> {
            if (failure.getCode() == FailureCode.OUTCOME_UNKNOWN) {
                scheduler.schedule(RETRY_DELAY_MILLIS, () -> finishInBackground(namespace));
            }
            throw failure;
        });
    }

    /** Applies {@code workflow} to the name's current record, after all earlier workflows of that name. */
    private CompletableFuture<Entry> enqueueWorkflow(
            String namespace, Function<Entry, CompletableFuture<Entry>> workflow) {
        CompletableFuture<Entry> result = workflowQueues
                .getOrDefault(namespace, Futures.completeEmpty())
                .thenCompose(_ -> store.read(namespace))
                .thenCompose(entry -> {
                    trackRestore(entry);
                    return workflow.apply(entry).thenApply(updated -> {
                        if (!updated.record().hasPending()) {
                            restoresByGroupId.remove(entry.record().getPending().getGroupId());
                        }
                        trackRestore(updated);
                        successorWaits.trackEntry(updated);
                        return updated;
                    });
                });
        CompletableFuture<Optional<Entry>> ended = Futures.ignoreFailure(result);
        workflowQueues.put(namespace, ended);
        scheduler.consume(ended, _ -> workflowQueues.remove(namespace, ended), _ -> {});
        return result;
    }

    private void resumeEntry(Entry entry) {
        NamespaceRecord record = entry.record();
        if (record.getActive().getMembersCount() > 0
                && context.findCommittedGroup(record.getActive().getGroupId()) == null) {
            lifecycle.publishActiveGroup(entry);
        } else if (record.hasActive() && store.isInherited(record.getActive().getGroupId())) {
            undescribedGroupIds.add(record.getActive().getGroupId());
        }
        trackRestore(entry);
        successorWaits.trackEntry(entry);
        if (NamespaceLifecycle.isUnfinished(record)) {
            finishInBackground(entry.namespace());
        }
    }

    private void finishInBackground(String namespace) {
        if (unfinishedNames.add(namespace)) {
            runUntilSuccess(
                    () -> enqueueWorkflow(namespace, deletion::finishWorkflow),
                    () -> unfinishedNames.remove(namespace));
        }
    }

    private void clearExpiredWait(String namespace) {
        runUntilSuccess(() -> enqueueWorkflow(namespace, successorWaits::clearExpiredWait), () -> {});
    }

    private void trackRestore(Entry entry) {
        PendingGroup pending = entry.record().getPending();
        if (pending.getImporting() && !restoresByGroupId.containsKey(pending.getGroupId())) {
            refreshRestore(pending.getGroupId(), entry.namespace(), pending.getMembersList());
            lifecycle.publishImportingGroup(entry);
            abortRestoreWhenIdle(pending.getGroupId());
        }
    }

    private void refreshRestore(long groupId, String namespace, List<String> members) {
        restoresByGroupId.put(
                groupId, new Restore(namespace, members, scheduler.computeDeadline(RESTORE_IDLE_TIMEOUT_MILLIS)));
    }

    private void abortRestoreWhenIdle(long groupId) {
        Restore restore = restoresByGroupId.get(groupId);
        if (restore == null || closed) {
            return;
        }
        if (!scheduler.isExpired(restore.idleDeadlineNanos())) {
            scheduler.schedule(
                    scheduler.getRemainingMillis(restore.idleDeadlineNanos()), () -> abortRestoreWhenIdle(groupId));
            return;
        }
        runUntilSuccess(() -> abortRestore(groupId, restore), () -> restoresByGroupId.remove(groupId));
    }

    private CompletableFuture<Entry> abortRestore(long groupId, Restore restore) {
        return enqueueWorkflow(
                restore.namespace(),
                entry -> entry.record().getPending().getGroupId() == groupId
                        ? lifecycle.abortPendingGroup(entry)
                        : completedFuture(entry));
    }

    private <T> void runUntilSuccess(Supplier<CompletableFuture<T>> task, Runnable onSuccess) {
        if (closed) {
            return;
        }
        scheduler.consume(Futures.invoke(task), _ -> onSuccess.run(), failure -> {
            LOG.debug("A catalog task will be retried: {}", failure.getMessage());
            scheduler.schedule(RETRY_DELAY_MILLIS, () -> runUntilSuccess(task, onSuccess));
        });
    }
}
