package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
import io.viewstamp.server.control.catalog.SuccessorWaits.Waits;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.ActiveGroup;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.PastRequest;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.Seal;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.Scheduler;
import io.viewstamp.server.control.status.ClusterStatusQuery;
import io.viewstamp.server.control.status.GossipExchange;
import io.viewstamp.server.control.status.GroupHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that delete a namespace, under the rules of {@link NamespaceLifecycle}: record the deletion, seal the group,
 * wait out its grants, and free the name. A wait for locks that is unstated, or too long to block the name, passes to
 * the name's next group.
 */
final class NamespaceDeletion {
    private static final Logger LOG = LoggerFactory.getLogger(NamespaceDeletion.class);

    /** Short enough for a refusal to reach the forwarding node, which makes it definite. */
    private static final long SERVING_CHECK_MILLIS = 1_500;

    /** A change of the catalog's primary repeats at most this much of the wait for grants. */
    private static final long WAIT_STEP_MILLIS = 500;

    private final ControlContext context;
    private final CatalogStore store;
    private final NamespaceLifecycle lifecycle;
    private final CatalogInventory inventory;

    /** @param isSealed otherwise the group could not log its seal, and {@code revision} is an upper bound */
    private record GroupEnd(long revision, Waits waits, boolean isSealed) {
        GroupEnd combineWith(GroupEnd other) {
            return new GroupEnd(
                    Math.max(revision, other.revision), waits.combineWith(other.waits), isSealed && other.isSealed);
        }
    }

    NamespaceDeletion(
            ControlContext context, CatalogStore store, NamespaceLifecycle lifecycle, CatalogInventory inventory) {
        this.context = context;
        this.store = store;
        this.lifecycle = lifecycle;
        this.inventory = inventory;
    }

