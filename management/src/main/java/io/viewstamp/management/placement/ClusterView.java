package io.viewstamp.management.placement;

import io.viewstamp.management.ManagerSettings;
import io.viewstamp.management.Member.State;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.management.detector.FailureDetector;
import io.viewstamp.management.detector.NodeConditions;
import io.viewstamp.management.gossip.GroupDirectory;
import io.viewstamp.management.gossip.Intents;
import io.viewstamp.management.gossip.LoadTable.NodeLoad;
import io.viewstamp.management.gossip.Membership;
import io.viewstamp.management.health.HealthModel;
import io.viewstamp.management.wire.MemberEntry;
import java.util.List;

/** The cluster as this node knows it, in the terms of placement. */
public record ClusterView(
        ManagerSettings settings,
        Membership membership,
        GroupDirectory directory,
        Intents intents,
        FailureDetector detector,
        NodeConditions conditions,
        HealthModel health) {

    /**
     * The weight of an empty replica, in bytes. A node's weight is the sum of its replicas' weights, so that one
     * quantity balances both the replica count and the stored bytes, and the two goals cannot undo each other.
     */
    static final long REPLICA_WEIGHT = 256L << 20;

    public boolean isReachable(String node) {
        return membership.getState(node) == State.ALIVE && !detector.isFailed(node);
    }

    String getOwnName() {
        return settings.name();
    }

    boolean isActive(String node) {
        return intents.getNodeIntent(node) == NodeIntent.ACTIVE;
    }

    boolean acceptsReplicas(String node) {
        return isActive(node) && isReachable(node);
    }

    /** Returns true if balancing may give {@code node} a further primary. */
    boolean canTakePrimary(String node) {
        return !health.isImpaired(node) && !health.isSaturated(node);
    }

    /** Uses gossip, which may lag; the node itself decides when it issues the permit. */
    boolean hasRoom(String node, long replicaBytes) {
        return membership.getFreeBytes(node) > replicaBytes;
    }

    boolean supportsLevel(String node, int featureLevel) {
        return membership.getFeatureLevel(node) >= featureLevel;
    }

    /** Returns the lowest feature level among the nodes, except removed ones: any other node may return. */
    public int computeFeatureLevel() {
        int level = membership.getOwnEntry().getFeatureLevel();
        for (MemberEntry entry : membership.getEntries()) {
            if (entry.getFeatureLevel() < level && intents.getNodeIntent(entry.getName()) != NodeIntent.REMOVED) {
                level = membership.getFeatureLevel(entry.getName());
            }
        }
        return level;
    }

    boolean needsReplacement(String node) {
        long timeoutNanos = settings.replacementTimeout().toNanos();
        return intents.getNodeIntent(node) == NodeIntent.REMOVED
                || membership.isDeadFor(node, timeoutNanos)
                || health.needsReplacement(node);
    }

    NodeLoad getLoad(String node) {
        return directory.getLoads().getLoad(node);
    }

    long getNodeWeight(String node) {
        NodeLoad load = getLoad(node);
        return load.getReplicaCount() * REPLICA_WEIGHT + load.getStoredBytes();
    }

    long getReplicaWeight(long groupId) {
        return REPLICA_WEIGHT + directory.getStoredBytes(groupId);
    }

    /** Returns the number of other nodes in {@code members} that are in the zone of {@code node}. */
    int countZoneOverlap(String node, List<String> members) {
        String zone = getZone(node);
        int overlap = 0;
        for (String member : members) {
            overlap += !member.equals(node) && getZone(member).equals(zone) ? 1 : 0;
        }
        return overlap;
    }

    boolean hasLabels(String node, PlacementConstraints constraints) {
        if (constraints.requiredLabels().isEmpty()) {
            return true;
        }
        MemberEntry entry = membership.findEntry(node);
        return entry != null && entry.getLabelsList().containsAll(constraints.requiredLabels());
    }

    /** Returns true if {@code node} may lead the group. Every node may if the group has no constraints. */
    boolean isPreferredPrimary(String node, PlacementConstraints constraints) {
        return constraints.permitsPrimaryZone(getZone(node)) && hasLabels(node, constraints);
    }

    /** Returns true if the constraints of {@code group} allow an optional move from {@code source} to a candidate. */
    boolean permitsSwap(LedGroup group, String source, String destination) {
        PlacementConstraints constraints = group.getConstraints();
        // A pending group was placed by its final size, which its replicas do not show yet.
        return !group.descriptor().isPending()
                && !constraints.chosenNodes().contains(source)
                && (!isPreferredPrimary(source, constraints)
                        || group.swapMember(source, destination).stream()
                                .anyMatch(node -> isPreferredPrimary(node, constraints)));
    }

    private String getZone(String node) {
        MemberEntry entry = membership.findEntry(node);
        return entry == null ? "" : entry.getZone();
    }
}
