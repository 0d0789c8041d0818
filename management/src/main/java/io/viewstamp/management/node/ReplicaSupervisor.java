package io.viewstamp.management.node;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.LocalReplica;
import io.viewstamp.management.LocalReplica.Phase;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ReplicaController;
import io.viewstamp.management.StartMode;
import io.viewstamp.management.Watch;
import io.viewstamp.management.gossip.GroupDirectory;
import io.viewstamp.management.gossip.Intents;
import io.viewstamp.management.placement.LedGroup;
import io.viewstamp.management.placement.LedGroups;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps the local replicas and the descriptors in agreement; whichever knows the later epoch informs the other. It visits only the groups that have changed. */
final class ReplicaSupervisor {
    private final String ownName;
    private final ManagerHost host;
    private final ReplicaController controller;
    private final GroupDirectory directory;
    private final Map<Long, LocalReplica> replicas = new HashMap<>();
    private final Intents intents;
    private final RequestRates requestRates = new RequestRates();
    private final LedGroups ledGroups = new LedGroups();
    private final WatchCounts watches;

    /** The groups that the next collection reconciles even if their replica has not changed. */
    private final Set<Long> pendingGroupIds = new TreeSet<>();

    /** The measured replicas whose request count has grown since the last collection. */
    private final Set<Long> requestedGroupIds = new HashSet<>();

    /** The groups whose replica is loading or recovering, or has yet to start. */
    private final Set<Long> loadingGroupIds = new HashSet<>();

    ReplicaSupervisor(
            String ownName, ManagerHost host, ReplicaController controller, GroupDirectory directory, Intents intents) {
        this.intents = intents;
        this.watches = new WatchCounts(ownName);
        this.ownName = ownName;
        this.host = host;
        this.controller = controller;
        this.directory = directory;
    }

    void putReport(LocalReplica replica) {
        replaceReport(replica.groupId(), replica);
    }

    private void replaceReport(long groupId, @Nullable LocalReplica replica) {
        LocalReplica previous = replica == null ? replicas.remove(groupId) : replicas.put(groupId, replica);
        if (previous != null) {
            watches.countReplica(previous, -1);
        }
        if (replica != null) {
            watches.countReplica(replica, 1);
            if (previous != null && previous.serving() != replica.serving()) {
                requestRates.stopMeasuring(groupId);
            }
            if (isMeasured(replica) && replica.requestCount() > (previous == null ? 0 : previous.requestCount())) {
                requestedGroupIds.add(groupId);
            }
        }
        pendingGroupIds.add(groupId);
        updateLoading(groupId);
    }

    /** The hint or the target of the group has changed. */
    void reconcileSoon(long groupId) {
        if (replicas.containsKey(groupId)) {
            pendingGroupIds.add(groupId);
        }
    }

    /** Collects the changed reports, reconciles their groups and runs {@code onDone}. One collection runs at a time. */
    void refreshReports(Runnable onDone) {
        controller.collectChanges(this::applyChanges, () -> {
            List<Long> groupIds = List.copyOf(pendingGroupIds);
            pendingGroupIds.clear();
            for (long groupId : groupIds) {
                measureRate(groupId);
                reconcileGroup(groupId);
            }
            requestedGroupIds.clear();
            onDone.run();
        });
    }

    private void applyChanges(ReplicaController.Changes changes) {
        changes.removedGroupIds().forEach(groupId -> replaceReport(groupId, null));
        changes.replicas().forEach(this::putReport);
    }

    /** Spread clients choose their member at random, so the successor's rate stands for that of each backup. */
    private boolean isMeasured(LocalReplica replica) {
        return replica.serving()
                || (replica.phase() == Phase.NORMAL
                        && replica.members().size() > 1
                        && replica.getSuccessor().equals(ownName));
    }

    private long getPublishedRate(LocalReplica replica) {
        return replica.serving()
                ? directory.getRequestRate(replica.groupId())
                : directory.getBackupRequestRate(replica.groupId());
    }

    private void measureRate(long groupId) {
        LocalReplica replica = replicas.get(groupId);
        boolean hasPublishedRate = replica != null && getPublishedRate(replica) > 0;
        if (replica == null
                || !isMeasured(replica)
                || (!hasPublishedRate && requestRates.isIdle(groupId, replica.requestCount()))) {
            requestRates.stopMeasuring(groupId);
        } else if (hasPublishedRate || requestedGroupIds.contains(groupId) || requestRates.isMeasuring(groupId)) {
            requestRates.recordCount(groupId, replica.requestCount(), host.getNanoTime());
            pendingGroupIds.add(groupId);
        }
    }

    void reconcileGroup(long groupId) {
        exchangeEpochs(groupId);
        updateLoading(groupId);
        GroupDescriptor group = directory.findDescriptor(groupId);
        LocalReplica replica = replicas.get(groupId);
        if (replica != null
                && replica.serving()
                && group != null
                && !group.deleted()
                && group.epoch() == replica.epoch()) {
            ledGroups.putGroup(
                    new LedGroup(group, replica),
                    !intents.getTargetMembers(groupId).isEmpty(),
                    directory.getRequestRate(groupId) > 0);
        } else {
            ledGroups.removeGroup(groupId);
        }
    }

    private void updateLoading(long groupId) {
        LocalReplica replica = replicas.get(groupId);
        if (replica == null ? directory.getOwnGroupIds().contains(groupId) : replica.loading()) {
            loadingGroupIds.add(groupId);
        } else {
            loadingGroupIds.remove(groupId);
        }
    }

    /** A call of the controller is repeated in each collection, until a report shows its effect. */
    private void exchangeEpochs(long groupId) {
        GroupDescriptor group = directory.findDescriptor(groupId);
        LocalReplica replica = replicas.get(groupId);
        if (group == null) {
            return;
        }
        if (group.deleted()) {
            if (replica != null) {
                replaceReport(groupId, null);
                controller.stopReplica(groupId);
            }
        } else if (replica == null || replica.epoch() < group.epoch()) {
            if (group.members().contains(ownName)) {
                controller.startReplica(group, StartMode.RECOVERY);
                pendingGroupIds.add(groupId);
            } else if (replica != null && replica.phase() != Phase.RETIRED) {
                controller.announceDescriptor(group);
                pendingGroupIds.add(groupId);
            }
        } else if (replica.epoch() > group.epoch()) {
            directory.publishDescriptor(new GroupDescriptor(
                    groupId,
                    group.namespace(),
                    replica.epoch(),
                    replica.members(),
                    replica.previousMembers(),
                    false,
                    replica.protocolBytes(),
                    false,
                    group.pendingLabels()));
        } else if (replica.serving()) {
            long requestRate = requestRates.findRate(groupId).orElse(directory.getRequestRate(groupId));
            directory.publishOwnHint(group, replica.view(), replica.storedBytes(), requestRate);
        } else if (isMeasured(replica)) {
            requestRates.findRate(groupId).ifPresent(rate -> directory.publishBackupRate(group, replica.view(), rate));
        }
    }

    LedGroups getLedGroups() {
        return ledGroups;
    }

    /** Returns true if a replica is loading or recovering, or has yet to start. */
    boolean isAnyLoading() {
        return !loadingGroupIds.isEmpty();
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

    /** See {@link WatchCounts#computeWatches}. */
    Map<String, Watch> computeWatches() {
        return watches.computeWatches();
    }
}