    /** Completes once the group that {@code request} is meant for has given up the name. */
    CompletableFuture<Entry> delete(Entry entry, AdminRequest request, long deadlineNanos) {
        NamespaceRecord record = entry.record();
        long token = request.getRequestToken();
        Optional<PastRequest> past = RequestHistory.findRequest(record, token);
        if (past.isPresent()) {
            if (past.get().getReplaced()) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "a forced recovery of namespace " + entry.namespace() + " has cancelled this deletion");
            }
            return past.get().getGroupId() == record.getActive().getGroupId()
                    ? finishWorkflow(entry)
                    : completedFuture(entry);
        }
        if (!record.hasActive() && !record.getPending().getImporting()) {
            throw NamespaceLifecycle.createNotFoundFailure(entry.namespace());
        }
        RequestHistory.checkBinding(entry, request, FailureCode.FAILED_PRECONDITION);
        long groupId = record.hasActive()
                ? record.getActive().getGroupId()
                : record.getPending().getGroupId();
        NamespaceRecord.Builder update = RequestHistory.addRequest(
                        NamespaceLifecycle.dropPendingGroup(record).build(), token, groupId)
                .setDeletionToken(token)
                .setDeletionGroupId(groupId);
        if (!record.hasActive()) {
            return store.update(entry, update);
        }
        update.getActiveBuilder().setDeleting(true);
        CompletableFuture<Empty> checked = Futures.completeEmpty();
        if (!record.getActive().getDeleting()) {
            checked = checkDeletable(entry, request, deadlineNanos);
            if (request.hasLockWait()) {
                update.getActiveBuilder().setDeletionStatement(request.getLockWait());
            }
        }
        return checked.thenCompose(_ -> store.update(entry, update)).thenCompose(this::finishWorkflow);
    }

    /** A deletion that cannot proceed is not recorded, so it cannot take effect long after its caller's timeout. */
    private CompletableFuture<Empty> checkDeletable(Entry entry, AdminRequest request, long deadlineNanos) {
        OutdatedNodes.requireReplacementSupport(context, request);
        GroupDescriptor group = lifecycle.publishActiveGroup(entry);
        CompletableFuture<NamespaceInfo> serving = new GroupClient(context, group)
                .readInfo(context.scheduler().limitDeadline(deadlineNanos, SERVING_CHECK_MILLIS));
        CompletableFuture<NamespaceInfo> servingOrLost = Futures.recover(
                serving,
                failure -> requireLost(group, survey -> explainRemovals(group, survey, failure))
                        .thenApply(survey -> {
                            inventory.checkReplaceable(group);
                            return describeSurvivors(group, survey);
                        }));
        return Futures.explainFailure(
                        servingOrLost,
                        FailureCode.UNAVAILABLE,
                        "namespace " + entry.namespace() + " must serve to be deleted; see: viewstamp status")
                .thenCompose(info -> {
                    checkLongKeys(entry.namespace(), request, info.getLongestKeyTtlMillis());
                    SuccessorWaits.checkStatement(
                            request,
                            SuccessorWaits.computeAfterLoss(entry, info)
                                    .lockWait()
                                    .getKnownTtlMillis());
                    return LockWaits.isWaived(request) ? Futures.completeEmpty() : checkCatalogLevel();
                });
    }

    private static void checkLongKeys(String namespace, AdminRequest request, long keyTtlMillis) {
        if (keyTtlMillis > Limits.MAX_DELETION_WAIT_MILLIS && !request.hasLockWait()) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "namespace " + namespace + " has a leased key with a TTL of "
                            + LockWaits.formatDuration(keyTtlMillis)
                            + ", which may be a lock; state how long its holder can still act with --lock-wait DURATION");
        }
    }

    /** Below this level a node of release 0.3.0 could become the catalog's primary, and ignore a wait in a record. */
    private CompletableFuture<Empty> checkCatalogLevel() {
        return store.readFeatureLevel().thenApply(level -> {
            if (level < FeatureLevel.STATED_LOCK_WAIT) {
                throw new ControlException(
                        FailureCode.UNAVAILABLE,
                        "a deletion needs feature_level=" + FeatureLevel.STATED_LOCK_WAIT + ", and the catalog has "
                                + level + " until its primary has reached all its members");
            }
            return Empty.getDefaultInstance();
        });
    }

    /** Returns the highest revision and TTL in the committed states of all replicas. */
    private static NamespaceInfo describeSurvivors(GroupDescriptor group, ClusterStatusQuery survey) {
        NamespaceInfo.Builder highest = NamespaceInfo.newBuilder();
        for (ReplicaState replica : survey.getReplicas(group.groupId()).values()) {
            NamespaceInfo info = replica.getInfo();
            highest.setLifecycleValue(Math.max(highest.getLifecycleValue(), info.getLifecycleValue()))
                    .setRevision(Math.max(highest.getRevision(), info.getRevision()))
                    .setLongestTtlMillis(Math.max(highest.getLongestTtlMillis(), info.getLongestTtlMillis()));
        }
        return highest.build();
    }

    /** Removed members may have returned behind a partition, even after a loss declaration, so the operator must decide. */
    private ControlException explainRemovals(
            GroupDescriptor group, ClusterStatusQuery survey, ControlException failure) {
        List<String> removedMembers = group.members().stream()
                .filter(node -> context.directory().findMember(node) != null
                        && context.requireMember(node).intent() == NodeIntent.REMOVED
                        && !context.directory().isReachable(node))
                .toList();
        long lostCount = group.members().stream()
                .map(survey.getReplicas(group.groupId())::get)
                .filter(replica -> replica != null && replica.getStateLost())
                .count();
        return 2 * (removedMembers.size() + lostCount) < group.members().size()
                ? failure
                : new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "namespace " + group.namespace() + " waits for its removed members " + removedMembers
                                + ", which may be running behind a partition; if their data is permanently lost, first run:"
                                + " viewstamp namespace force-recover " + group.namespace());
    }

    /** Fails with the result of {@code failureFactory} unless more than f members report that they have lost their state. */
    private CompletableFuture<ClusterStatusQuery> requireLost(
            GroupDescriptor group, Function<ClusterStatusQuery, ControlException> failureFactory) {
        return GossipExchange.pullFromMajority(
                        context, Survey.newBuilder().addGroupIds(group.groupId()), "deleting a group without a primary")
                .thenCompose(survey -> {
                    if (!new GroupHealth(context, context.requireGroup(group.groupId()), survey).isLost()) {
                        throw failureFactory.apply(survey);
                    }
                    // The revisions of the next group must exceed those of every survivor.
                    ForcedRecovery.checkSurvivorsKnown(context, context.requireGroup(group.groupId()), survey);
                    return ForcedRecovery.checkAbsentMembers(context, context.requireGroup(group.groupId()), survey)
                            .thenApply(_ -> survey);
                });
    }

    /** Finishes or aborts any interrupted workflow of the name. */
    CompletableFuture<Entry> finishWorkflow(Entry entry) {
        return lifecycle.abortInterruptedStart(entry).thenCompose(current -> {
            ActiveGroup active = current.record().getActive();
            if (!active.getDeleting()) {
                return lifecycle.finishActivation(current);
            }
            return active.hasSeal()
                    ? awaitGrantExpiry(current)
                    : (isWaitWaived(current) ? Futures.completeEmpty() : checkCatalogLevel())
                            .thenCompose(_ -> sealGroups(current))
                            .thenCompose(this::awaitGrantExpiry);
        });
    }

    private static boolean isWaitWaived(Entry entry) {
        ActiveGroup active = entry.record().getActive();
        return active.hasDeletionStatement() && active.getDeletionStatement().getWaitMillis() == 0;
    }

    /** Includes the groups that a lost catalog has left under the name, or one of them would take it over. */
    private CompletableFuture<Entry> sealGroups(Entry entry) {
        GroupDescriptor group = lifecycle.publishActiveGroup(entry);
        List<GroupDescriptor> earlierGroups = context.directory().getEarlierGroups(group);
        return sealActiveGroup(entry, group)
                .thenCompose(activeEnd -> Futures.runAll(earlierGroups, earlier -> sealEarlierGroup(entry, earlier))
                        .thenCompose(earlierEnds -> {
                            Seal seal =
                                    createSeal(entry, earlierEnds.stream().reduce(activeEnd, GroupEnd::combineWith));
                            LOG.info(
                                    "Sealed namespace {}; its name is free once grants expire, in {} ms",
                                    entry.namespace(),
                                    seal.getRemainingWaitMillis());
                            NamespaceRecord.Builder update = entry.record().toBuilder();
                            update.getActiveBuilder().setActivated(true).setSeal(seal);
                            if (!earlierGroups.isEmpty()) {
                                // The seal's wait includes their holders.
                                update.clearEtcdImportGroupId();
                            }
                            List<Long> deletedIds = new ArrayList<>();
                            earlierGroups.forEach(earlier -> deletedIds.add(earlier.groupId()));
                            if (!activeEnd.isSealed()) {
                                deletedIds.add(group.groupId());
                            }
                            return store.update(entry, update, deletedIds);
                        }));
    }

    private Seal createSeal(Entry entry, GroupEnd end) {
        ActiveGroup active = entry.record().getActive();
        LockWaitInfo lockWait = end.waits().lockWait();
        if (active.hasDeletionStatement()) {
            lockWait = LockWaits.createRunning(
                    active.getDeletionStatement().getWaitMillis(), LockWaits.getInheritedTtlMillis(lockWait));
        }
        // A lost catalog may have given out the exemption of an inherited group already, and release 0.3.0 would never
        // clear one.
        Seal.Builder seal = Seal.newBuilder()
                .setRevision(end.revision())
                .setEstimated(!end.isSealed())
                .setCoversAllHolders(end.isSealed()
                        && !store.isInherited(active.getGroupId())
                        && OutdatedNodes.hasLockWaitSupport(context));
        long waitMillis = end.waits().grantDelayMillis();
        if (lockWait.getState() == LockWaitInfo.State.UNSTATED
                || lockWait.getWaitMillis() > Limits.MAX_DELETION_WAIT_MILLIS) {
            seal.setLockWait(
                    lockWait.toBuilder().setNamespace(entry.namespace()).setGroupId(active.getGroupId()));
        } else {
            waitMillis = Math.max(waitMillis, lockWait.getWaitMillis());
        }
        return seal.setRemainingWaitMillis(LockWaits.addClockDrift(waitMillis)).build();
    }

    private CompletableFuture<GroupEnd> sealActiveGroup(Entry entry, GroupDescriptor group) {
        // The seal must include the start revision and the waits of the activation, which a sealed group refuses.
        CompletableFuture<?> activated = entry.record().getActive().getActivated()
                ? Futures.completeEmpty()
                : Futures.recover(
                        lifecycle.writeActivation(entry),
                        failure -> failure.getCode() == FailureCode.NAMESPACE_NOT_FOUND
                                ? completedFuture(CommandResult.getDefaultInstance())
                                : CompletableFuture.failedFuture(failure));
        CompletableFuture<GroupEnd> seal = Futures.recover(
                activated.thenCompose(_ -> writeSeal(entry, group)),
                failure -> requireLost(group, _ -> failure).thenApply(survey -> estimateEnd(entry, group, survey)));
        return Futures.explainFailure(
                seal,
                FailureCode.OUTCOME_UNKNOWN,
                "namespace " + entry.namespace() + " will be sealed once its group serves");
    }

    private CompletableFuture<GroupEnd> sealEarlierGroup(Entry entry, GroupDescriptor group) {
        return Futures.recover(
                writeSeal(entry, group),
                _ -> ClusterStatusQuery.collect(context, List.of(group.groupId()))
                        .thenApply(survey -> estimateEnd(entry, group, survey)));
    }

    /** The seal stops the group by its own log, so that no partition can leave it serving beside a successor. */
    private CompletableFuture<GroupEnd> writeSeal(Entry entry, GroupDescriptor group) {
        return lifecycle
                .writeToGroup(group, Command.newBuilder().setSeal(Empty.getDefaultInstance()))
                .thenApply(CommandResult::getNamespaceInfo)
                .thenApply(info -> {
                    if (!info.hasLongestElectionTtlMillis() && isWaitWaived(entry)) {
                        // Release 0.3.0 reports one TTL for leaders and lock holders.
                        long grantTtlMillis =
                                Math.min(info.getLongestGrantTtlMillis(), Limits.MAX_CANDIDATE_TTL_MILLIS);
                        return new GroupEnd(info.getRevision(), new Waits(grantTtlMillis, LockWaits.NONE), true);
                    }
                    if (!info.hasLongestElectionTtlMillis()) {
                        throw new ControlException(
                                FailureCode.UNAVAILABLE,
                                "the primary of group " + group.groupId()
                                        + " must be upgraded to report its leased keys");
                    }
                    long keyTtlMillis = info.getLongestKeyTtlMillis();
                    LockWaitInfo lockWait = LockWaits.combineWaits(
                            info.getLockWait(), LockWaits.createRunning(keyTtlMillis, keyTtlMillis));
                    return new GroupEnd(
                            info.getRevision(), new Waits(info.getLongestElectionTtlMillis(), lockWait), true);
                });
    }

    private GroupEnd estimateEnd(Entry entry, GroupDescriptor group, ClusterStatusQuery survey) {
        NamespaceInfo info = describeSurvivors(group, survey);
        return new GroupEnd(
                lifecycle.computeStartRevision(entry, info.getRevision()),
                SuccessorWaits.computeAfterLoss(entry, info),
                false);
    }

    /** Waits out the grants of a sealed group, and frees its name. */
    private CompletableFuture<Entry> awaitGrantExpiry(Entry sealed) {
        long waitMillis = sealed.record().getActive().getSeal().getRemainingWaitMillis();
        CompletableFuture<Entry> result = new CompletableFuture<>();
        long deadlineNanos = context.scheduler().computeDeadline(waitMillis);
        return deleteUnknownGroups(sealed).thenCompose(_ -> {
            runWaitStep(sealed, deadlineNanos, result);
            return result;
        });
    }

    /** Removed nodes can return with an earlier group of the name, which a rebuilt catalog has never known. */
    private CompletableFuture<?> deleteUnknownGroups(Entry sealed) {
        if (!store.isRebuilt()) {
            return Futures.completeEmpty();
        }
        context.directory()
                .deleteEarlierGroups(
                        sealed.namespace(), sealed.record().getActive().getGroupId());
        return GossipExchange.pushState(context);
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
                    NamespaceRecord.Builder update = entry.record().toBuilder();
                    long remainingMillis = scheduler.getRemainingMillis(deadlineNanos);
                    if (remainingMillis > 0) {
                        update.getActiveBuilder().getSealBuilder().setRemainingWaitMillis(remainingMillis);
                    } else {
                        update = freeName(entry.record());
                    }
                    return store.update(entry, update);
                });
        scheduler.consume(step, updated -> runWaitStep(updated, deadlineNanos, result), result::completeExceptionally);
    }

    private static NamespaceRecord.Builder freeName(NamespaceRecord record) {
        ActiveGroup active = record.getActive();
        Seal seal = active.getSeal();
        NamespaceRecord.Builder update = RequestHistory.addRequest(
                        record, active.getRequestToken(), active.getGroupId())
                .clearActive()
                .setSealedRequestToken(active.getRequestToken())
                .setSealedRevision(Math.max(seal.getRevision(), record.getSealedRevision()))
                .setExemptGroupId(seal.getCoversAllHolders() ? active.getGroupId() : 0);
        return seal.hasLockWait() ? update.setLockWait(seal.getLockWait()) : update;
    }
}
