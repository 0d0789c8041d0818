package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.ActiveGroup;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.PendingGroup;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that create and delete namespaces. They run on the catalog's primary, one workflow per name at a time.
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

    /** A change of the catalog's primary repeats at most this much of the wait for grants. */
    private static final long WAIT_STEP_MILLIS = 500;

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

    /** Finishes or aborts an interrupted workflow. */
    CompletableFuture<Entry> finishWorkflow(Entry entry) {
        return abortInterruptedStart(entry).thenCompose(this::finishActivation).thenCompose(this::finishDeletion);
    }

    /** Makes one attempt at a creation. For a restore, the result has a pending group that accepts imports. */
    CompletableFuture<Entry> create(Entry entry, CreateNamespaceRequest request, long requestToken) {
        NamespaceRecord record = entry.record();
        if (record.getSealedRequestToken() == requestToken) {
            throw new ControlException(
                    FailureCode.NAMESPACE_NOT_FOUND,
                    "namespace " + entry.namespace() + " was created by this request, and has been deleted since");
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
        List<String> members = request.getNodesCount() > 0
                ? request.getNodesList()
                : starter.chooseMembers(
                        entry.namespace(),
                        request.getReplicaCount() == 0 ? starter.getDefaultReplicaCount() : request.getReplicaCount());
        long quotaBytes = request.getQuotaBytes() == 0 ? Limits.DEFAULT_QUOTA_BYTES : request.getQuotaBytes();
        return startPendingGroup(entry, members, requestToken, quotaBytes).thenCompose(started -> {
            if (request.getRestore()) {
                NamespaceRecord.Builder update = started.record().toBuilder();
                update.getPendingBuilder().setImporting(true);
                return store.update(started, update);
            }
            // A watch of the sealed group resumes at the revision after the sealed one, which must be compacted.
            long startRevision = record.getSealedRevision() == 0 ? 1 : record.getSealedRevision() + 2;
            // A rebuilt catalog lacks the sealed revisions.
            return commitActive(started, store.isRebuilt() ? computeStartRevision(started, 0) : startRevision, 0);
        });
    }

    /** Activates a restored group. */
    CompletableFuture<Entry> finishRestore(Entry entry, FinishRestoreRequest request) {
        NamespaceRecord record = entry.record();
        if (record.getActive().getGroupId() == request.getGroupId()) {
            return finishActivation(entry);
        }
        if (record.getPending().getGroupId() != request.getGroupId()
                || !record.getPending().getImporting()) {
            throw createNoRestoreFailure(request.getGroupId());
        }
        // A deletion has waited for the leaders of all earlier groups of this name in this cluster, and for no others.
        BackupSource source = request.getSource();
        boolean isSourceSealed = record.getSealedRevision() > 0
                && source.getClusterId() == context.directory().getClusterId()
                && source.getNamespace().equals(entry.namespace());
        long grantDelayMillis = isSourceSealed ? 0 : limitGrantDelay(source.getSuccessorDelayMillis());
        return commitActive(entry, computeStartRevision(entry, request.getBackupRevision()), grantDelayMillis);
    }

    /** Returns the grant delay after an unsealed group that reported {@code successorDelayMillis}, or 0 for nothing. */
    static long limitGrantDelay(long successorDelayMillis) {
        return Math.clamp(successorDelayMillis, Limits.MAX_CANDIDATE_TTL_MILLIS, Limits.MAX_LOCK_TTL_MILLIS);
    }

    static ControlException createNoRestoreFailure(long groupId) {
        return new ControlException(
                FailureCode.FAILED_PRECONDITION,
                "group_id=" + groupId + " has no restore in progress; it has finished, been cancelled or timed out");
    }

    /** Completes once the name is free. */
    CompletableFuture<Entry> delete(Entry entry, long requestToken, long deadlineNanos) {
        NamespaceRecord record = entry.record();
        NamespaceRecord.Builder update = record.toBuilder().clearPending().setDeletionToken(requestToken);
        if (record.getDeletionToken() == requestToken || record.getActive().getDeleting()) {
            return finishWorkflow(entry);
        }
        if (!record.hasActive()) {
            if (record.getPending().getImporting()) {
                return store.update(entry, update);
            }
            throw createNotFoundFailure(entry.namespace());
        }
        update.setDeletionGroupId(record.getActive().getGroupId())
                .getActiveBuilder()
                .setDeleting(true);
        // A deletion that cannot seal is not recorded, so it cannot take effect long after its caller's timeout.
        CompletableFuture<String> primary = createClient(entry)
                .confirmPrimary(context.scheduler().limitDeadline(deadlineNanos, GROUP_TIMEOUT_MILLIS));
        return Futures.explainFailure(
                        primary,
                        FailureCode.UNAVAILABLE,
                        "namespace " + entry.namespace() + " must serve to be deleted; see: viewstamp status")
                .thenCompose(_ -> store.update(entry, update))
                .thenCompose(this::finishWorkflow);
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

    CompletableFuture<Entry> abortPendingGroup(Entry entry) {
        return store.update(entry, entry.record().toBuilder().clearPending()).thenApply(aborted -> {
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
    CompletableFuture<Entry> commitActive(Entry entry, long startRevision, long grantDelayMillis) {
        PendingGroup pending = entry.record().getPending();
        ActiveGroup.Builder active = ActiveGroup.newBuilder()
                .setGroupId(pending.getGroupId())
                .addAllMembers(pending.getMembersList())
                .setRequestToken(pending.getRequestToken())
                .setActivation(ActivateRequest.newBuilder()
                        .setStartRevision(startRevision)
                        .setGrantDelayMillis(grantDelayMillis)
                        .setQuotaBytes(pending.getQuotaBytes()));
        return store.update(entry, entry.record().toBuilder().clearPending().setActive(active))
                .thenCompose(this::finishActivation);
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
        return writeToGroup(entry, Command.newBuilder().setActivate(active.getActivation()), "activated")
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

    private CompletableFuture<Entry> abortInterruptedStart(Entry entry) {
        return entry.record().hasPending() && !entry.record().getPending().getImporting()
                ? abortPendingGroup(entry)
                : completedFuture(entry);
    }

    /** The seal stops the group by its own log, so that no partition can leave it serving beside a successor. */
    private CompletableFuture<Entry> finishDeletion(Entry entry) {
        if (!entry.record().getActive().getDeleting()) {
            return completedFuture(entry);
        }
        if (entry.record().getActive().hasSeal()) {
            return awaitGrantExpiry(entry);
        }
        return writeToGroup(entry, Command.newBuilder().setSeal(Empty.getDefaultInstance()), "sealed")
                .thenCompose(result -> {
                    NamespaceInfo info = result.getNamespaceInfo();
                    long ttlMillis = info.getLongestGrantTtlMillis();
                    NamespaceRecord.Builder update = entry.record().toBuilder();
                    update.getActiveBuilder()
                            .getSealBuilder()
                            .setRevision(info.getRevision())
                            .setRemainingWaitMillis(ttlMillis + ttlMillis / CLOCK_DRIFT_DIVISOR);
                    LOG.info(
                            "Sealed namespace {}; its name is free once grants expire, in {} ms",
                            entry.namespace(),
                            ttlMillis);
                    return store.update(entry, update);
                })
                .thenCompose(this::awaitGrantExpiry);
    }

    /** Waits out the grants of a sealed group, and frees its name. */
    private CompletableFuture<Entry> awaitGrantExpiry(Entry sealed) {
        long waitMillis = sealed.record().getActive().getSeal().getRemainingWaitMillis();
        CompletableFuture<Entry> result = new CompletableFuture<>();
        runWaitStep(sealed, context.scheduler().computeDeadline(waitMillis), result);
        return result;
    }

    /** Stores the remaining time, not a deadline, because the clocks of two primaries are unrelated. */
    private void runWaitStep(Entry entry, long deadlineNanos, CompletableFuture<Entry> result) {
        if (!entry.record().hasActive()) {
            result.complete(entry);
            return;
        }
        Scheduler scheduler = context.scheduler();
        CompletableFuture<Entry> step = scheduler
                .sleep(Math.min(WAIT_STEP_MILLIS, scheduler.getRemainingMillis(deadlineNanos)))
                .thenCompose(_ -> {
                    ActiveGroup active = entry.record().getActive();
                    NamespaceRecord.Builder update = entry.record().toBuilder();
                    long remainingMillis = scheduler.getRemainingMillis(deadlineNanos);
                    if (remainingMillis > 0) {
                        update.getActiveBuilder().getSealBuilder().setRemainingWaitMillis(remainingMillis);
                    } else {
                        update.clearActive()
                                .setSealedRequestToken(active.getRequestToken())
                                .setSealedRevision(
                                        Math.max(active.getSeal().getRevision(), update.getSealedRevision()));
                    }
                    return store.update(entry, update);
                });
        scheduler.consume(step, updated -> runWaitStep(updated, deadlineNanos, result), result::completeExceptionally);
    }

    private CompletableFuture<CommandResult> writeToGroup(Entry entry, Command.Builder command, String outcome) {
        return Futures.explainFailure(
                Futures.invoke(() ->
                        createClient(entry).write(command, context.scheduler().computeDeadline(GROUP_TIMEOUT_MILLIS))),
                FailureCode.OUTCOME_UNKNOWN,
                "namespace " + entry.namespace() + " will be " + outcome + " once its group serves");
    }

    private GroupClient createClient(Entry entry) {
        return new GroupClient(context, publishActiveGroup(entry));
    }
}
