package io.viewstamp.monitoring;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One unhealthy condition of the cluster.
 *
 * @param outage true if some requests cannot be served
 * @param commands resolve the problem as {@code explanation} describes; empty if no operator is needed
 */
record Problem(boolean outage, String title, String explanation, List<String> commands) {
    private static final int MAX_LISTED_NAME_COUNT = 6;

    Problem(boolean outage, String title, String explanation, String... commands) {
        this(outage, title, explanation, List.of(commands));
    }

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
        Outage outage = Outage.of(status, groups);
        List<Problem> problems = new ArrayList<>(outage.listProblems());
        problems.addAll(listShardProblems(groups));
        Set<String> absentNodes = outage.getAbsentNodes();
        List<NamespaceStatus> servingGroups =
                groups.stream().filter(NamespaceStatus::getServing).toList();
        for (NodeStatus node : status.getNodesList()) {
            if (!absentNodes.contains(node.getName())) {
                addNodeProblems(problems, node, servingGroups);
                addHealthProblems(problems, node);
            }
        }
        addBudgetProblems(problems, status.getNodesList());
        addLockWaitProblems(problems, servingGroups);
        addGroupProblems(problems, servingGroups);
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

    /** Returns one problem for the shards without an owner in {@code groups}, if there are any. */
    static List<Problem> listShardProblems(List<NamespaceStatus> groups) {
        List<NamespaceStatus> affected = groups.stream()
                .filter(group -> group.getServing() && group.getUnownedShardCount() > 0)
                .sorted(Comparator.comparingInt(NamespaceStatus::getUnownedShardCount)
                        .reversed())
                .toList();
        if (affected.isEmpty()) {
            return List.of();
        }
        long shardCount = affected.stream()
                .mapToLong(NamespaceStatus::getUnownedShardCount)
                .sum();
        return List.of(new Problem(
                false,
                Html.formatCount(shardCount, "shard") + " without an owner: " + formatGroupNames(affected),
                "Nobody serves them. Start the absent workers, or add capacity. To see the count of each set:",
                affected.stream()
                        .limit(MAX_LISTED_NAME_COUNT)
                        .map(group -> "viewstamp shards list --namespace " + group.getName())
                        .toList()));
    }

    private static void addBudgetProblems(List<Problem> problems, List<NodeStatus> nodes) {
        for (String resource : Usage.NODE_RESOURCES) {
            List<String> names = nodes.stream()
                    .filter(node -> Usage.ofBudget(node, resource).isHigh())
                    .map(NodeStatus::getName)
                    .toList();
            if (!names.isEmpty()) {
                problems.add(
                        new Problem(
                                false,
                                "Over " + Usage.WARNING_PERCENT + "% of " + resource + " used on " + formatNames(names),
                                resource.equals("connections")
                                        ? "At the limit a node refuses new connections. Close unused clients, or add capacity."
                                        : "At the limit all namespaces of a node refuse writes that add data. Delete keys, or add capacity."));
            }
        }
    }

    private static void addLockWaitProblems(List<Problem> problems, List<NamespaceStatus> groups) {
        for (LockWaitInfo.State state : List.of(LockWaitInfo.State.UNSTATED, LockWaitInfo.State.RUNNING)) {
            List<NamespaceStatus> waiting = groups.stream()
                    .filter(group -> group.getLockWait().getState() == state)
                    .toList();
            if (waiting.isEmpty()) {
                continue;
            }
            String knownTtl =
                    " The longest known TTL is " + formatLongest(waiting, LockWaitInfo::getKnownTtlMillis) + ".";
            problems.add(new Problem(
                    false,
                    "Leases and leased keys are refused: " + formatGroupNames(waiting),
                    state == LockWaitInfo.State.UNSTATED
                            ? "Locks from before a restore, a forced recovery or a deletion may still be held."
                                    + knownTtl + " State how long their holders can still act:"
                            : "Earlier locks expire within " + formatLongest(waiting, LockWaitInfo::getRemainingMillis)
                                    + "." + knownTtl + " To change the wait:",
                    waiting.stream()
                            .limit(MAX_LISTED_NAME_COUNT)
                            .map(group -> LockWaits.formatRemedy(group.getName()))
                            .toList()));
        }
    }

