package io.viewstamp.management.node;

import io.viewstamp.management.LocalReplica;
import io.viewstamp.management.LocalReplica.Phase;
import java.util.Map;
import java.util.TreeMap;

/** Counts, for each other node, the local replicas that depend on it. */
final class WatchCounts {
    private final String ownName;
    private final Map<String, Integer> replicaCountsByNode = new TreeMap<>();
    private final Map<String, Integer> primaryCountsByNode = new TreeMap<>();

    WatchCounts(String ownName) {
        this.ownName = ownName;
    }

    /** @param increment 1 to add {@code replica}, and -1 to remove it */
    void countReplica(LocalReplica replica, int increment) {
        if (replica.phase() == Phase.RETIRED) {
            return;
        }
        if (replica.phase() == Phase.CHANGING) {
            replica.previousMembers().forEach(node -> addCount(replicaCountsByNode, node, increment));
        }
        replica.members().forEach(node -> addCount(replicaCountsByNode, node, increment));
        if (replica.members().contains(ownName) && replica.members().contains(replica.primary())) {
            addCount(primaryCountsByNode, replica.primary(), increment);
        }
    }

    private static void addCount(Map<String, Integer> counts, String node, int increment) {
        counts.merge(node, increment, (count, _) -> count + increment == 0 ? null : count + increment);
    }

    /** Returns the nodes that the local replicas depend on, with true for those that host one of their primaries. */
    Map<String, Boolean> computeWatches() {
        Map<String, Boolean> watches = new TreeMap<>();
        replicaCountsByNode.keySet().forEach(node -> watches.put(node, primaryCountsByNode.containsKey(node)));
        watches.remove(ownName);
        return watches;
    }
}
