package io.viewstamp.testkit.scenario.run;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.testkit.status.Groups;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The latest descriptor of each name among several nodes' local states, and how one node's state differs from it. */
public final class Agreement {
    private static final Comparator<NamespaceStatus> DESCRIPTOR_ORDER =
            Comparator.comparingLong(NamespaceStatus::getGroupId).thenComparingLong(NamespaceStatus::getEpoch);

    private final Map<String, NamespaceStatus> latestGroups = new TreeMap<>();

    /** A status omits deleted groups, so {@code isDeleted} names those that no node may list. */
    public Agreement(Collection<ClusterStatus> localStates, Predicate<String> isDeleted) {
        for (ClusterStatus state : localStates) {
            for (NamespaceStatus group : Groups.listGroups(state)) {
                if (!isDeleted.test(group.getName())) {
                    latestGroups.merge(
                            group.getName(),
                            group,
                            (first, second) -> DESCRIPTOR_ORDER.compare(first, second) < 0 ? second : first);
                }
            }
        }
    }

    public List<NamespaceStatus> listLatestGroups() {
        return List.copyOf(latestGroups.values());
    }

    /** Lists the descriptors that the node lacks, has in an older version, contradicts or should have deleted. */
    public List<String> findDescriptorDifferences(ClusterStatus localState) {
        String node = localState.getReportingNode();
        Map<String, NamespaceStatus> known = Groups.indexByName(localState);
        List<String> differences = new ArrayList<>();
        latestGroups.forEach((name, latest) -> {
            NamespaceStatus group = known.remove(name);
            int order = group == null ? -1 : DESCRIPTOR_ORDER.compare(group, latest);
            if (group == null) {
                differences.add(node + " does not know " + name);
            } else if (order < 0 || (order == 0 && !haveSameMembers(group, latest))) {
                // Formatting hundreds of groups in every poll would delay the polls.
                differences.add(
                        differences.isEmpty()
                                ? node + " has " + Groups.describe(group) + ", not " + Groups.describe(latest)
                                : node + " has another descriptor of " + name);
            }
        });
        known.keySet().forEach(name -> differences.add(node + " lists the deleted " + name));
        return differences;
    }

    /** Sorts only if the order differs, because this runs for every group in every poll. */
    private static boolean haveSameMembers(NamespaceStatus first, NamespaceStatus second) {
        boolean sameOrder = first.getMembersCount() == second.getMembersCount();
        for (int index = 0; sameOrder && index < first.getMembersCount(); index++) {
            sameOrder = first.getMembers(index)
                    .getNode()
                    .equals(second.getMembers(index).getNode());
        }
        return sameOrder || Groups.listMembers(first).equals(Groups.listMembers(second));
    }

    public static List<String> findStaleReplicas(ClusterStatus status) {
        return status.getNodesList().stream()
                .filter(node -> node.getStaleGroupIdsCount() > 0)
                .map(node -> node.getName() + " runs stale replicas of the groups " + node.getStaleGroupIdsList())
                .toList();
    }

    public static List<String> findAbsentNodes(ClusterStatus localState, List<String> nodes) {
        List<String> alive = localState.getNodesList().stream()
                .filter(node -> node.getState().equals("alive"))
                .map(NodeStatus::getName)
                .toList();
        return nodes.stream()
                .filter(node -> !alive.contains(node))
                .map(node -> localState.getReportingNode() + " does not consider " + node + " alive")
                .toList();
    }

    /** A status lists one group per name, so a second group shows only in the nodes' replica counts. */
    public static List<String> findSurplusReplicas(ClusterStatus status) {
        List<String> problems = new ArrayList<>();
        for (NodeStatus node : status.getNodesList()) {
            long membershipCount = Groups.listGroups(status).stream()
                    .filter(group -> Groups.listMembers(group).contains(node.getName()))
                    .count();
            if (node.getReplicaCount() != membershipCount) {
                problems.add(node.getName() + " has replica_count=" + node.getReplicaCount() + ", but is a member of "
                        + membershipCount + " groups");
            }
        }
        return problems;
    }
}
