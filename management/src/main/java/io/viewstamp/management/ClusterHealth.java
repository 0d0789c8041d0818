package io.viewstamp.management;

import java.util.Map;
import java.util.Set;

/**
 * The verdicts on nodes and links that are slow or unreliable. Sick and failed nodes together are always a minority.
 *
 * @param sickNodes the reason for each node that most of its peers complain about
 * @param faultyLinks by node and then by peer, in both directions: the reason for each link whose two ends complain
 *     about each other, although neither is sick
 * @param impairedNodes the nodes that are sick, were sick recently or are loading; other members are preferable as primaries
 */
public record ClusterHealth(
        Map<String, String> sickNodes, Map<String, Map<String, String>> faultyLinks, Set<String> impairedNodes) {
    public static final ClusterHealth HEALTHY = new ClusterHealth(Map.of(), Map.of(), Set.of());

    public boolean isSick(String node) {
        return sickNodes.containsKey(node);
    }

    public Map<String, String> getFaultyLinks(String node) {
        return faultyLinks.getOrDefault(node, Map.of());
    }
}
