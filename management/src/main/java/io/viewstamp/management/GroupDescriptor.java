package io.viewstamp.management;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;

/**
 * A committed configuration of a group. The highest epoch wins and deletion is final.
 *
 * @param namespace {@link #CATALOG_NAMESPACE} for the catalog
 * @param members the first is the epoch's initial primary; may be empty only if {@code deleted}
 * @param protocolBytes the replication protocol's own form of the configuration, opaque to the manager
 * @param replaced the group is deleted because a forced recovery has replaced it, so its replicas may hold lost writes
 * @param pendingLabels the required labels of a {@link #isPending pending} group, whose replicas store no configuration yet
 */
public record GroupDescriptor(
        long groupId,
        String namespace,
        long epoch,
        List<String> members,
        List<String> previousMembers,
        boolean deleted,
        ByteString protocolBytes,
        boolean replaced,
        List<String> pendingLabels) {

    /** The catalog's name, which no user namespace can have. */
    public static final String CATALOG_NAMESPACE = "";

    /** Precedes the name of a pending group, so that no look-up of that name finds it. No user namespace has a slash. */
    public static final String PENDING_PREFIX = "_pending/";

    public GroupDescriptor {
        pendingLabels = List.copyOf(pendingLabels);
        members = List.copyOf(members);
        previousMembers = List.copyOf(previousMembers);
        if ((members.isEmpty() && !deleted) || new HashSet<>(members).size() != members.size()) {
            throw new IllegalArgumentException(
                    "members=" + members + " of groupId=" + groupId + " must be one or more distinct nodes");
        }
    }

    /** Describes a group that has not been replaced. */
    public GroupDescriptor(
            long groupId,
            String namespace,
            long epoch,
            List<String> members,
            List<String> previousMembers,
            boolean deleted,
            ByteString protocolBytes) {
        this(groupId, namespace, epoch, members, previousMembers, deleted, protocolBytes, false, List.of());
    }

    public boolean isCatalog() {
        return namespace.equals(CATALOG_NAMESPACE);
    }

    /** Returns true for the group of an import or a restore that the catalog has not committed. It is repaired, but has no clients. */
    public boolean isPending() {
        return namespace.startsWith(PENDING_PREFIX);
    }

    /** Returns the name that the group has once it is committed. */
    public String getCommittedNamespace() {
        return isPending() ? namespace.substring(PENDING_PREFIX.length()) : namespace;
    }

    public PlacementConstraints getPendingConstraints() {
        return new PlacementConstraints(pendingLabels, "", List.of());
    }

    public GroupDescriptor toPending(List<String> requiredLabels) {
        return new GroupDescriptor(
                groupId,
                PENDING_PREFIX + namespace,
                epoch,
                members,
                previousMembers,
                deleted,
                protocolBytes,
                replaced,
                requiredLabels);
    }

    /** No pending descriptor of the group replaces the name of the result, even one of a later epoch. */
    public GroupDescriptor toCommitted() {
        return new GroupDescriptor(
                groupId,
                getCommittedNamespace(),
                epoch,
                members,
                previousMembers,
                deleted,
                protocolBytes,
                replaced,
                List.of());
    }

    /** Returns the descriptor that deletes this group. */
    public GroupDescriptor toDeleted() {
        return new GroupDescriptor(
                groupId, namespace, epoch, members, List.of(), true, ByteString.EMPTY, replaced, List.of());
    }

    /** Returns the descriptor that deletes this group, and makes its members keep their data. */
    public GroupDescriptor toReplaced() {
        return new GroupDescriptor(
                groupId, namespace, epoch, members, List.of(), true, ByteString.EMPTY, true, List.of());
    }
}
