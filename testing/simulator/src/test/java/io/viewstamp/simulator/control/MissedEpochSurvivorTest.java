package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.simulator.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced recovery from members that know the latest epoch only from gossip. */
class MissedEpochSurvivorTest {
    private ScriptedCluster cluster = ScriptedCluster.startInitialized(8, 1);

    private long createNamespace(String... members) {
        cluster.run("n8", Requests.setBalancer(true));
        cluster.run("n8", Requests.move("_catalog", "n6", "n7", "n8"));
        long groupId =
                cluster.run("n8", Requests.create("orders", members)).getRoute().getGroupId();
        cluster.put(groupId, "key", "old");
        return groupId;
    }

    private long forceRecovery() {
        cluster.runForMillis(10_000);
        return cluster.run("n8", Requests.forceRecoveryOfWholeLog("orders"))
                .getRoute()
                .getGroupId();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorKeepsItsLastExecutedWrite(boolean isRebooted) {
        long groupId = createNamespace("n1", "n2", "n3");
        cluster.put(groupId, "key", "new");
        cluster.getNode("n1").kill();
        if (isRebooted) {
            cluster.getNode("n1").disk.losePower();
        }
        cluster.run("n8", Requests.move("orders", "n1", "n2", "n3", "n4", "n5"));
        cluster.runForMillis(1_000);
        List.of("n2", "n3", "n4", "n5").forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n1").start();

        assertThat(cluster.getValues(forceRecovery(), "key")).containsExactly("new");
    }

    @Test
    void longerLogOfADeposedPrimaryLosesToAnExecutedWrite() {
        long groupId = createNamespace("n1", "n2", "n3");
        cluster.partition("n1");
        for (int index = 0; index < 5; index++) {
            var _ = cluster.send("n1", Requests.put("key", "uncommitted").setGroupId(groupId));
        }
        cluster.runForMillis(200);
        cluster.getNode("n1").kill();
        cluster.runForMillis(2_000);
        cluster.partition();
        cluster.put(groupId, "key", "new");
        cluster.put(groupId, "other", "value");
        SimulatedDisk.Backup diskCopy = cluster.getNode("n2").disk.createBackup();
        for (int index = 0; index < 10; index++) {
            cluster.put(groupId, "other", "value");
        }
        cluster.run("n8", Requests.move("orders", "n1", "n2", "n3", "n4", "n5"));
        cluster.runForMillis(1_000);
        List.of("n3", "n4", "n5").forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n2").restartFrom(diskCopy);
        cluster.getNode("n1").start();

        assertThat(cluster.getValues(forceRecovery(), "key")).containsExactly("new");
    }
}
