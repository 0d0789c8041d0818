package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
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
import io.viewstamp.server.control.status.ClusterSurvey;
import io.viewstamp.server.control.status.GossipExchange;
import io.viewstamp.server.control.status.GroupHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that delete a namespace, under the rules of {@link NamespaceLifecycle}: record the deletion, seal the group,
 * wait out its grants, and free the name.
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
        CompletableFuture<Empty> checked =
                record.getActive().getDeleting() ? Futures.completeEmpty() : checkDeletable(entry, deadlineNanos);
        return checked.thenCompose(_ -> store.update(entry, update)).thenCompose(this::finishWorkflow);
    }

    /** A deletion that cannot proceed is not recorded, so it cannot take effect long after its caller's timeout. */
    private CompletableFuture<Empty> checkDeletable(Entry entry, long deadlineNanos) {
        OutdatedNodes.requireNoUnsupportedNode(context, "a deletion");
        GroupDescriptor group = lifecycle.publishActiveGroup(entry);
        CompletableFuture<Long> serving = new GroupClient(context, group)
                .readInfo(context.scheduler().limitDeadline(deadlineNanos, SERVING_CHECK_MILLIS))
                .thenApply(info -> {
                    checkLockDelay(entry.namespace(), info);
                    return info.getSuccessorDelayMillis();
                });
        return Futures.explainFailure(
                        Futures.recover(
                                serving,
                                failure -> requireLost(group, survey -> explainRemovals(group, survey, failure))
                                        .thenCompose(survey -> {
                                            inventory.checkReplaceable(group);
                                            return describeSurvivors(group, survey);
                                        })
                                        .thenApply(NamespaceInfo::getSuccessorDelayMillis)),
                        FailureCode.UNAVAILABLE,
                        "namespace " + entry.namespace() + " must serve to be deleted; see: viewstamp status")
                .thenApply(delayMillis -> checkWaitLimit(entry.namespace(), delayMillis));
    }

    /** A deletion repeats a pending delay in full. An empty namespace is exempt, or a delay of years would make it undeletable. */
    private static void checkLockDelay(String namespace, NamespaceInfo info) {
        long delayMillis = info.getPendingLockDelayMillis();
        if (delayMillis > Limits.MAX_LOCK_TTL_MILLIS && info.getKeyCount() > 0) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "namespace " + namespace + " still waits for earlier locks (lock_delay_millis=" + delayMillis
                            + "), so a deletion would make its name unusable for "
                            + NamespaceLifecycle.addClockDrift(Math.min(delayMillis, Limits.MAX_GRANT_DELAY_MILLIS))
                            + " ms; repeat it after that delay, or accept the outage and first delete all keys,"
                            + " one prefix at a time: viewstamp delete -n " + namespace + " --prefix PREFIX");
        }
    }

    /** Nothing shortens the wait after the seal, during which the name is unusable. */
    private static Empty checkWaitLimit(String namespace, long delayMillis) {
        if (delayMillis > Limits.MAX_GRANT_DELAY_MILLIS) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "namespace " + namespace + " has a session with ttl_millis=" + delayMillis
                            + " that may hold a lock; first end each session with a TTL above 24 hours: viewstamp session revoke ID;"
                            + " if the namespace has lost its state, run: viewstamp namespace force-recover "
                            + namespace);
        }
        return Empty.getDefaultInstance();
    }

    /** Returns the highest revision and successor delay of all replicas, and of the uncommitted entries of the best log. */
    private CompletableFuture<NamespaceInfo> describeSurvivors(GroupDescriptor group, ClusterSurvey survey) {
        Map<String, ReplicaState> replicas = survey.getReplicas(group.groupId());
        return SurvivingLogs.rankNodes(context.rpc(), replicas)
                .thenCompose(nodes -> nodes.isEmpty()
                        ? completedFuture(NamespaceInfo.getDefaultInstance())
                        : SurvivingLogs.describeOrEstimateLog(
                                context, nodes.getFirst(), Objects.requireNonNull(replicas.get(nodes.getFirst()))))
                .thenApply(best -> {
                    NamespaceInfo.Builder info = best.toBuilder();
                    for (ReplicaState replica : replicas.values()) {
                        info.setRevision(
                                Math.max(info.getRevision(), replica.getInfo().getRevision()));
                        info.setSuccessorDelayMillis(Math.max(
                                info.getSuccessorDelayMillis(),
                                replica.getInfo().getSuccessorDelayMillis()));
                    }
                    return info.build();
                });
    }

    /** Removed members may have returned behind a partition, even after a loss declaration, so the operator must decide. */
    private ControlException explainRemovals(GroupDescriptor group, ClusterSurvey survey, ControlException failure) {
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
    private CompletableFuture<ClusterSurvey> requireLost(
            GroupDescriptor group, Function<ClusterSurvey, ControlException> failureFactory) {
        return GossipExchange.pullFromMajority(
                        context, Survey.newBuilder().addGroupIds(group.groupId()), "deleting a group without a primary")
                .thenCompose(survey -> {
                    if (!new GroupHealth(context, context.requireGroup(group.groupId()), survey).isLost()) {
                        throw failureFactory.apply(survey);
                    }
                    // Only a survivor knows how long the locks last.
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
                    : sealGroups(current).thenCompose(this::awaitGrantExpiry);
        });
    }

    /** Includes the groups that a lost catalog has left under the name, or one of them would take it over. */
    private CompletableFuture<Entry> sealGroups(Entry entry) {
        GroupDescriptor group = lifecycle.publishActiveGroup(entry);
        List<GroupDescriptor> earlierGroups = context.directory().getEarlierGroups(group);
        return sealActiveGroup(entry, group)
                .thenCompose(activeSeal -> Futures.runAll(earlierGroups, earlier -> sealEarlierGroup(entry, earlier))
                        .thenCompose(earlierSeals -> {
                            Seal inheritedSeal = Seal.newBuilder()
                                    .setRemainingWaitMillis(lifecycle.getInheritedWaitMillis(entry.namespace()))
                                    .build();
                            Seal seal = earlierSeals.stream()
                                    .reduce(combineSeals(activeSeal, inheritedSeal), NamespaceDeletion::combineSeals);
                            LOG.info(
                                    "Sealed namespace {}; its name is free once grants expire, in {} ms",
                                    entry.namespace(),
                                    seal.getRemainingWaitMillis());
                            NamespaceRecord.Builder update = entry.record().toBuilder();
                            update.getActiveBuilder().setActivated(true).setSeal(seal);
                            List<Long> deletedIds = new ArrayList<>();
                            earlierGroups.forEach(earlier -> deletedIds.add(earlier.groupId()));
                            if (activeSeal.getEstimated()) {
                                deletedIds.add(group.groupId());
                            }
                            return publishWait(
                                            group.groupId(), deletedIds.isEmpty() ? 0 : seal.getRemainingWaitMillis())
                                    .thenCompose(_ -> store.update(entry, update, deletedIds));
                        }));
    }

    /** The replicas of a deleted group cannot tell a rebuilt catalog how long its locks last, so gossip must. */
    private CompletableFuture<?> publishWait(long groupId, long waitMillis) {
        if (waitMillis == 0) {
            return Futures.completeEmpty();
        }
        context.directory().setDeletionWaitMillis(groupId, waitMillis);
        return GossipExchange.pushState(context);
    }

    private CompletableFuture<Seal> sealActiveGroup(Entry entry, GroupDescriptor group) {
        // The seal must include the start revision and the grant delay of the activation, which a sealed group refuses.
        CompletableFuture<?> activated = entry.record().getActive().getActivated()
                ? Futures.completeEmpty()
                : Futures.recover(
                        lifecycle.writeActivation(entry),
                        failure -> failure.getCode() == FailureCode.NAMESPACE_NOT_FOUND
                                ? completedFuture(CommandResult.getDefaultInstance())
                                : CompletableFuture.failedFuture(failure));
        CompletableFuture<Seal> seal = Futures.recover(
                activated.thenCompose(_ -> writeSeal(entry, group)),
                failure -> requireLost(group, _ -> failure).thenCompose(survey -> estimateSeal(entry, group, survey)));
        return Futures.explainFailure(
                seal,
                FailureCode.OUTCOME_UNKNOWN,
                "namespace " + entry.namespace() + " will be sealed once its group serves");
    }

    private CompletableFuture<Seal> sealEarlierGroup(Entry entry, GroupDescriptor group) {
        return Futures.recover(
                writeSeal(entry, group),
                _ -> ClusterSurvey.collect(context, List.of(group.groupId()))
                        .thenCompose(survey -> estimateSeal(entry, group, survey)));
    }

    /** The seal stops the group by its own log, so that no partition can leave it serving beside a successor. */
    private CompletableFuture<Seal> writeSeal(Entry entry, GroupDescriptor group) {
        long lockDelayMillis = entry.record().getActive().getActivation().getLockDelayMillis();
        return lifecycle
                .writeToGroup(group, Command.newBuilder().setSeal(Empty.getDefaultInstance()))
                .thenApply(CommandResult::getNamespaceInfo)
                .thenApply(info -> Seal.newBuilder()
                        .setRevision(info.getRevision())
                        .setRemainingWaitMillis(NamespaceLifecycle.addClockDrift(info.getLongestGrantTtlMillis()))
                        .setLockDelayPending(lockDelayMillis > 0
                                && info.getSuccessorDelayMillis() >= lockDelayMillis
                                && !info.getLockDelayElapsed())
                        .build());
    }

    private CompletableFuture<Seal> estimateSeal(Entry entry, GroupDescriptor group, ClusterSurvey survey) {
        return describeSurvivors(group, survey)
                .thenApply(info -> Seal.newBuilder()
                        .setRevision(lifecycle.computeStartRevision(
                                entry, info.getRevision() + ForcedRecovery.LOST_REVISION_MARGIN))
                        .setRemainingWaitMillis(NamespaceLifecycle.addClockDrift(
                                lifecycle.computeLostGroupDelay(entry, group.groupId(), info)))
                        .setEstimated(true)
                        .build());
    }

    private static Seal combineSeals(Seal first, Seal second) {
        return Seal.newBuilder()
                .setRevision(Math.max(first.getRevision(), second.getRevision()))
                .setRemainingWaitMillis(Math.max(first.getRemainingWaitMillis(), second.getRemainingWaitMillis()))
                .setEstimated(first.getEstimated() || second.getEstimated())
                .setLockDelayPending(first.getLockDelayPending() || second.getLockDelayPending())
                .build();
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

    /** Returns the revision below which a backup may know locks that this deletion has not waited for, or 0. */
    private long computeUnsealedRevisionLimit(NamespaceRecord record) {
        ActiveGroup active = record.getActive();
        if (active.getSeal().getEstimated()) {
            return active.getSeal().getRevision();
        }
        // The start revision and the lock delay of an inherited group were lost with its catalog.
        if (active.getSeal().getLockDelayPending() || store.isInherited(active.getGroupId())) {
            return active.getSeal().getRevision() + 1;
        }
        // A rebuilt catalog does not know how the groups before its first one of this name have ended.
        return store.isRebuilt() && record.getSealedRevision() == 0
                ? active.getActivation().getStartRevision()
                : 0;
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
                        context.directory().setDeletionWaitMillis(active.getGroupId(), 0);
                        update = RequestHistory.addRequest(
                                entry.record(), active.getRequestToken(), active.getGroupId());
                        update.clearActive()
                                .setUnsealedRevisionLimit(Math.max(
                                        update.getUnsealedRevisionLimit(),
                                        computeUnsealedRevisionLimit(entry.record())))
                                .setSealEstimated(active.getSeal().getEstimated())
                                .setSealedRequestToken(active.getRequestToken())
                                .setSealedRevision(
                                        Math.max(active.getSeal().getRevision(), update.getSealedRevision()));
                    }
                    return store.update(entry, update);
                });
        scheduler.consume(step, updated -> runWaitStep(updated, deadlineNanos, result), result::completeExceptionally);
    }
}
