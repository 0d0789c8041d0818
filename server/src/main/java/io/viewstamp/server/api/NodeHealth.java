package io.viewstamp.server.api;

import io.viewstamp.protocol.ResourceUsage;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import java.util.List;
import java.util.Map;

/**
 * One node's own condition, and what it knows about the cluster.
 *
 * @param readinessProblems empty if this node is not sick, and every replica that it should host is normal and caught up
 * @param nodeStates the state of each known node, as in a cluster status
 * @param notServingGroupCount groups without a serving primary, of those that this node is a member of
 * @param degradedGroupCount groups of the whole cluster with an unreachable member
 * @param noMajorityGroupCount groups of the whole cluster without a reachable majority
 * @param sickNodeCount nodes of the whole cluster that are sick
 * @param faultyLinkCount slow or cut links of this node
 * @param requestRates requests per second of each namespace whose primary is on this node
 */
public record NodeHealth(
        List<String> readinessProblems,
        List<HostedReplica> replicas,
        List<String> nodeStates,
        int notServingGroupCount,
        int degradedGroupCount,
        int noMajorityGroupCount,
        boolean sick,
        int sickNodeCount,
        int faultyLinkCount,
        List<ResourceUsage> resources,
        Map<String, Long> requestRates) {

    public boolean isReady() {
        return readinessProblems.isEmpty();
    }
}
