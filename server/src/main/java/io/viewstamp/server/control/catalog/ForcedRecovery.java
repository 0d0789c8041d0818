package io.viewstamp.server.control.catalog;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.protocol.RecoveryChoice;
import io.viewstamp.protocol.SettingsImports;
import io.viewstamp.protocol.SurvivingLog;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
import io.viewstamp.server.control.catalog.SuccessorWaits.Waits;
import io.viewstamp.server.control.catalog.SurvivingLogs.Ranking;
import io.viewstamp.server.control.cluster.Constraints;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.ExportKeys;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord.PendingGroup;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.ClusterStatusQuery;
import io.viewstamp.server.control.status.GossipExchange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a namespace's group that cannot recover with a new group, filled with the keys and settings of the best surviving
 * replica. The new group id keeps a returning member of the old group from mixing its log with the new one.
 */
final class ForcedRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(ForcedRecovery.class);

    /** Longer than a view change, so that a group is not replaced in the middle of a failover. */
    static final long SERVING_CHECK_MILLIS = Configurations.MAX_READ_LEASE_MILLIS + 1_000;

    private static final long PAGE_TIMEOUT_MILLIS = 20_000;

    private final ControlContext context;
    private final NamespaceLifecycle lifecycle;
    private final GroupStarter starter;
    private final CatalogInventory inventory;

    /**
     * @param commitNumber the highest of any replica, all of whose committed entries this log contains
     * @param info describes the part of the log that this replica has executed
     * @param uncomparedNodes see {@link SurvivingLogs.Ranking}
     */
    private record Survivor(
            String node,
            long epoch,
            long lastNormalView,
            long commitNumber,
            long opNumber,
            NamespaceInfo info,
            long copyBytes,
            List<String> uncomparedNodes) {
        /** The size is an estimate, and a lock wait has a timer. Both can change without any write. */
        Survivor clearUnreplicatedValues() {
            return new Survivor(
                    node,
                    epoch,
                    lastNormalView,
                    commitNumber,
                    opNumber,
                    info.toBuilder().clearLockWait().build(),
                    0,
                    uncomparedNodes);
        }
    }

    /** @param info includes the uncommitted entries of {@code survivor} */
    private record Source(Optional<Survivor> survivor, NamespaceInfo info) {}

    ForcedRecovery(
            ControlContext context, NamespaceLifecycle lifecycle, GroupStarter starter, CatalogInventory inventory) {
        this.context = context;
        this.lifecycle = lifecycle;
        this.starter = starter;
        this.inventory = inventory;
    }

    /** Fails if the group answers a read soon. Otherwise completes only after any earlier read lease has ended. */
    static CompletableFuture<Empty> checkNotServing(ControlContext context, GroupDescriptor group) {
        long deadlineNanos = context.scheduler().computeDeadline(SERVING_CHECK_MILLIS);
        return Futures.ignoreFailure(new GroupClient(context, group).confirmPrimary(deadlineNanos))
                .thenCompose(primary -> {
                    if (primary.isPresent()) {
                        throw createServingFailure(group, primary.get());
                    }
                    long remainingMillis = context.scheduler().getRemainingMillis(deadlineNanos);
                    return remainingMillis == 0
                            ? CompletableFuture.completedFuture(Empty.getDefaultInstance())
                            : context.scheduler().sleep(remainingMillis);
                });
    }

    /** Fails if a replica in {@code survey} is the group's serving primary. */
    static void checkNoPrimary(GroupDescriptor group, ClusterStatusQuery survey) {
        survey.getReplicas(group.groupId()).forEach((node, replica) -> {
            if (replica.getServing()) {
                throw createServingFailure(group, node);
            }
        });
    }

    private static ControlException createServingFailure(GroupDescriptor group, String primary) {
        return new ControlException(
                FailureCode.FAILED_PRECONDITION,
                "namespace " + Descriptors.getDisplayName(group) + " is serving, with primary " + primary
                        + "; forced recovery is only for a group that cannot recover");
    }

    CompletableFuture<Entry> recover(Entry entry, AdminRequest request) {
        long requestToken = request.getRequestToken();
        if (!entry.record().hasActive()) {
            throw NamespaceLifecycle.createNotFoundFailure(entry.namespace());
        }
        if (entry.record().getActive().getRequestToken() == requestToken) {
            return lifecycle.finishActivation(entry);
        }
        if (RequestHistory.findRequest(entry.record(), requestToken).isPresent()) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "namespace " + entry.namespace() + " was recovered by this request, and has been replaced since");
        }
        RequestHistory.checkBinding(entry, request, FailureCode.FAILED_PRECONDITION);
        OutdatedNodes.requireReplacementSupport(context, request);
        GroupDescriptor oldGroup = lifecycle.publishActiveGroup(entry);
        return checkNotServing(context, oldGroup)
                .thenCompose(_ -> ClusterStatusQuery.collect(context, List.of(oldGroup.groupId())))
                .thenCompose(survey -> {
                    inventory.checkReplaceable(oldGroup);
                    // A stalled member could not store the fence.
                    survey.requireNoStall(oldGroup.members());
                    return findSurvivor(context, oldGroup, survey)
                            .thenCompose(survivor -> checkSurvivor(
                                            oldGroup, survey, survivor, request.getRecoveryChoice())
                                    .thenCompose(
                                            _ -> describeSurvivor(survivor, survey.getReplicas(oldGroup.groupId())))
                                    .thenApply(info -> new Source(survivor, info)));
                })
                .thenCompose(source -> replaceGroup(entry, request, oldGroup, source));
    }

    private CompletableFuture<Empty> checkSurvivor(
            GroupDescriptor group, ClusterStatusQuery survey, Optional<Survivor> survivor, RecoveryChoice choice) {
        SurvivingLog log = describePosition(group, survivor);
        RecoveryPreviews.checkChoice(context, choice, log);
        RecoveryChecks.checkStaleSurvivor(choice, inventory.explainPossibleMove(group));
        if (survivor.isEmpty()) {
            RecoveryChecks.checkStaleSurvivor(
                    choice,
                    "no reachable node has data of namespace " + group.namespace()
                            + ", so it would have no keys, and the quota, limits and labels of its creation");
        }
        survivor.ifPresent(found -> {
            RecoveryChecks.checkStaleSurvivor(
                    choice,
                    found.uncomparedNodes().isEmpty()
                            ? ""
                            : "the logs of " + found.uncomparedNodes() + " may continue that of the survivor "
                                    + found.node() + ", but cannot be compared with it; to continue from them, stop "
                                    + found.node());
            RecoveryChecks.checkExportable(context, found.node(), found.info());
        });
        return RecoveryChecks.checkUncommittedEntries(context, choice, log, survey.getReplicas(group.groupId()));
    }

    private CompletableFuture<Entry> replaceGroup(
            Entry entry, AdminRequest request, GroupDescriptor oldGroup, Source source) {
        Optional<Survivor> survivor = source.survivor();
        NamespaceInfo info = source.info();
        // A replica has a quota from its activation on.
        ActivateRequest activation = entry.record().getActive().getActivation();
        long quotaBytes = info.getQuotaBytes() > 0 ? info.getQuotaBytes() : activation.getQuotaBytes();
        NamespaceConfiguration configuration =
                info.getQuotaBytes() > 0 ? info.getConfiguration() : activation.getConfiguration();
        if (!Configurations.isEmpty(configuration)) {
            OutdatedNodes.requireConfigurationSupport(context);
        }
        PlacementConstraints constraints = Constraints.toConstraints(configuration);
        Waits waits = SuccessorWaits.computeAfterLoss(entry, info).applyStatement(request);
        return lifecycle
                .startPendingGroup(
                        entry,
                        chooseMembers(oldGroup, survivor, constraints),
                        request.getRequestToken(),
                        quotaBytes == 0 ? Limits.DEFAULT_QUOTA_BYTES : quotaBytes,
                        configuration)
                .thenCompose(started -> {
                    CompletableFuture<Entry> copied = copySurvivor(oldGroup, survivor, request, started);
                    return lifecycle
                            .abortOnFailure(started, copied.thenApply(_ -> Empty.getDefaultInstance()))
                            .thenCompose(_ -> copied);
                })
                .thenCompose(filled -> {
                    LOG.warn(
                            "Replacing group {} of namespace {} by force, from {} at revision {}; later writes are lost",
                            oldGroup.groupId(),
                            entry.namespace(),
                            survivor.map(Survivor::node).orElse("no replica"),
                            info.getRevision());
                    return lifecycle.commitActive(
                            filled, lifecycle.computeStartRevision(filled, info.getRevision()), waits);
                });
    }

    /** A shortage of nodes needs an operator, and retries would end in a timeout that hides its reason. */
    private List<String> chooseMembers(
            GroupDescriptor oldGroup, Optional<Survivor> survivor, PlacementConstraints constraints) {
        int size = starter.getReplacementSize(oldGroup, constraints);
        List<Member> candidates = Constraints.listRecoveryCandidates(context, constraints, oldGroup.members());
        if (candidates.size() >= size && !constraints.permitsMember(candidates.get(size - 1))) {
            int oldSize = oldGroup.members().size();
            return candidates.stream()
                    .limit(candidates.size() >= oldSize ? oldSize : size)
                    .map(Member::name)
                    .toList();
        }
        try {
            return starter.chooseMembers(
                    oldGroup.namespace(),
                    size,
                    survivor.map(Survivor::copyBytes).orElse(0L),
                    constraints);
        } catch (ControlException e) {
            throw e.explainIfRetryable(FailureCode.FAILED_PRECONDITION, "start further nodes, and repeat the command");
        }
    }

    static CompletableFuture<SurvivingLog> findSurvivingLog(
            ControlContext context, GroupDescriptor group, ClusterStatusQuery survey) {
        survey.requireNoStall(group.members());
        return findSurvivor(context, group, survey).thenApply(survivor -> describePosition(group, survivor));
    }

    private static SurvivingLog describePosition(GroupDescriptor group, Optional<Survivor> survivor) {
        SurvivingLog.Builder log = SurvivingLog.newBuilder().setGroupId(group.groupId());
        survivor.ifPresent(found ->
                log.setNode(found.node()).setCommitNumber(found.commitNumber()).setOpNumber(found.opNumber()));
        return log.build();
    }

    /** Returns the replica with the best log, or nothing if it is certain that no member has a log. */
    private static CompletableFuture<Optional<Survivor>> findSurvivor(
            ControlContext context, GroupDescriptor group, ClusterStatusQuery survey) {
        checkNoPrimary(group, survey);
        RecoveryChecks.checkMemberLevels(context, group, survey);
        return checkAbsentMembers(context, group, survey)
                .thenCompose(_ -> SurvivingLogs.rankNodes(context.rpc(), survey.getReplicas(group.groupId())))
                .thenApply(ranking -> selectSurvivor(context, group, survey, ranking));
    }

    private CompletableFuture<NamespaceInfo> describeSurvivor(
            Optional<Survivor> survivor, Map<String, ReplicaState> replicas) {
        return survivor.map(Survivor::node)
                .map(node -> SurvivingLogs.describeLog(context, node, Objects.requireNonNull(replicas.get(node))))
                .orElseGet(() -> CompletableFuture.completedFuture(NamespaceInfo.getDefaultInstance()));
    }

    /** Fails if any node knows that a member without a reply in {@code survey} runs, because its log may be the best. */
    static CompletableFuture<List<ClusterStatusQuery>> checkAbsentMembers(
            ControlContext context, GroupDescriptor group, ClusterStatusQuery survey) {
        List<String> observers = List.copyOf(survey.getReplies().keySet());
        return Futures.runAll(
                group.members().stream()
                        .filter(member -> !survey.hasReplied(member))
                        .toList(),
                member -> ClusterStatusQuery.collect(
                                context,
                                observers,
                                GossipExchange.createEmptySurvey().setSubjectNode(member))
                        .thenApply(verdicts -> {
                            verdicts.requireStopped(member);
                            return verdicts;
                        }));
    }

    /** Fails unless {@code survey} describes the state of a survivor, or it is certain that there is none. */
    static void checkSurvivorsKnown(ControlContext context, GroupDescriptor group, ClusterStatusQuery survey) {
        var _ = selectSurvivor(
                context,
                group,
                survey,
                new Ranking(SurvivingLogs.rankNodes(survey.getReplicas(group.groupId())), List.of()));
    }

    private static Optional<Survivor> selectSurvivor(
            ControlContext context, GroupDescriptor group, ClusterStatusQuery survey, Ranking ranking) {
        Map<String, ReplicaState> replicas = survey.getReplicas(group.groupId());
        for (String node : group.members()) {
            // An empty member reports a recovering replica, so this one may have a log that it cannot start.
            if (survey.hasReplied(node) && !replicas.containsKey(node)) {
                throw new ControlException(
                        FailureCode.UNAVAILABLE,
                        "node " + node + " has not started its replica of namespace " + group.namespace()
                                + "; see its log, and stop the node to continue without its state");
            }
        }
        List<Survivor> survivors = new ArrayList<>();
        for (String node : ranking.nodes()) {
            ReplicaState replica = Objects.requireNonNull(replicas.get(node));
            if (replica.getLoading()) {
                throw new ControlException(
                        FailureCode.UNAVAILABLE,
                        "node " + node + " is still loading the state of namespace " + group.namespace());
            }
            survivors.add(new Survivor(
                    node,
                    replica.getEpoch(),
                    replica.getLastNormalView(),
                    replicas.values().stream()
                            .mapToLong(ReplicaState::getCommitNumber)
                            .max()
                            .orElseThrow(),
                    replica.getOpNumber(),
                    replica.getInfo(),
                    replica.getCopyBytes(),
                    ranking.uncomparedNodes()));
        }
        List<String> unresponsiveMembers = group.members().stream()
                .filter(node ->
                        !survey.hasReplied(node) && context.getNodeNames().contains(node))
                .toList();
        if (survivors.isEmpty() && !unresponsiveMembers.isEmpty()) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "no reachable node has data of namespace " + group.namespace() + ", but " + unresponsiveMembers
                            + " may; restart one of them, or remove them all to continue without that data");
        }
        return survivors.stream().findFirst();
    }

    /**
     * Copies the keys and settings, fences the old group, and checks that it has not advanced meanwhile. Returns {@code started} with
     * the settings of the activation.
     */
    private CompletableFuture<Entry> copySurvivor(
            GroupDescriptor oldGroup, Optional<Survivor> survivor, AdminRequest request, Entry started) {
        PendingGroup pending = started.record().getPending();
        GroupClient target = new GroupClient(context, pending.getGroupId(), pending.getMembersList());
        ExportKeys.Builder export =
                ExportKeys.newBuilder().setGroupId(oldGroup.groupId()).setTargetGroupId(pending.getGroupId());
        if (request.getRecoveryChoice().getDropUncommitted()) {
            survivor.ifPresent(source -> export.setLastOpNumber(source.commitNumber()));
        }
        return survivor.map(source -> copyKeys(source.node(), export, target))
                .orElseGet(() -> CompletableFuture.completedFuture(NamespaceSettings.getDefaultInstance()))
                .thenCompose(settings -> {
                    Entry configured = applySettings(started, settings);
                    RecoveryChecks.checkImportable(context, settings);
                    return lifecycle
                            .awaitReplacementSupport(configured, request)
                            .thenCompose(_ -> importAll(
                                    SettingsImports.createRequests(settings).iterator(), target))
                            .thenCompose(_ -> endGroup(oldGroup, survivor, pending.getGroupId()))
                            .thenApply(_ -> configured);
                });
    }

    /** The exported settings lack the dropped entries, which the survivor's info includes. */
    private static Entry applySettings(Entry started, NamespaceSettings settings) {
        if (settings.getQuotaBytes() == 0) {
            return started;
        }
        NamespaceRecord.Builder record = started.record().toBuilder();
        record.getPendingBuilder()
                .setQuotaBytes(settings.getQuotaBytes())
                .setConfiguration(settings.getConfiguration());
        return new Entry(started.namespace(), record.build(), started.revision());
    }

    private CompletableFuture<Empty> endGroup(GroupDescriptor oldGroup, Optional<Survivor> survivor, long successorId) {
        return fenceGroup(oldGroup, survivor, successorId)
                .thenCompose(_ -> ClusterStatusQuery.collect(context, List.of(oldGroup.groupId())))
                .thenCompose(survey -> findSurvivor(context, oldGroup, survey))
                .thenApply(latest -> {
                    if (!latest.map(Survivor::clearUnreplicatedValues)
                            .equals(survivor.map(Survivor::clearUnreplicatedValues))) {
                        throw new ControlException(
                                FailureCode.UNAVAILABLE,
                                "the replicas of namespace " + oldGroup.namespace() + " changed during the copy");
                    }
                    return Empty.getDefaultInstance();
                });
    }

    /** The catalog may commit the replacement arbitrarily late, and members that return before that must serve nothing. */
    private CompletableFuture<Void> fenceGroup(GroupDescriptor group, Optional<Survivor> survivor, long successorId) {
        context.directory().setReplacedGroup(successorId, group.groupId());
        return GossipExchange.pushState(context).thenAccept(survey -> {
            if (survivor.isPresent() && !survey.hasReplied(survivor.get().node())) {
                throw new ControlException(
                        FailureCode.UNAVAILABLE, "node " + survivor.get().node() + " did not confirm the fence");
            }
        });
    }

    /** Returns the settings that accompany the first page. */
    private CompletableFuture<NamespaceSettings> copyKeys(
            String source, ExportKeys.Builder export, GroupClient target) {
        return context.rpc()
                .call(source, Call.newBuilder().setExportKeys(export), PAGE_TIMEOUT_MILLIS)
                .thenCompose(reply -> {
                    NamespaceSettings settings = reply.getSettings();
                    List<KeyValue> page = reply.getKeys().getKeyValuesList();
                    if (page.isEmpty()) {
                        return CompletableFuture.completedFuture(settings);
                    }
                    export.setFromKey(CatalogStore.getNextKey(page));
                    return importPart(reply.getKeys(), target)
                            .thenCompose(_ -> copyKeys(source, export, target))
                            .thenApply(_ -> settings);
                });
    }

    private CompletableFuture<Empty> importAll(Iterator<ImportRequest> parts, GroupClient target) {
        return parts.hasNext()
                ? importPart(parts.next(), target).thenCompose(_ -> importAll(parts, target))
                : Futures.completeEmpty();
    }

    private CompletableFuture<CommandResult> importPart(ImportRequest part, GroupClient target) {
        return target.write(
                Command.newBuilder().setImportKeys(part), context.scheduler().computeDeadline(PAGE_TIMEOUT_MILLIS));
    }
}
