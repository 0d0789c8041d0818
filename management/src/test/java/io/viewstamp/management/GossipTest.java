package io.viewstamp.management;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.viewstamp.management.transport.Codec;
import io.viewstamp.management.wire.Envelope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GossipTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 25})
    void nodesAgreeWithinThreeSecondsOfAHeal(int minoritySize) {
        TestCluster cluster = TestCluster.create(minoritySize, 60, 300);
        cluster.splitAt(minoritySize);
        cluster.runFor(ofSeconds(40));
        assertThat(cluster.protocol.reconfigurationCount).isGreaterThanOrEqualTo(minoritySize == 1 ? 15 : 200);
        assertThat(cluster.haveNodesAgreed()).isFalse();

        cluster.heal();
        Duration agreementTime = cluster.runUntil(
                ofSeconds(3), () -> cluster.haveNodesAgreed() && cluster.protocol.countStaleReplicas() == 0);
        System.out.printf("split of %d: agreed after %d ms%n", minoritySize, agreementTime.toMillis());
    }

    @Test
    void splitHealsWithoutSeedsAfterARestartOfAllNodes() {
        TestCluster cluster = TestCluster.create(2, 10, 0);
        cluster.getRunningNodes().forEach(TestNode::kill);
        cluster.splitAt(6);
        cluster.nodes.values().stream().skip(2).forEach(TestNode::start);
        cluster.runFor(ofSeconds(60));
        assertThat(cluster.getNode(2).manager.findMember("n9").state()).isEqualTo(Member.State.DEAD);

        cluster.heal();
        cluster.runUntil(ofSeconds(3), cluster::haveNodesAgreed);
    }

    @Test
    void commitOfAPendingGroupMergesWithItsLaterEpoch() {
        TestCluster cluster = TestCluster.create(1, 6, 0);
        GroupDescriptor initial =
                new GroupDescriptor(1, "orders", 0, List.of("n97"), List.of(), false, ByteString.EMPTY);
        GroupDescriptor later =
                new GroupDescriptor(1, "orders", 1, List.of("n98"), List.of("n97"), false, ByteString.EMPTY);
        cluster.splitAt(3);
        cluster.getNode(1).manager.publishDescriptor(initial);
        cluster.getNode(5).manager.publishDescriptor(later.toPending(List.of("region=eu")));
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.getNode(5).manager.findDescriptor("orders")).isNull();

        cluster.heal();

        cluster.runFor(ofSeconds(5));
        assertThat(cluster.getRunningNodes())
                .allSatisfy(node ->
                        assertThat(node.manager.findDescriptor("orders")).isEqualTo(later));
    }

    @Test
    void peersFollowAChangedAddress() {
        TestCluster cluster = TestCluster.create(3, 8, 8);
        for (TestNode node : cluster.getRunningNodes()) {
            node.kill();
            node.address = "new-" + node.address;
            node.start();
            cluster.runUntil(ofSeconds(3), cluster::haveNodesAgreed);
        }
        assertThat(cluster.getNode(0).manager.getMembers())
                .allMatch(member -> member.address().startsWith("new-"));
    }

    @Test
    void oneCutLinkMakesNoNodeSuspect() {
        TestCluster cluster = TestCluster.create(4, 5, 0);
        cluster.cutLinks = (from, to) -> from.index + to.index == 1;
        for (int step = 0; step < 2000; step++) {
            cluster.runFor(ofMillis(10));
            assertThat(cluster.haveNodesAgreed()).isTrue();
        }
    }

    @Test
    void staleDescriptorsAreIgnoredAndDeletionIsFinal() {
        TestCluster cluster = TestCluster.create(5, 8, 1);
        GroupDescriptor initial = cluster.protocol.groups.get(1L).descriptor;
        TestNode replaced = cluster.nodes.get(initial.members().getLast());
        Manager manager = cluster.nodes.get(initial.members().getFirst()).manager;
        manager.setNodeIntent(replaced.name, NodeIntent.DRAINING);
        cluster.runUntil(ofSeconds(10), replaced.replicas::isEmpty);

        replaced.manager.publishDescriptor(initial);
        cluster.runFor(ofSeconds(3));
        assertThat(replaced.replicas).isEmpty();
        assertThat(cluster.haveNodesAgreed()).isTrue();

        cluster.protocol.groups.remove(1L);
        manager.publishDescriptor(initial.toDeleted());
        replaced.manager.publishDescriptor(
                new GroupDescriptor(1, initial.namespace(), 9, List.of("n99"), List.of(), false, ByteString.EMPTY));
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.getRunningNodes()).allSatisfy(node -> {
            assertThat(node.replicas).isEmpty();
            assertThat(node.manager.findDescriptor(1).deleted()).isTrue();
            assertThat(node.manager.findDescriptor(initial.namespace())).isNull();
        });
    }

    @Test
    void nodeWithAnEmptyDiskRecoversItsReplicas() {
        TestCluster cluster = TestCluster.create(6, 8, 20);
        TestNode node = cluster.getNode(5);
        List<Long> groupIds = List.copyOf(node.replicas.keySet());
        node.kill();
        node.wipeDisk();
        node.start();
        cluster.runUntil(ofMillis(500), () -> cluster.protocol.recoveryStartCount == groupIds.size());
        assertThat(node.replicas.keySet()).isNotEmpty().containsExactlyElementsOf(groupIds);
        assertThat(node.manager.getClusterId()).isEqualTo(TestCluster.CLUSTER_ID);
    }

    @Test
    void nodeWithAnOldDiskKeepsNoStaleReplica() {
        TestCluster cluster = TestCluster.create(7, 8, 20);
        TestNode node = cluster.getNode(5);
        Map<String, byte[]> oldRecords = new TreeMap<>(node.records);
        Map<Long, LocalReplica> oldReplicas = new TreeMap<>(node.replicas);
        node.manager.setNodeIntent(node.name, NodeIntent.DRAINING);
        cluster.runUntil(ofSeconds(30), node.replicas::isEmpty);
        node.kill();
        node.wipeDisk();
        node.records.putAll(oldRecords);
        node.replicas.putAll(oldReplicas);
        node.start();
        assertThat(cluster.protocol.countStaleReplicas()).isPositive();
        cluster.runUntil(ofSeconds(1), () -> cluster.haveNodesAgreed() && node.replicas.isEmpty());
    }

    @Test
    void intentsAndDescriptorsSurviveARestartOfAllNodes() {
        TestCluster cluster = TestCluster.create(8, 5, 5);
        cluster.getNode(1).manager.setBalancerPaused(true);
        boolean[] durable = {false};
        cluster.getNode(1).manager.runWhenDurable(() -> durable[0] = true);
        assertThat(durable[0]).isFalse();
        cluster.runUntil(ofMillis(50), () -> durable[0]);
        cluster.getRunningNodes().forEach(TestNode::kill);
        cluster.nodes.values().forEach(TestNode::start);
        assertThat(cluster.getNode(4).manager.getDescriptors()).hasSize(5);
        cluster.runUntil(ofSeconds(2), cluster.getNode(4).manager::isBalancerPaused);
    }

    @Test
    void invalidMessagesAreRefused() {
        Manager manager = TestCluster.create(9, 3, 0).getNode(0).manager;
        assertThatIllegalArgumentException()
                .isThrownBy(() -> manager.onMessage("n1", new byte[] {7}))
                .withMessageContaining("version=7");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> manager.onMessage("n1", new byte[] {1, -1}))
                .withMessageContaining("malformed");
        Envelope foreign = Envelope.newBuilder()
                .setClusterId(0xabc)
                .setDescriptorRequest(1)
                .build();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> manager.onMessage("n1", Codec.encode(foreign)))
                .withMessageContainingAll("abc", "5eed");
        assertThat(manager.initializeClusterId(0xabc)).isFalse();
    }

    @Test
    void oneSeedGivesTheSameRunTwice() {
        assertThat(runGrowth(10)).isEqualTo(runGrowth(10)).isNotEqualTo(runGrowth(11));
    }

    private static List<Long> runGrowth(long seed) {
        TestCluster cluster = TestCluster.create(seed, 6, 20);
        cluster.addNodes(3);
        cluster.getNode(2).kill();
        cluster.runFor(ofSeconds(40));
        return cluster.nodes.values().stream().map(node -> node.sentBytes).toList();
    }
}
