package io.viewstamp.server.control;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Manager;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.DataPlane;
import io.viewstamp.server.NodeIdentity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The services that every control workflow uses, and queries of the node's gossip state. */
record ControlContext(NodeIdentity identity, DataPlane dataPlane, Manager manager, Scheduler scheduler, NodeRpc rpc) {

    @Nullable
    GroupDescriptor findCatalog() {
        return manager.findDescriptor(GroupDescriptor.CATALOG_NAMESPACE);
    }

    GroupDescriptor requireCatalog() {
        GroupDescriptor catalog = findCatalog();
        if (catalog == null) {
            throw new ControlException(
                    FailureCode.UNAVAILABLE,
                    "node " + identity.name()
                            + (manager.getClusterId() == 0
                                    ? " is not part of an initialized cluster; run: viewstamp init"
                                    : " has not received the cluster's state yet"));
        }
        return catalog;
    }

    /** Returns true if this node knows that a catalog of {@code generation} or a later one has been chosen. */
    boolean isCatalogChosen(int generation) {
        GroupDescriptor catalog = findCatalog();
        return catalog != null && GroupIds.getGeneration(catalog.groupId()) >= generation;
    }

    /** Returns the latest descriptor of a group that has been published. */
    GroupDescriptor requireGroup(long groupId) {
        GroupDescriptor descriptor = manager.findDescriptor(groupId);
        if (descriptor == null || descriptor.deleted()) {
            throw new ControlException(FailureCode.NAMESPACE_NOT_FOUND, "group " + groupId + " has been deleted");
        }
        return descriptor;
    }

    Member requireMember(String node) {
        Member member = manager.findMember(node);
        if (member == null) {
            throw new ControlException(FailureCode.NOT_FOUND, "the cluster has no node " + Arguments.quote(node));
        }
        return member;
    }

    /** Returns the names of the known nodes that have not been removed, in order. */
    List<String> getNodeNames() {
        return manager.getMembers().stream()
                .filter(member -> member.intent() != NodeIntent.REMOVED)
                .map(Member::name)
                .toList();
    }

    /** Returns the groups whose configuration includes {@code node}. */
    List<GroupDescriptor> getGroupsOf(String node) {
        return manager.getDescriptors().stream()
                .filter(descriptor -> descriptor.members().contains(node))
                .toList();
    }

    CompletableFuture<Empty> awaitGossipDurable() {
        return Futures.awaitCallback(manager::runWhenDurable);
    }
}
