package io.viewstamp.management;

import java.util.List;

/**
 * Where an operator requires or prefers the replicas of a group.
 *
 * @param requiredLabels only a node with all of them gets a replica, also if the group then cannot be repaired
 * @param primaryZone the preferred zone of the primary, or empty
 * @param chosenNodes the preferred members, or empty. Another node replaces one of them only while it is unavailable.
 */
public record PlacementConstraints(List<String> requiredLabels, String primaryZone, List<String> chosenNodes) {
    public static final PlacementConstraints NONE = new PlacementConstraints(List.of(), "", List.of());

    public PlacementConstraints {
        requiredLabels = List.copyOf(requiredLabels);
        chosenNodes = List.copyOf(chosenNodes);
    }

    public boolean permitsMember(Member node) {
        return node.labels().containsAll(requiredLabels);
    }

    public boolean permitsPrimaryZone(String zone) {
        return primaryZone.isEmpty() || primaryZone.equals(zone);
    }
}
