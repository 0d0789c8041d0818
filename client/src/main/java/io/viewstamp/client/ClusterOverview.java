package io.viewstamp.client;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import java.util.List;
import java.util.Optional;

/** The nodes and namespaces of a cluster, as one node sees them. */
public record ClusterOverview(long clusterId, List<Node> nodes, List<Group> namespaces) {
    /**
     * One node.
     *
     * @param state alive, suspect, dead, draining or removed
     */
    public record Node(String name, String address, String zone, String state) {}

    /** The replica group of one namespace. */
    public record Group(
            String name, boolean serving, Optional<String> primary, long storedBytes, List<Member> members) {}

    /**
     * One replica.
     *
     * @param status normal, view_change, recovering, transitioning, learner, unresponsive or unreachable
     */
    public record Member(String node, String status) {}

    public Optional<Group> findNamespace(String name) {
        return namespaces.stream().filter(group -> group.name().equals(name)).findFirst();
    }

    static ClusterOverview from(ClusterStatus status) {
        return new ClusterOverview(
                status.getClusterId(),
                status.getNodesList().stream()
                        .map(node -> new Node(node.getName(), node.getAddress(), node.getZone(), node.getState()))
                        .toList(),
                status.getNamespacesList().stream()
                        .map(ClusterOverview::toGroup)
                        .toList());
    }

    private static Group toGroup(NamespaceStatus status) {
        return new Group(
                status.getName(),
                status.getServing(),
                Optional.of(status.getPrimary()).filter(name -> !name.isEmpty()),
                status.getStoredBytes(),
                status.getMembersList().stream()
                        .map(member -> new Member(member.getNode(), member.getStatus()))
                        .toList());
    }
}
