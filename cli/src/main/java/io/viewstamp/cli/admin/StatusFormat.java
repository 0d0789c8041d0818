package io.viewstamp.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.Table;
import io.viewstamp.cli.command.Text;
import io.viewstamp.client.LockWaitStatus;
import io.viewstamp.monitoring.RemedyPlan;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.ResourceUsage;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text and JSON forms of the cluster's status. In JSON, ids are strings, as they can exceed 53 bits. */
final class StatusFormat {
    private StatusFormat() {}

    static String formatText(ClusterStatus status) {
        String summary = status.getClusterId() == 0
                ? "The cluster is not initialized; run 'viewstamp init'"
                : "Cluster " + formatClusterId(status) + ", balancer "
                        + (status.getBalancerPaused() ? "paused" : "running");
        List<String> sections = new ArrayList<>();
        sections.add(summary + " (reported by " + Text.escapeControls(status.getReportingNode()) + ")");

        Table nodes = new Table(
                "NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "PRIMARIES", "MEMORY", "DISK", "CONNECTIONS", "LABELS");
        for (NodeStatus node : status.getNodesList()) {
            nodes.addRow(
                    node.getName(),
                    node.getAddress(),
                    node.getZone(),
                    node.getState() + (node.getSickReason().isEmpty() ? "" : "(sick)"),
                    node.getReplicaCount(),
                    node.getPrimaryCount(),
                    formatUsage(node, "memory_bytes"),
                    formatUsage(node, "disk_bytes"),
                    formatUsage(node, "connections"),
                    String.join(",", node.getLabelsList()));
        }
        sections.add(nodes.toString());
        status.getNodesList().forEach(node -> sections.addAll(describeFaults(node)));

        List<NamespaceStatus> groups = new ArrayList<>(status.getNamespacesList());
        groups.addAll(status.getPendingGroupsList());
        if (status.hasCatalog()) {
            groups.add(status.getCatalog());
        }
        if (!groups.isEmpty()) {
            sections.add(formatGroups(groups));
        }
        groups.stream()
                .filter(group -> !group.getWaitingFor().isEmpty())
                .forEach(group ->
                        sections.add(Text.escapeControls(group.getName() + " waits for: " + group.getWaitingFor())));
        RemedyPlan plan = RemedyPlan.create(status, groups);
        if (!plan.commands().isEmpty()) {
            sections.add(Stream.concat(Stream.of("remedy: " + plan.describeSteps() + ":"), plan.commands().stream())
                    .map(Text::escapeControls)
                    .collect(Collectors.joining("\n  ")));
        }
        groups.stream()
                .filter(group -> !group.getRepairBlockedBy().isEmpty())
                .forEach(group -> sections.add(Text.escapeControls(
                        group.getName() + " cannot replace a member: " + group.getRepairBlockedBy())));
        groups.stream()
                .filter(group -> group.getUnownedShardCount() > 0)
                .forEach(group -> sections.add(
                        group.getName() + " has shards without an owner: " + group.getUnownedShardCount()));
        groups.stream().filter(NamespaceStatus::hasLockWait).forEach(group -> sections.add(formatLockWait(group)));
        for (NamespaceStatus group : groups) {
            group.getNoticesList().forEach(notice -> sections.add(Text.escapeControls(group.getName() + " " + notice)));
        }
        int setAsideCount = status.getNodesList().stream()
                .mapToInt(NodeStatus::getSetAsideReplicasCount)
                .sum();
        if (setAsideCount > 0) {
            sections.add("Set-aside replicas of replaced groups: " + setAsideCount + "; see: viewstamp set-aside list");
        }
        describeUpgrade(status.getNodesList(), groups).ifPresent(sections::add);
        return String.join("\n\n", sections);
    }

    /** Both ends report a link, and the one with the lower name lists it. */
    private static List<String> describeFaults(NodeStatus node) {
        List<String> faults = new ArrayList<>();
        if (!node.getSickReason().isEmpty()) {
            faults.add("Node " + node.getName() + " is sick: " + node.getSickReason());
        }
        node.getFaultyLinksList().stream()
                .filter(link -> node.getName().compareTo(link.getPeer()) < 0)
                .forEach(link -> faults.add("The link between " + node.getName() + " and " + link.getPeer()
                        + " is faulty: " + link.getReason()));
        return faults.stream().map(Text::escapeControls).toList();
    }

    private static String formatLockWait(NamespaceStatus group) {
        LockWaitInfo wait = group.getLockWait();
        return Text.escapeControls(group.getName() + " " + LockWaits.describeWait(wait))
                + (wait.getState() == LockWaitInfo.State.RUNNING
                        ? "\n  remaining: " + Math.ceilDiv(wait.getRemainingMillis(), 1000) + "s"
                        : "");
    }

    private static Optional<String> describeUpgrade(List<NodeStatus> allNodes, List<NamespaceStatus> groups) {
        List<NodeStatus> nodes = allNodes.stream()
                .filter(node -> !node.getState().equals("removed"))
                .toList();
        int level = nodes.stream().mapToInt(NodeStatus::getFeatureLevel).max().orElse(0);
        List<String> outdatedNodes = nodes.stream()
                .filter(node -> node.getFeatureLevel() < level)
                .map(NodeStatus::getName)
                .toList();
        long groupCount = groups.stream()
                .filter(group -> group.getFeatureLevel() != 0 && group.getFeatureLevel() < level)
                .count();
        return outdatedNodes.isEmpty() && groupCount == 0
                ? Optional.empty()
                : Optional.of(Text.escapeControls("Below feature level " + level + ": " + groupCount + " of "
                        + groups.size() + " groups"
                        + (outdatedNodes.isEmpty() ? "" : "; nodes to upgrade: " + String.join(", ", outdatedNodes))));
    }

    /** Returns the used percentage of a budget and its limit, or an empty string if the node did not report it. */
    private static String formatUsage(NodeStatus node, String resource) {
        return node.getResourcesList().stream()
                .filter(usage -> usage.getResource().equals(resource))
                .map(usage -> Math.round(100.0 * usage.getUsed() / Math.max(1, usage.getLimit())) + "% of "
                        + (resource.endsWith("_bytes")
                                ? (usage.getLimit() >> 20) + " MiB"
                                : String.valueOf(usage.getLimit())))
                .findFirst()
                .orElse("");
    }

    private static String formatMember(MemberStatus member) {
        if (!member.getStatus().equals("normal")) {
            return member.getNode() + "(" + member.getStatus() + ")";
        }
        return member.getNode() + (member.getLoading() ? "(loading)" : "");
    }

    private static String formatGroups(List<NamespaceStatus> groups) {
        Table table = new Table("NAMESPACE", "SERVING", "EPOCH", "VIEW", "PRIMARY", "BYTES", "MEMBERS");
        for (NamespaceStatus group : groups) {
            String members = group.getMembersList().stream()
                    .map(StatusFormat::formatMember)
                    .collect(Collectors.joining(","));
            table.addRow(
                    group.getName(),
                    group.getServing() ? "yes" : "no",
                    group.getEpoch(),
                    group.getView(),
                    group.getPrimary(),
                    group.getStoredBytes(),
                    members);
        }
        return table.toString();
    }

    static void putStatus(ObjectNode result, ClusterStatus status) {
        result.put("cluster_id", status.getClusterId() == 0 ? null : formatClusterId(status))
                .put("reporting_node", status.getReportingNode())
                .put("balancer_paused", status.getBalancerPaused());
        ArrayNode nodes = result.putArray("nodes");
        for (NodeStatus node : status.getNodesList()) {
            ObjectNode object = nodes.addObject();
            ArrayNode staleGroupIds = object.put("name", node.getName())
                    .put("address", node.getAddress())
                    .put("zone", node.getZone())
                    .put("feature_level", node.getFeatureLevel())
                    .put("state", node.getState())
                    .put("sick_reason", node.getSickReason().isEmpty() ? null : node.getSickReason())
                    .put("replica_count", node.getReplicaCount())
                    .put("primary_count", node.getPrimaryCount())
                    .putArray("stale_group_ids");
            node.getStaleGroupIdsList().forEach(groupId -> staleGroupIds.add(Long.toUnsignedString(groupId)));
            node.getLabelsList().forEach(object.putArray("labels")::add);
            ObjectNode faultyLinks = object.putObject("faulty_links");
            node.getFaultyLinksList().forEach(link -> faultyLinks.put(link.getPeer(), link.getReason()));
            ObjectNode resources = object.putObject("resources");
            for (ResourceUsage usage : node.getResourcesList()) {
                resources
                        .putObject(usage.getResource())
                        .put("used", usage.getUsed())
                        .put("limit", usage.getLimit());
            }
        }
        ArrayNode namespaces = result.putArray("namespaces");
        status.getNamespacesList().forEach(group -> putGroup(namespaces.addObject(), group));
        ArrayNode pendingGroups = result.putArray("pending_groups");
        status.getPendingGroupsList().forEach(group -> putGroup(pendingGroups.addObject(), group));
        if (status.hasCatalog()) {
            putGroup(result.putObject("catalog"), status.getCatalog());
        }
        RemedyPlan plan = RemedyPlan.create(
                status,
                Stream.of(List.of(status.getCatalog()), status.getNamespacesList(), status.getPendingGroupsList())
                        .flatMap(List::stream)
                        .toList());
        ObjectNode remedy = result.putObject("remedy_plan").put("new_node_count", plan.newNodeCount());
        plan.outdatedNodes().forEach(remedy.putArray("outdated_nodes")::add);
        plan.commands().forEach(remedy.putArray("commands")::add);
    }

    static void putGroup(ObjectNode object, NamespaceStatus group) {
        object.put("name", group.getName())
                .put("group_id", Long.toUnsignedString(group.getGroupId()))
                .put("epoch", group.getEpoch())
                .put("view", group.getView())
                .put("primary", emptyToNull(group.getPrimary()))
                .put("serving", group.getServing())
                .put("feature_level", group.getFeatureLevel())
                .put("quota_bytes", group.getQuotaBytes() == 0 ? null : Long.valueOf(group.getQuotaBytes()))
                .put("stored_bytes", group.getStoredBytes())
                .put("requests_per_second", group.getRequestsPerSecond())
                .put("unowned_shard_count", group.getUnownedShardCount())
                .put("repair_blocked_by", emptyToNull(group.getRepairBlockedBy()))
                .put("waiting_for", emptyToNull(group.getWaitingFor()))
                .put("remedy", emptyToNull(group.getRemedy()));
        LockWaitReport.putWait(object, LockWaitStatus.from(group.getLockWait()));
        if (group.getLockWait().getState() == LockWaitInfo.State.RUNNING) {
            object.withObjectProperty("lock_wait")
                    .put("remaining_millis", group.getLockWait().getRemainingMillis());
        }
        group.getNoticesList().forEach(object.putArray("notices")::add);
        ArrayNode members = object.putArray("members");
        for (MemberStatus member : group.getMembersList()) {
            members.addObject()
                    .put("node", member.getNode())
                    .put("status", member.getStatus())
                    .put("loading", member.getLoading())
                    .put("epoch", member.getEpoch())
                    .put("view", member.getView())
                    .put("op_number", member.getOpNumber())
                    .put("commit_number", member.getCommitNumber());
        }
    }

    private static String formatClusterId(ClusterStatus status) {
        return HexFormat.of().toHexDigits(status.getClusterId());
    }

    private static @Nullable String emptyToNull(String text) {
        return text.isEmpty() ? null : text;
    }
}
