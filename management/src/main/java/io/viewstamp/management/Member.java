package io.viewstamp.management;

import java.util.List;

/**
 * A node of the cluster as this node sees it. The load figures are derived from descriptors and primary hints.
 *
 * @param processId {@link Manager#getProcessId} of the node's latest known run
 * @param freeBytes about the size of the largest replica that the node has room for
 * @param featureLevel the highest level of a group that the node can join
 */
public record Member(
        String name,
        String address,
        String zone,
        List<String> labels,
        List<String> serviceAddresses,
        long processId,
        State state,
        NodeIntent intent,
        int replicaCount,
        int primaryCount,
        long storedBytes,
        long freeBytes,
        int featureLevel) {

    /** The gossip layer's verdict. */
    public enum State {
        ALIVE,
        /** The node failed a direct and an indirect probe, and has not refuted that yet. */
        SUSPECT,
        /** The suspicion outlasted its timeout. The node is still probed, and may return. */
        DEAD
    }
}
