package io.viewstamp.testkit.status;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Queries on the groups in a status. */
public final class Groups {
    private Groups() {}

    /** Returns the namespaces, followed by the catalog if the reporting node knows it. */
    public static List<NamespaceStatus> listGroups(ClusterStatus status) {
        List<NamespaceStatus> groups = new ArrayList<>(status.getNamespacesList());
        if (status.hasCatalog()) {
            groups.add(status.getCatalog());
        }
        return groups;
    }

    public static Map<String, NamespaceStatus> indexByName(ClusterStatus status) {
        Map<String, NamespaceStatus> groups = new TreeMap<>();
        listGroups(status).forEach(group -> groups.put(group.getName(), group));
        return groups;
    }

    public static NamespaceStatus getGroup(ClusterStatus status, String name) {
        return listGroups(status).stream()
                .filter(group -> group.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(
                        "node " + status.getReportingNode() + " does not know the namespace " + name));
    }

    /** Returns the members' node names, sorted. */
    public static List<String> listMembers(NamespaceStatus group) {
        return group.getMembersList().stream()
                .map(MemberStatus::getNode)
                .sorted()
                .toList();
    }

    public static List<String> listBackups(NamespaceStatus group) {
        return listMembers(group).stream()
                .filter(node -> !node.equals(group.getPrimary()))
                .toList();
    }

    /** Returns the member's status, or an empty string if {@code node} is not a member. */
    public static String getMemberStatus(NamespaceStatus group, String node) {
        return group.getMembersList().stream()
                .filter(member -> member.getNode().equals(node))
                .map(MemberStatus::getStatus)
                .findFirst()
                .orElse("");
    }

    public static long countMembersIn(NamespaceStatus group, List<String> nodes) {
        return listMembers(group).stream().filter(nodes::contains).count();
    }

    public static boolean hasMajorityIn(NamespaceStatus group, List<String> nodes) {
        return countMembersIn(group, nodes) > group.getMembersCount() / 2;
    }

    public static boolean isServing(NamespaceStatus group) {
        return group.getServing() && !group.getPrimary().isEmpty();
    }

    public static boolean isHealthy(NamespaceStatus group) {
        return isServing(group)
                && group.getMembersList().stream()
                        .allMatch(member -> member.getStatus().equals("normal") && !member.getLoading());
    }

    public static String describe(NamespaceStatus group) {
        return "%s (group_id=%d epoch=%d view=%d primary=%s members=%s%s)"
                .formatted(
                        group.getName(),
                        group.getGroupId(),
                        group.getEpoch(),
                        group.getView(),
                        group.getPrimary(),
                        group.getMembersList().stream()
                                .map(member -> member.getNode() + ":" + member.getStatus()
                                        + (member.getLoading() ? ":loading" : ""))
                                .toList(),
                        group.getWaitingFor().isEmpty() ? "" : " waiting for " + group.getWaitingFor());
    }
}
