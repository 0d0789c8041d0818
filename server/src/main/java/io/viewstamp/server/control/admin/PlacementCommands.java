package io.viewstamp.server.control.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.management.PlacementControl;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.PrimaryState;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.server.control.catalog.GroupStarter;
import io.viewstamp.server.control.cluster.Arguments;
import io.viewstamp.server.control.cluster.Capacities;
import io.viewstamp.server.control.cluster.Constraints;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.cluster.GroupClient;
import io.viewstamp.server.control.cluster.OutdatedNodes;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.Scheduler;
import io.viewstamp.server.control.status.GossipExchange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Moves and resizes groups. Neither needs the catalog. */
final class PlacementCommands {
    /** The end of a target can arrive by gossip before the epoch that reached it. */
    private static final long TARGET_GRACE_MILLIS = 3_000;

    /** A node that is cut off from a group refuses after this long, so that the client asks another one. */
    private static final long SERVING_TIMEOUT_MILLIS = 5_000;

    private final ControlContext context;
    private final PlacementControl placement;
    private final GroupStarter starter;

    /** A group as its primary has just described it. */
    record ServingGroup(GroupDescriptor descriptor, String primary, ReplicaState replica) {
        int featureLevel() {
            return replica.getInfo().getFeatureLevel();
        }

        long copyBytes() {
            return replica.getCopyBytes();
        }

        PlacementConstraints getConstraints() {
            return Constraints.toConstraints(replica.getInfo().getConfiguration());
        }

        PrimaryState getPrimaryState() {
            return PrimaryState.newBuilder()
                    .setEpoch(replica.getEpoch())
                    .setView(replica.getView())
                    .setSettingsVersion(replica.getInfo().getSettingsVersion())
                    .build();
        }
    }

    PlacementCommands(ControlContext context, PlacementControl placement, GroupStarter starter) {
        this.context = context;
        this.placement = placement;
        this.starter = starter;
    }

    /** Confirms that {@code group} serves, and merges the gossip state of its primary, which has the current members. */
    CompletableFuture<ServingGroup> confirmServing(GroupDescriptor group, long deadlineNanos) {
        long groupId = group.groupId();
        long servingDeadlineNanos = context.scheduler().limitDeadline(deadlineNanos, SERVING_TIMEOUT_MILLIS);
        Supplier<CompletableFuture<ServingGroup>> attempt = () -> new GroupClient(context, group)
                .confirmPrimary(servingDeadlineNanos)
                .thenCompose(primary -> GossipExchange.pullState(
                                context, List.of(primary), Survey.newBuilder().addGroupIds(groupId))
                        .thenApply(survey -> {
                            ReplicaState replica = survey.getReplicas(groupId).get(primary);
                            if (replica == null || !replica.getServing()) {
                                throw new ControlException(
                                        FailureCode.UNAVAILABLE,
                                        "node " + primary + " did not report a serving replica");
                            }
                            return new ServingGroup(context.requireGroup(groupId), primary, replica);
                        }));
        return Futures.explainFailure(
                context.scheduler().retry(servingDeadlineNanos, attempt),
                FailureCode.UNAVAILABLE,
                "namespace " + Descriptors.getDisplayName(group) + " is not serving");
    }

    RequestBinding createBinding(ServingGroup group) {
        long groupId = group.descriptor().groupId();
        return RequestBinding.newBuilder()
                .setGroupId(groupId)
                .setPrimaryState(group.getPrimaryState())
                .setIntentVersion(placement.createIntentVersion(placement.getTargetVersion(groupId)))
                .build();
    }

    CompletableFuture<Empty> resize(ServingGroup group, int replicaCount, RequestBinding binding, long deadlineNanos) {
        // Balancing may swap a member as soon as the size is reached.
        return reconfigure(
                group.descriptor(),
                chooseResizedMembers(group, replicaCount),
                members -> members.size() == replicaCount,
                binding,
                deadlineNanos);
    }

