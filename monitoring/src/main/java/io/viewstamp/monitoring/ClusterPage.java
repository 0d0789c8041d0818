package io.viewstamp.monitoring;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The status page: problems, then nodes by zone, then groups with the unhealthy ones first. */
final class ClusterPage {
    private static final int MAX_EXPANDED_PROBLEM_COUNT = 10;

    /** Puts n2 before n10. */
    private static final Comparator<String> NODE_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    private ClusterPage() {}

    static String renderPage(ClusterStatus status, List<String> readinessProblems) {
        List<Problem> problems = Problem.listProblems(status);
        List<NamespaceStatus> groups = Problem.listGroups(status);
        Html html = new Html(
                "Viewstamp: " + (problems.isEmpty() ? "healthy" : Html.formatCount(problems.size(), "problem")));
        html.append(
                "<h1>Viewstamp</h1><p class='note'>{} of {} alive · {} of {} serving · as seen by {}, which is {} ·"
                        + " <a href='metrics'>metrics</a></p>",
                status.getNodesList().stream()
                        .filter(node -> node.getState().equals("alive"))
                        .count(),
                Html.formatCount(status.getNodesCount(), "node"),
                status.getNamespacesList().stream()
                        .filter(NamespaceStatus::getServing)
                        .count(),
                Html.formatCount(status.getNamespacesCount(), "namespace"),
                status.getReportingNode(),
                readinessProblems.isEmpty() ? "ready" : "not ready: " + readinessProblems.getFirst());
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
        appendGroups(html, groups, status.getCatalog());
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
                        + "<th class='number'>Replicas<th class='number'>Primaries",
                zone.isEmpty() ? "No zone" : "Zone " + zone);
        for (NodeStatus node : nodes) {
            String severity = switch (node.getState()) {
                case "alive" -> "";
                case "dead" -> "bad";
                case "removed" -> "note";
                default -> "warning";
            };
            html.append(
                    "<tr class='{}'><td>{}<td>{}<td>{}<td class='number'>{}<td class='number'>{}",
                    severity,
                    node.getName(),
                    node.getState(),
                    node.getAddress(),
                    node.getReplicaCount(),
                    node.getPrimaryCount());
        }
        html.append("</table></div>");
    }

    private static void appendGroups(Html html, List<NamespaceStatus> groups, NamespaceStatus catalog) {
        html.append("<h2>Groups</h2><div class='scroll'><table><tr><th>Namespace<th>State"
                + "<th>Members (<b>primary</b>)<th class='number'>Epoch<th class='number'>View"
                + "<th class='number'>Size<th>Group id");
        List<NamespaceStatus> ordered = groups.stream()
                .sorted(Comparator.comparing(NamespaceStatus::getServing).thenComparing(ClusterPage::isHealthy))
                .toList();
        for (NamespaceStatus group : ordered) {
            if (group.equals(catalog)) {
                html.append("<tr><td>{}", group.getName());
            } else {
                html.append("<tr><td><a href='{}'>{}</a>", Html.formatNamespaceLink(group.getName()), group.getName());
            }
            if (!group.getServing()) {
                html.append("<td><span class='tag bad'>not serving</span><td>");
            } else {
                html.append(isHealthy(group) ? "<td>serving<td>" : "<td><span class='tag warning'>degraded</span><td>");
            }
            group.getMembersList().forEach(member -> appendMember(html, member, group.getPrimary()));
            html.append(
                    "<td class='number'>{}<td class='number'>{}<td class='number'>{}<td class='note'>{}",
                    group.getEpoch(),
                    group.getView(),
                    Html.formatBytes(group.getStoredBytes()),
                    group.getGroupId());
        }
        html.append("</table></div>");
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
