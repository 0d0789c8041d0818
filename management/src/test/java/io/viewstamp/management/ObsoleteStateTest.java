package io.viewstamp.management;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObsoleteStateTest {
    private final TestCluster cluster = TestCluster.create(1, 5, 1);
    private final Manager manager = cluster.getNode(2).manager;

    @Test
    void targetWithoutRoomBlocksNoDrainAndIsCancelled() {
        List<String> members = cluster.protocol.groups.get(1L).descriptor.members();
        TestNode fullNode = cluster.getRunningNodes().stream()
                .filter(node -> !members.contains(node.name))
                .findFirst()
                .orElseThrow();
        fullNode.capacityBytes = 0;
        cluster.runFor(Duration.ofSeconds(3));

        manager.setTargetMembers(1, List.of(members.get(0), members.get(1), fullNode.name));
        manager.setNodeIntent(members.get(2), NodeIntent.DRAINING);

        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.protocol.groups.get(1L).descriptor.members()).doesNotContain(members.get(2));
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(manager.getTargetMembers(1)).isEmpty();
    }

    @Test
    void addressOfARemovedSeedIsNotContacted() {
        TestNode seed = cluster.getNode(0);
        seed.kill();
        manager.setNodeIntent(seed.name, NodeIntent.REMOVED);
        cluster.runFor(Duration.ofSeconds(30));
        cluster.getRunningNodes().forEach(node -> node.contactedAddresses.clear());

        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getRunningNodes()).noneMatch(node -> node.contactedAddresses.contains(seed.address));
    }

    @Test
    void emptySuccessorOfARemovedNodeIsActiveWhateverItsClock() {
        TestNode node = cluster.getNode(4);
        node.kill();
        manager.setNodeIntent(node.name, NodeIntent.REMOVED);
        cluster.runFor(Duration.ofSeconds(5));

        node.wipeDisk();
        node.wallClockOffsetMicros = -120_000_000;
        node.start();
        node.manager.onPeerConnected("n0", cluster.getNode(0).address, manager.getClusterId());
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(manager.findMember(node.name).intent()).isEqualTo(NodeIntent.ACTIVE);
    }
}
