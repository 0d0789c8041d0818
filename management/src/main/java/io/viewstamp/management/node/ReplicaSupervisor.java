package io.viewstamp.management.node;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.LocalReplica;
import io.viewstamp.management.LocalReplica.Phase;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ReplicaController;
import io.viewstamp.management.StartMode;
import io.viewstamp.management.gossip.GroupDirectory;
import io.viewstamp.management.placement.LedGroup;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Keeps the local replicas and the descriptors in agreement; whichever knows the later epoch informs the other. */
final class ReplicaSupervisor {
    private final String ownName;
    private final ManagerHost host;
    private final ReplicaController controller;
    private final GroupDirectory directory;
    private final Map<Long, LocalReplica> replicas = new TreeMap<>();
    private final RequestRates requestRates = new RequestRates();

    /** The groups that reported a change during the current collection, whose collected reports may be older. */
    private final Set<Long> changedGroupIds = new TreeSet<>();

    ReplicaSupervisor(String ownName, ManagerHost host, ReplicaController controller, GroupDirectory directory) {
        this.ownName = ownName;
        this.host = host;
        this.controller = controller;
        this.directory = directory;
    }

    void putReport(LocalReplica replica) {
        replicas.put(replica.groupId(), replica);
        changedGroupIds.add(replica.groupId());
    }

    /** Collects all reports, reconciles every group and runs {@code onDone}. One collection runs at a time. */
    void refreshReports(Runnable onDone) {
        changedGroupIds.clear();
        controller.collectReports(reports -> {
            replicas.keySet().retainAll(changedGroupIds);
            for (LocalReplica report : reports) {
                if (!changedGroupIds.contains(report.groupId())) {
                    replicas.put(report.groupId(), report);
                }
            }
            requestRates.recordCounts(reports, host.getNanoTime());
            Set<Long> groupIds = new TreeSet<>(replicas.keySet());
            groupIds.addAll(directory.getOwnGroupIds());
            groupIds.forEach(this::reconcileGroup);
            onDone.run();
        });
    }

    void reconcileGroup(long groupId) {
        GroupDescriptor group = directory.findDescriptor(groupId);
        LocalReplica replica = replicas.get(groupId);
        if (group == null) {
            return;
        }
        if (group.deleted()) {
            if (replicas.remove(groupId) != null) {
                controller.stopReplica(groupId);
            }
        } else if (replica == null || replica.epoch() < group.epoch()) {
            if (group.members().contains(ownName)) {
                controller.startReplica(group, StartMode.RECOVERY);
            } else if (replica != null && replica.phase() != Phase.RETIRED) {
                controller.announceDescriptor(group);
            }
        } else if (replica.epoch() > group.epoch()) {
            directory.publishDescriptor(new GroupDescriptor(
                    groupId,
                    group.namespace(),
                    replica.epoch(),
                    replica.members(),
                    replica.previousMembers(),
                    false,
                    replica.protocolBytes()));
        } else if (replica.serving()) {
            long requestRate = requestRates.findRate(groupId).orElse(directory.getRequestRate(groupId));
            directory.publishOwnHint(group, replica.view(), replica.storedBytes(), requestRate);
        }
    }

    Map<Long, LedGroup> getLedGroups() {
        Map<Long, LedGroup> groups = new LinkedHashMap<>();
        for (LocalReplica replica : replicas.values()) {
            GroupDescriptor group = directory.findDescriptor(replica.groupId());
            if (replica.serving() && group != null && !group.deleted() && group.epoch() == replica.epoch()) {
                groups.put(group.groupId(), new LedGroup(group, replica));
            }
        }
        return groups;
    }

    /** Returns true if a replica is loading or recovering, or has yet to start. */
    boolean isAnyLoading() {
        return !replicas.keySet().containsAll(directory.getOwnGroupIds())
                || replicas.values().stream().anyMatch(LocalReplica::loading);
    }

    boolean isAnyServingWithBackups() {
        return replicas.values().stream()
                .anyMatch(replica -> replica.serving() && replica.members().size() > 1);
    }

    /** Returns true if one of the groups has a local replica that is not in normal operation. */
    boolean isAnyChanging(Set<Long> groupIds) {
        return replicas.values().stream()
                .anyMatch(replica -> replica.phase() == Phase.CHANGING && groupIds.contains(replica.groupId()));
    }

    /** Returns the nodes that the local replicas depend on, with true for those that host one of their primaries. */
    Map<String, Boolean> computeWatches() {
        Map<String, Boolean> watches = new TreeMap<>();
        for (LocalReplica replica : replicas.values()) {
            if (replica.phase() == Phase.RETIRED) {
                continue;
            }
            List<String> previousMembers = replica.phase() == Phase.CHANGING ? replica.previousMembers() : List.of();
            previousMembers.forEach(node -> watches.putIfAbsent(node, false));
            boolean isMember = replica.members().contains(ownName);
            for (String node : replica.members()) {
                watches.merge(node, isMember && node.equals(replica.primary()), Boolean::logicalOr);
            }
        }
        watches.remove(ownName);
        return watches;
    }
}
