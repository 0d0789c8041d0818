package io.viewstamp.server.control.cluster;

import io.viewstamp.management.ClusterDirectory;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import io.viewstamp.server.control.rpc.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The services that every control workflow uses, and queries of the node's gossip state. */
public record ControlContext(NodeIdentity identity, ClusterDirectory directory, Scheduler scheduler, NodeRpc rpc) {

    @Nullable
    public GroupDescriptor findCatalog() {
        return directory.findDescriptor(GroupDescriptor.CATALOG_NAMESPACE);
    }

    public GroupDescriptor requireCatalog() {
        GroupDescriptor catalog = findCatalog();
        if (catalog == null) {
            throw new ControlException(
                    FailureCode.UNAVAILABLE,
                    "node " + identity.name()
                            + (directory.getClusterId() == 0
                                    ? " is not part of an initialized cluster; run: viewstamp init"
                                    : " has not received the cluster's state yet"));
        }
        return catalog;
    }

    /** Returns true if this node knows that a catalog of {@code generation} or a later one has been chosen. */
    public boolean isCatalogChosen(int generation) {
        GroupDescriptor catalog = findCatalog();
        return catalog != null && GroupIds.getGeneration(catalog.groupId()) >= generation;
    }

    /** Returns the latest descriptor of a group that has been published. */
    public GroupDescriptor requireGroup(long groupId) {
        GroupDescriptor descriptor = directory.findDescriptor(groupId);
        if (descriptor == null || descriptor.deleted()) {
            throw new ControlException(FailureCode.NAMESPACE_NOT_FOUND, "group " + groupId + " has been deleted");
        }
        return descriptor;
    }

    /** Returns the descriptor of a group, also of a deleted one, unless it is pending. */
    @Nullable
    public GroupDescriptor findCommittedGroup(long groupId) {
        GroupDescriptor descriptor = directory.findDescriptor(groupId);
        return descriptor == null || descriptor.isPending() ? null : descriptor;
    }

    public Member requireMember(String node) {
        Member member = directory.findMember(node);
        if (member == null) {
            throw new ControlException(FailureCode.NOT_FOUND, "the cluster has no node " + Arguments.quote(node));
        }
        return member;
    }

    /** Returns the names of the known nodes that have not been removed, in order. */
    public List<String> getNodeNames() {
        return directory.getMembers().stream()
                .filter(member -> member.intent() != NodeIntent.REMOVED)
                .map(Member::name)
                .toList();
    }

    /** Returns the names of the nodes that this node does not consider failed, removed ones included. */
    public List<String> getReachableNodeNames() {
        return directory.getMembers().stream()
                .map(Member::name)
                .filter(directory::isReachable)
                .toList();
    }

    /** Returns the groups whose configuration includes {@code node}. */
    public List<GroupDescriptor> getGroupsOf(String node) {
        return directory.getDescriptors().stream()
                .filter(descriptor -> descriptor.members().contains(node))
                .toList();
    }

    public CompletableFuture<Empty> awaitGossipDurable() {
        return Futures.awaitCallback(directory::runWhenDurable);
    }
}
