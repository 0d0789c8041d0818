package io.viewstamp.monitoring;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One unhealthy condition of the cluster.
 *
 * @param outage true if some requests cannot be served
 * @param command resolves the problem as {@code explanation} describes; empty if no operator is needed
 */
record Problem(boolean outage, String title, String explanation, String command) {
    private static final int MAX_LISTED_NAME_COUNT = 6;

    /** Returns outages first. Groups with one cause share an entry, so that a failed node does not fill the page. */
    static List<Problem> listProblems(ClusterStatus status) {
        if (!status.hasCatalog()) {
            return List.of(new Problem(
                    true,
                    "The cluster is not initialized",
                    "This node has not received a cluster's state. For a new cluster, run once:",
                    "viewstamp init"));
        }
        List<NamespaceStatus> groups = listGroups(status);
        List<Problem> problems = new ArrayList<>(listOutages(groups));
        for (NodeStatus node : status.getNodesList()) {
            addNodeProblems(problems, node, groups);
        }
        if (status.getBalancerPaused()) {
            problems.add(new Problem(
                    false,
                    "The balancer is paused",
                    "Repair continues. To balance again:",
                    "viewstamp balancer resume"));
        }
        return problems;
    }

    static List<NamespaceStatus> listGroups(ClusterStatus status) {
        return Stream.concat(
                        status.hasCatalog() ? Stream.of(status.getCatalog()) : Stream.empty(),
                        status.getNamespacesList().stream())
                .toList();
    }

    static List<Problem> listOutages(List<NamespaceStatus> groups) {
        Map<String, List<NamespaceStatus>> groupsByCause = groups.stream()
                .filter(group -> !group.getServing())
                .collect(
                        Collectors.groupingBy(NamespaceStatus::getWaitingFor, LinkedHashMap::new, Collectors.toList()));
        return groupsByCause.values().stream().map(Problem::describeOutage).toList();
    }

    private static Problem describeOutage(List<NamespaceStatus> groups) {
        NamespaceStatus first = groups.getFirst();
        boolean sameRemedy = groups.stream().allMatch(group -> group.getRemedy().equals(first.getRemedy()));
        return new Problem(
                true,
                "Not serving: "
                        + formatNames(
                                groups.stream().map(NamespaceStatus::getName).toList()),
                "Waiting for " + first.getWaitingFor() + "."
                        + (sameRemedy ? "" : " Each group needs its own command, such as:"),
                first.getRemedy());
    }

    private static void addNodeProblems(List<Problem> problems, NodeStatus node, List<NamespaceStatus> groups) {
        List<String> impaired = groups.stream()
                .filter(group -> group.getMembersList().stream()
                        .anyMatch(member -> member.getNode().equals(node.getName()) && !isNormal(member)))
                .map(NamespaceStatus::getName)
                .toList();
        String title = "Node " + node.getName() + " is " + node.getState();
        String effect = impaired.isEmpty()
                ? "It holds no replica. "
                : Html.formatCount(impaired.size(), "group") + " cannot reach it: " + formatNames(impaired) + ". ";
        switch (node.getState()) {
            case "dead" ->
                problems.add(new Problem(
                        false,
                        title,
                        effect + "Restart it. After the replacement timeout, groups with a majority move to other"
                                + " nodes, if there are any. If it will not return:",
                        "viewstamp node remove " + node.getName()));
            case "suspect" ->
                problems.add(new Problem(
                        false, title, "It does not answer in time. Check its process, its disk and its network.", ""));
            default -> {
                if (!impaired.isEmpty()) {
                    problems.add(new Problem(
                            false,
                            "Node " + node.getName() + " has " + Html.formatCount(impaired.size(), "replica")
                                    + " loading or not in normal status",
                            "Groups: " + formatNames(impaired) + ". Restart no other node until this has ended.",
                            ""));
                }
            }
        }
    }

    static boolean isNormal(MemberStatus member) {
        return member.getStatus().equals("normal") && !member.getLoading();
    }

    private static String formatNames(List<String> names) {
        int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
        return names.stream()
                .limit(MAX_LISTED_NAME_COUNT)
                .collect(Collectors.joining(", ", "", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
    }

    void appendTo(Html html) {
        html.append(
                "<div class='problem {}'><strong>{}</strong><p>{}</p>", outage ? "bad" : "warning", title, explanation);
        if (!command.isEmpty()) {
            html.append("<code>{}</code>", command);
        }
        html.append("</div>");
    }
}
