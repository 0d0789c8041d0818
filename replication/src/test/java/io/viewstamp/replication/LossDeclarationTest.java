package io.viewstamp.replication;

import static io.viewstamp.replication.StoredReplica.Condition.STALE;
import static io.viewstamp.replication.StoredReplica.Condition.UNVERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A declaration that a member is lost lasts exactly until that member returns. */
class LossDeclarationTest extends ScriptedGroupTest {
    @ParameterizedTest
    @ValueSource(strings = {"ABC", "ABCDE"})
    void declarationOnAnOldDiskDoesNotExcludeARecoveredMember(String names) {
        var members = new TestGroup(1, names.split(""));
        List<TestNode> nodes = members.getRunningNodes();
        TestNode replaced = nodes.getLast();
        List<TestNode> laggingNodes = nodes.subList(nodes.size() / 2, nodes.size() - 1);
        replaced.kill();
        members.getRunningNodes().forEach(node -> node.replica.declareLost(0, replaced.name));
        members.run(100);
        Map<TestNode, TestNode.Disk> oldDisks = new LinkedHashMap<>();
        nodes.subList(0, nodes.size() / 2).forEach(node -> oldDisks.put(node, node.durableDisk));
        replaced.wipe(members.initial);
        members.run(2_000);

        laggingNodes.forEach(TestNode::kill);
        members.commit("w");
        replaced.kill();
        oldDisks.forEach((node, disk) -> node.restart(disk, UNVERIFIED));
        laggingNodes.forEach(TestNode::restart);
        members.run(30_000);
        assertThat(members.findPrimary()).isNull();

        replaced.restart();
        members.assertConverges("w");
        assertThat(replaced.exited).isFalse();
    }

    @Test
    void declarationEndsOnAMemberThatOnlyLearnsOfTheReturnFromOthers() {
        var five = new TestGroup(1, "A", "B", "C", "D", "E");
        five.getNode("E").kill();
        five.getRunningNodes().forEach(node -> node.replica.declareLost(0, "E"));
        five.cutLinks.addAll(List.of("D>E", "E>D"));
        five.getNode("E").wipe(five.initial);
        five.run(2_000);
        raiseView(five, "B", "A", 1);
        assertThat(five.getNode("D").replica.getReport().declaredLost()).isEmpty();
    }

    @Test
    void declarationEndsWhenTheMemberJoinsAGroupRecovery() {
        c.kill();
        List.of(a, b).forEach(node -> node.replica.declareLost(0, "C"));
        group.run(100);
        group.dropRule = packet -> packet.is(Message.Recovery.class);
        c.wipe(group.initial);
        a.reboot();
        group.run(5_000);
        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.NORMAL);
        assertThat(a.replica.getReport().declaredLost()).isEmpty();
        assertThat(b.replica.getReport().declaredLost()).isEmpty();
    }

    /** In an idle group no member sends anything, and backups never hear from each other. */
    @Test
    void declarationThatArrivesAfterTheReturnEnds() {
        c.wipe(group.initial);
        group.run(2_000);
        b.replica.declareLost(0, "C");
        group.run(1_000);
        assertThat(Metadata.decode(b.durableDisk.metadata()).declaredLost).isEmpty();
        assertThat(c.exited).isFalse();
    }

    @Test
    void declarationOnAProvablyOldDiskEnds() {
        c.kill();
        b.replica.declareLost(0, "C");
        group.run(100);
        b.restart(b.durableDisk, STALE);
        assertThat(b.replica.getReport().declaredLost()).isEmpty();
    }

    @Test
    void declarationOnASupersededDiskEnds() {
        var five = new TestGroup(1, "A", "B", "C", "D", "E");
        TestNode node = five.getNode("B");
        five.getNode("E").kill();
        node.replica.declareLost(0, "E");
        five.run(100);
        TestNode.Disk oldDisk = node.durableDisk;
        node.reboot();
        five.run(1_000);
        node.restart(oldDisk, StoredReplica.Condition.CURRENT);
        five.run(100);
        assertThat(node.replica.getReport().declaredLost()).isEmpty();
    }

    /** A retired replica records no loss of state, so the next run would exit again for another group. */
    @Test
    void excludedMemberThatRetiresAtItsReturnDoesNotEndItsProcess() {
        c.diskTrusted = false;
        group.dropRule = packet -> packet.to().equals("C") || packet.from().equals("C");
        List.of(a, b).forEach(node -> node.replica.declareLost(0, "C"));
        group.run(100);
        b.reboot();
        group.run(5_000);
        long[] incarnations = Metadata.decode(a.durableDisk.metadata()).incarnations;
        group.reconfigure("A", "B", "D");

        c.replica.onMessage("A", new Envelope(0, 0, incarnations[0], new Message.Superseded(incarnations)));
        c.replica.onConfigurationAnnounced(a.replica.getConfiguration());
        group.run(100);

        assertThat(group.countEvents(ProtocolEvent.INCARNATION_SUPERSEDED)).isOne();
        assertThat(c.getStatus()).isEqualTo(ReplicaStatus.RETIRED);
        assertThat(c.exited).isFalse();
    }

    @Test
    void declarationOutlastsGroupRecoveriesWithoutTheMember() {
        group.commit("w");
        c.kill();
        List.of(a, b).forEach(node -> node.replica.declareLost(0, "C"));
        group.run(100);
        for (TestNode node : List.of(a, b, a)) {
            node.reboot();
            group.assertConverges("w");
        }
    }
}
