package io.viewstamp.management.placement;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.Member.State;
import io.viewstamp.management.placement.MemberSelector.Candidate;
import io.viewstamp.management.placement.Step.Claim;
import io.viewstamp.management.placement.Step.Reason;
import io.viewstamp.management.wire.PermitKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Plans the steps that do not depend on the balancer: explicit targets, replacement of failed or sick members, and draining.
 * The primary never removes itself; it hands over its role, and its successor removes it.
 */
final class RepairPlanner {
    /** In requests per second. From this rate on, a new primary needs compiled code and the clients' connections. */
    private static final long MIN_BUSY_GROUP_RATE = 50;

    /** Longer than the reservation of an interrupted step keeps a node's room. */
    private static final long ROOM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Map<Long, RoomShortage> shortagesByGroupId = new HashMap<>();
    private final ManagerHost host;
    private final ClusterView cluster;
    private final MemberSelector selector;
    private final Backoffs backoffs;
    private final ToIntFunction<String> primaryCounts;

    private record RoomShortage(long targetVersion, long startNanos) {}

    /** {@code primaryCounts} includes the transfers that this node has in progress. */
    RepairPlanner(
            ManagerHost host,
            ClusterView cluster,
            MemberSelector selector,
            Backoffs backoffs,
            ToIntFunction<String> primaryCounts) {
        this.host = host;
        this.cluster = cluster;
        this.selector = selector;
        this.backoffs = backoffs;
        this.primaryCounts = primaryCounts;
    }

    /** Returns the group's target, after clearing one that is reached or can no longer be reached. */
    List<String> refreshTarget(LedGroup group) {
        List<String> target = cluster.intents().getTargetMembers(group.getGroupId());
        boolean reached = target.size() == group.getMembers().size() && target.containsAll(group.getMembers());
        boolean unreachable = target.stream()
                .anyMatch(node -> cluster.needsReplacement(node)
                        || (!(cluster.isActive(node)
                                        && cluster.supportsLevel(node, group.getFeatureLevel())
                                        && cluster.hasLabels(node, group.getConstraints()))
                                && !group.getMembers().contains(node)));
        if (reached || unreachable) {
            cluster.intents().clearTarget(group.getGroupId());
            return List.of();
        }
        return target;
    }

    /** Runs only between steps, because the learner of a running step takes the room itself. */
    private void cancelTargetWithoutRoom(LedGroup group) {
        long groupId = group.getGroupId();
        RoomShortage previous = shortagesByGroupId.remove(groupId);
        if (cluster.intents().getTargetMembers(groupId).stream()
                .allMatch(node -> group.getMembers().contains(node) || cluster.hasRoom(node, group.getCopyBytes()))) {
            return;
        }
        long version = cluster.intents().getTargetVersion(groupId);
        RoomShortage shortage = previous != null && previous.targetVersion() == version
                ? previous
                : new RoomShortage(version, host.getNanoTime());
        if (host.getNanoTime() - shortage.startNanos() >= ROOM_TIMEOUT_NANOS) {
            cluster.intents().clearTarget(groupId);
        } else {
            shortagesByGroupId.put(groupId, shortage);
        }
    }

    /**
     * Returns true if {@link #planStep} may return a step because of {@code member}. That method is called only for the
     * groups with such a member, with target members, or with a backup that is not caught up.
     */
    boolean mayRequireStep(String member) {
        return !cluster.isActive(member)
                || cluster.needsReplacement(member)
                || (member.equals(cluster.getOwnName()) && isOwnNodeSick())
                || cluster.health().hasLastingLinkFault(member);
    }

    @Nullable
    Step planStep(LedGroup group) {
        cancelTargetWithoutRoom(group);
        List<String> target = refreshTarget(group);
        Step step = target.isEmpty() ? null : planTargetStep(group, target);
        if (step != null) {
            return step;
        }
        if (!cluster.isActive(cluster.getOwnName())) {
            step = planTransfer(group, Reason.DRAIN, filterNodes(group.getBackups(), cluster::isActive));
        }
        if (step == null && isOwnNodeSick()) {
            step = planTransferFromSickNode(group);
        }
        for (String backup : group.getBackups()) {
            if (step == null
                    && (cluster.needsReplacement(backup)
                            || group.replica().unloadedBackups().contains(backup))) {
                step = planSwap(group, Reason.REPAIR, backup);
            }
        }
        if (step == null) {
            step = planLinkRepair(group);
        }
        for (String backup : group.getBackups()) {
            // Draining is not urgent, so it does not take a healthy member from a degraded group.
            if (step == null && !cluster.isActive(backup) && areOthersHealthy(group, backup)) {
                step = planSwap(group, Reason.DRAIN, backup);
            }
        }
        return step;
    }

    private boolean isOwnNodeSick() {
        return cluster.health().getHealth().isSick(cluster.getOwnName());
    }

    /** The backups replace a sick primary only if the group is in use, and only if they are a quorum without it. */
    private @Nullable Step planTransferFromSickNode(LedGroup group) {
        if (cluster.directory().getRequestRate(group.getGroupId()) == 0
                && !cluster.needsReplacement(cluster.getOwnName())) {
            return null;
        }
        Set<String> impairedNodes = cluster.health().getHealth().impairedNodes();
        return planTransfer(
                group, Reason.REPAIR, filterNodes(group.getBackups(), node -> !impairedNodes.contains(node)));
    }