    private List<String> chooseResizedMembers(ServingGroup serving, int replicaCount) {
        GroupDescriptor group = serving.descriptor();
        int featureLevel = serving.featureLevel();
        long copyBytes = serving.copyBytes();
        List<String> target = context.directory().getTargetMembers(group.groupId());
        if (target.size() != replicaCount) {
            target = group.members().size() == replicaCount
                    ? group.members()
                    : placement.chooseResizedMembers(
                            group.groupId(), replicaCount, featureLevel, copyBytes, serving.getConstraints());
        }
        if (target.size() != replicaCount) {
            Constraints.requireLabelledNodes(context, serving.getConstraints(), replicaCount);
            OutdatedNodes.requireLevel(Capacities.listCandidates(context, group.members()), featureLevel);
            Capacities.requireCandidates(
                    context, group.members(), replicaCount - group.members().size(), copyBytes);
            throw starter.explainNodeShortage(replicaCount);
        }
        return target;
    }

    void checkMove(ServingGroup serving, List<String> nodes) {
        GroupDescriptor group = serving.descriptor();
        Arguments.checkMembers(context, nodes);
        Constraints.checkLabels(context, serving.getConstraints(), nodes);
        List<String> added =
                nodes.stream().filter(node -> !group.members().contains(node)).toList();
        added.forEach(this::checkReachable);
        // A repeated request must not count the room that its own move has reserved.
        if (!context.directory().getTargetMembers(group.groupId()).equals(nodes)) {
            Capacities.requireCapacity(
                    added.stream().map(context::requireMember).toList(), serving.copyBytes());
        }
        OutdatedNodes.requireLevel(added.stream().map(context::requireMember).toList(), serving.featureLevel());
    }

    /** {@link #checkMove} must have accepted {@code nodes}. */
    CompletableFuture<Empty> move(
            GroupDescriptor group, List<String> nodes, RequestBinding binding, long deadlineNanos) {
        return reconfigure(
                group,
                nodes,
                members -> members.size() == nodes.size() && members.containsAll(nodes),
                binding,
                deadlineNanos);
    }

    private CompletableFuture<Empty> reconfigure(
            GroupDescriptor group,
            List<String> target,
            Predicate<List<String>> isReached,
            RequestBinding binding,
            long deadlineNanos) {
        long groupId = group.groupId();
        Scheduler scheduler = context.scheduler();
        placement.setTargetMembers(groupId, target, binding.getIntentVersion());
        TargetProgress progress = new TargetProgress(groupId, target, isReached);
        // The read is the paper's CheckEpoch: it succeeds only once a quorum of the new epoch is running.
        CompletableFuture<String> confirmed = scheduler
                .retry(deadlineNanos, progress::checkReached)
                .thenCompose(moved -> new GroupClient(context, moved).confirmPrimary(deadlineNanos));
        return Futures.explainFailure(
                        confirmed,
                        FailureCode.OUTCOME_UNKNOWN,
                        "the move of " + Descriptors.getDisplayName(group) + " to " + target
                                + " continues in the background")
                .thenApply(_ -> Empty.getDefaultInstance());
    }

    private final class TargetProgress {
        private final long groupId;
        private final List<String> target;
        private final Predicate<List<String>> isReached;
        private long graceDeadlineNanos = context.scheduler().computeDeadline(TARGET_GRACE_MILLIS);

        TargetProgress(long groupId, List<String> target, Predicate<List<String>> isReached) {
            this.groupId = groupId;
            this.target = target;
            this.isReached = isReached;
        }

        CompletableFuture<GroupDescriptor> checkReached() {
            GroupDescriptor group = context.requireGroup(groupId);
            if (isReached.test(group.members())) {
                return completedFuture(group);
            }
            String state = "epoch " + group.epoch() + " has the members " + group.members();
            if (isReached.test(context.directory().getTargetMembers(groupId))) {
                graceDeadlineNanos = context.scheduler().computeDeadline(TARGET_GRACE_MILLIS);
            } else if (context.scheduler().isExpired(graceDeadlineNanos)) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "the move to " + target
                                + " was cancelled by a node failure, a lack of room or another request; " + state);
            }
            throw new ControlException(FailureCode.UNAVAILABLE, state);
        }
    }

    void checkReachable(String node) {
        if (!context.directory().isReachable(node)) {
            throw new ControlException(FailureCode.FAILED_PRECONDITION, "node " + node + " is unreachable");
        }
    }
}
