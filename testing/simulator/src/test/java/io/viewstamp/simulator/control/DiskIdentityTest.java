package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import io.viewstamp.storage.DiskId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskIdentityTest {
    private final ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
    private final ScriptedNode original = cluster.getNode("n1");
    private final long groupId = cluster.getStatus("n1", "default").getGroupId();

    @BeforeEach
    void putKey() {
        cluster.put(groupId, "key", "value");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void supersededNodeExitsAndKeepsItsDisk(boolean isSuccessorRunning) {
        replaceOriginal("second");
        if (!isSuccessorRunning) {
            cluster.getNode("second").kill();
        }

        for (int attempt = 0; attempt < 2; attempt++) {
            assertExitAsSuperseded(original, "second");
        }

        assertThat(original.disk.listFiles()).contains("manifest", DiskId.FILE_NAME);
        assertHolder("second");
    }

    @Test
    void pausedNodeExitsWhenItResumesAfterItsReplacement() {
        original.expectExit();
        original.pause(30_000);
        cluster.runForMillis(5_000);
        cluster.addNode("n1", "second", List.of("n2"));

        cluster.runForMillis(40_000);

        assertThat(original.isRunning()).isFalse();
        cluster.waitUntilHealthy("default");
        assertHolder("second");
    }

    @Test
    void runningNodeKeepsItsNameAgainstAnEmptyOne() {
        // The two processes refute each other's member entry, so the timing decides which one the others contact.
        original.expectExit();
        for (int attempt = 0; attempt < 10; attempt++) {
            String host = "duplicate" + attempt;
            cluster.addNode("n1", host, List.of("n1", "n2", "n3"));
            cluster.getNode(host).expectExit();
            original.pause(100L * attempt);

            cluster.runForMillis(15_000);

            assertThat(original.isRunning())
                    .as("n1 runs after attempt=%d", attempt)
                    .isTrue();
            if (cluster.getNode(host).isRunning()) {
                cluster.getNode(host).kill();
            }
        }
    }

    @Test
    void refusedEmptyNodeTakesTheNameOnceItsHolderIsDead() {
        cluster.addNode("n1", "second", List.of("n2", "n3"));
        cluster.runForMillis(15_000);
        assertHolder("n1");

        original.kill();
        cluster.runForMillis(15_000);
        cluster.waitUntilHealthy("default");
        assertHolder("second");
    }

    @Test
    void everyEarlierDiskIsRefused() {
        replaceOriginal("second");
        cluster.getNode("second").kill();
        cluster.addNode("n1", "third", List.of("n2"));
        cluster.waitUntilHealthy("default");

        assertExitAsSuperseded(original, "third");
        assertExitAsSuperseded(cluster.getNode("second"), "third");
        assertHolder("third");
    }

    @Test
    void supersededNodeExitsAlthoughItFirstReachesANodeThatMissedItsSuccessor() {
        cluster.addNode("n4", List.of("n2"));
        cluster.runForMillis(3_000);
        cluster.getNode("n4").kill();
        replaceOriginal("second");
        cluster.partition("n1", "n4");
        cluster.getNode("n4").start();
        original.expectExit();
        original.start();
        cluster.runForMillis(10_000);

        cluster.partition();
        cluster.runForMillis(20_000);

        assertThat(original.isRunning()).isFalse();
        cluster.waitUntilHealthy("default");
        assertHolder("second");
    }

    @Test
    void supersededDiskTakesTheNameBackWithoutItsIdFile() {
        replaceOriginal("second");
        assertExitAsSuperseded(original, "second");
        cluster.getNode("second").kill();

        original.disk.removeFile(DiskId.FILE_NAME);
        original.start();

        cluster.waitUntilHealthy("default");
        assertExitAsSuperseded(cluster.getNode("second"), "n1");
        assertHolder("n1");
    }

    @Test
    void oldCopyAtTheAddressOfItsSuccessorRecovers() {
        SimulatedDisk.Backup copy = original.disk.createBackup();
        original.restartEmpty();
        cluster.waitUntilHealthy("default");

        original.restartFrom(copy);

        cluster.waitUntilHealthy("default");
        assertHolder("n1");
    }

    @Test
    void diskKeepsItsNameAtAnotherAddressAndAtItsFirstOneAgain() {
        original.kill();
        cluster.addNode("n1", "second", List.of("n2"));
        ScriptedNode moved = cluster.getNode("second");
        moved.restartFrom(original.disk.createBackup());
        cluster.waitUntilHealthy("default");
        assertHolder("second");

        moved.kill();
        original.start();
        original.restartFrom(moved.disk.createBackup());

        cluster.waitUntilHealthy("default");
        assertHolder("n1");
    }

    @Test
    void wipedNodeWhoseOnlySeedIsItselfIsInvited() {
        // The first process joins through a seed, and the second gossips its new seeds.
        cluster.addNode("n4", List.of("n1"));
        cluster.runForMillis(3_000);
        ScriptedNode first = cluster.getNode("n4");
        first.kill();
        cluster.addNode("n4", List.of("n4"));
        cluster.getNode("n4").restartFrom(first.disk.createBackup());
        cluster.runForMillis(3_000);

        cluster.getNode("n4").restartEmpty();
        cluster.runForMillis(10_000);

        assertThat(cluster.getStatus("n4").getClusterId()).isEqualTo(ScriptedCluster.CLUSTER_ID);
    }

    @Test
    void emptyNodeWithTheNameAndAddressOfAMemberButOtherSeedsDoesNotJoin() {
        original.kill();

        cluster.addNode("n1", List.of("n1"));
        cluster.runForMillis(20_000);

        assertThat(cluster.getStatus("n1").getClusterId()).isZero();
    }

    private void replaceOriginal(String host) {
        original.kill();
        cluster.addNode("n1", host, List.of("n2"));
        cluster.waitUntilHealthy("default");
    }

    private void assertExitAsSuperseded(ScriptedNode node, String successorHost) {
        node.expectExit();
        node.start();
        cluster.runForMillis(15_000);
        assertThat(node.isRunning()).isFalse();
        assertThat(node.getExitMessage()).contains("is superseded", SimulatedNetwork.getAddress(successorHost));
    }

    private void assertHolder(String host) {
        for (String observer : List.of("n2", "n3")) {
            assertThat(cluster.getStatus(observer).getNodesList())
                    .filteredOn(node -> node.getName().equals("n1"))
                    .extracting(NodeStatus::getAddress)
                    .containsExactly(SimulatedNetwork.getAddress(host));
        }
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }
}
