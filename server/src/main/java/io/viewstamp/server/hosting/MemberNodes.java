package io.viewstamp.server.hosting;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Counts, for each node, the groups of one loop in which it is a member. */
final class MemberNodes {
    private final Map<String, Integer> groupCountsByNode = new TreeMap<>();

    void replaceMembers(List<String> oldMembers, List<String> newMembers) {
        newMembers.forEach(node -> groupCountsByNode.merge(node, 1, Integer::sum));
        oldMembers.forEach(
                node -> groupCountsByNode.computeIfPresent(node, (_, count) -> count == 1 ? null : count - 1));
    }

    Set<String> getNodes() {
        return groupCountsByNode.keySet();
    }
}
