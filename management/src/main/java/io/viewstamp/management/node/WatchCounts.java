package io.viewstamp.management.node;

import io.viewstamp.management.LocalReplica;
import io.viewstamp.management.LocalReplica.Phase;
import io.viewstamp.management.Watch;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts, for each other node, the local replicas that depend on it. */
final class WatchCounts {
    private final String ownName;
    private final Map<Watch, Map<String, Integer>> countsByWatch = new EnumMap<>(Watch.class);

    WatchCounts(String ownName) {
        this.ownName = ownName;
    }

    /** @param increment 1 to add {@code replica}, and -1 to remove it */
    void countReplica(LocalReplica replica, int increment) {
        if (replica.phase() == Phase.RETIRED) {
            return;
        }
        if (replica.phase() == Phase.CHANGING) {
            replica.previousMembers().forEach(node -> addCount(Watch.SLOW, node, increment));
        }
        replica.members().forEach(node -> addCount(replica.getWatch(ownName, node), node, increment));
    }

    private void addCount(Watch watch, String node, int increment) {
        countsByWatch
                .computeIfAbsent(watch, _ -> new TreeMap<>())
                .merge(node, increment, (count, _) -> count + increment == 0 ? null : count + increment);
    }

    /** Returns the nodes that the local replicas depend on, each with its most urgent watch. */
    Map<String, Watch> computeWatches() {
        Map<String, Watch> watches = new TreeMap<>();
        countsByWatch.forEach((watch, counts) -> counts.keySet().forEach(node -> watches.put(node, watch)));
        watches.remove(ownName);
        return watches;
    }
}
