package io.viewstamp.server.control.status;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlProto.ConfirmationRecord.FrozenNodes;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.ControlProto.SurveyReply;
import io.viewstamp.server.control.rpc.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps clients from a local replica whose group may have a successor: if its name has a later group, if a forced
 * recovery is about to commit, or while the replica is unconfirmed.
 *
 * <p>A forced recovery can replace a group while its majority is down, and that majority can restart behind a partition.
 * So a replica is <em>unconfirmed</em> until this process has merged the gossip state of a confirmed member of its group, or
 * that of {@link ConfirmationQuorums all nodes}, or until the catalog or an operator has confirmed the group.
 * Replication and the control plane's requests
 * to the group are not affected, but an unconfirmed replica of the catalog runs no workflow and answers no look-up.
 */
public final class GroupSuspensions {
    private static final Logger LOG = LoggerFactory.getLogger(GroupSuspensions.class);
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final long REPEAT_DELAY_MILLIS = 250;
    private static final long MAX_REPEAT_DELAY_MILLIS = 10_000;
    private static final int MAX_DESCRIBED_GROUPS_PER_SECOND = 6000;

    /** A confirmed member usually replies sooner, so that the restart of one node adds no load to the catalog. */
    private static final long CATALOG_DELAY_MILLIS = 500;

    /** Running nodes, or the catalog, have replied by then. */
    private static final long OVERDUE_MILLIS = 5_000;

    private static final int MAX_NODES_PER_POLL = 8;

    /** A node must describe this many well within the timeout of a call. The replies of a quorum confirm all groups. */
    private static final int MAX_GROUPS_PER_POLL = 1024;

    private final ControlContext context;
    private final DataPlane dataPlane;
    private final Function<List<Long>, CompletableFuture<List<Long>>> catalogConfirmer;
    private final Runnable onCatalogConfirmed;
    private final ConfirmationQuorums quorums;
    private final Set<Long> localGroupIds = new HashSet<>();
    private final Set<Long> retiredGroupIds = new HashSet<>();
    private final Set<Long> unconfirmedGroupIds = new TreeSet<>();
    // The nodes with a call in progress, or with one that has just ended.
    private final Set<String> polledNodes = new HashSet<>();
    /** The groups whose first local replica waits for a poll. */
    private final Set<Long> startingGroupIds = new HashSet<>();

    private long pollCount;
    private boolean polling;
    private long overdueNanos;
    private long nextCatalogPollNanos;
    private boolean catalogPollRunning;

    public GroupSuspensions(
            ControlContext context,
            DataPlane dataPlane,
            Function<List<Long>, CompletableFuture<List<Long>>> catalogConfirmer,
            Runnable onCatalogConfirmed) {
        this.catalogConfirmer = catalogConfirmer;
        this.onCatalogConfirmed = onCatalogConfirmed;
        this.context = context;
        this.dataPlane = dataPlane;
        this.quorums = new ConfirmationQuorums(context, dataPlane);
    }

    /** Called once the manager has restored its state, and {@link #onReplicaChanged} has received {@code replicas}. */
    public void start(Map<String, byte[]> records, List<HostedReplica> replicas) {
        quorums.start(
                records,
                replicas.stream()
                        .filter(replica -> !replica.report().stateLost())
                        .map(HostedReplica::groupId)
                        .filter(localGroupIds::contains)
                        .collect(Collectors.toSet()));
    }

    /** A survey can report a replica before {@link #onReplicaChanged} has. */
    public boolean isUnconfirmed(long groupId) {
        return unconfirmedGroupIds.contains(groupId) || !localGroupIds.contains(groupId);
    }

    public boolean isConfirmationOverdue(long groupId) {
        return unconfirmedGroupIds.contains(groupId) && context.scheduler().isExpired(overdueNanos);
    }

    public List<FrozenNodes> exportFrozenNodes(List<Long> groupIds) {
        return quorums.exportFrozenNodes(groupIds);
    }

    /** A group that this process creates has no earlier history. */
    public void onGroupCreated(long groupId) {
        localGroupIds.add(groupId);
        quorums.markConfirmed(List.of(groupId));
    }

    /** An operator has ruled out that a forced recovery has replaced any local group. */
    public void confirmAllGroups() {
        if (!unconfirmedGroupIds.isEmpty()) {
            LOG.warn(
                    "An operator has confirmed the groups {} on node {}",
                    unconfirmedGroupIds,
                    context.identity().name());
            confirmGroups(List.copyOf(unconfirmedGroupIds));
        }
    }

    /** An operator has declared that {@code node} will never reply. The next poll applies this. */
    public void onNodeLost(String node) {
        if (!unconfirmedGroupIds.isEmpty()) {
            quorums.addLostNode(node);
        }
    }

