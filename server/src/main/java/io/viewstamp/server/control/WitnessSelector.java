package io.viewstamp.server.control;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Manager;
import io.viewstamp.management.NodeIntent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Chooses the witnesses of a clean shutdown. */
final class WitnessSelector {
    private static final int MAX_WITNESS_COUNT = 5;

    private WitnessSelector() {}

    /** Prefers the nodes that share most groups with {@code localNode}: a recovery reaches them, and they forget the shutdown. */
    static SortedMap<String, String> chooseWitnesses(Manager manager, String localNode) {
        Map<String, Integer> sharedGroupCounts = new HashMap<>();
        for (GroupDescriptor descriptor : manager.getDescriptors()) {
            if (descriptor.members().contains(localNode)) {
                descriptor.members().forEach(node -> sharedGroupCounts.merge(node, 1, Integer::sum));
            }
        }
        SortedMap<String, String> addressesByWitness = new TreeMap<>();
        manager.getMembers().stream()
                .filter(member -> !member.name().equals(localNode)
                        && member.intent() != NodeIntent.REMOVED
                        && manager.isReachable(member.name()))
                .sorted(Comparator.comparingInt(member -> -sharedGroupCounts.getOrDefault(member.name(), 0)))
                .limit(MAX_WITNESS_COUNT)
                .forEach(member -> addressesByWitness.put(member.name(), member.address()));
        return addressesByWitness;
    }
}
