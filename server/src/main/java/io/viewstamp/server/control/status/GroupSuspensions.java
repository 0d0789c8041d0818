package io.viewstamp.server.control.status;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps clients from a local replica whose group may have a successor: if its name has a later group, if a forced
 * recovery is about to commit, or while the replica is unconfirmed.
 *
 * <p>A forced recovery can replace a group while its majority is down, and that majority can restart behind a partition.
 * So a replica is <em>unconfirmed</em> until this process has merged the gossip state of a confirmed member of its group, or
 * that of a majority of all nodes, or until the catalog has confirmed the group. Replication and the control plane's requests
 * to the group are not affected, but an unconfirmed replica of the catalog runs no workflow and answers no look-up.
 */
public final class GroupSuspensions {
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final long REPEAT_DELAY_MILLIS = 250;
    /** The nodes usually reply sooner, so that a restart of the cluster adds no load to the catalog. */
    private static final long CATALOG_DELAY_MILLIS = 2_000;

    private static final int MAX_NODES_PER_POLL = 8;

    private final ControlContext context;
    private final DataPlane dataPlane;
    private final Function<List<Long>, CompletableFuture<List<Long>>> catalogConfirmer;
    private final Runnable onCatalogConfirmed;
    private final Set<Long> localGroupIds = new HashSet<>();
    private final Set<Long> retiredGroupIds = new HashSet<>();
    private final Set<Long> unconfirmedGroupIds = new TreeSet<>();
    // The nodes that have replied since the latest replica started.
    private final Set<String> repliedNodes = new HashSet<>();
    // The nodes with a call in progress, or with one that has just ended.
    private final Set<String> polledNodes = new HashSet<>();
    private boolean polling;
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
    }

    /** A survey can report a replica before {@link #onReplicaChanged} has. */
    public boolean isUnconfirmed(long groupId) {
        return unconfirmedGroupIds.contains(groupId) || !localGroupIds.contains(groupId);
    }

    /** A group that this process creates has no earlier history. */
    public void onGroupCreated(long groupId) {
        localGroupIds.add(groupId);
    }

    /** A replaced group can add any node as a member, so what this process has heard earlier confirms no new replica. */
    public void onReplicaChanged(HostedReplica replica) {
        long groupId = replica.groupId();
        if (replica.report().status() == ReplicaStatus.RETIRED) {
            retiredGroupIds.add(groupId);
        } else if (retiredGroupIds.remove(groupId)) {
            localGroupIds.remove(groupId);
        }
        GroupDescriptor group = context.directory().findDescriptor(groupId);
        if ((group != null && group.deleted()) || !localGroupIds.add(groupId)) {
            return;
        }
        unconfirmedGroupIds.add(groupId);
        repliedNodes.clear();
        repliedNodes.add(context.identity().name());
        if (!polling) {
            polling = true;
            nextCatalogPollNanos = context.scheduler().computeDeadline(CATALOG_DELAY_MILLIS);
            context.scheduler().schedule(0, () -> pollNodes(0));
        }
        updateSuspension(groupId);
    }

    public void onGroupChanged(GroupDescriptor group) {
        if (group.deleted() && localGroupIds.remove(group.groupId())) {
            retiredGroupIds.remove(group.groupId());
            unconfirmedGroupIds.remove(group.groupId());
            // The collection follows the deletion on the replica's loop, so no request reaches the replica in between.
            dataPlane.collectReports(_ -> dataPlane.setSuspension(group.groupId(), null));
        }
        GroupDescriptor current = context.directory().findDescriptor(group.namespace());
        if (current != null) {
            updateSuspension(current.groupId());
            context.directory().getEarlierGroups(current).forEach(earlier -> updateSuspension(earlier.groupId()));
        }
    }

    /** A node that has just started need not wait for its next poll. */
    public void onPeerConnected(String node) {
        if (!unconfirmedGroupIds.isEmpty() && !repliedNodes.contains(node)) {
            pollNode(node);
        }
    }

    private void pollNodes(int maxNonMemberCount) {
        checkMajority();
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
        List<String> others = new ArrayList<>(context.getNodeNames());
        others.removeIf(node -> repliedNodes.contains(node) || polledNodes.contains(node));
        Collections.shuffle(others, context.scheduler().getRandom());
        nodes.addAll(others.subList(0, Math.min(others.size(), maxNonMemberCount)));
        nodes.remove(context.identity().name());
        nodes.stream().filter(node -> !polledNodes.contains(node)).forEach(this::pollNode);
        context.scheduler().schedule(POLL_INTERVAL_MILLIS, () -> pollNodes(MAX_NODES_PER_POLL));
    }

    private void pollCatalog() {
        List<Long> groupIds = unconfirmedGroupIds.stream()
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
                            confirmedIds.orElse(List.of()).forEach(this::confirmGroup);
                        },
                        _ -> {});
    }

    private void pollNode(String node) {
        polledNodes.add(node);
        List<Long> groupIds = List.copyOf(unconfirmedGroupIds);
        context.scheduler()
                .consume(
                        GossipExchange.pullState(
                                context, List.of(node), Survey.newBuilder().addAllGroupIds(groupIds)),
                        survey -> {
                            context.scheduler().schedule(REPEAT_DELAY_MILLIS, () -> polledNodes.remove(node));
                            if (survey.hasReplied(node)) {
                                repliedNodes.add(node);
                                survey.getConfirmedGroupIds(node).forEach(this::confirmGroup);
                                checkMajority();
                            }
                        },
                        _ -> polledNodes.remove(node));
    }

    private void checkMajority() {
        List<String> nodes = context.getNodeNames();
        // A node without a catalog has yet to learn which nodes exist.
        if (context.findCatalog() != null
                && 2 * nodes.stream().filter(repliedNodes::contains).count() > nodes.size()) {
            List.copyOf(unconfirmedGroupIds).forEach(this::confirmGroup);
        }
    }

    private void confirmGroup(long groupId) {
        if (unconfirmedGroupIds.remove(groupId)) {
            updateSuspension(groupId);
            if (ControlPlane.isCatalogGroup(groupId)) {
                onCatalogConfirmed.run();
            }
        }
    }

    private void updateSuspension(long groupId) {
        GroupDescriptor group = context.directory().findDescriptor(groupId);
        GroupDescriptor current = group == null ? null : context.directory().findDescriptor(group.namespace());
        String reason = null;
        if (unconfirmedGroupIds.contains(groupId)) {
            reason = "node " + context.identity().name() + " has not reached a majority of the nodes since its start";
        } else if (localGroupIds.contains(groupId) && current != null && current.groupId() > groupId) {
            reason = "namespace " + current.namespace() + " has the later group_id=" + current.groupId();
        } else if (localGroupIds.contains(groupId)
                && !context.directory().getSuccessorIds(groupId).isEmpty()) {
            reason = "a forced recovery of group_id=" + groupId + " waits for the catalog";
        }
        dataPlane.setSuspension(groupId, reason);
    }
}
