package io.viewstamp.server.control.admin;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.PlacementControl;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.DeclareLost;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import io.viewstamp.server.control.status.ClusterSurvey;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drains and removes nodes. None of this needs the catalog. */
final class NodeCommands {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCommands.class);

    private final ControlContext context;
    private final PlacementControl placement;

    NodeCommands(ControlContext context, PlacementControl placement) {
        this.context = context;
        this.placement = placement;
    }

    /** Completes once no group includes {@code node} and it runs no replica. */
    CompletableFuture<Empty> drain(String node, long deadlineNanos) {
        Member member = context.requireMember(node);
        long otherCount = context.directory().getMembers().stream()
                .filter(other ->
                        other.intent() == NodeIntent.ACTIVE && !other.name().equals(node))
                .count();
        for (GroupDescriptor group : context.getGroupsOf(node)) {
            if (group.members().size() > otherCount) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "namespace " + Descriptors.getDisplayName(group) + " has "
                                + group.members().size() + " members, but without " + node + " only " + otherCount
                                + " nodes accept replicas; add a node first");
            }
        }
        if (member.intent() == NodeIntent.ACTIVE) {
            placement.setNodeIntent(node, NodeIntent.DRAINING);
        }
        return Futures.explainFailure(
                context.scheduler().retry(deadlineNanos, () -> checkDrained(node)),
                FailureCode.OUTCOME_UNKNOWN,
                "the drain of " + node + " continues in the background");
    }

    private CompletableFuture<Empty> checkDrained(String node) {
        if (context.requireMember(node).intent() == NodeIntent.ACTIVE) {
            throw new ControlException(FailureCode.FAILED_PRECONDITION, "the drain of " + node + " was cancelled");
        }
        int groupCount = context.getGroupsOf(node).size();
        if (groupCount > 0) {
            throw new ControlException(FailureCode.UNAVAILABLE, "it is a member of " + groupCount + " groups");
        }
        if (!context.directory().isReachable(node)) {
            return Futures.completeEmpty();
        }
        // A replaced replica holds its state until the new members have it.
        return ClusterSurvey.collect(context, List.of(node), Survey.newBuilder())
                .thenApply(survey -> {
                    int replicaCount = survey.getRunningReplicas(node).size();
                    if (!survey.hasReplied(node) || replicaCount > 0) {
                        throw new ControlException(
                                FailureCode.UNAVAILABLE,
                                replicaCount > 0
                                        ? "it still runs " + replicaCount + " replicas"
                                        : "it did not report its replicas");
                    }
                    return Empty.getDefaultInstance();
                });
    }

    CompletableFuture<Empty> resume(String node) {
        context.requireMember(node);
        return setIntent(node, NodeIntent.ACTIVE);
    }

    /** Removes a drained or failed node; its groups replace it at once. */
    CompletableFuture<Empty> remove(String node) {
        context.requireMember(node);
        return Futures.ignoreFailure(context.rpc().probeNode(node)).thenCompose(reply -> {
            int groupCount = context.getGroupsOf(node).size();
            if (reply.isPresent() && groupCount > 0) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "node " + node + " is alive and a member of " + groupCount
                                + " groups; first run: viewstamp node drain " + node);
            }
            return setIntent(node, NodeIntent.REMOVED);
        });
    }

    /**
     * Tells the other members of the node's groups that its state is gone, so that they recover without it. If this
     * node's knowledge were stale, those members could revive an epoch that has ended elsewhere; hence the survey.
     */
    CompletableFuture<Empty> removeLost(String node, long deadlineNanos) {
        context.requireMember(node);
        return context.scheduler()
                .retry(deadlineNanos, () -> confirmGroups(node))
                .thenCompose(groups -> {
                    LOG.warn("Declaring node {} lost in {} groups", node, groups.size());
                    return Futures.explainFailure(
                            context.scheduler().retry(deadlineNanos, () -> declareLost(node, groups)),
                            FailureCode.OUTCOME_UNKNOWN,
                            "not every member has stored the declaration");
                })
                .thenCompose(_ -> setIntent(node, NodeIntent.REMOVED));
    }

    /** Returns the node's groups once a majority of all nodes has confirmed their epochs and the node's failure. */
    private CompletableFuture<List<GroupDescriptor>> confirmGroups(String node) {
        List<GroupDescriptor> groups = context.getGroupsOf(node);
        List<String> nodes = Stream.concat(context.getNodeNames().stream(), Stream.of(node))
                .distinct()
                .toList();
        Survey.Builder request = Survey.newBuilder().setSubjectNode(node);
        groups.forEach(group -> request.addGroupIds(group.groupId()));
        return ClusterSurvey.collect(context, nodes, request).thenApply(survey -> {
            if (survey.hasReplied(node)) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "node " + node + " is alive, so it cannot be declared lost; run: viewstamp node drain " + node);
            }
            survey.requireMajority(nodes, "declaring a node lost");
            survey.getReplies().forEach((observer, reply) -> {
                if (reply.getSubjectReachable()) {
                    throw new ControlException(
                            FailureCode.UNAVAILABLE, "node " + observer + " still considers " + node + " alive");
                }
            });
            for (GroupDescriptor group : groups) {
                if (survey.getLatestEpoch(group.groupId()) > group.epoch()) {
                    throw new ControlException(
                            FailureCode.UNAVAILABLE,
                            "another node knows that epoch " + group.epoch() + " of namespace "
                                    + Descriptors.getDisplayName(group) + " has ended");
                }
            }
            return groups;
        });
    }

    private CompletableFuture<List<Reply>> declareLost(String node, List<GroupDescriptor> groups) {
        NavigableMap<String, DeclareLost.Builder> declarations = new TreeMap<>();
        for (GroupDescriptor group : groups) {
            for (String member : group.members()) {
                if (!member.equals(node) && context.directory().isReachable(member)) {
                    declarations
                            .computeIfAbsent(
                                    member, _ -> DeclareLost.newBuilder().setNode(node))
                            .addGroupsBuilder()
                            .setGroupId(group.groupId())
                            .setEpoch(group.epoch());
                }
            }
        }
        return Futures.runAll(
                declarations.entrySet(),
                declaration -> context.rpc()
                        .call(
                                declaration.getKey(),
                                Call.newBuilder().setDeclareLost(declaration.getValue()),
                                NodeRpc.UPDATE_TIMEOUT_MILLIS));
    }

    private CompletableFuture<Empty> setIntent(String node, NodeIntent intent) {
        placement.setNodeIntent(node, intent);
        return context.awaitGossipDurable();
    }
}
