package io.viewstamp.monitoring;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The status page: problems, then nodes by zone, then groups with the unhealthy ones first. */
final class ClusterPage {
    private static final int MAX_EXPANDED_PROBLEM_COUNT = 10;

    /** Puts n2 before n10. */
    private static final Comparator<String> NODE_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    /** By the value of the parameter {@code sort}. Unhealthy groups are first unless one is given. */
    private static final Map<String, Comparator<NamespaceStatus>> GROUP_ORDERS = Map.of(
            "name", Comparator.comparing(NamespaceStatus::getName),
            "size", Comparator.comparingLong(group -> -Usage.ofQuota(group).used()),
            "quota", Comparator.comparingDouble(group -> -Usage.ofQuota(group).getPercent()),
            "rate", Comparator.comparingLong(group -> -getRequestRate(group)));

    private static final Comparator<NamespaceStatus> HEALTH_ORDER = Comparator.comparing(NamespaceStatus::getServing)
            .thenComparing(ClusterPage::isHealthy)
            .thenComparing(group -> group.getUnownedShardCount() == 0)
            .thenComparing(group -> !Usage.ofQuota(group).isHigh());

    private ClusterPage() {}

    static String renderPage(ClusterStatus status, List<String> readinessProblems, String sortKey) {
        List<Problem> problems = Problem.listProblems(status);
        List<NamespaceStatus> groups = Problem.listGroups(status);
        Html html =
                new Html("Viewstamp: " + (problems.isEmpty() ? "healthy" : Html.formatCount(problems.size(), "problem"))
                        + " at " + DataAge.formatCurrentTime());
        html.append(
                "<h1>Viewstamp</h1><p class='note'>{} of {} alive · {} of {} serving · as seen by {}, which is {} ·"
                        + " <a href='metrics'>metrics</a></p>",
                status.getNodesList().stream()
                        .filter(node -> node.getState().equals("alive")
                                || node.getState().equals("draining"))
                        .count(),
                Html.formatCount(
                        status.getNodesList().stream()
                                .filter(node -> !node.getState().equals("removed"))
                                .count(),
                        "node"),
                status.getNamespacesList().stream()
                        .filter(NamespaceStatus::getServing)
                        .count(),
                Html.formatCount(
                        status.getNamespacesList().stream()
                                .filter(group -> !group.getDeleting())
                                .count(),
                        "namespace"),
                status.getReportingNode(),
                readinessProblems.isEmpty() ? "ready" : "not ready: " + readinessProblems.getFirst());
        DataAge.appendTo(html, status, "");
        if (problems.isEmpty()) {
            html.append(
                    "<div class='problem good'><strong>All groups serve, and all members are normal</strong></div>");
        }
        problems.stream().limit(MAX_EXPANDED_PROBLEM_COUNT).forEach(problem -> problem.appendTo(html));
        if (problems.size() > MAX_EXPANDED_PROBLEM_COUNT) {
            html.append("<details><summary>{} more</summary>", problems.size() - MAX_EXPANDED_PROBLEM_COUNT);
            problems.stream().skip(MAX_EXPANDED_PROBLEM_COUNT).forEach(problem -> problem.appendTo(html));
            html.append("</details>");
        }
        appendNodes(html, status.getNodesList());
        appendGroups(html, groups, status.getCatalog(), sortKey);
        return html.finishPage();
    }

    private static void appendNodes(Html html, List<NodeStatus> nodes) {
        html.append("<h2>Nodes</h2><div class='zones'>");
        nodes.stream()
                .sorted(Comparator.comparing(
                                (NodeStatus node) -> node.getState().equals("alive"))
                        .thenComparing(NodeStatus::getName, NODE_ORDER))
                .collect(Collectors.groupingBy(NodeStatus::getZone, TreeMap::new, Collectors.toList()))
                .forEach((zone, members) -> appendZone(html, zone, members));
        html.append("</div>");
    }

