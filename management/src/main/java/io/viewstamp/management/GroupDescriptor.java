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
 */
public record GroupDescriptor(
        long groupId,
        String namespace,
        long epoch,
        List<String> members,
        List<String> previousMembers,
        boolean deleted,
        ByteString protocolBytes,
        boolean replaced) {

    /** The catalog's name, which no user namespace can have. */
    public static final String CATALOG_NAMESPACE = "";

    public GroupDescriptor {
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
        this(groupId, namespace, epoch, members, previousMembers, deleted, protocolBytes, false);
    }

    public boolean isCatalog() {
        return namespace.equals(CATALOG_NAMESPACE);
    }

    /** Returns the descriptor that deletes this group. */
    public GroupDescriptor toDeleted() {
        return new GroupDescriptor(groupId, namespace, epoch, members, List.of(), true, ByteString.EMPTY, replaced);
    }

    /** Returns the descriptor that deletes this group, and makes its members keep their data. */
    public GroupDescriptor toReplaced() {
        return new GroupDescriptor(groupId, namespace, epoch, members, List.of(), true, ByteString.EMPTY, true);
    }
}
