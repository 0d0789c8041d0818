package io.viewstamp.management.placement;

import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.management.placement.MemberSelector.Candidate;
import io.viewstamp.management.placement.Step.Claim;
import io.viewstamp.management.placement.Step.Reason;
import io.viewstamp.management.wire.PermitKind;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the steps that bring a healthy group closer to its {@link PlacementConstraints}. Each swap raises the group's
 * {@link Conformance}, and no optional move of another planner lowers it, so the steps end.
 */
final class ConstraintPlanner {
    /** How well a list of members meets the constraints; the fields are in the order of their precedence. */
    private record Conformance(long labelledCount, long chosenCount, boolean hasPreferredPrimary) {}

    private static final Comparator<Conformance> CONFORMANCE_ORDER = Comparator.comparingLong(
                    Conformance::labelledCount)
            .thenComparingLong(Conformance::chosenCount)
            .thenComparing(Conformance::hasPreferredPrimary);

    private final ClusterView cluster;
    private final MemberSelector selector;
    private final Backoffs replicaBackoffs;
    private final Backoffs transferBackoffs;

    ConstraintPlanner(
            ClusterView cluster, MemberSelector selector, Backoffs replicaBackoffs, Backoffs transferBackoffs) {
        this.cluster = cluster;
        this.selector = selector;
        this.replicaBackoffs = replicaBackoffs;
        this.transferBackoffs = transferBackoffs;
    }

    boolean isViolated(LedGroup group) {
        PlacementConstraints constraints = group.getConstraints();
        Conformance conformance = measureConformance(group.getMembers(), constraints);
        int memberCount = group.getMembers().size();
        return conformance.labelledCount() < memberCount
                || conformance.chosenCount()
                        < Math.min(memberCount, constraints.chosenNodes().size())
                || !cluster.isPreferredPrimary(cluster.getOwnName(), constraints);
    }

    @Nullable
    Step planStep(LedGroup group) {
        if (!isViolated(group)
                || cluster.health().isOverloaded()
                || !cluster.intents().getTargetMembers(group.getGroupId()).isEmpty()) {
            return null;
        }
        if (group.getMembers().stream().allMatch(node -> group.isHealthy(node, cluster))) {
            // Removing a backup that shares its zone keeps the group spread, and the primary needs a transfer first.
            Stream<String> backups = group.getBackups().stream()
                    .sorted(Comparator.comparingInt(node -> -cluster.countZoneOverlap(node, group.getMembers())));
            for (String source :
                    Stream.concat(backups, Stream.of(cluster.getOwnName())).toList()) {
                List<Candidate> replacements = rankReplacements(group, source);
                if (!replacements.isEmpty()) {
                    return source.equals(cluster.getOwnName())
                            ? planTransfer(group, group.getBackups())
                            : planSwap(group, source, replacements);
                }
            }
        }
        PlacementConstraints constraints = group.getConstraints();
        return cluster.isPreferredPrimary(cluster.getOwnName(), constraints)
                ? null
                : planTransfer(
                        group,
                        group.getBackups().stream()
                                .filter(node -> cluster.isPreferredPrimary(node, constraints)
                                        && !ReliefPlanner.isFull(cluster, node))
                                .toList());
    }

    private Conformance measureConformance(List<String> members, PlacementConstraints constraints) {
        return new Conformance(
                members.stream()
                        .filter(node -> cluster.hasLabels(node, constraints))
                        .count(),
                members.stream().filter(constraints.chosenNodes()::contains).count(),
                members.stream().anyMatch(node -> cluster.isPreferredPrimary(node, constraints)));
    }

    /** Returns the nodes with which the group would conform better than with {@code source}. */
    private List<Candidate> rankReplacements(LedGroup group, String source) {
        Conformance current = measureConformance(group.getMembers(), group.getConstraints());
        return selector
                .rankCandidates(group.getMembers(), group.getMembersExcept(source), group.getRequirements())
                .stream()
                .filter(candidate -> cluster.health().isTrusted(candidate.node(), group.getMembers())
                        && ReliefPlanner.staysBelowCapacity(cluster, candidate.node(), group))
                .filter(candidate -> CONFORMANCE_ORDER.compare(
                                measureConformance(group.swapMember(source, candidate.node()), group.getConstraints()),
                                current)
                        > 0)
                .toList();
    }

    private @Nullable Step planSwap(LedGroup group, String source, List<Candidate> replacements) {
        return replicaBackoffs.selectAvailable(replacements, 0).stream()
                .findFirst()
                .map(candidate -> Step.createReconfiguration(
                        group.descriptor(),
                        Reason.CONSTRAINT,
                        cluster.getOwnName(),
                        group.swapMember(source, candidate.node()),
                        List.of(new Claim(candidate.node(), PermitKind.ACCEPT_REPLICA, Long.MAX_VALUE))))
                .orElse(null);
    }

    /** The permit paces the transfers to a node that has just returned. */
    private @Nullable Step planTransfer(LedGroup group, List<String> backups) {
        return backups.stream()
                .filter(node -> group.isHealthy(node, cluster)
                        && cluster.isActive(node)
                        && transferBackoffs.isAvailable(node)
                        && !group.replica().unloadedBackups().contains(node)
                        && !cluster.health().isImpaired(node)
                        && cluster.health().isTrusted(node, group.getMembers()))
                .min(Comparator.comparingInt(node -> cluster.getLoad(node).getPrimaryCount()))
                .map(node -> Step.createTransfer(
                        group.descriptor(),
                        Reason.CONSTRAINT,
                        node,
                        List.of(new Claim(node, PermitKind.ACCEPT_PRIMARY, Long.MAX_VALUE))))
                .orElse(null);
    }
}
