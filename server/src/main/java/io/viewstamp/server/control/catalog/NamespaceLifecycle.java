package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
import io.viewstamp.server.control.catalog.SuccessorWaits.Waits;
import io.viewstamp.server.control.cluster.Constraints;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.ActiveGroup;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.PendingGroup;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that create and restore namespaces. They run on the catalog's primary, one workflow per name at a time.
 *
 * <p>A group is first recorded as pending. One compare-and-set then either makes it the active group (ACTIVE) or drops
 * it (ABORTED). It serves only after an activation, which is sent only after ACTIVE has committed, so an aborted group
 * has never served. Every later step is recorded before it begins and is idempotent, so any primary can finish it.
 */
final class NamespaceLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(NamespaceLifecycle.class);

    /** How long a step waits for a group before it lets other requests for the same name run. */
    private static final long GROUP_TIMEOUT_MILLIS = 5_000;

    /** About the heap that a key takes beyond its own bytes and those of its value. */
    private static final long KEY_OVERHEAD_BYTES = 100;

    /** Covers a wall clock that has been set back to just after the start of the earlier group. */
    private static final long LOST_REVISION_MARGIN = 1_000_000;

    /** Exceeds the revisions that a group can have used unseen: those of 11 days at 100,000 a second. */
    private static final long MAX_LOST_REVISION_COUNT = 100_000_000_000L;

    private final ControlContext context;
    private final CatalogStore store;
    private final GroupStarter starter;
    private final SuccessorWaits successorWaits;

    NamespaceLifecycle(
            ControlContext context, CatalogStore store, GroupStarter starter, SuccessorWaits successorWaits) {
        this.context = context;
        this.store = store;
        this.starter = starter;
        this.successorWaits = successorWaits;
    }

    /** Returns true if the record has a step left that needs no request to continue. */
    static boolean isUnfinished(NamespaceRecord record) {
        return (record.hasPending() && !record.getPending().getImporting())
                || (record.hasActive()
                        && (!record.getActive().getActivated()
                                || record.getActive().getDeleting()));
    }

    /** Makes one attempt at a creation. For a restore, the result has a pending group that accepts imports. */
    CompletableFuture<Entry> create(Entry entry, AdminRequest adminRequest) {
        CreateNamespaceRequest request = adminRequest.getCreateNamespace();
        long requestToken = request.getRequestToken() == 0 ? adminRequest.getRequestToken() : request.getRequestToken();
        NamespaceRecord record = entry.record();
        if (RequestHistory.findRequest(record, requestToken).isPresent()) {
            throw new ControlException(
                    FailureCode.NAMESPACE_NOT_FOUND,
                    "namespace " + entry.namespace()
                            + " was created by this request, and has been deleted or replaced since");
        }
        if (record.hasActive()) {
            if (record.getActive().getRequestToken() == requestToken) {
                return finishActivation(entry);
            }
            throw new ControlException(
                    FailureCode.ALREADY_EXISTS,
                    "namespace " + entry.namespace()
                            + (record.getActive().getDeleting() ? " is still being deleted" : " already exists"));
        }
        if (record.getPending().getImporting()) {
            if (record.getPending().getRequestToken() == requestToken) {
                return completedFuture(entry);
            }
            throw new ControlException(
                    FailureCode.ALREADY_EXISTS,
                    "namespace " + entry.namespace()
                            + " is being restored; to cancel that, run: viewstamp namespace delete "
                            + entry.namespace());
        }
        RequestHistory.checkBinding(entry, adminRequest, FailureCode.ALREADY_EXISTS);
        if (request.getRestore()) {
            OutdatedNodes.requireReplacementSupport(context, adminRequest);
        }
        NamespaceConfiguration configuration = request.getConfiguration();
        if (!Configurations.isEmpty(configuration)) {
            OutdatedNodes.requireConfigurationSupport(context);
        }
        CompletableFuture<List<String>> chosen = request.getNodesCount() > 0
                ? completedFuture(request.getNodesList())
                : starter.chooseMembersWithCapacity(
                        entry.namespace(),
                        request.getReplicaCount() == 0 ? starter.getDefaultReplicaCount() : request.getReplicaCount(),
                        request.getRestoredBytes() + KEY_OVERHEAD_BYTES * request.getRestoredKeyCount(),
                        Constraints.toConstraints(configuration));
        long quotaBytes = request.getQuotaBytes() == 0 ? Limits.DEFAULT_QUOTA_BYTES : request.getQuotaBytes();
        return chosen.thenCompose(members -> startPendingGroup(entry, members, requestToken, quotaBytes, configuration))
                .thenCompose(started -> {
                    if (request.getRestore()) {
                        NamespaceRecord.Builder update = started.record().toBuilder();
                        update.getPendingBuilder().setImporting(true);
                        return store.update(started, update);
                    }
                    // A watch of the sealed group resumes at the revision after the sealed one, which must be
                    // compacted.
                    long startRevision = record.getSealedRevision() == 0 ? 1 : record.getSealedRevision() + 2;
                    Waits waits = successorWaits.computeInherited(started);
                    CompletableFuture<Empty> prepared =
                            waits.equals(Waits.NONE) && Configurations.isEmpty(configuration)
                                    ? Futures.completeEmpty()
                                    : awaitLockWaitSupport(started);
                    // A rebuilt catalog lacks the sealed revisions.
                    return abortOnFailure(started, prepared)
                            .thenCompose(_ -> commitActive(
                                    started,
                                    store.isRebuilt() ? computeStartRevision(started, 0) : startRevision,
                                    waits));
                });
    }

    /** Activates a restored group. */
    CompletableFuture<Entry> finishRestore(Entry entry, AdminRequest adminRequest) {
        FinishRestoreRequest request = adminRequest.getFinishRestore();
        NamespaceRecord record = entry.record();
        if (record.getActive().getGroupId() == request.getGroupId()) {
            return finishActivation(entry);
        }
        if (record.hasActive()
                || record.getPending().getGroupId() != request.getGroupId()
                || !record.getPending().getImporting()) {
            throw createNoRestoreFailure(request.getGroupId());
        }
        OutdatedNodes.requireReplacementSupport(context, adminRequest);
        // A refused statement must not use up the source's exemption.
        Waits inherited = request.getIsFromEtcd()
                ? successorWaits.computeInheritedByImport(entry)
                : successorWaits.computeInherited(entry);
        NamespaceRecord.Builder update = record.toBuilder();
        if (request.getIsFromEtcd() && inherited.equals(Waits.NONE)) {
            update.setEtcdImportGroupId(request.getGroupId());
        }
        SuccessorWaits.checkStatement(
                adminRequest,
                Math.max(
                        request.getSource().getLongestTtlMillis(),
                        LockWaits.getInheritedTtlMillis(inherited.lockWait())));
        return awaitReplacementSupport(entry, adminRequest)
                .thenCompose(_ -> request.getIsFromEtcd()
                        ? completedFuture(Waits.afterEtcd(request.getSource().getLongestTtlMillis()))
                        : successorWaits.claimExemption(entry, request.getSource()))
                .thenCompose(sourceWaits -> commitActive(
                        new Entry(entry.namespace(), update.build(), entry.revision()),
                        computeStartRevision(entry, request.getBackupRevision()),
                        sourceWaits.combineWith(inherited).applyStatement(adminRequest)));
    }

    /** As {@link #awaitLockWaitSupport(Entry)}, unless the group's level cannot rise and {@code request} leaves it nothing to enforce. */
    CompletableFuture<Empty> awaitReplacementSupport(Entry entry, AdminRequest request) {
        return LockWaits.isWaived(request)
                        && Configurations.isEmpty(entry.record().getPending().getConfiguration())
                        && !OutdatedNodes.hasLockWaitSupport(context)
                ? Futures.completeEmpty()
                : awaitLockWaitSupport(entry);
    }

    /** Completes once the pending group of {@code entry} can enforce a wait for locks, and store its configuration. */
    CompletableFuture<Empty> awaitLockWaitSupport(Entry entry) {
        PendingGroup pending = entry.record().getPending();
        return awaitLevel(
                new GroupClient(context, pending.getGroupId(), pending.getMembersList()),
                Configurations.isEmpty(pending.getConfiguration())
                        ? FeatureLevel.STATED_LOCK_WAIT
                        : FeatureLevel.CONFIGURATIONS);
    }

    CompletableFuture<Empty> awaitLockWaitSupport(GroupClient group) {
        return awaitLevel(group, FeatureLevel.STATED_LOCK_WAIT);
    }

    /** A group's level rises only once its primary has reached every member, and before its activation only at a write. */
    private CompletableFuture<Empty> awaitLevel(GroupClient group, int level) {
        long deadlineNanos = context.scheduler().computeDeadline(GROUP_TIMEOUT_MILLIS);
        return Futures.invoke(() -> {
            OutdatedNodes.requireLockWaitSupport(context, FailureCode.FAILED_PRECONDITION);
            return Futures.recover(
                    context.scheduler().retry(deadlineNanos, () -> checkLevel(group, level, deadlineNanos)),
                    // A group that answers at a lower level will not rise before a link or a member is repaired.
                    _ -> group.readInfo(context.scheduler().computeDeadline(NodeRpc.QUERY_TIMEOUT_MILLIS))
                            .thenApply(info -> requireLevel(info, level, FailureCode.FAILED_PRECONDITION)));
        });
    }

    private static CompletableFuture<Empty> checkLevel(GroupClient group, int level, long deadlineNanos) {
        return group.write(Command.newBuilder().setImportKeys(ImportRequest.getDefaultInstance()), deadlineNanos)
                .thenCompose(_ -> group.readInfo(deadlineNanos))
                .thenApply(info -> requireLevel(info, level, FailureCode.UNAVAILABLE));
    }

    private static Empty requireLevel(NamespaceInfo info, int level, FailureCode failureCode) {
        if (info.getFeatureLevel() < level) {
            throw new ControlException(
                    failureCode,
                    "the new group cannot "
                            + (level == FeatureLevel.STATED_LOCK_WAIT ? "enforce a lock wait" : "store a configuration")
                            + ", because it has feature_level=" + info.getFeatureLevel()
                            + " until its primary has reached all its members; see: viewstamp status");
        }
        return Empty.getDefaultInstance();
    }

    static ControlException createNoRestoreFailure(long groupId) {
        return new ControlException(
                FailureCode.FAILED_PRECONDITION,
                "group_id=" + groupId + " has no restore in progress; it has finished, been cancelled or timed out");
    }

    static ControlException createNotFoundFailure(String namespace) {
        return new ControlException(FailureCode.NAMESPACE_NOT_FOUND, "namespace " + namespace + " does not exist");
    }

    /** Records a new pending group, which aborts any earlier one, and starts all its members. */
    CompletableFuture<Entry> startPendingGroup(
            Entry entry,
            List<String> members,
            long requestToken,
            long quotaBytes,
            NamespaceConfiguration configuration) {
        return starter.probeMembers(members)
                .thenCompose(processes -> store.allocateGroupId(entry)
                        .thenCompose(groupId -> store.update(
                                entry,
                                entry.record().toBuilder()
                                        .setPending(PendingGroup.newBuilder()
                                                .setGroupId(groupId)
                                                .addAllMembers(members)
                                                .setRequestToken(requestToken)
                                                .setQuotaBytes(quotaBytes)
                                                .setConfiguration(configuration))))
                        .thenCompose(recorded -> abortOnFailure(
                                recorded,
                                starter.startMembers(
                                        recorded.record().getPending().getGroupId(), processes))));
    }

    /** Returns {@code entry} once {@code step} succeeds; otherwise aborts its pending group and fails. */
    CompletableFuture<Entry> abortOnFailure(Entry entry, CompletableFuture<Empty> step) {
        return Futures.recover(
                step.thenApply(_ -> entry),
                failure -> abortPendingGroup(entry).thenApply(_ -> {
                    throw failure.explainIfRetryable(FailureCode.UNAVAILABLE, "the new group was aborted");
                }));
    }

    /** The creation of an importing group has succeeded, so it must not run again; any other may be retried. */
    static NamespaceRecord.Builder dropPendingGroup(NamespaceRecord record) {
        PendingGroup pending = record.getPending();
        NamespaceRecord.Builder update = pending.getImporting()
                ? RequestHistory.addRequest(record, pending.getRequestToken(), pending.getGroupId())
                : record.toBuilder();
        return update.clearPending();
    }

    CompletableFuture<Entry> abortPendingGroup(Entry entry) {
        return store.update(entry, dropPendingGroup(entry.record())).thenApply(aborted -> {
            LOG.info(
                    "Aborted group {} of namespace {}",
                    entry.record().getPending().getGroupId(),
                    entry.namespace());
            return aborted;
        });
    }

    /**
     * Returns a revision above all that the name has had. A correct wall clock in microseconds exceeds them all, also those that nothing
     * records. A clock behind a known revision bounds nothing, so a bound on the number of lost revisions takes its place.
     */
    long computeStartRevision(Entry entry, long knownRevision) {
        NamespaceRecord record = entry.record();
        long recordedRevision = Math.max(
                record.getSealedRevision(), record.getActive().getActivation().getStartRevision());
        long highestRevision = Math.max(knownRevision, recordedRevision);
        long clockMicros = context.scheduler().getWallClockMicros();
        return clockMicros > highestRevision
                ? Math.max(clockMicros, highestRevision + LOST_REVISION_MARGIN + 1)
                : highestRevision + MAX_LOST_REVISION_COUNT;
    }

    /**
     * Commits ACTIVE for the pending group, which deletes the group that it replaces, and activates it. If the group has
     * {@code waits} or a configuration, {@link #awaitLockWaitSupport} must have completed.
     */
    CompletableFuture<Entry> commitActive(Entry entry, long startRevision, Waits waits) {
        PendingGroup pending = entry.record().getPending();
        ActiveGroup.Builder active = ActiveGroup.newBuilder()
                .setGroupId(pending.getGroupId())
                .addAllMembers(pending.getMembersList())
                .setRequestToken(pending.getRequestToken())
                .setActivation(createActivation(entry.namespace(), pending.getGroupId(), waits)
                        .setStartRevision(startRevision)
                        .setQuotaBytes(pending.getQuotaBytes()));
        if (waits.lockWait().equals(LockWaits.NONE) && !OutdatedNodes.hasLockWaitSupport(context)) {
            // The group's level lacks this field. Its leased keys wait as long as its elections.
            active.getActivationBuilder().clearLockWait();
        }
        if (!Configurations.isEmpty(pending.getConfiguration())) {
            active.getActivationBuilder().setConfiguration(pending.getConfiguration());
        }
        NamespaceRecord.Builder update =
                entry.record().hasActive() ? RequestHistory.addReplacement(entry.record()) : entry.record().toBuilder();
        update.clearPending()
                .setActive(active)
                .clearLockWait()
                .clearExemptGroupId()
                .clearExemptionUserId();
        return store.update(entry, update).thenCompose(this::finishActivation);
    }

    static ActivateRequest.Builder createActivation(String namespace, long groupId, Waits waits) {
        ActivateRequest.Builder activation = ActivateRequest.newBuilder();
        return waits.equals(Waits.NONE)
                ? activation
                : activation
                        .setGrantDelayMillis(waits.grantDelayMillis())
                        .setLockWait(waits.lockWait().toBuilder()
                                .setNamespace(namespace)
                                .setGroupId(groupId));
    }

    /** Gives the importing group of {@code entry} a descriptor, so that it is repaired and drained like any other. */
    void publishImportingGroup(Entry entry) {
        PendingGroup pending = entry.record().getPending();
        if (context.directory().findDescriptor(pending.getGroupId()) == null
                && OutdatedNodes.hasPendingDescriptorSupport(context)) {
            context.directory()
                    .publishDescriptor(
                            Descriptors.createInitial(pending.getGroupId(), entry.namespace(), pending.getMembersList())
                                    .toPending(pending.getConfiguration()
                                            .getRequiredLabels()
                                            .getNamesList()));
        }
    }

    /** Publishes the active group under its name, unless gossip knows that, and returns its latest descriptor. */
    GroupDescriptor publishActiveGroup(Entry entry) {
        ActiveGroup active = entry.record().getActive();
        if (context.findCommittedGroup(active.getGroupId()) == null) {
            if (active.getMembersCount() == 0) {
                throw new ControlException(
                        FailureCode.UNAVAILABLE,
                        "the descriptor of group " + active.getGroupId() + " has not arrived yet");
            }
            context.directory()
                    .publishDescriptor(
                            Descriptors.createInitial(active.getGroupId(), entry.namespace(), active.getMembersList()));
        }
        return context.requireGroup(active.getGroupId());
    }

    CompletableFuture<Entry> finishActivation(Entry entry) {
        ActiveGroup active = entry.record().getActive();
        if (!entry.record().hasActive() || active.getActivated()) {
            return completedFuture(entry);
        }
        return Futures.explainFailure(
                        Futures.invoke(() -> writeActivation(entry)),
                        FailureCode.OUTCOME_UNKNOWN,
                        "namespace " + entry.namespace() + " will be activated once its group serves")
                .thenCompose(_ -> {
                    LOG.info(
                            "Activated group {} of namespace {} on {}",
                            active.getGroupId(),
                            entry.namespace(),
                            active.getMembersList());
                    return store.update(
                            entry,
                            entry.record().toBuilder()
                                    .setActive(active.toBuilder().setActivated(true)));
                });
    }

    CompletableFuture<Entry> abortInterruptedStart(Entry entry) {
        return entry.record().hasPending() && !entry.record().getPending().getImporting()
                ? abortPendingGroup(entry)
                : completedFuture(entry);
    }

    CompletableFuture<CommandResult> writeActivation(Entry entry) {
        return writeToGroup(
                publishActiveGroup(entry),
                Command.newBuilder().setActivate(entry.record().getActive().getActivation()));
    }

    CompletableFuture<CommandResult> writeToGroup(GroupDescriptor group, Command.Builder command) {
        return new GroupClient(context, group)
                .write(command, context.scheduler().computeDeadline(GROUP_TIMEOUT_MILLIS));
    }
}
