package io.viewstamp.management;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.management.transport.Codec;
import io.viewstamp.management.wire.Envelope;
import io.viewstamp.testsupport.ExpectedFailure;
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
    @ExpectedFailure("A node of 0.2.0 or earlier that handles a move erases the gossiped wait for locks")
    void targetOfAnEarlierReleaseKeepsTheActivationDelay() {
        manager.setActivationDelayMillis(1, 400_000);
        Envelope.Builder move = Envelope.newBuilder().setClusterId(TestCluster.CLUSTER_ID);
        move.getEntriesBuilder()
                .addEntriesBuilder()
                .getTargetBuilder()
                .setGroupId(1)
                .setVersion(cluster.getNode(2).getWallClockMicros() + 1_000_000)
                .addAllMembers(List.of("n0", "n1", "n2"));

        manager.mergeGossip(ByteString.copyFrom(Codec.encode(move.build())));

        assertThat(manager.getActivationDelayMillis(1)).isEqualTo(400_000);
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