    /** Replaces the backup with the most lasting link faults. Of two equal ones, it replaces one that is behind. */
    private @Nullable Step planLinkRepair(LedGroup group) {
        ToLongFunction<String> faultCounts = node -> cluster.health().countLastingLinkFaults(node, group.getMembers());
        return group.getBackups().stream()
                .filter(node -> faultCounts.applyAsLong(node) > 0)
                .max(Comparator.comparingLong(faultCounts).thenComparing(node -> !group.isHealthy(node, cluster)))
                .map(node -> planSwap(group, Reason.REPAIR, node))
                .orElse(null);
    }

    /** Plans a transfer to the best healthy one of {@code backups}, or returns null if there is none. */
    @Nullable
    Step planTransfer(LedGroup group, Reason reason, List<String> backups) {
        boolean busy = cluster.directory().getRequestRate(group.getGroupId()) >= MIN_BUSY_GROUP_RATE;
        return backups.stream()
                .filter(node -> group.isHealthy(node, cluster)
                        && !group.replica().unloadedBackups().contains(node))
                .min(Comparator.comparing((String node) -> !cluster.isActive(node))
                        .thenComparing(node -> cluster.health().isImpaired(node))
                        .thenComparing(node -> !cluster.isPreferredPrimary(node, group.getConstraints()))
                        .thenComparing(node -> busy && cluster.conditions().isWarmingUp(node))
                        .thenComparing(
                                node -> busy && !node.equals(group.replica().getSuccessor()))
                        .thenComparingInt(primaryCounts))
                .map(node -> Step.createTransfer(group.descriptor(), reason, node, List.of()))
                .orElse(null);
    }

    private @Nullable Step planTargetStep(LedGroup group, List<String> target) {
        List<String> members = group.getMembers();
        List<String> missing = filterNodes(
                target,
                node -> !members.contains(node)
                        && cluster.isReachable(node)
                        && cluster.hasRoom(node, group.getCopyBytes()));
        List<String> surplus = new ArrayList<>(filterNodes(group.getBackups(), node -> !target.contains(node)));
        surplus.sort(Comparator.comparing(node -> group.isHealthy(node, cluster)));
        int sizeChange = 2 * Integer.signum(target.size() - members.size());
        int addedCount = sizeChange == 0 ? 1 : Math.max(0, sizeChange);
        int removedCount = addedCount - sizeChange;
        if (surplus.size() < removedCount) {
            return planTransfer(group, Reason.TARGET, filterNodes(group.getBackups(), target::contains));
        }
        if (missing.size() < addedCount) {
            return null;
        }
        List<String> added = missing.subList(0, addedCount);
        List<String> next = new ArrayList<>(members);
        next.removeAll(surplus.subList(0, removedCount));
        next.addAll(added);
        long healthyCount = next.stream()
                .filter(node -> added.contains(node) || group.isHealthy(node, cluster))
                .count();
        if (healthyCount <= next.size() / 2 || group.risksFaultTolerance(next)) {
            return null;
        }
        List<Claim> claims = added.stream()
                .map(node -> new Claim(node, PermitKind.ACCEPT_REPLICA, Long.MAX_VALUE))
                .toList();
        return Step.createReconfiguration(group.descriptor(), Reason.TARGET, cluster.getOwnName(), next, claims);
    }

    /**
     * Many primaries replace one node at once and would all choose the same least loaded node. The limit makes that
     * node refuse as soon as the replicas that it has already admitted make it worse than the next candidate. While many replicas
     * remain to be moved, the limit has slack; without it, equally loaded nodes admit one replica per refusal.
     */
    private @Nullable Step planSwap(LedGroup group, Reason reason, String removed) {
        List<String> remaining = group.getMembersExcept(removed);
        if (group.risksFaultTolerance(remaining)) {
            return null;
        }
        List<Candidate> ranked = selector.rankCandidates(group.getMembers(), remaining, group.getRequirements());
        // A member that still runs is as good as a sick replacement, which would be replaced in turn.
        if (reason == Reason.REPAIR
                && cluster.isActive(removed)
                && cluster.membership().getState(removed) != State.DEAD) {
            ranked.removeIf(candidate -> !cluster.health().isHealthy(candidate.node(), remaining));
        }
        // Half of what each node will still receive, so that the last repairs can even out the loads.
        int slackLevels = cluster.getLoad(removed).getReplicaCount()
                / (2 * cluster.membership().getEntries().size());
        List<Candidate> available = backoffs.selectAvailable(ranked, slackLevels);
        if (available.isEmpty()) {
            return null;
        }
        Candidate chosen = available.get(slackLevels == 0 ? 0 : host.getRandom().nextInt(available.size()));
        long limit = ranked.stream()
                .filter(other -> !other.equals(chosen) && other.zoneOverlap() == chosen.zoneOverlap())
                .findFirst()
                .map(other -> Math.max(other.loadLevel() + slackLevels, chosen.loadLevel()) * ClusterView.REPLICA_WEIGHT
                        + ClusterView.REPLICA_WEIGHT / 2)
                .orElse(Long.MAX_VALUE);
        return Step.createReconfiguration(
                group.descriptor(),
                reason,
                cluster.getOwnName(),
                group.swapMember(removed, chosen.node()),
                List.of(new Claim(chosen.node(), PermitKind.ACCEPT_REPLICA, limit)));
    }

    private boolean areOthersHealthy(LedGroup group, String member) {
        return group.getMembersExcept(member).stream().allMatch(node -> group.isHealthy(node, cluster));
    }

    private static List<String> filterNodes(List<String> nodes, Predicate<String> condition) {
        return nodes.stream().filter(condition).toList();
    }
}
