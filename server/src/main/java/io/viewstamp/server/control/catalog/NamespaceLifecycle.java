package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.ActiveGroup;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.PendingGroup;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.GossipExchange;
import java.util.List;
import java.util.Optional;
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

    /** The wait for grants is longer by this fraction, which covers the drift between clocks. */
    private static final int CLOCK_DRIFT_DIVISOR = 20;

    /** About the heap that a key takes beyond its own bytes and those of its value. */
    private static final long KEY_OVERHEAD_BYTES = 100;

    private final ControlContext context;
    private final CatalogStore store;
    private final GroupStarter starter;

    NamespaceLifecycle(ControlContext context, CatalogStore store, GroupStarter starter) {
        this.context = context;
        this.store = store;
        this.starter = starter;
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
            OutdatedNodes.requireNoUnsupportedNode(context, "a restore");
        }
        CompletableFuture<List<String>> chosen = request.getNodesCount() > 0
                ? completedFuture(request.getNodesList())
                : starter.chooseMembersWithRoom(
                        entry.namespace(),
                        request.getReplicaCount() == 0 ? starter.getDefaultReplicaCount() : request.getReplicaCount(),
                        request.getRestoredBytes() + KEY_OVERHEAD_BYTES * request.getRestoredKeyCount());
        long quotaBytes = request.getQuotaBytes() == 0 ? Limits.DEFAULT_QUOTA_BYTES : request.getQuotaBytes();
        return chosen.thenCompose(members -> startPendingGroup(entry, members, requestToken, quotaBytes))
                .thenCompose(started -> {
                    if (request.getRestore()) {
                        NamespaceRecord.Builder update = started.record().toBuilder();
                        update.getPendingBuilder().setImporting(true);
                        return store.update(started, update);
                    }
                    // A watch of the sealed group resumes at the revision after the sealed one, which must be
                    // compacted.
                    long startRevision = record.getSealedRevision() == 0 ? 1 : record.getSealedRevision() + 2;
                    // A rebuilt catalog lacks the sealed revisions.
                    long grantDelayMillis = getInheritedWaitMillis(entry.namespace());
                    return awaitLevelOrLocks(started, grantDelayMillis, 0)
                            .thenCompose(_ -> commitActive(
                                    started,
                                    store.isRebuilt() ? computeStartRevision(started, 0) : startRevision,
                                    grantDelayMillis,
                                    0));
                });
    }

    /** Activates a restored group. */
    CompletableFuture<Entry> finishRestore(Entry entry, FinishRestoreRequest request) {
        NamespaceRecord record = entry.record();
        if (record.getActive().getGroupId() == request.getGroupId()) {
            return finishActivation(entry);
        }
        if (record.hasActive()
                || record.getPending().getGroupId() != request.getGroupId()
                || !record.getPending().getImporting()) {
            throw createNoRestoreFailure(request.getGroupId());
        }
        OutdatedNodes.requireNoUnsupportedNode(context, "a restore");
        // A deletion has waited for the leaders of all earlier groups of this name in this cluster, and for no others.
        BackupSource source = request.getSource();
        CompletableFuture<NamespaceRecord> knownSource =
                source.getClusterId() == context.directory().getClusterId()
                        ? store.read(source.getNamespace()).thenApply(Entry::record)
                        : completedFuture(NamespaceRecord.getDefaultInstance());
        return knownSource.thenCompose(sourceRecord -> {
            boolean isSealed = !record.getSealEstimated() && hasAwaitedLocks(sourceRecord, request);
            long grantDelayMillis = Math.max(
                    isSealed ? 0 : limitGrantDelay(source.getSuccessorDelayMillis()),
                    getInheritedWaitMillis(entry.namespace()));
            // A backup of any age lacks the later locks. No wait can cover those of a source that still exists.
            boolean delaysLocks = !sourceRecord.hasActive()
                    && (!isSealed || request.getBackupRevision() < sourceRecord.getUnsealedRevisionLimit());
            long lockDelayMillis = delaysLocks && isSupportedByAllNodes(3) ? Limits.MAX_LOCK_TTL_MILLIS : 0;
            return awaitLevelOrLocks(entry, grantDelayMillis, lockDelayMillis)
                    .thenCompose(remainingLockDelayMillis -> commitActive(
                            entry,
                            computeStartRevision(entry, request.getBackupRevision()),
                            grantDelayMillis,
                            remainingLockDelayMillis));
        });
    }

    /** Returns true if deletions of the backup's source have waited for every lock that the backup knows. */
    private static boolean hasAwaitedLocks(NamespaceRecord sourceRecord, FinishRestoreRequest request) {
        // Without a seal, only the minimum wait is certain.
        boolean mayHaveLongerLock = request.getBackupRevision() < sourceRecord.getUnsealedRevisionLimit()
                && request.getSource().getSuccessorDelayMillis() > Limits.MAX_CANDIDATE_TTL_MILLIS;
        return !sourceRecord.hasActive()
                && sourceRecord.getSealedRevision() > 0
                && !sourceRecord.getSealEstimated()
                && !mayHaveLongerLock;
    }

    /**
     * A group of feature level 1 accepts locks during its grant delay, and one of level 2 has no lock delay. So this waits
     * until the pending group has the level that its delays need, or until they have passed.
     *
     * @return the lock delay for the activation, which is 0 unless the group has reached level 3
     */
    CompletableFuture<Long> awaitLevelOrLocks(Entry entry, long grantDelayMillis, long lockDelayMillis) {
        long waitMillis = addClockDrift(Math.max(grantDelayMillis, lockDelayMillis));
        if (waitMillis == 0) {
            return completedFuture(0L);
        }
        int requiredLevel = lockDelayMillis > 0 ? 3 : 2;
        long deadlineNanos = context.scheduler().computeDeadline(waitMillis);
        CompletableFuture<Optional<Empty>> reached = isSupportedByAllNodes(requiredLevel)
                ? Futures.ignoreFailure(
                        context.scheduler().retry(deadlineNanos, () -> checkLevel(entry, requiredLevel)))
                : completedFuture(Optional.empty());
        context.scheduler().schedule(GROUP_TIMEOUT_MILLIS, () -> {
            if (!reached.isDone() || !isSupportedByAllNodes(requiredLevel)) {
                LOG.warn(
                        "Namespace {} starts within {} ms, once earlier locks have expired, because its group lacks feature level {}",
                        entry.namespace(),
                        context.scheduler().getRemainingMillis(deadlineNanos),
                        requiredLevel);
            }
        });
        return reached.thenCompose(result -> result.isPresent()
                ? completedFuture(lockDelayMillis)
                : context.scheduler()
                        .sleep(context.scheduler().getRemainingMillis(deadlineNanos))
                        .thenApply(_ -> 0L));
    }

    /** A group's level rises only once its primary has reached every member, and before its activation only at a write. */
    private CompletableFuture<Empty> checkLevel(Entry entry, int requiredLevel) {
        PendingGroup pending = entry.record().getPending();
        GroupClient group = new GroupClient(context, pending.getGroupId(), pending.getMembersList());
        long deadlineNanos = context.scheduler().computeDeadline(GROUP_TIMEOUT_MILLIS);
        return group.write(Command.newBuilder().setImportKeys(ImportRequest.getDefaultInstance()), deadlineNanos)
                .thenCompose(_ -> group.readInfo(deadlineNanos))
                .thenApply(info -> {
                    if (info.getFeatureLevel() < requiredLevel) {
                        throw new ControlException(
                                FailureCode.UNAVAILABLE,
                                "group " + pending.getGroupId() + " has feature_level=" + info.getFeatureLevel());
                    }
                    return Empty.getDefaultInstance();
                });
    }

    /** Returns the longest wait that a lost catalog has left unfinished in a deletion of {@code namespace}, or 0. */
    long getInheritedWaitMillis(String namespace) {
        return context.directory().getDeletionWaits().entrySet().stream()
                .filter(wait -> {
                    GroupDescriptor group = context.directory().findDescriptor(wait.getKey());
                    return store.isInherited(wait.getKey())
                            && group != null
                            && group.namespace().equals(namespace);
                })
                .mapToLong(wait -> Math.min(wait.getValue(), getMaxDelayMillis()))
                .max()
                .orElse(0);
    }

    private boolean isSupportedByAllNodes(int featureLevel) {
        return context.getNodeNames().stream()
                .allMatch(node -> context.requireMember(node).featureLevel() >= featureLevel);
    }

    static long addClockDrift(long waitMillis) {
        return waitMillis + waitMillis / CLOCK_DRIFT_DIVISOR;
    }

    /** Returns the grant delay after an unsealed group that reported {@code successorDelayMillis}, or 0 for nothing. */
    long limitGrantDelay(long successorDelayMillis) {
        return Math.clamp(successorDelayMillis, Limits.MAX_CANDIDATE_TTL_MILLIS, getMaxDelayMillis());
    }

    /**
     * Returns the grant delay after a lost group. A {@code survivor} that has not executed the activation, or is absent, does
     * not know its delay, so that counts as not elapsed.
     */
    long computeLostGroupDelay(Entry entry, long groupId, NamespaceInfo survivor) {
        long activationDelayMillis = 0;
        if (survivor.getLifecycle() == NamespaceInfo.Lifecycle.CREATED) {
            ActivateRequest activation = entry.record().getActive().getActivation();
            activationDelayMillis = Math.max(
                    Math.max(activation.getGrantDelayMillis(), activation.getLockDelayMillis()),
                    context.directory().getActivationDelayMillis(groupId));
        }
        return limitGrantDelay(Math.max(
                survivor.getSuccessorDelayMillis(), Math.min(activationDelayMillis, Limits.MAX_GRANT_DELAY_MILLIS)));
    }

    /** A group's primary may refuse an activation with a longer delay. */
    private long getMaxDelayMillis() {
        return isSupportedByAllNodes(3) ? Limits.MAX_LOCK_DELAY_MILLIS : Limits.MAX_GRANT_DELAY_MILLIS;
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
    CompletableFuture<Entry> startPendingGroup(Entry entry, List<String> members, long requestToken, long quotaBytes) {
        return starter.probeMembers(members)
                .thenCompose(processes -> store.allocateGroupId(entry)
                        .thenCompose(groupId -> store.update(
                                entry,
                                entry.record().toBuilder()
                                        .setPending(PendingGroup.newBuilder()
                                                .setGroupId(groupId)
                                                .addAllMembers(members)
                                                .setRequestToken(requestToken)
                                                .setQuotaBytes(quotaBytes))))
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

    /** Returns a revision above all that the name has had, provided that the wall clock has not been set back. */
    long computeStartRevision(Entry entry, long knownRevision) {
        NamespaceRecord record = entry.record();
        long recordedRevision = Math.max(
                record.getSealedRevision(), record.getActive().getActivation().getStartRevision());
        return Math.max(context.scheduler().getWallClockMicros(), Math.max(knownRevision, recordedRevision) + 1);
    }

    /** Commits ACTIVE for the pending group, which deletes the group that it replaces, and activates it. */
    CompletableFuture<Entry> commitActive(
            Entry entry, long startRevision, long grantDelayMillis, long lockDelayMillis) {
        PendingGroup pending = entry.record().getPending();
        ActiveGroup.Builder active = ActiveGroup.newBuilder()
                .setGroupId(pending.getGroupId())
                .addAllMembers(pending.getMembersList())
                .setRequestToken(pending.getRequestToken())
                .setActivation(ActivateRequest.newBuilder()
                        .setStartRevision(startRevision)
                        .setGrantDelayMillis(grantDelayMillis)
                        .setLockDelayMillis(lockDelayMillis)
                        .setQuotaBytes(pending.getQuotaBytes()));
        NamespaceRecord.Builder update = entry.record().hasActive()
                ? RequestHistory.addReplacement(entry.record()).setUnsealedRevisionLimit(startRevision)
                : entry.record().toBuilder();
        return publishGrantDelay(pending.getGroupId(), Math.max(grantDelayMillis, lockDelayMillis))
                .thenCompose(_ -> store.update(entry, update.clearPending().setActive(active)))
                .thenCompose(this::finishActivation);
    }

    /** If this catalog is lost, its successor knows a delay above the minimum of {@link #limitGrantDelay} only by gossip. */
    private CompletableFuture<?> publishGrantDelay(long groupId, long grantDelayMillis) {
        if (grantDelayMillis <= Limits.MAX_CANDIDATE_TTL_MILLIS) {
            return Futures.completeEmpty();
        }
        context.directory().setActivationDelayMillis(groupId, grantDelayMillis);
        return GossipExchange.pushState(context);
    }

    /** Returns a grant delay that suffices for a group whose record was lost before its activation. */
    long getInheritedGrantDelayMillis(long groupId) {
        return Math.max(Limits.MAX_LOCK_TTL_MILLIS, context.directory().getActivationDelayMillis(groupId));
    }

    /** Publishes the active group's first epoch, unless gossip knows the group, and returns its latest descriptor. */
    GroupDescriptor publishActiveGroup(Entry entry) {
        ActiveGroup active = entry.record().getActive();
        if (context.directory().findDescriptor(active.getGroupId()) == null) {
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
