package io.viewstamp.server.control;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.LocalReplica;
import io.viewstamp.management.ReplicaController;
import io.viewstamp.management.StartMode;
import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.LocalReports.ReplicaChange;
import io.viewstamp.server.control.cluster.Constraints;
import io.viewstamp.server.control.cluster.Descriptors;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents the node's Viewstamped Replication replicas to the protocol-agnostic manager. */
final class ReplicaAdapter implements ReplicaController {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaAdapter.class);

    private final DataPlane dataPlane;
    private final Consumer<ReplicaChange> changeListener;
    private final BiConsumer<GroupDescriptor, Runnable> startScheduler;
    private final Set<Long> undecodableGroupIds = new HashSet<>();

    /**
     * @param changeListener gets each change that the manager collects
     * @param startScheduler runs the start of a replica now or later, or drops it
     */
    ReplicaAdapter(
            DataPlane dataPlane,
            Consumer<ReplicaChange> changeListener,
            BiConsumer<GroupDescriptor, Runnable> startScheduler) {
        this.changeListener = changeListener;
        this.dataPlane = dataPlane;
        this.startScheduler = startScheduler;
    }

    static LocalReplica toLocalReplica(HostedReplica replica) {
        ReplicaReport report = replica.report();
        Configuration configuration = report.configuration();
        LocalReplica.Phase phase = switch (report.status()) {
            case NORMAL -> LocalReplica.Phase.NORMAL;
            case VIEW_CHANGE, RECOVERING, TRANSITIONING, RETIRING -> LocalReplica.Phase.CHANGING;
            case LEARNER -> LocalReplica.Phase.LEARNER;
            case RETIRED -> LocalReplica.Phase.RETIRED;
        };
        return new LocalReplica(
                replica.groupId(),
                configuration.epoch(),
                configuration.members(),
                configuration.previousMembers(),
                Descriptors.encodeConfiguration(configuration),
                phase,
                report.view(),
                report.primary(),
                report.serving(),
                report.caughtUpBackups(),
                replica.capacity().unloadedBackups(),
                replica.info().getStoredBytes(),
                replica.copyBytes(),
                report.status() == ReplicaStatus.RECOVERING
                        || (replica.loading() && phase != LocalReplica.Phase.RETIRED),
                replica.requestCount(),
                replica.info().getFeatureLevel(),
                Constraints.toConstraints(replica.info().getConfiguration()));
    }

    @Override
    public void startReplica(GroupDescriptor descriptor, StartMode mode) {
        Configuration configuration = tryDecodeConfiguration(descriptor);
        if (configuration == null) {
            return;
        }
        switch (mode) {
            case RECOVERY ->
                startScheduler.accept(
                        descriptor, () -> dataPlane.startRecoveringReplica(descriptor.groupId(), configuration));
            case RECONFIGURATION ->
                startScheduler.accept(descriptor, () -> dataPlane.startLearner(descriptor.groupId(), configuration));
            case STARTUP ->
                throw new IllegalArgumentException("mode=STARTUP for groupId=" + descriptor.groupId()
                        + " needs a creation request, not a descriptor");
        }
    }

    @Override
    public int getFeatureLevel() {
        return dataPlane.getFeatureLevel();
    }

    @Override
    public void setClusterFeatureLevel(int level) {
        dataPlane.setClusterFeatureLevel(level);
    }

    @Override
    public long getFreeBytes() {
        return dataPlane.getLedger().getFreeReplicaBytes();
    }

    @Override
    public long getUsedBytes() {
        return dataPlane.getLedger().getUsedBytes();
    }

    @Override
    public boolean tryReserveReplica(long groupId, long replicaBytes) {
        return dataPlane.getLedger().tryReserveReplica(groupId, replicaBytes, dataPlane.getNanoTime());
    }

    @Override
    public void announceDescriptor(GroupDescriptor descriptor) {
        Configuration configuration = tryDecodeConfiguration(descriptor);
        if (configuration != null) {
            dataPlane.announceConfiguration(descriptor.groupId(), configuration);
        }
    }

    /**
     * Gossip stores a descriptor without decoding it. An exception here would reopen the node, which would meet the
     * same descriptor again, so one group in an unknown format would stop every other group of its members.
     */
    private @Nullable Configuration tryDecodeConfiguration(GroupDescriptor descriptor) {
        try {
            return Descriptors.decodeConfiguration(descriptor.protocolBytes());
        } catch (IllegalArgumentException e) {
            if (undecodableGroupIds.add(descriptor.groupId())) {
                LOG.error(
                        "Ignoring epoch {} of group {}: {}", descriptor.epoch(), descriptor.groupId(), e.getMessage());
            }
            return null;
        }
    }

    @Override
    public void stopReplica(long groupId) {
        dataPlane.deleteGroup(groupId);
    }

    @Override
    public void requestReconfiguration(long groupId, long expectedEpoch, List<String> members) {
        dataPlane.requestReconfiguration(groupId, expectedEpoch, members);
    }

    @Override
    public void transferPrimary(long groupId, String node) {
        dataPlane.transferPrimary(groupId, node);
    }

    @Override
    public void collectChanges(Consumer<Changes> onChanges, Runnable onDone) {
        dataPlane.collectChanges(
                changes -> {
                    changes.forEach(changeListener);
                    onChanges.accept(toChanges(changes));
                },
                onDone);
    }

    private static Changes toChanges(List<ReplicaChange> changes) {
        return new Changes(
                changes.stream()
                        .filter(change -> change.replica() == null)
                        .map(ReplicaChange::groupId)
                        .toList(),
                changes.stream()
                        .map(ReplicaChange::replica)
                        .filter(Objects::nonNull)
                        .map(ReplicaAdapter::toLocalReplica)
                        .toList());
    }
}