    private static String formatLongest(List<NamespaceStatus> groups, ToLongFunction<LockWaitInfo> millis) {
        long longestMillis = groups.stream()
                .map(NamespaceStatus::getLockWait)
                .mapToLong(millis)
                .max()
                .orElse(0);
        return Math.ceilDiv(longestMillis, 1000) + "s";
    }

    private static void addGroupProblems(List<Problem> problems, List<NamespaceStatus> groups) {
        List<NamespaceStatus> blocked = groups.stream()
                .filter(group -> !group.getRepairBlockedBy().isEmpty())
                .toList();
        if (!blocked.isEmpty()) {
            problems.add(new Problem(
                    false,
                    "Cannot replace a member: " + formatGroupNames(blocked),
                    "For " + blocked.getFirst().getName() + ", "
                            + blocked.getFirst().getRepairBlockedBy() + "."));
        }
        List<NamespaceStatus> full =
                groups.stream().filter(group -> Usage.ofQuota(group).isHigh()).toList();
        if (!full.isEmpty()) {
            problems.add(new Problem(
                    false,
                    "Over " + Usage.WARNING_PERCENT + "% of the quota used: " + formatGroupNames(full),
                    "Writes beyond the quota are refused. Delete keys, or raise it if the nodes have the memory:",
                    full.stream()
                            .limit(MAX_LISTED_NAME_COUNT)
                            .map(group -> "viewstamp namespace set-quota " + group.getName() + " --quota-bytes "
                                    + 2 * Math.max(group.getQuotaBytes(), group.getStoredBytes()))
                            .toList()));
        }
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
                        false, title, "It does not answer in time. Check its process, its disk and its network."));
            case "removed" -> {
                if (!impaired.isEmpty()) {
                    problems.add(new Problem(
                            false,
                            title + ", but not replaced yet",
                            "Groups: " + formatNames(impaired)
                                    + ". If every live node is already a member, start a new node."));
                }
            }
            default -> {
                if (!impaired.isEmpty()) {
                    problems.add(new Problem(
                            false,
                            "Node " + node.getName() + " has " + Html.formatCount(impaired.size(), "replica")
                                    + " loading or not in normal status",
                            "Groups: " + formatNames(impaired) + ". Stop no running node until this has ended."));
                }
            }
        }
    }

    private static void addHealthProblems(List<Problem> problems, NodeStatus node) {
        if (!node.getSickReason().isEmpty()) {
            problems.add(new Problem(
                    false,
                    "Node " + node.getName() + " is sick: " + node.getSickReason(),
                    "Check its CPU, its disk and its network. Its primaries move at once, and its replicas after the"
                            + " replacement timeout, if there are other nodes."));
        }
        node.getFaultyLinksList().stream()
                .filter(link -> node.getName().compareTo(link.getPeer()) < 0)
                .forEach(link -> problems.add(new Problem(
                        false,
                        "The link between " + node.getName() + " and " + link.getPeer() + " is faulty: "
                                + link.getReason(),
                        "Check the network. After the replacement timeout, groups with both nodes replace one of"
                                + " them, if there are other nodes.")));
    }

    static boolean isNormal(MemberStatus member) {
        return member.getStatus().equals("normal") && !member.getLoading();
    }

    static String formatGroupNames(List<NamespaceStatus> groups) {
        return formatNames(groups.stream().map(NamespaceStatus::getName).toList());
    }

    static String formatNames(List<String> names) {
        int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
        return names.stream()
                .limit(MAX_LISTED_NAME_COUNT)
                .collect(Collectors.joining(", ", "", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
    }

    void appendTo(Html html) {
        html.append(
                "<div class='problem {}'><strong>{}</strong><p>{}</p>", outage ? "bad" : "warning", title, explanation);
        if (!commands.isEmpty()) {
            html.append("<div class='commands'>");
            commands.forEach(command -> html.append("<code>{}</code><br>", command));
            html.append("</div>");
        }
        html.append("</div>");
    }
}
