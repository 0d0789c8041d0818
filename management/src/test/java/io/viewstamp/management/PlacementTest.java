package io.viewstamp.management;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "3, 5"})
    void freshClusterEndsBalancedAndNeedsNoMoveIfOneNodePlacedIt(int zoneCount, int creatorCount) {
        TestCluster cluster = new TestCluster(creatorCount);
        cluster.zoneCount = zoneCount;
        cluster.populate(60, 0).createGroups(300, creatorCount);
        cluster.runFor(ofSeconds(1));
        int replicaSpread = cluster.getSpread(Member::replicaCount);
        int primarySpread = cluster.getSpread(Member::primaryCount);
        cluster.runUntilStable(ofSeconds(30));
        int moveCount = cluster.protocol.reconfigurationCount + cluster.protocol.transfers.size();
        System.out.printf(
                "%d zones, %d creators: replica spread %d, primary spread %d, %d moves%n",
                zoneCount, creatorCount, replicaSpread, primarySpread, moveCount);
        assertThat(cluster.getSpread(Member::replicaCount)).isLessThanOrEqualTo(2);
        assertThat(cluster.getSpread(Member::primaryCount)).isLessThanOrEqualTo(2);
        if (creatorCount == 1) {
            assertThat(moveCount).isZero();
        }
    }

    @Test
    void growthAndDrainEndBalanced() {
        TestCluster cluster = TestCluster.create(1, 30, 300);
        cluster.addNodes(30);
        printBalance("growth", cluster, cluster.runUntilStable(Duration.ofMinutes(2)));
        assertBalanced(cluster);
        assertThat(cluster.protocol.reconfigurationCount)
                .as("510 moves give every node 17 replicas")
                .isLessThan(560);

        IntStream.range(10, 20)
                .forEach(index -> cluster.getNode(0).manager.setNodeIntent("n" + index, NodeIntent.DRAINING));
        printBalance("drain", cluster, cluster.runUntilStable(Duration.ofMinutes(2)));
        assertBalanced(cluster);
        IntStream.range(10, 20)
                .forEach(index -> assertThat(cluster.getNode(index).replicas).isEmpty());

        long lastChangeNanos = cluster.protocol.lastChangeNanos;
        cluster.runFor(ofSeconds(40));
        assertThat(cluster.protocol.lastChangeNanos).isEqualTo(lastChangeNanos);
    }

    @Test
    void deadNodeIsReplacedAfterTheTimeoutEvenIfTheBalancerIsPaused() {
        TestCluster cluster = TestCluster.create(2, 15, 75);
        cluster.getNode(0).manager.setBalancerPaused(true);
        TestNode node = cluster.getNode(7);
        node.kill();
        cluster.runFor(TestNode.REPLACEMENT_TIMEOUT);
        assertThat(cluster.protocol.reconfigurationCount).isZero();
        cluster.runUntilStable(ofSeconds(20));
        assertThat(cluster.protocol.reconfigurationCount).isEqualTo(node.replicas.size());
        assertThat(cluster.protocol.getDescriptors())
                .noneMatch(group -> group.members().contains(node.name));

        node.start();
        cluster.runFor(ofSeconds(30));
        assertThat(node.replicas).isEmpty();
        node.manager.setBalancerPaused(false);
        cluster.runUntilStable(ofSeconds(90));
        assertBalanced(cluster);
    }

    @Test
    void stalledAndRemovedNodesAreReplaced() {
        TestCluster cluster = TestCluster.create(3, 9, 9);
        cluster.getNode(3).syncStallNanos = ofSeconds(5).toNanos();
        cluster.protocol.groups.values().stream()
                .filter(group -> group.primary.equals("n3"))
                .forEach(group -> group.primary = group.descriptor.members().getLast());
        TestNode removed = cluster.getNode(4);
        removed.kill();
        cluster.getNode(0).manager.setNodeIntent(removed.name, NodeIntent.REMOVED);
        cluster.runUntil(
                ofSeconds(8), () -> cluster.getNode(0).manager.findMember("n4").replicaCount() == 0);
        cluster.runUntil(ofSeconds(20), cluster.getNode(3).replicas::isEmpty);

        removed.wipeDisk();
        removed.start();
        cluster.runUntil(
                ofSeconds(3), () -> cluster.getNode(0).manager.findMember("n4").intent() == NodeIntent.ACTIVE);
    }

    @Test
    void concurrentRepairsOverfillNoNodeAndFinishOnceThereIsRoom() {
        long groupBytes = 40 << 20;
        TestCluster cluster = TestCluster.create(5, 7, 21);
        cluster.getNode(0).manager.setBalancerPaused(true);
        cluster.protocol.groups.values().forEach(group -> group.storedBytes = groupBytes);
        // Each node has room for one more replica.
        cluster.nodes.values().forEach(node -> node.capacityBytes = (node.replicas.size() + 2L) * groupBytes - 1);
        cluster.getNode(6).kill();
        cluster.runFor(TestNode.REPLACEMENT_TIMEOUT);
        cluster.runUntilStable(ofSeconds(60));
        assertThat(cluster.protocol.reconfigurationCount).isBetween(4, 6);
        assertThat(cluster.getRunningNodes()).allMatch(node -> node.replicas.size() * groupBytes <= node.capacityBytes);

        cluster.addNodes(1);
        cluster.runUntil(
                ofSeconds(30), () -> cluster.getNode(0).manager.findMember("n6").replicaCount() == 0);
    }

    @Test
    void restartMovesNoReplica() {
        TestCluster cluster = TestCluster.create(4, 12, 60);
        cluster.getNode(5).kill();
        cluster.runFor(ofSeconds(7));
        cluster.getNode(5).start();
        cluster.runUntilStable(ofSeconds(40));
        assertThat(cluster.protocol.reconfigurationCount).isZero();
        assertBalanced(cluster);
    }

    @Test
    void groupReachesItsTargetOneStepAtATime() {
        TestCluster cluster = TestCluster.create(5, 10, 1);
        Manager manager = cluster.getNode(0).manager;
        manager.setBalancerPaused(true);
        reachTarget(cluster, listOtherNodes(cluster).subList(0, 3));
        assertThat(cluster.protocol.reconfigurationCount).isEqualTo(3);
        reachTarget(cluster, manager.chooseResizedMembers(1, 5, TestNode.CURRENT_LEVEL, 0, PlacementConstraints.NONE));
        reachTarget(cluster, manager.chooseResizedMembers(1, 3, TestNode.CURRENT_LEVEL, 0, PlacementConstraints.NONE));
        assertThat(cluster.protocol.reconfigurationCount).isEqualTo(5);
        reachTarget(cluster, listOtherNodes(cluster).subList(0, 5));
        reachTarget(cluster, listOtherNodes(cluster).subList(0, 3));
    }

    @Test
    void targetWithADeadNodeIsCleared() {
        TestCluster cluster = TestCluster.create(6, 6, 1);
        List<String> members = cluster.protocol.groups.get(1L).descriptor.members();
        TestNode dead = cluster.nodes.get(listOtherNodes(cluster).getFirst());
        Manager manager = cluster.nodes.get(members.getFirst()).manager;
        dead.kill();
        manager.setTargetMembers(1, List.of(members.get(0), members.get(1), dead.name));
        cluster.runUntil(ofSeconds(20), () -> manager.getTargetMembers(1).isEmpty());
        assertThat(cluster.protocol.reconfigurationCount).isZero();
    }

    @Test
    void groupDoesNotShrinkToAnUnreachableMember() {
        TestCluster cluster = TestCluster.create(11, 5, 1);
        OracleProtocol.Group group = cluster.protocol.groups.get(1L);
        Manager manager = cluster.nodes.get(group.primary).manager;
        reachTarget(cluster, manager.chooseResizedMembers(1, 5, TestNode.CURRENT_LEVEL, 0, PlacementConstraints.NONE));
        List<String> target = group.descriptor.members().subList(0, 3);
        TestNode unreachable = cluster.nodes.get(target.getLast());
        unreachable.kill();
        cluster.runFor(ofMillis(600));
        manager.setTargetMembers(1, target);
        cluster.runFor(ofSeconds(3));
        assertThat(group.descriptor.members()).hasSize(5);

        unreachable.start();
        cluster.runUntil(ofSeconds(10), () -> group.descriptor.members().equals(target));
    }

    @Test
    void moveReplacesAFailedMemberFirstEvenIfAnotherStepHasStarted() {
        TestCluster cluster = TestCluster.create(12, 5, 1);
        OracleProtocol.Group group = cluster.protocol.groups.get(1L);
        List<String> members = group.descriptor.members();
        List<String> target = listOtherNodes(cluster);
        target.add(group.primary);
        cluster.nodes.get(group.primary).manager.setTargetMembers(1, target);
        cluster.runUntil(ofSeconds(2), () -> !group.learnerStartNanos.isEmpty());
        cluster.nodes.get(members.get(2)).kill();

        cluster.runUntil(ofSeconds(8), () -> group.descriptor.epoch() > 0);
        assertThat(group.descriptor.members()).contains(members.get(1)).doesNotContain(members.get(2));
        cluster.runUntil(ofSeconds(8), () -> group.descriptor.members().containsAll(target));
    }

    @ParameterizedTest
    @CsvSource({"DRAINING", "REMOVED"})
    void runningMemberLeavesAfterADeadOneIsReplaced(NodeIntent intent) {
        TestCluster cluster = TestCluster.create(13, 7, 1);
        OracleProtocol.Group group = cluster.protocol.groups.get(1L);
        Manager manager = cluster.nodes.get(group.primary).manager;
        reachTarget(cluster, manager.chooseResizedMembers(1, 5, TestNode.CURRENT_LEVEL, 0, PlacementConstraints.NONE));
        String running = group.descriptor.members().get(1);
        String dead = group.descriptor.members().get(2);
        cluster.nodes.get(dead).kill();
        cluster.runFor(ofSeconds(1));
        manager.setNodeIntent(running, intent);

        cluster.runUntil(ofSeconds(25), () -> group.descriptor.epoch() > 1);
        assertThat(group.descriptor.members()).contains(running).doesNotContain(dead);
        cluster.runUntil(ofSeconds(8), () -> !group.descriptor.members().contains(running));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void largeGroupsAreSpread(long seed) {
        TestCluster cluster = TestCluster.create(seed, 12, 40);
        cluster.getNode(0)
                .replicas
                .keySet()
                .forEach(groupId -> cluster.protocol.groups.get(groupId).storedBytes = 1L << 30);
        cluster.runUntilStable(Duration.ofMinutes(2));
        IntSummaryStatistics gibibytes = cluster.summarizeMembers(member -> (int) (member.storedBytes() >> 30));
        System.out.printf("GiB per node %s; replicas %s%n", gibibytes, cluster.summarizeMembers(Member::replicaCount));
        // A large replica weighs 5 and the mean node 26, so a node keeps 6 of them at most.
        assertThat(gibibytes.getMax()).as("node 0 started with 11 or 12 GiB").isLessThanOrEqualTo(6);
        assertThat(gibibytes.getMin()).isGreaterThanOrEqualTo(2);
        // A node with only 2 large replicas must have more small ones instead.
        IntSummaryStatistics weights =
                cluster.summarizeMembers(member -> member.replicaCount() + 4 * (int) (member.storedBytes() >> 30));
        assertThat((double) weights.getMin()).isGreaterThan(weights.getAverage() - 2.5);
    }

    @Test
    void groupsSpreadToANewZone() {
        TestCluster cluster = new TestCluster(8);
        cluster.zoneCount = 1;
        cluster.populate(4, 4).zoneCount = 3;
        cluster.addNodes(2);
        cluster.runUntilStable(ofSeconds(60));
        assertZonesSpread(cluster);
    }

    @Test
    void handoverLeavesNoPrimary() {
        TestCluster cluster = TestCluster.create(9, 6, 60);
        cluster.runFor(ofSeconds(1));
        TestNode node = cluster.getNode(2);
        boolean[] done = {false};
        node.manager.handOver(() -> done[0] = true);
        cluster.runUntil(ofMillis(200), () -> done[0]);
        assertThat(cluster.protocol.transfers.size()).isEqualTo(10);
        cluster.runFor(ofSeconds(20));
        assertThat(cluster.protocol.groups.values()).noneMatch(group -> group.primary.equals(node.name));
    }

    @Test
    void peerPreferenceReducesDistinctPeers() {
        double unrestricted = measurePeerCount(Integer.MAX_VALUE);
        double preferred = measurePeerCount(ManagerSettings.DEFAULT_PREFERRED_PEER_COUNT);
        System.out.printf("mean distinct peers: %.1f without the preference, %.1f with it%n", unrestricted, preferred);
        assertThat(preferred).isLessThan(unrestricted * 0.75);
    }

    private static double measurePeerCount(int preferredPeerCount) {
        TestCluster cluster = new TestCluster(10);
        cluster.preferredPeerCount = preferredPeerCount;
        return cluster.populate(60, 300).getRunningNodes().stream()
                .mapToLong(node -> node.replicas.values().stream()
                                .flatMap(replica -> replica.members().stream())
                                .distinct()
                                .count()
                        - 1)
                .average()
                .orElseThrow();
    }

    private static List<String> listOtherNodes(TestCluster cluster) {
        List<String> nodes = new ArrayList<>(cluster.nodes.keySet());
        nodes.removeAll(cluster.protocol.groups.get(1L).descriptor.members());
        return nodes;
    }

    private static void reachTarget(TestCluster cluster, List<String> target) {
        Manager manager = cluster.getNode(0).manager;
        manager.setTargetMembers(1, target);
        cluster.runUntil(ofSeconds(15), () -> manager.getTargetMembers(1).isEmpty());
        assertThat(manager.findDescriptor(1).members()).containsExactlyInAnyOrderElementsOf(target);
    }

    private static void assertBalanced(TestCluster cluster) {
        assertThat(cluster.haveNodesAgreed()).isTrue();
        assertThat(cluster.getSpread(Member::replicaCount)).as("replica spread").isLessThanOrEqualTo(2);
        assertThat(cluster.getSpread(Member::primaryCount)).as("primary spread").isLessThanOrEqualTo(2);
        assertZonesSpread(cluster);
    }

    private static void assertZonesSpread(TestCluster cluster) {
        for (GroupDescriptor group : cluster.protocol.getDescriptors()) {
            List<String> zones = group.members().stream()
                    .map(name -> cluster.nodes.get(name).zone)
                    .toList();
            assertThat(zones).contains("zone-0", "zone-1", "zone-2");
        }
    }

    private static void printBalance(String phase, TestCluster cluster, Duration duration) {
        System.out.printf(
                "%s: stable after %d s; %d reconfigurations and %d transfers so far; replicas %s; primaries %s%n",
                phase,
                duration.toSeconds(),
                cluster.protocol.reconfigurationCount,
                cluster.protocol.transfers.size(),
                cluster.summarizeMembers(Member::replicaCount),
                cluster.summarizeMembers(Member::primaryCount));
    }
}
