package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.replication.Configuration;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.LocalGroups;
import io.viewstamp.server.control.cluster.Capacities;
import io.viewstamp.server.control.cluster.Constraints;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupIds;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.ProbeReply;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.ControlProto.StartGroup;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Starts the initial members of a new group. Only this workflow ever starts a replica in STARTUP mode. */
public final class GroupStarter {
    /** Gossip reports the room that a deletion has freed within this time. */
    private static final long CAPACITY_DELAY_MILLIS = 2_000;

    private final ControlContext context;
    private final LocalGroups localGroups;

    public GroupStarter(ControlContext context, LocalGroups localGroups) {
        this.context = context;
        this.localGroups = localGroups;
    }

    /** Returns 3, or 1 in a development cluster that was initialized with a single node and has not grown. */
    int getDefaultReplicaCount() {
        return context.requireCatalog().members().size() == 1
                        && context.getNodeNames().size() == 1
                ? 1
                : 3;
    }

    /** Returns the size of the group that replaces {@code group}. A group of 5 shrinks to 3 if fewer than 5 nodes are left. */
    int getReplacementSize(GroupDescriptor group, PlacementConstraints constraints) {
        int size = group.members().size();
        return Capacities.listCandidates(context, List.of()).stream()
                                .filter(constraints::permitsMember)
                                .count()
                        < size
                ? Math.min(size, 3)
                : size;
    }

    /** Like {@link #chooseMembers}, but fails with QUOTA_EXCEEDED if the replicas clearly do not fit. */
    CompletableFuture<List<String>> chooseMembersWithCapacity(
            String namespace, int replicaCount, long replicaBytes, PlacementConstraints constraints) {
        if (replicaBytes <= computeAttainableBytes(replicaCount, constraints)) {
            return completedFuture(chooseMembers(namespace, replicaCount, replicaBytes, constraints));
        }
        return context.scheduler().sleep(CAPACITY_DELAY_MILLIS).thenApply(_ -> {
            // Both the size of a future replica and the gossiped room may be off by an eighth.
            Capacities.requireCandidates(context, List.of(), replicaCount, replicaBytes - replicaBytes / 4);
            return chooseMembers(namespace, replicaCount, replicaBytes, constraints);
        });
    }

    /** Returns the size of the largest replica for which {@code replicaCount} nodes have room. */
    private long computeAttainableBytes(int replicaCount, PlacementConstraints constraints) {
        return Capacities.listCandidates(context, List.of()).stream()
                .filter(constraints::permitsMember)
                .map(node -> Math.max(0, node.freeBytes() - 1))
                .sorted(Comparator.reverseOrder())
                .skip(replicaCount - 1L)
                .findFirst()
                .orElse(0L);
    }

    /**
     * Places a group on nodes with room for {@code replicaBytes}, or else on those with the most room. The failure is
     * retryable if the cluster has enough nodes, but some are down.
     */
    List<String> chooseMembers(
            String namespace, int replicaCount, long replicaBytes, PlacementConstraints constraints) {
        List<String> members = context.directory()
                .chooseMembers(
                        namespace,
                        replicaCount,
                        Math.clamp(replicaBytes, 0, computeAttainableBytes(replicaCount, constraints)),
                        constraints);
        if (members.size() < replicaCount) {
            Constraints.requireLabelledNodes(context, constraints, replicaCount);
            Capacities.requireCandidates(context, List.of(), replicaCount, 0);
            throw explainNodeShortage(replicaCount);
        }
        return members;
    }

    public ControlException explainNodeShortage(int replicaCount) {
        List<Member> active = context.directory().getMembers().stream()
                .filter(member -> member.intent() == NodeIntent.ACTIVE)
                .toList();
        long aliveCount = active.stream()
                .filter(member -> context.directory().isReachable(member.name()))
                .count();
        return new ControlException(
                active.size() < replicaCount ? FailureCode.FAILED_PRECONDITION : FailureCode.UNAVAILABLE,
                "replica_count=" + replicaCount + " needs as many live nodes, but the cluster has " + active.size()
                        + " that accept replicas, of which " + aliveCount + " are alive");
    }

    /** Asks each member for the id of its running process. */
    CompletableFuture<List<ProbeReply>> probeMembers(List<String> members) {
        return Futures.explainFailure(
                Futures.runAll(members, context.rpc()::probeNode), FailureCode.UNAVAILABLE, "a member is unreachable");
    }

    /** Completes once every member has started durably. After a failure the group id must not be started again. */
    CompletableFuture<Empty> startMembers(long groupId, List<ProbeReply> processes) {
        List<String> members = processes.stream().map(ProbeReply::getNode).toList();
        CompletableFuture<List<Reply>> replies = Futures.runAll(processes, process -> {
            StartGroup.Builder start = StartGroup.newBuilder()
                    .setGroupId(groupId)
                    .addAllMembers(members)
                    .setProcessId(process.getProcessId());
            return context.rpc()
                    .call(process.getNode(), Call.newBuilder().setStartGroup(start), NodeRpc.UPDATE_TIMEOUT_MILLIS);
        });
        return Futures.explainFailure(replies, FailureCode.UNAVAILABLE, "group " + groupId + " did not start")
                .thenApply(_ -> Empty.getDefaultInstance());
    }

    /**
     * Starts the local member. The process id keeps a delayed request from starting an empty replica on a node that has
     * since lost its disk. Within one process the request takes effect once: a hosted replica or its tombstone makes it
     * a no-op, and a descriptor proves that the group's creation has ended.
     */
    public CompletableFuture<Empty> onStartGroup(StartGroup request, LongConsumer creationListener) {
        long groupId = request.getGroupId();
        String node = context.identity().name();
        if (request.getProcessId() != context.directory().getProcessId()) {
            throw new ControlException(
                    FailureCode.UNAVAILABLE,
                    "node " + node + " has restarted since process_id=" + request.getProcessId() + " was read");
        }
        if (context.directory().findDescriptor(groupId) != null
                || (ControlPlane.isCatalogGroup(groupId) && context.isCatalogChosen(GroupIds.getGeneration(groupId)))) {
            throw new ControlException(
                    FailureCode.UNAVAILABLE,
                    "node " + node + " knows that the creation of group " + groupId + " has ended");
        }
        creationListener.accept(groupId);
        Configuration configuration = Configuration.createInitial(request.getMembersList());
        return Futures.awaitCallback(done -> localGroups.startInitialReplica(groupId, configuration, done));
    }
}
