package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceInfo.Lifecycle;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
import io.viewstamp.server.control.catalog.SuccessorWaits.Waits;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.status.ClusterStatusQuery;
import io.viewstamp.server.control.status.GossipExchange;
import io.viewstamp.server.control.status.StatusReporter;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds the groups that earlier catalogs have left to a rebuilt one, and ends their interrupted workflows. Any node may
 * be the only one that knows a group, so a name without a record is free only once every node has replied or is removed.
 */
final class CatalogInventory {
    /** For the tombstone of a group whose name was lost with its catalog. No namespace can have it. */
    private static final String UNKNOWN_NAMESPACE = "_unknown";

    private final ControlContext context;
    private final CatalogStore store;
    private final NamespaceLifecycle lifecycle;
    private final Consumer<String> deletionFinisher;
    private final Set<String> repliedNodes = new HashSet<>();

    /** The groups of earlier catalogs that have served under this one, which therefore knows their later moves. */
    private final Set<Long> servedGroupIds = new HashSet<>();

    private CompletableFuture<ClusterStatusQuery> collection = completedFuture(new ClusterStatusQuery());
    private boolean complete;

    CatalogInventory(
            ControlContext context,
            CatalogStore store,
            NamespaceLifecycle lifecycle,
            Consumer<String> deletionFinisher) {
        this.context = context;
        this.store = store;
        this.lifecycle = lifecycle;
        this.deletionFinisher = deletionFinisher;
    }

    CompletableFuture<Void> loadProgress() {
        return store.isInventoryComplete().thenAccept(stored -> complete = stored);
    }

    boolean isComplete() {
        return complete;
    }

    List<String> getAwaitedNodes() {
        return complete
                ? List.of()
                : context.getNodeNames().stream()
                        .filter(node -> !repliedNodes.contains(node))
                        .toList();
    }

    /** Returns true if the name may belong to a group that this catalog has not heard of. */
    boolean isUndetermined(Entry entry) {
        return !complete
                && !entry.record().hasActive()
                && !entry.record().hasPending()
                && entry.record().getSealedRevision() == 0;
    }

    /** Returns why groups may be missing, or an empty string if none is. */
    String explainIncompleteness() {
        if (complete) {
            return "";
        }
        List<String> awaitedNodes = getAwaitedNodes();
        return awaitedNodes.isEmpty()
                ? "the catalog is still recording the namespaces of its predecessor"
                : "the catalog " + StatusReporter.describeAwaitedNodes(awaitedNodes);
    }

    /** Makes one attempt to complete the inventory. */
    CompletableFuture<?> tryComplete() {
        return complete ? Futures.completeEmpty() : collectGroups();
    }

    /** Fails if {@code namespace} is undetermined even after {@link #tryComplete}. */
    CompletableFuture<?> requireDetermined(String namespace) {
        if (complete) {
            return Futures.completeEmpty();
        }
        return collectGroups().thenCompose(_ -> store.read(namespace)).thenAccept(entry -> {
            if (isUndetermined(entry)) {
                throw new ControlException(FailureCode.FAILED_PRECONDITION, explainIncompleteness());
            }
        });
    }

