package io.viewstamp.server.control.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.PlacementControl;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.DeclareLost;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import io.viewstamp.server.control.status.ClusterStatusQuery;
import io.viewstamp.server.control.status.GossipExchange;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drains and removes nodes. This needs a majority of the nodes, or for a replaced node the catalog. */
final class NodeCommands {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCommands.class);

    /** All nodes notice a failure within this time. */
    private static final long DETECTION_TIMEOUT_MILLIS = 20_000;

    private static final long CATALOG_TIMEOUT_MILLIS = 1_000;

    private final ControlContext context;
    private final PlacementControl placement;

    NodeCommands(ControlContext context, PlacementControl placement) {
        this.context = context;
        this.placement = placement;
    }

    RequestBinding createBinding(String node) {
        return RequestBinding.newBuilder()
                .setProcessId(context.requireMember(node).processId())
                .setIntentVersion(placement.createIntentVersion(placement.getNodeIntentVersion(node)))
                .build();
    }

    /** Completes once no group includes {@code node} and it runs no replica. */
    CompletableFuture<Empty> drain(String node, RequestBinding binding, long deadlineNanos) {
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
            if (group.members().size() == 1) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        node + " is the only member of a group; first run: viewstamp namespace resize "
                                + Descriptors.getDisplayName(group) + " --replicas 3");
            }
        }
        if (member.intent() != NodeIntent.REMOVED) {
            placement.setNodeIntent(node, NodeIntent.DRAINING, binding.getIntentVersion());
        }
        return Futures.explainFailure(
                GossipExchange.pushToMajority(context, "a drain")
                        .thenCompose(_ -> context.scheduler().retry(deadlineNanos, () -> checkDrained(node))),
                FailureCode.OUTCOME_UNKNOWN,
                "the drain of " + node + " continues in the background");
    }

    private void checkNoMembership(String node) {
        if (context.requireMember(node).intent() == NodeIntent.ACTIVE) {
            throw new ControlException(FailureCode.FAILED_PRECONDITION, "the drain of " + node + " was cancelled");
        }
        int groupCount = context.getGroupsOf(node).size();
        if (groupCount > 0) {
            throw new ControlException(FailureCode.UNAVAILABLE, "it is a member of " + groupCount + " groups");
        }
    }

    private CompletableFuture<Empty> checkDrained(String node) {
        checkNoMembership(node);
        return surveyNode(node, "a drain").thenCompose(survey -> {
            checkNoMembership(node);
            if (survey.hasReplied(node)) {
                return checkNoReplicas(node);
            }
            survey.requireUnreachable(node);
            return Futures.completeEmpty();
        });
    }

    /** A replaced replica holds its state until the new members have it. */
    private CompletableFuture<Empty> checkNoReplicas(String node) {
        return ClusterStatusQuery.collect(context, List.of(node), Survey.newBuilder())
                .thenApply(survey -> {
                    List<Long> groupIds = survey.getRunningReplicas(node).stream()
                            .map(ReplicaState::getGroupId)
                            .toList();
                    if (!survey.hasReplied(node) || !groupIds.isEmpty()) {
                        throw new ControlException(
                                FailureCode.UNAVAILABLE,
                                groupIds.isEmpty()
                                        ? "it did not report its replicas"
                                        : "it still runs replicas of the groups " + groupIds);
                    }
                    return Empty.getDefaultInstance();
                });
    }

    /** Brings this node's gossip state up to date, and asks the other nodes whether they reach {@code node}. */
    CompletableFuture<ClusterStatusQuery> surveyNode(String node, String operation) {
        return GossipExchange.pullFromMajority(
                context, GossipExchange.createEmptySurvey().setSubjectNode(node), operation);
    }

    /**
     * Like {@link #surveyNode}. Replaced nodes can be half of all, so for one that no group includes and no node reaches, a
     * quorum of the catalog suffices if {@code withoutMajority} is true. A replaced catalog can have a quorum too, so only
     * the operator can rule out a partition.
     */
    CompletableFuture<ClusterStatusQuery> surveyForRemoval(String node, boolean withoutMajority) {
        return GossipExchange.pullState(
                        context, GossipExchange.createEmptySurvey().setSubjectNode(node))
                .thenCompose(survey -> {
                    if (survey.hasMajority(context.getNodeNames())) {
                        return completedFuture(survey);
                    }
                    return Futures.ignoreFailure(Futures.invoke(() -> new GroupClient(context, context.requireCatalog())
                                    .confirmPrimary(context.scheduler().computeDeadline(CATALOG_TIMEOUT_MILLIS))))
                            .thenApply(primary -> {
                                if (primary.isEmpty()
                                        || !context.getGroupsOf(node).isEmpty()) {
                                    survey.requireMajority(
                                            context.getNodeNames(), "removing a node", FailureCode.UNAVAILABLE);
                                }
                                survey.requireUnreachable(node);
                                if (!withoutMajority) {
                                    throw createNoMajorityFailure(node, survey);
                                }
                                return survey;
                            });
                });
    }

    private ControlException createNoMajorityFailure(String node, ClusterStatusQuery survey) {
        List<String> absentNodes = context.getNodeNames().stream()
                .filter(name -> !survey.hasReplied(name))
                .toList();
        return new ControlException(
                FailureCode.FAILED_PRECONDITION,
                "removing a node needs replies from a majority of the nodes, but " + absentNodes
                        + " did not reply; they may be running on the other side of a partition;"
                        + " only if that is ruled out, run: viewstamp node remove "
                        + node + " --without-majority");
    }

    CompletableFuture<Empty> resume(String node, RequestBinding binding) {
        return setIntent(node, NodeIntent.ACTIVE, binding);
    }

    /** Removes a drained or failed node; its groups replace it at once. */
    CompletableFuture<Empty> remove(String node, boolean withoutMajority, RequestBinding binding, long deadlineNanos) {
        return context.scheduler()
                .retry(
                        context.scheduler().limitDeadline(deadlineNanos, DETECTION_TIMEOUT_MILLIS),
                        () -> checkRemovable(node, withoutMajority))
                .thenCompose(survey -> {
                    if (survey.hasMajority(context.getNodeNames())) {
                        return setIntent(node, NodeIntent.REMOVED, binding);
                    }
                    placement.setNodeIntent(node, NodeIntent.REMOVED, binding.getIntentVersion());
                    return GossipExchange.pushState(context).thenApply(_ -> Empty.getDefaultInstance());
                });
    }

    private CompletableFuture<ClusterStatusQuery> checkRemovable(String node, boolean withoutMajority) {
        return Futures.ignoreFailure(context.rpc().probeNode(node))
                .thenCombine(surveyForRemoval(node, withoutMajority), (reply, survey) -> {
                    int groupCount = context.getGroupsOf(node).size();
                    if (groupCount > 0) {
                        if (reply.isPresent()) {
                            throw new ControlException(
                                    FailureCode.FAILED_PRECONDITION,
                                    "node " + node + " is alive and a member of " + groupCount
                                            + " groups; first run: viewstamp node drain " + node);
                        }
                        survey.requireUnreachable(node);
                    }
                    return survey;
                });
    }

    /**
     * Tells the other members of the node's groups that its state is gone, so that they recover without it. If this
     * node's knowledge were stale, those members could revive an epoch that has ended elsewhere; hence the survey.
     */
    CompletableFuture<Empty> removeLost(String node, RequestBinding binding, long deadlineNanos) {
        AtomicBoolean declared = new AtomicBoolean();
        // Each attempt has its own survey, because the node may return between two attempts.
        CompletableFuture<List<Reply>> stored = context.scheduler()
                .retry(context.scheduler().limitDeadline(deadlineNanos, DETECTION_TIMEOUT_MILLIS), () -> {
                    if (placement.getNodeIntentVersion(node) == binding.getIntentVersion()
                            && context.requireMember(node).intent() == NodeIntent.REMOVED) {
                        return completedFuture(List.of());
                    }
                    return confirmGroups(node).thenCompose(groups -> {
                        checkLossBinding(node, binding);
                        if (!declared.getAndSet(true)) {
                            LOG.warn("Declaring node {} lost in {} groups", node, groups.size());
                        }
                        return declareLost(node, groups);
                    });
                });
        return Futures.recover(stored, failure -> {
                    throw declared.get()
                            ? new ControlException(
                                    FailureCode.OUTCOME_UNKNOWN,
                                    "not every member has stored the declaration: "
                                            + failure.getFailure().getMessage())
                            : failure;
                })
                .thenCompose(_ -> setIntent(node, NodeIntent.REMOVED, binding));
    }

    private void checkLossBinding(String node, RequestBinding binding) {
        if (context.requireMember(node).processId() != binding.getProcessId()
                || placement.getNodeIntentVersion(node) > binding.getIntentVersion()) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "node " + node + " has restarted, or another command has changed it, since this request began");
        }
    }

    /** Returns the node's groups once a majority of all nodes has confirmed their epochs and the node's failure. */
    private CompletableFuture<List<GroupDescriptor>> confirmGroups(String node) {
        List<GroupDescriptor> groups = context.getGroupsOf(node);
        List<String> nodes = Stream.concat(context.getNodeNames().stream(), Stream.of(node))
                .distinct()
                .toList();
        Survey.Builder request = Survey.newBuilder().setSubjectNode(node);
        groups.forEach(group -> request.addGroupIds(group.groupId()));
        return ClusterStatusQuery.collect(context, nodes, request).thenApply(survey -> {
            if (survey.hasReplied(node)) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "node " + node + " is alive, so it cannot be declared lost; run: viewstamp node drain " + node);
            }
            survey.requireMajority(nodes, "declaring a node lost");
            survey.requireStopped(node);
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
        // The restarted replicas of any group may wait for a reply from the node.
        context.getNodeNames().stream()
                .filter(name -> !name.equals(node) && context.directory().isReachable(name))
                .forEach(name -> declarations.put(name, DeclareLost.newBuilder().setNode(node)));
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

    private CompletableFuture<Empty> setIntent(String node, NodeIntent intent, RequestBinding binding) {
        placement.setNodeIntent(node, intent, binding.getIntentVersion());
        return GossipExchange.pushToMajority(context, "storing the change of node " + node);
    }
}
