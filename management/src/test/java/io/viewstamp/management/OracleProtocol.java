package io.viewstamp.management;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.management.LocalReplica.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A trivial replication protocol: one shared object per group decides, and acts only through a connected majority. A
 * replaced member learns of that from the manager alone. It also verifies every request that managers make.
 */
final class OracleProtocol {
    private static final long STEP_NANOS = Duration.ofMillis(100).toNanos();
    private static final long CATCH_UP_NANOS = Duration.ofSeconds(1).toNanos();

    static final class Group {
        GroupDescriptor descriptor;
        long view;
        String primary;
        long storedBytes;
        double requestRate;
        double backupRequestRate;
        final Map<String, Double> requestCountsByNode = new HashMap<>();
        final Map<String, Long> learnerStartNanos = new HashMap<>();
    }

    record Transfer(long timeNanos, String destination, double requestRate) {}

    final List<Transfer> transfers = new ArrayList<>();
    final Map<Long, Group> groups = new TreeMap<>();
    int reconfigurationCount;
    int recoveryStartCount;
    long lastChangeNanos = Long.MIN_VALUE / 2;

    private final TestCluster cluster;

    OracleProtocol(TestCluster cluster) {
        this.cluster = cluster;
    }

    void start() {
        groups.values().forEach(OracleProtocol::countRequests);
        groups.values().forEach(this::stepGroup);
        cluster.schedule(STEP_NANOS, this::start);
    }

    private static void countRequests(Group group) {
        for (String node : group.descriptor.members()) {
            double rate = node.equals(group.primary) ? group.requestRate : group.backupRequestRate;
            group.requestCountsByNode.merge(node, rate * STEP_NANOS / 1e9, Double::sum);
        }
    }

    GroupDescriptor createGroup(long groupId, List<String> members) {
        Group group = new Group();
        group.descriptor =
                new GroupDescriptor(groupId, "namespace-" + groupId, 0, members, List.of(), false, ByteString.EMPTY);
        group.primary = members.getFirst();
        groups.put(groupId, group);
        members.forEach(member -> putIdleReplica(cluster.nodes.get(member), group.descriptor, Phase.CHANGING));
        return group.descriptor;
    }

    List<GroupDescriptor> getDescriptors() {
        return groups.values().stream().map(group -> group.descriptor).toList();
    }

    /** Returns the number of voting replicas on running nodes that their group's true configuration excludes. */
    long countStaleReplicas() {
        return cluster.getRunningNodes().stream()
                .mapToLong(node -> node.replicas.values().stream()
                        .filter(replica -> replica.phase() != Phase.LEARNER)
                        .map(replica -> groups.get(replica.groupId()))
                        .filter(group ->
                                group == null || !group.descriptor.members().contains(node.name))
                        .count())
                .sum();
    }

