package io.viewstamp.server.api;

import java.util.Map;
import java.util.Set;

/**
 * The health model's verdicts, as replicas use them.
 *
 * @param faultyLinks for each node, the peers to which its link is slow or cut
 * @param impairedNodes the nodes that are sick, were sick recently or are loading
 */
public record HealthVerdicts(Set<String> sickNodes, Map<String, Set<String>> faultyLinks, Set<String> impairedNodes) {
    public static final HealthVerdicts NONE = new HealthVerdicts(Set.of(), Map.of(), Set.of());

    public boolean hasFault() {
        return !sickNodes.isEmpty() || !faultyLinks.isEmpty();
    }

    public boolean isLinkFaulty(String node, String peer) {
        return faultyLinks.getOrDefault(node, Set.of()).contains(peer);
    }
}
