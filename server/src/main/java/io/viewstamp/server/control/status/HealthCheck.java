package io.viewstamp.server.control.status;

import io.viewstamp.management.ClusterDirectory;
import io.viewstamp.management.ClusterHealth;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.LocalReports;
import io.viewstamp.server.api.NodeHealth;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Derives a node's health from a survey of its groups. Only a primary knows whether a backup is caught up: a replica
 * that has just resumed from its disk is normal however much it has missed.
 */
public final class HealthCheck {
    private final ControlContext context;
    private final LocalReports localReports;
    private final ClusterDirectory directory;
    private final String nodeName;
    private final List<GroupDescriptor> ownGroups;
    private final boolean initialized;

    public HealthCheck(ControlContext context, LocalReports localReports) {
        this.context = context;
        this.localReports = localReports;
        this.directory = context.directory();
        this.nodeName = context.identity().name();
        this.ownGroups = context.getGroupsOf(nodeName);
        this.initialized = context.findCatalog() != null;
    }

    public CompletableFuture<NodeHealth> run() {
        List<String> nodes = ownGroups.stream()
                .flatMap(group -> group.members().stream())
                .distinct()
                .filter(node -> node.equals(nodeName) || directory.isReachable(node))
                .toList();
        Survey.Builder request = Survey.newBuilder();
        ownGroups.forEach(group -> request.addGroupIds(group.groupId()));
        CompletableFuture<List<HostedReplica>> reports = new CompletableFuture<>();
        localReports.collectReports(reports::complete);
        return ClusterStatusQuery.collect(context, nodes, request).thenCombine(reports, this::describeHealth);
    }

    private NodeHealth describeHealth(ClusterStatusQuery survey, List<HostedReplica> replicas) {
        List<String> problems = new ArrayList<>();
        if (!initialized) {
            problems.add("it is not part of an initialized cluster yet");
        }
        ClusterHealth health = directory.getHealth();
        if (health.isSick(nodeName)) {
            problems.add("it is sick: " + health.sickNodes().get(nodeName));
        }
        int notServingCount = 0;
        for (GroupDescriptor group : ownGroups) {
            ReplicaState primary = survey.getReplicas(group.groupId()).values().stream()
                    .filter(ReplicaState::getServing)
                    .max(Comparator.comparingLong(ReplicaState::getEpoch).thenComparingLong(ReplicaState::getView))
                    .orElse(null);
            notServingCount += primary == null ? 1 : 0;
            String problem = findProblem(survey.getReplicas(group.groupId()).get(nodeName), primary);
            if (problem != null) {
                problems.add("its replica of " + Descriptors.getDisplayName(group) + " " + problem);
            }
        }
        int degradedCount = 0;
        int noMajorityCount = 0;
        for (GroupDescriptor group : directory.getDescriptors()) {
            long reachableCount =
                    group.members().stream().filter(directory::isReachable).count();
            degradedCount += reachableCount < group.members().size() ? 1 : 0;
            noMajorityCount += 2 * reachableCount <= group.members().size() ? 1 : 0;
        }
        List<String> nodeStates = directory.getMembers().stream()
                .map(new StatusReporter(context)::describeState)
                .toList();
        return new NodeHealth(
                problems,
                replicas,
                nodeStates,
                notServingCount,
                degradedCount,
                noMajorityCount,
                health.isSick(nodeName),
                health.sickNodes().size(),
                health.getFaultyLinks(nodeName).size(),
                localReports.getLedger().describeResources(),
                collectRequestRates(replicas));
    }

    private Map<String, Long> collectRequestRates(List<HostedReplica> replicas) {
        Map<String, Long> requestRates = new TreeMap<>();
        for (HostedReplica replica : replicas) {
            GroupDescriptor group = directory.findDescriptor(replica.groupId());
            if (replica.report().serving() && group != null && !group.isCatalog() && !group.isPending()) {
                requestRates.put(group.namespace(), directory.getRequestRate(group.groupId()));
            }
        }
        return requestRates;
    }

    private @Nullable String findProblem(@Nullable ReplicaState local, @Nullable ReplicaState primary) {
        if (local == null) {
            return "is not running";
        }
        if (local.getStatus() != ReplicaState.Status.NORMAL) {
            return "has the status " + local.getStatus().name().toLowerCase(Locale.ROOT);
        }
        if (local.getLoading()) {
            return local.getIsUnloaded() ? "has no memory for its state" : "is loading its state";
        }
        if (local.getUnconfirmed()) {
            return "waits for a reply from every node";
        }
        if (primary == null) {
            return "has no serving primary";
        }
        boolean caughtUp = local.getEpoch() == primary.getEpoch()
                && local.getView() == primary.getView()
                && (local.getServing() || primary.getCaughtUpBackupsList().contains(nodeName));
        return caughtUp ? null : "is behind its primary";
    }
}