    ReplicaController createController(TestNode node) {

        return new ReplicaController() {
            @Override
            public void startReplica(GroupDescriptor descriptor, StartMode mode) {
                assertThat(mode).isNotEqualTo(StartMode.STARTUP);
                assertThat(node.featureLevel).as("the level of %s", node.name).isEqualTo(TestNode.CURRENT_LEVEL);
                assertThat(descriptor.members().contains(node.name)).isEqualTo(mode == StartMode.RECOVERY);
                LocalReplica existing = node.replicas.get(descriptor.groupId());
                if (mode == StartMode.RECOVERY && (existing == null || existing.epoch() < descriptor.epoch())) {
                    recoveryStartCount += existing == null ? 1 : 0;
                    putIdleReplica(node, descriptor, Phase.CHANGING);
                } else if (mode == StartMode.RECONFIGURATION && existing == null) {
                    groups.get(descriptor.groupId()).learnerStartNanos.put(node.name, cluster.nowNanos);
                    putIdleReplica(node, descriptor, Phase.LEARNER);
                }
            }

            @Override
            public int getFeatureLevel() {
                return node.featureLevel;
            }

            @Override
            public void setClusterFeatureLevel(int level) {
                node.clusterFeatureLevel = level;
            }

            @Override
            public long getFreeBytes() {
                return node.capacityBytes
                        - node.replicas.keySet().stream()
                                .filter(groups::containsKey)
                                .mapToLong(groupId -> groups.get(groupId).storedBytes)
                                .sum();
            }

            // The learner that a grant starts is the reservation.
            @Override
            public boolean tryReserveReplica(long groupId, long replicaBytes) {
                return node.replicas.containsKey(groupId) || replicaBytes <= getFreeBytes();
            }

            @Override
            public void announceDescriptor(GroupDescriptor descriptor) {
                assertThat(descriptor.members()).doesNotContain(node.name);
                node.replicas.computeIfPresent(
                        descriptor.groupId(), (_, replica) -> replica.epoch() < descriptor.epoch() ? null : replica);
            }

            @Override
            public void stopReplica(long groupId) {
                assertThat(groups).doesNotContainKey(groupId);
                node.replicas.remove(groupId);
            }

            @Override
            public void requestReconfiguration(long groupId, long expectedEpoch, List<String> members) {
                node.schedule(0, () -> reconfigureGroup(node, groups.get(groupId), expectedEpoch, members));
            }

            @Override
            public void transferPrimary(long groupId, String successor) {
                node.schedule(5_000_000, () -> {
                    Group group = groups.get(groupId);
                    if (isServing(node, group)
                            && getConnectedMembers(group, node).contains(successor)) {
                        transfers.add(new Transfer(cluster.nowNanos, successor, group.requestRate));
                        changePrimary(group, successor, group.view + 1);
                    }
                });
            }

            @Override
            public void collectChanges(Consumer<Changes> onChanges, Runnable onDone) {
                List<Long> removedGroupIds = node.collectedReports.keySet().stream()
                        .filter(groupId -> !node.replicas.containsKey(groupId))
                        .toList();
                removedGroupIds.forEach(node.collectedReports::remove);
                List<LocalReplica> reports = node.replicas.values().stream()
                        .map(replica -> addRequestCount(node, replica))
                        .filter(report -> !report.equals(node.collectedReports.put(report.groupId(), report)))
                        .toList();
                node.schedule(0, () -> onChanges.accept(new Changes(removedGroupIds, reports)));
                node.schedule(100_000, onDone);
            }
        };
    }

    /** A new count is no change of the replica, so only collected reports have one. */
    private LocalReplica addRequestCount(TestNode node, LocalReplica replica) {
        Group group = groups.get(replica.groupId());
        return new LocalReplica(
                replica.groupId(),
                replica.epoch(),
                replica.members(),
                replica.previousMembers(),
                replica.protocolBytes(),
                replica.phase(),
                replica.view(),
                replica.primary(),
                replica.serving(),
                replica.caughtUpBackups(),
                replica.unloadedBackups(),
                replica.storedBytes(),
                replica.copyBytes(),
                replica.loading(),
                group == null
                        ? 0
                        : group.requestCountsByNode.getOrDefault(node.name, 0.0).longValue(),
                replica.featureLevel(),
                PlacementConstraints.NONE);
    }