    /**
     * Fails if the name of the lost {@code group} may have a later configuration or group on absent nodes. Its own absent members do
     * not count, because a forced recovery declares them lost.
     */
    void checkReplaceable(GroupDescriptor group) {
        // One absent node can form a majority with a later node that this catalog does not know.
        if (store.isInherited(group.groupId()) && !group.members().containsAll(getAwaitedNodes())) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "absent nodes may have a later state of namespace " + group.namespace() + ": "
                            + explainIncompleteness());
        }
    }

    /**
     * Returns why {@code group} may have moved to nodes that joined unseen by every survivor, or an empty string. Only the lost catalog
     * and the group's other members would have known of them. A member that was seen to stop can have started again unseen.
     */
    String explainPossibleMove(GroupDescriptor group) {
        return !store.isInherited(group.groupId()) || servedGroupIds.contains(group.groupId())
                ? ""
                : "namespace " + group.namespace() + " may have moved to nodes other than " + context.getNodeNames()
                        + " before the catalog was lost; start any such node";
    }

    /** Does what is possible now, and fails while anything may be left to do. */
    CompletableFuture<Void> finishInheritedWorkflows() {
        return collectGroups()
                .thenCompose(survey -> {
                    Set<Long> groupIds = new TreeSet<>(survey.getGroupIds());
                    context.directory().getDescriptors().forEach(group -> groupIds.add(group.groupId()));
                    groupIds.removeIf(groupId -> !store.isInherited(groupId));
                    return Futures.runAll(groupIds, groupId -> finishGroup(groupId, survey));
                })
                .thenAccept(finished -> {
                    if (!complete || finished.contains(false)) {
                        throw new ControlException(
                                FailureCode.UNAVAILABLE, "some groups of earlier catalogs have not replied");
                    }
                });
    }

    private CompletableFuture<ClusterStatusQuery> collectGroups() {
        if (collection.isDone()) {
            collection = GossipExchange.pullState(context, Survey.newBuilder()).thenCompose(survey -> {
                repliedNodes.addAll(survey.getReplies().keySet());
                if (complete || !getAwaitedNodes().isEmpty()) {
                    return completedFuture(survey);
                }
                // A later primary may lack this node's gossip state.
                List<String> names = listInheritedGroups().stream()
                        .map(GroupDescriptor::namespace)
                        .distinct()
                        .toList();
                return Futures.runAll(names, this::storeRecordIfAbsent)
                        .thenCompose(_ -> store.markInventoryComplete())
                        .thenApply(_ -> {
                            complete = true;
                            return survey;
                        });
            });
        }
        return collection;
    }

    private CompletableFuture<Entry> storeRecordIfAbsent(String namespace) {
        return store.read(namespace)
                .thenCompose(entry -> entry.revision() == 0
                        ? store.update(entry, entry.record().toBuilder())
                        : completedFuture(entry));
    }

    private List<GroupDescriptor> listInheritedGroups() {
        return context.directory().getDescriptors().stream()
                .filter(group -> store.isInherited(group.groupId()) && !group.isPending())
                .toList();
    }

    /** Returns false if the group's state is not known yet. */
    private CompletableFuture<Boolean> finishGroup(long groupId, ClusterStatusQuery survey) {
        GroupDescriptor group = context.findCommittedGroup(groupId);
        if (group == null) {
            return completedFuture(
                    tryDeleteUnfinishedGroup(groupId, survey) || trySetAsidePendingGroup(groupId, survey));
        }
        if (group.deleted()) {
            return completedFuture(true);
        }
        for (long successorId : context.directory().getSuccessorIds(groupId)) {
            // The catalog that could have committed this forced recovery is gone.
            if (complete
                    && store.isInherited(successorId)
                    && context.directory().findDescriptor(successorId) == null) {
                context.directory().setReplacedGroup(successorId, 0);
            }
        }
        Collection<ReplicaState> replicas = survey.getReplicas(groupId).values();
        if (replicas.stream().anyMatch(replica -> replica.getInfo().getLifecycle() == Lifecycle.SEALED)) {
            return resumeDeletion(group).thenApply(_ -> true);
        }
        Optional<NamespaceInfo> info = replicas.stream()
                .filter(replica -> replica.getServing() && !replica.getLoading())
                .map(ReplicaState::getInfo)
                .findFirst();
        info.ifPresent(_ -> servedGroupIds.add(groupId));
        return info.isPresent() && info.get().getLifecycle() == Lifecycle.CREATED
                ? activateGroup(group, info.get()).thenApply(_ -> true)
                : completedFuture(info.isPresent());
    }

    /** A missing descriptor proves nothing, so the members must also show that the group has never served clients. */
    private boolean tryDeleteUnfinishedGroup(long groupId, ClusterStatusQuery survey) {
        Collection<ReplicaState> replicas = survey.getReplicas(groupId).values();
        boolean unfinished = showsNoActivation(replicas)
                && replicas.stream()
                        .anyMatch(replica -> replica.getServing()
                                || replica.getMembersList().stream().allMatch(survey::hasReplied));
        if (unfinished) {
            store.announceDeletion(groupId, UNKNOWN_NAMESPACE);
        }
        return unfinished;
    }

    /**
     * The descriptor of an import that has lost its majority would keep its members unready. Removed members may have activated
     * the group unseen, so its replicas keep their data, and its name gets the waits of a lost group.
     */
    private boolean trySetAsidePendingGroup(long groupId, ClusterStatusQuery survey) {
        GroupDescriptor pending = context.directory().findDescriptor(groupId);
        if (pending == null
                || !showsNoActivation(survey.getReplicas(groupId).values())
                || pending.members().stream()
                        .anyMatch(node -> !survey.hasReplied(node)
                                && context.getNodeNames().contains(node))) {
            return false;
        }
        store.announceReplacement(groupId, pending.getCommittedNamespace());
        return true;
    }

    private boolean showsNoActivation(Collection<ReplicaState> replicas) {
        return complete
                && replicas.stream()
                        .allMatch(replica ->
                                !replica.getLoading() && replica.getInfo().getLifecycle() == Lifecycle.CREATED);
    }

    /** Only a deletion seals a group. */
    private CompletableFuture<?> resumeDeletion(GroupDescriptor group) {
        return store.read(group.namespace())
                .thenCompose(entry -> {
                    NamespaceRecord.Builder update = entry.record().toBuilder();
                    if (update.getActive().getGroupId() != group.groupId()
                            || update.getActive().getDeleting()) {
                        return completedFuture(entry);
                    }
                    update.setDeletionGroupId(group.groupId())
                            .getActiveBuilder()
                            .setDeleting(true);
                    return store.update(entry, update);
                })
                .thenRun(() -> deletionFinisher.accept(group.namespace()));
    }

    /** The descriptor proves that the group was complete and committed. The parameters of its activation are lost. */
    private CompletableFuture<CommandResult> activateGroup(GroupDescriptor group, NamespaceInfo info) {
        return lifecycle
                .awaitLockWaitSupport(new GroupClient(context, group))
                .thenCompose(_ -> store.read(group.namespace()))
                .thenCompose(entry -> lifecycle.writeToGroup(
                        group,
                        Command.newBuilder()
                                .setActivate(NamespaceLifecycle.createActivation(
                                                group.namespace(), group.groupId(), Waits.afterUnsealedGroup(0))
                                        .setStartRevision(lifecycle.computeStartRevision(entry, info.getRevision()))
                                        .setQuotaBytes(
                                                Math.max(Limits.DEFAULT_QUOTA_BYTES, 2 * info.getStoredBytes())))));
    }
}
