package io.viewstamp.management.placement;

import static io.viewstamp.management.placement.ClusterView.REPLICA_WEIGHT;

import io.viewstamp.management.placement.MemberSelector.Candidate;
import io.viewstamp.management.placement.Step.Claim;
import io.viewstamp.management.placement.Step.Reason;
import io.viewstamp.management.wire.PermitKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans optional moves of replicas. Each one lowers a group's zone overlap, or else keeps it and lowers the sum of
 * squared node weights. The permits verify that against the two nodes' own views, so balancing terminates even though
 * planners see stale loads.
 */
final class BalancePlanner {
    /** A move must narrow the difference by this margin, so that small changes of size move nothing. */
    private static final long MIN_GAIN_WEIGHT = REPLICA_WEIGHT * 3 / 4;

    /** How far a node's weight may be from the planner's view of it. Twice this is less than the minimum gain. */
    private static final long WEIGHT_TOLERANCE = REPLICA_WEIGHT / 8;

    private final ClusterView cluster;
    private final MemberSelector selector;
    private final Backoffs backoffs;

    BalancePlanner(ClusterView cluster, MemberSelector selector, Backoffs backoffs) {
        this.cluster = cluster;
        this.selector = selector;
        this.backoffs = backoffs;
    }

    /** Returns the most useful swap of a backup among {@code groups}, all of whose members are healthy. */
    @Nullable
    Step planReplicaMove(List<LedGroup> groups) {
        if (cluster.health().isSaturated(cluster.getOwnName())) {
            return null;
        }
        Step bestStep = null;
        long bestGain = MIN_GAIN_WEIGHT - 1;
        boolean balanced = Distribution.measureNodes(
                        cluster, node -> (double) cluster.getNodeWeight(node) / REPLICA_WEIGHT)
                .areAllNearMean();
        for (LedGroup group : groups) {
            for (String source : group.getBackups()) {
                if (!backoffs.isAvailable(source)) {
                    continue;
                }
                // An optional move leaves room for the replica to double.
                List<Candidate> ranked = selector.rankCandidates(
                        group.getMembers(),
                        group.getMembersExcept(source),
                        group.getRequirements().withFreeBytes(2 * group.getCopyBytes()));
                ranked.removeIf(candidate -> !cluster.permitsSwap(group, source, candidate.node()));
                ranked.removeIf(candidate -> !cluster.health().isTrusted(candidate.node(), group.getMembers()));
                ranked.removeIf(candidate -> cluster.health().isSaturated(candidate.node()));
                int sourceOverlap = cluster.countZoneOverlap(source, group.getMembers());
                ranked.removeIf(candidate -> !ReliefPlanner.staysBelowCapacity(cluster, candidate.node(), group));
                for (Candidate candidate : backoffs.selectAvailable(ranked, 1)) {
                    long gain = cluster.getNodeWeight(source)
                            - cluster.getNodeWeight(candidate.node())
                            - cluster.getReplicaWeight(group.getGroupId());
                    if (candidate.zoneOverlap() < sourceOverlap) {
                        gain += Long.MAX_VALUE / 2;
                    } else if (balanced || skewsReplicaCounts(group, source, candidate.node())) {
                        continue;
                    }
                    // A margin keeps the candidates' order, and its random draw, decisive among near-equal gains.
                    long requiredGain = bestStep == null ? bestGain : bestGain + REPLICA_WEIGHT / 2;
                    if (candidate.zoneOverlap() <= sourceOverlap && gain > requiredGain) {
                        bestGain = gain;
                        bestStep = createSwap(group, source, candidate.node());
                    }
                }
            }
        }
        return bestStep;
    }

    /** A node with too many bytes must release large replicas; otherwise it ends with only those. */
    private boolean skewsReplicaCounts(LedGroup group, String source, String destination) {
        int replicaCount = cluster.getLoad(source).getReplicaCount();
        return replicaCount <= cluster.getLoad(destination).getReplicaCount()
                && cluster.getReplicaWeight(group.getGroupId()) * replicaCount < cluster.getNodeWeight(source);
    }

    /** The source is asked first, because a grant of the destination starts a learner. */
    private Step createSwap(LedGroup group, String source, String destination) {
        List<Claim> claims = List.of(
                new Claim(source, PermitKind.RELEASE_REPLICA, cluster.getNodeWeight(source) - WEIGHT_TOLERANCE),
                new Claim(
                        destination, PermitKind.ACCEPT_REPLICA, cluster.getNodeWeight(destination) + WEIGHT_TOLERANCE));
        return Step.createReconfiguration(
                group.descriptor(),
                Reason.BALANCE,
                cluster.getOwnName(),
                group.swapMember(source, destination),
                claims);
    }
}