    private void reconfigureGroup(TestNode node, Group group, long expectedEpoch, List<String> members) {
        if (!isServing(node, group) || group.descriptor.epoch() != expectedEpoch) {
            return;
        }
        GroupDescriptor old = group.descriptor;
        List<String> added = new ArrayList<>(members);
        added.removeAll(old.members());
        assertThat(members.getFirst()).isEqualTo(node.name);
        assertThat(List.of(members.size() - old.members().size(), added.size()))
                .as("%s -> %s is one step", old.members(), members)
                .isIn(List.of(0, 1), List.of(2, 2), List.of(-2, 0));
        for (String learner : added) {
            LocalReplica replica = cluster.nodes.get(learner).replicas.get(old.groupId());
            if (replica == null
                    || replica.phase() != Phase.LEARNER
                    || cluster.nowNanos - group.learnerStartNanos.get(learner) < CATCH_UP_NANOS
                    || !cluster.isConnected(node, cluster.nodes.get(learner))) {
                return;
            }
        }
        reconfigurationCount++;
        ByteString protocolBytes = ByteString.copyFromUtf8("epoch " + (expectedEpoch + 1));
        group.descriptor = new GroupDescriptor(
                old.groupId(), old.namespace(), expectedEpoch + 1, members, old.members(), false, protocolBytes);
        changePrimary(group, node.name, 0);
    }

    private void changePrimary(Group group, String primary, long view) {
        group.primary = primary;
        group.view = view;
        lastChangeNanos = cluster.nowNanos;
        stepGroup(group);
    }

    private void stepGroup(Group group) {
        TestNode primary = cluster.nodes.get(group.primary);
        List<String> connected = getConnectedMembers(group, primary);
        if (isMajority(group, connected)) {
            connected.forEach(member -> putNormalReplica(cluster.nodes.get(member), group, connected));
            return;
        }
        LocalReplica replica = primary.replicas.get(group.descriptor.groupId());
        if (primary.running && replica != null && replica.serving()) {
            putIdleReplica(primary, group.descriptor, Phase.CHANGING);
        }
        for (String member : group.descriptor.members()) {
            TestNode node = cluster.nodes.get(member);
            if (isMajority(group, getConnectedMembers(group, node)) && !node.manager.isReachable(group.primary)) {
                changePrimary(group, member, group.view + 1);
                return;
            }
        }
    }

    private boolean isServing(TestNode node, Group group) {
        return group != null && group.primary.equals(node.name) && isMajority(group, getConnectedMembers(group, node));
    }

    private static boolean isMajority(Group group, List<String> members) {
        return members.size() > group.descriptor.members().size() / 2;
    }

    private List<String> getConnectedMembers(Group group, TestNode node) {
        List<String> connected = new ArrayList<>();
        for (String member : group.descriptor.members()) {
            TestNode other = cluster.nodes.get(member);
            if (cluster.isConnected(node, other) && other.replicas.containsKey(group.descriptor.groupId())) {
                connected.add(member);
            }
        }
        return connected.contains(node.name) ? connected : List.of();
    }

    private void putNormalReplica(TestNode node, Group group, List<String> connected) {
        boolean serving = node.name.equals(group.primary);
        List<String> caughtUp = serving ? connected : List.of();
        putReplica(node, group.descriptor, Phase.NORMAL, group.view, group.primary, caughtUp, group.storedBytes);
    }

    private void putIdleReplica(TestNode node, GroupDescriptor descriptor, Phase phase) {
        putReplica(node, descriptor, phase, 0, descriptor.members().getFirst(), List.of(), 0);
    }

    private static void putReplica(
            TestNode node,
            GroupDescriptor descriptor,
            Phase phase,
            long view,
            String primary,
            List<String> caughtUp,
            long storedBytes) {
        LocalReplica replica = new LocalReplica(
                descriptor.groupId(),
                descriptor.epoch(),
                descriptor.members(),
                descriptor.previousMembers(),
                descriptor.protocolBytes(),
                phase,
                view,
                primary,
                !caughtUp.isEmpty(),
                caughtUp,
                List.of(),
                storedBytes,
                storedBytes,
                node.loading,
                0,
                TestNode.CURRENT_LEVEL,
                PlacementConstraints.NONE);
        if (!replica.equals(node.replicas.put(replica.groupId(), replica))) {
            // The next collection reports a request count or a removal only as a change from this report.
            node.collectedReports.put(replica.groupId(), replica);
            node.schedule(0, () -> node.manager.onReplicaChanged(replica));
        }
    }
}