    private static void appendZone(Html html, String zone, List<NodeStatus> nodes) {
        html.append(
                "<div class='scroll'><table><caption>{}</caption><tr><th>Node<th>State<th>Address"
                        + "<th class='number'>Replicas<th class='number'>Primaries"
                        + "<th class='number'>Memory<th class='number'>Disk<th class='number'>Connections",
                zone.isEmpty() ? "No zone" : "Zone " + zone);
        for (NodeStatus node : nodes) {
            String severity = switch (node.getState()) {
                case "alive" -> node.getSickReason().isEmpty() ? "" : "warning";
                case "dead" -> "bad";
                case "removed" -> "note";
                default -> "warning";
            };
            html.append("<tr class='{}'><td><span class='name'>", severity);
            if (node.getHttpAddress().isEmpty()) {
                html.append("{}", node.getName());
            } else {
                html.append("<a href='//{}/'>{}</a>", node.getHttpAddress(), node.getName());
            }
            html.append(
                    "</span><td>{}<td><span class='name'>{}</span><td class='number'>{}<td class='number'>{}",
                    node.getState() + (node.getSickReason().isEmpty() ? "" : ", sick"),
                    node.getAddress(),
                    node.getReplicaCount(),
                    node.getPrimaryCount());
            Usage.NODE_RESOURCES.forEach(
                    resource -> Usage.ofBudget(node, resource).appendCell(html, resource.endsWith("_bytes")));
        }
        html.append("</table></div>");
    }

    private static void appendGroups(Html html, List<NamespaceStatus> groups, NamespaceStatus catalog, String sortKey) {
        html.append("<h2>Groups</h2><div class='scroll'><table><tr><th><a href='?sort=name'>Namespace</a>"
                + "<th><a href='./'>State</a><th>Members (<b>primary</b>)"
                + "<th class='number'><a href='?sort=size'>Size</a><th class='number'><a href='?sort=quota'>Quota</a>"
                + "<th class='number'><a href='?sort=rate'>Requests/s</a>"
                + "<th class='number'>Epoch<th class='number'>View<th>Group id");
        for (NamespaceStatus group : groups.stream()
                .sorted(GROUP_ORDERS.getOrDefault(sortKey, HEALTH_ORDER))
                .toList()) {
            if (group.equals(catalog)) {
                html.append("<tr><td>{}", group.getName());
            } else {
                html.append(
                        "<tr><td><a class='name' href='{}'>{}</a>",
                        Html.formatNamespaceLink(group.getName()),
                        group.getName());
            }
            if (group.getDeleting()) {
                html.append("<td>being deleted");
            } else if (!group.getServing()) {
                html.append("<td><span class='tag bad'>not serving</span>");
            } else {
                html.append(isHealthy(group) ? "<td>serving" : "<td><span class='tag warning'>degraded</span>");
                if (group.getUnownedShardCount() > 0) {
                    html.append(
                            " <span class='tag warning'>{}</span>",
                            Html.formatCount(group.getUnownedShardCount(), "unowned shard"));
                }
            }
            html.append("<td class='text'>");
            group.getMembersList().forEach(member -> appendMember(html, member, group.getPrimary()));
            Usage quota = Usage.ofQuota(group);
            html.append("<td class='number'>{}", quota.isKnown() ? Html.formatBytes(quota.used()) : "unknown");
            quota.appendCell(html, true);
            html.append(
                    "<td class='number'>{}<td class='number'>{}<td class='number'>{}<td class='note'>{}",
                    getRequestRate(group),
                    group.getEpoch(),
                    group.getMembersList().stream().noneMatch(ClusterPage::hasReplied) ? "unknown" : group.getView(),
                    group.getGroupId());
        }
        html.append("</table></div>");
    }

    /** Gossip keeps the last rate of a group that has stopped serving. */
    private static long getRequestRate(NamespaceStatus group) {
        return group.getServing() ? group.getRequestsPerSecond() : 0;
    }

    private static void appendMember(Html html, MemberStatus member, String primary) {
        if (Problem.isNormal(member)) {
            html.append(
                    "<span class='tag {}'>{}</span> ",
                    member.getNode().equals(primary) ? "primary" : "",
                    member.getNode());
        } else {
            html.append(
                    "<span class='tag {}'>{} {}</span> ",
                    getSeverity(member),
                    member.getNode(),
                    describeStatus(member));
        }
    }

    static boolean hasReplied(MemberStatus member) {
        return !member.getStatus().equals("unreachable") && !member.getStatus().equals("unresponsive");
    }

    static String describeStatus(MemberStatus member) {
        return member.getStatus() + (member.getLoading() ? ", loading" : "");
    }

    static String getSeverity(MemberStatus member) {
        return switch (member.getStatus()) {
            case "normal" -> member.getLoading() ? "warning" : "";
            case "unreachable" -> "bad";
            default -> "warning";
        };
    }

    private static boolean isHealthy(NamespaceStatus group) {
        return group.getMembersList().stream().allMatch(Problem::isNormal);
    }
}