    /** A replaced group can add any node as a member, so what this process has heard earlier confirms no new replica. */
    public void onReplicaChanged(HostedReplica replica) {
        long groupId = replica.groupId();
        if (replica.report().status() == ReplicaStatus.RETIRED) {
            if (tryForgetGroup(groupId)) {
                retiredGroupIds.add(groupId);
                updateSuspension(groupId);
            }
            return;
        }
        addUnconfirmedGroup(groupId);
    }

    /**
     * Runs {@code start}, for a first replica of the catalog only once a majority of the members has answered a poll. That
     * replica thus has their confirmation or frozen nodes before it has their state, after which they may lose their disks.
     * The catalog confirms any other group. The caller repeats a start that has no effect.
     */
    public void scheduleReplicaStart(GroupDescriptor group, Runnable start) {
        long groupId = group.groupId();
        if (!ControlPlane.isCatalogGroup(groupId) || hasLocalReplica(groupId)) {
            start.run();
            return;
        }
        if (!startingGroupIds.add(groupId)) {
            return;
        }
        List<String> members = new ArrayList<>(group.members());
        members.retainAll(context.getReachableNodeNames());
        long pollNumber = ++pollCount;
        context.scheduler()
                .consume(
                        GossipExchange.pullState(context, members, createPoll(List.of(groupId))),
                        survey -> {
                            startingGroupIds.remove(groupId);
                            if (2 * survey.getReplies().size() > group.members().size()
                                    && !hasLocalReplica(groupId)
                                    && group.equals(context.directory().findDescriptor(groupId))) {
                                addUnconfirmedGroup(groupId);
                                members.forEach(node -> applyReply(survey, node, pollNumber));
                                start.run();
                            }
                        },
                        _ -> startingGroupIds.remove(groupId));
    }

    private boolean hasLocalReplica(long groupId) {
        return localGroupIds.contains(groupId) || retiredGroupIds.contains(groupId);
    }

    private void addUnconfirmedGroup(long groupId) {
        GroupDescriptor group = context.directory().findDescriptor(groupId);
        if ((group != null && group.deleted()) || !localGroupIds.add(groupId)) {
            return;
        }
        retiredGroupIds.remove(groupId);
        unconfirmedGroupIds.add(groupId);
        if (!polling) {
            polling = true;
            overdueNanos = context.scheduler().computeDeadline(OVERDUE_MILLIS);
            nextCatalogPollNanos = context.scheduler().computeDeadline(CATALOG_DELAY_MILLIS);
            context.scheduler().schedule(0, () -> pollNodes(0));
        }
        updateSuspension(groupId);
    }

    private boolean tryForgetGroup(long groupId) {
        unconfirmedGroupIds.remove(groupId);
        quorums.forgetGroup(groupId);
        return localGroupIds.remove(groupId);
    }

    public void onGroupChanged(GroupDescriptor group) {
        if (group.deleted() && (tryForgetGroup(group.groupId()) || retiredGroupIds.remove(group.groupId()))) {
            // The replica is deleted first, so no request reaches it without the suspension.
            dataPlane.runAfterEarlierCalls(group.groupId(), () -> dataPlane.setSuspension(group.groupId(), null));
        }
        GroupDescriptor current = context.directory().findDescriptor(group.namespace());
        if (current != null) {
            updateSuspension(current.groupId());
            context.directory().getEarlierGroups(current).forEach(earlier -> updateSuspension(earlier.groupId()));
        }
    }

    /** A node that has just started need not wait for its next poll. */
    public void onPeerConnected(String node) {
        if (!unconfirmedGroupIds.isEmpty() && quorums.listAwaitedNodes().contains(node)) {
            pollNode(node);
        }
    }

    private void pollNodes(int maxNonMemberCount) {
        confirmGroups(quorums.listGroupsWithQuorum());
        polling = !unconfirmedGroupIds.isEmpty();
        if (!polling) {
            return;
        }
        if (!catalogPollRunning && context.scheduler().isExpired(nextCatalogPollNanos)) {
            pollCatalog();
        }
        Set<String> nodes = new TreeSet<>();
        unconfirmedGroupIds.stream()
                .map(context.directory()::findDescriptor)
                .filter(Objects::nonNull)
                .forEach(group -> nodes.addAll(group.members()));
        // The members usually suffice, and a connection to every node is costly in a large cluster.
        List<String> others = new ArrayList<>(quorums.listAwaitedNodes());
        others.removeAll(polledNodes);
        Collections.shuffle(others, context.scheduler().getRandom());
        nodes.addAll(others.subList(0, Math.min(others.size(), maxNonMemberCount)));
        nodes.remove(context.identity().name());
        nodes.stream().filter(node -> !polledNodes.contains(node)).forEach(this::pollNode);
        // Each poll visits every unconfirmed group, so the interval grows with their number.
        long intervalMillis = POLL_INTERVAL_MILLIS * Math.ceilDiv(unconfirmedGroupIds.size(), 2 * MAX_GROUPS_PER_POLL);
        context.scheduler().schedule(intervalMillis, () -> pollNodes(MAX_NODES_PER_POLL));
    }

