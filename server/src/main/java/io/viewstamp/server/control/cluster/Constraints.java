package io.viewstamp.server.control.cluster;

import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.server.control.rpc.ControlException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Checks requests against the placement constraints of a namespace, and explains the constraints that are not met. */
public final class Constraints {
    private Constraints() {}

    public static PlacementConstraints toConstraints(NamespaceConfiguration configuration) {
        return Configurations.isEmpty(configuration)
                ? PlacementConstraints.NONE
                : new PlacementConstraints(
                        configuration.getRequiredLabels().getNamesList(),
                        configuration.getPrimaryZone(),
                        configuration.getChosenNodes().getNamesList());
    }

    /** Fails unless {@code nodeCount} nodes that accept replicas have the labels. */
    public static void requireLabelledNodes(ControlContext context, PlacementConstraints constraints, int nodeCount) {
        if (constraints.requiredLabels().isEmpty()) {
            return;
        }
        List<String> labelled = context.directory().getMembers().stream()
                .filter(node -> node.intent() == NodeIntent.ACTIVE && constraints.permitsMember(node))
                .map(Member::name)
                .toList();
        long aliveCount =
                labelled.stream().filter(context.directory()::isReachable).count();
        if (aliveCount < nodeCount) {
            throw new ControlException(
                    labelled.size() < nodeCount ? FailureCode.FAILED_PRECONDITION : FailureCode.UNAVAILABLE,
                    "replica_count=" + nodeCount + " needs as many live nodes with the labels "
                            + constraints.requiredLabels() + ", but " + labelled.size() + " nodes have them, of which "
                            + aliveCount + " are alive; " + describeLabelRemedy(constraints, nodeCount - aliveCount));
        }
    }

    public static String describeLabelRemedy(PlacementConstraints constraints, long missingNodeCount) {
        return "start or restart " + missingNodeCount + " more with: viewstamp server --label "
                + String.join(" --label ", constraints.requiredLabels());
    }

    /**
     * Returns the live nodes that may hold the group that replaces one on {@code lostMembers}, those with the labels first.
     * A member without them qualifies, because it would also have kept its replica until another node could take it.
     */
    public static List<Member> listRecoveryCandidates(
            ControlContext context, PlacementConstraints constraints, List<String> lostMembers) {
        return Capacities.listCandidates(context, List.of()).stream()
                .filter(node -> constraints.permitsMember(node) || lostMembers.contains(node.name()))
                .sorted(Comparator.comparing(node -> !constraints.permitsMember(node)))
                .toList();
    }

    /** Fails if one of {@code nodes} lacks a required label. */
    public static void checkLabels(ControlContext context, PlacementConstraints constraints, List<String> nodes) {
        for (String node : nodes) {
            if (!constraints.permitsMember(context.requireMember(node))) {
                throw new ControlException(
                        FailureCode.FAILED_PRECONDITION,
                        "node " + node + " lacks a label of required_labels=" + constraints.requiredLabels());
            }
        }
    }

    /** Fails if placement would undo a move to {@code nodes} that keeps the chosen nodes. */
    public static void checkChosenNodes(PlacementConstraints constraints, List<String> nodes) {
        List<String> chosenNodes = constraints.chosenNodes();
        if (!Set.copyOf(nodes).containsAll(chosenNodes)
                && !Set.copyOf(chosenNodes).containsAll(nodes)) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "the namespace has chosen_nodes=" + chosenNodes + "; change that setting first");
        }
    }

    /** Fails if placement would undo a transfer to {@code node}. */
    public static void checkPrimary(PlacementConstraints constraints, Member node) {
        if (!constraints.permitsPrimaryZone(node.zone())) {
            throw new ControlException(
                    FailureCode.FAILED_PRECONDITION,
                    "node " + node.name() + " is outside primary_zone=" + Arguments.quote(constraints.primaryZone())
                            + "; change that setting first");
        }
    }

    /** Returns a notice for each constraint that the group does not meet. */
    public static List<String> explainViolations(
            ControlContext context, PlacementConstraints constraints, List<String> members, String primary) {
        if (constraints.equals(PlacementConstraints.NONE)) {
            return List.of();
        }
        List<Member> nodes = members.stream()
                .map(context.directory()::findMember)
                .filter(Objects::nonNull)
                .toList();
        List<Member> candidates = Capacities.listCandidates(context, members).stream()
                .filter(constraints::permitsMember)
                .toList();
        String pending = ", until a healthy node with room has taken over";
        List<String> notices = new ArrayList<>();
        List<String> unlabelled = selectNames(nodes, node -> !constraints.permitsMember(node));
        if (!unlabelled.isEmpty()) {
            notices.add("requires the labels " + constraints.requiredLabels() + ", but has replicas on " + unlabelled
                    + (candidates.isEmpty() ? ", because no other live node has those labels" : pending));
        }
        List<String> absent = constraints.chosenNodes().stream()
                .filter(node -> !members.contains(node))
                .toList();
        if (!absent.isEmpty() && !constraints.chosenNodes().containsAll(members)) {
            notices.add("has no replica on the chosen nodes " + absent
                    + (selectNames(candidates, node -> absent.contains(node.name()))
                                    .isEmpty()
                            ? ", which are unreachable, drained or removed, or lack its labels"
                            : pending));
        }
        Predicate<Member> isInZone = node -> constraints.permitsPrimaryZone(node.zone());
        if (!constraints.primaryZone().isEmpty()
                && !selectNames(nodes, isInZone).contains(primary)) {
            String reason;
            if (nodes.stream().anyMatch(isInZone)) {
                reason = ", until a member in that zone is healthy and caught up";
            } else if (constraints.chosenNodes().containsAll(members)) {
                reason = ", because none of its chosen nodes is in that zone";
            } else {
                reason = candidates.stream().anyMatch(isInZone)
                        ? pending
                        : ", because no live node in that zone accepts its replica";
            }
            notices.add("has its primary outside the zone " + Arguments.quote(constraints.primaryZone()) + reason);
        }
        return notices;
    }

    private static List<String> selectNames(List<Member> nodes, Predicate<Member> condition) {
        return nodes.stream().filter(condition).map(Member::name).toList();
    }
}
