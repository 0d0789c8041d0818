package io.viewstamp.management.placement;

import io.viewstamp.management.placement.MemberSelector.Candidate;
import io.viewstamp.management.placement.Step.Claim;
import io.viewstamp.management.placement.Step.Reason;
import io.viewstamp.management.wire.PermitKind;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans moves from a nearly full node to one that stays well below its own capacity. Nodes may differ in size, so both
 * are measured by the fraction that they use. The gap between the two fractions keeps a replica from moving back.
 */
final class ReliefPlanner {
    private static final double MIN_SOURCE_FRACTION = 0.9;
    private static final double MAX_DESTINATION_FRACTION = 0.8;

    private final ClusterView cluster;
    private final MemberSelector selector;
    private final Backoffs backoffs;

    ReliefPlanner(ClusterView cluster, MemberSelector selector, Backoffs backoffs) {
        this.cluster = cluster;
        this.selector = selector;
        this.backoffs = backoffs;
    }

    /** Returns true if an optional move may give {@code node} a replica of {@code group}. */
    static boolean staysBelowCapacity(ClusterView cluster, String node, LedGroup group) {
        return cluster.membership().getUsedFraction(node, group.getCopyBytes()) <= MAX_DESTINATION_FRACTION;
    }

    /** Returns a step for the largest of {@code groups} that can leave a full node. All their members are healthy. */
    @Nullable
    Step planStep(List<LedGroup> groups) {
        List<LedGroup> affectedGroups = groups.stream()
                .filter(group -> group.getMembers().stream().anyMatch(this::isFull))
                .sorted(Comparator.comparingLong(LedGroup::getCopyBytes).reversed())
                .toList();
        for (LedGroup group : affectedGroups) {
            // The backups come first, so that a group on three full nodes gets a successor that is not full.
            for (String source : Stream.concat(group.getBackups().stream(), Stream.of(cluster.getOwnName()))
                    .toList()) {
                Step step = isFull(source) && backoffs.isAvailable(source) ? planRemoval(group, source) : null;
                if (step != null) {
                    return step;
                }
            }
        }
        return null;
    }

    private boolean isFull(String node) {
        return isFull(cluster, node);
    }

    static boolean isFull(ClusterView cluster, String node) {
        return cluster.membership().getUsedFraction(node, 0) >= MIN_SOURCE_FRACTION;
    }

    private @Nullable Step planRemoval(LedGroup group, String source) {
        int sourceOverlap = cluster.countZoneOverlap(source, group.getMembers());
        List<Candidate> ranked =
                selector
                        .rankCandidates(group.getMembers(), group.getMembersExcept(source), group.getRequirements())
                        .stream()
                        .filter(candidate -> candidate.zoneOverlap() <= sourceOverlap
                                && staysBelowCapacity(cluster, candidate.node(), group)
                                && cluster.permitsSwap(group, source, candidate.node()))
                        .toList();
        List<Candidate> available = backoffs.selectAvailable(ranked, 0);
        if (available.isEmpty()) {
            return null;
        }
        if (source.equals(cluster.getOwnName())) {
            // A primary never removes itself.
            return group.getBackups().stream()
                    .filter(node -> !isFull(node))
                    .findFirst()
                    .map(node -> Step.createTransfer(group.descriptor(), Reason.BALANCE, node, List.of()))
                    .orElse(null);
        }
        String destination = available.getFirst().node();
        List<Claim> claims = List.of(
                new Claim(source, PermitKind.RELEASE_REPLICA, 0),
                new Claim(destination, PermitKind.ACCEPT_REPLICA, Long.MAX_VALUE));
        return Step.createReconfiguration(
                group.descriptor(),
                Reason.BALANCE,
                cluster.getOwnName(),
                group.swapMember(source, destination),
                claims);
    }
}
