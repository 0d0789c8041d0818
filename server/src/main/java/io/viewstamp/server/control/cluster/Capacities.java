package io.viewstamp.server.control.cluster;

import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.control.rpc.ControlException;
import java.util.List;
import java.util.stream.Collectors;

/** Explains why nodes have no room for a replica, from the free capacity that they gossip. */
public final class Capacities {
    private static final int MAX_NAMED_NODE_COUNT = 5;

    private Capacities() {}

    /** Returns the live nodes that accept replicas and are not among {@code members}. */
    public static List<Member> listCandidates(ControlContext context, List<String> members) {
        return context.directory().getMembers().stream()
                .filter(node -> node.intent() == NodeIntent.ACTIVE
                        && context.directory().isReachable(node.name())
                        && !members.contains(node.name()))
                .toList();
    }

    public static List<Member> selectFullNodes(List<Member> nodes, long replicaBytes) {
        return nodes.stream().filter(node -> node.freeBytes() <= replicaBytes).toList();
    }

    public static String describeShortage(List<Member> fullNodes, long replicaBytes) {
        return "the budgets of memory_bytes and disk_bytes leave no room for "
                + (replicaBytes == 0 ? "a new replica" : "a replica of " + replicaBytes + " bytes") + " on "
                + fullNodes.stream()
                        .limit(MAX_NAMED_NODE_COUNT)
                        .map(node -> "node " + node.name() + " (free_bytes=" + node.freeBytes() + ")")
                        .collect(Collectors.joining(", "))
                + (fullNodes.size() > MAX_NAMED_NODE_COUNT ? " and others" : "") + "; delete keys or add capacity";
    }

    public static void requireCapacity(List<Member> nodes, long replicaBytes) {
        List<Member> fullNodes = selectFullNodes(nodes, replicaBytes);
        if (!fullNodes.isEmpty()) {
            throw new ControlException(FailureCode.QUOTA_EXCEEDED, describeShortage(fullNodes, replicaBytes));
        }
    }

    /** Fails if {@code addedCount} nodes could join {@code members} but for their capacity. */
    public static void requireCandidates(
            ControlContext context, List<String> members, int addedCount, long replicaBytes) {
        List<Member> candidates = listCandidates(context, members);
        if (candidates.size() >= addedCount
                && candidates.size() - selectFullNodes(candidates, replicaBytes).size() < addedCount) {
            requireCapacity(candidates, replicaBytes);
        }
    }
}