    private void pollCatalog() {
        List<Long> groupIds = sampleUnconfirmedGroups().stream()
                .filter(groupId -> !ControlPlane.isCatalogGroup(groupId))
                .toList();
        if (groupIds.isEmpty()) {
            return;
        }
        catalogPollRunning = true;
        context.scheduler()
                .consume(
                        Futures.ignoreFailure(Futures.invoke(() -> catalogConfirmer.apply(groupIds))),
                        confirmedIds -> {
                            catalogPollRunning = false;
                            nextCatalogPollNanos = context.scheduler().computeDeadline(CATALOG_DELAY_MILLIS);
                            confirmGroups(confirmedIds.orElse(List.of()));
                        },
                        _ -> {});
    }

    private void pollNode(String node) {
        polledNodes.add(node);
        long pollNumber = ++pollCount;
        List<Long> groupIds = sampleUnconfirmedGroups();
        context.scheduler()
                .consume(
                        GossipExchange.pullState(context, List.of(node), createPoll(groupIds)),
                        survey -> {
                            context.scheduler()
                                    .schedule(
                                            computeRepeatDelayMillis(
                                                    context.getNodeNames().size(), groupIds.size()),
                                            () -> polledNodes.remove(node));
                            applyReply(survey, node, pollNumber);
                        },
                        _ -> polledNodes.remove(node));
    }

    private Survey.Builder createPoll(List<Long> groupIds) {
        Survey.Builder request = Survey.newBuilder().addAllGroupIds(groupIds);
        groupIds.stream().filter(groupId -> !quorums.hasFrozenNodes(groupId)).forEach(request::addUnfrozenGroupIds);
        return request;
    }

    private void applyReply(ClusterStatusQuery survey, String node, long pollNumber) {
        SurveyReply reply = survey.getReplies().get(node);
        if (reply != null) {
            quorums.addReply(node, reply.getDiskId(), pollNumber);
            confirmGroups(survey.getConfirmedGroupIds(node));
            for (FrozenNodes frozen : reply.getFrozenNodesList()) {
                quorums.adoptFrozenNodes(
                        selectUnconfirmedGroups(frozen.getGroupIdsList()), frozen.getNodesList(), pollNumber);
            }
            confirmGroups(quorums.listGroupsWithQuorum());
        }
    }

    /**
     * After a restart of all nodes, each is polled by all others. A node that falls behind those polls answers none in time,
     * and every group waits for it. So the delay bounds the groups that a node describes per second.
     */
    static long computeRepeatDelayMillis(int nodeCount, int groupCount) {
        return Math.clamp(
                1000L * nodeCount * groupCount / MAX_DESCRIBED_GROUPS_PER_SECOND,
                REPEAT_DELAY_MILLIS,
                MAX_REPEAT_DELAY_MILLIS);
    }

    private List<Long> sampleUnconfirmedGroups() {
        List<Long> groupIds = new ArrayList<>(unconfirmedGroupIds);
        if (groupIds.size() <= MAX_GROUPS_PER_POLL) {
            return groupIds;
        }
        Collections.shuffle(groupIds, context.scheduler().getRandom());
        return groupIds.subList(0, MAX_GROUPS_PER_POLL);
    }

    private List<Long> selectUnconfirmedGroups(List<Long> groupIds) {
        return groupIds.stream().filter(unconfirmedGroupIds::contains).toList();
    }

    private void confirmGroups(List<Long> groupIds) {
        List<Long> confirmedIds = selectUnconfirmedGroups(groupIds);
        confirmedIds.forEach(unconfirmedGroupIds::remove);
        quorums.markConfirmed(confirmedIds);
        confirmedIds.forEach(this::updateSuspension);
        if (confirmedIds.stream().anyMatch(ControlPlane::isCatalogGroup)) {
            onCatalogConfirmed.run();
        }
    }

    private void updateSuspension(long groupId) {
        GroupDescriptor group = context.directory().findDescriptor(groupId);
        GroupDescriptor current = group == null ? null : context.directory().findDescriptor(group.namespace());
        boolean isLocal = hasLocalReplica(groupId);
        String reason = null;
        if (unconfirmedGroupIds.contains(groupId)) {
            reason = "node " + context.identity().name()
                    + " has not heard from every node since its start; see: viewstamp status";
        } else if (isLocal && current != null && current.groupId() > groupId) {
            reason = "namespace " + current.namespace() + " has the later group_id=" + current.groupId();
        } else if (isLocal && !context.directory().getSuccessorIds(groupId).isEmpty()) {
            reason = "a forced recovery of group_id=" + groupId + " waits for the catalog";
        }
        dataPlane.setSuspension(groupId, reason);
    }
}
