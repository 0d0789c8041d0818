package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.simulator.disk.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A majority of a group starts once on empty directories, while its other member runs. */
class MissingVolumeTest {
    /** Of five nodes, each also recovers another group on its empty directory. */
    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false", "5, true"})
    void intactDisksServeWithoutAnOperator(int nodeCount, boolean reboots) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(nodeCount, 1);
        cluster.run("n1", Requests.move("default", "n1", "n2", "n3"));
        if (nodeCount == 5) {
            cluster.run("n1", Requests.move("_catalog", "n1", "n4", "n5"));
            cluster.run("n1", Requests.create("orders", "n2", "n4", "n5"));
        }
        long groupId = cluster.getStatus("n1", "default").getGroupId();
        cluster.put(groupId, "key", "value");
        cluster.runForMillis(2_000);
        Map<String, SimulatedDisk.Backup> volumes = new TreeMap<>();
        for (String node : List.of("n1", "n2")) {
            cluster.getNode(node).kill();
            volumes.put(node, cluster.getNode(node).disk.createBackup());
            cluster.getNode(node).disk.wipe();
        }
        volumes.keySet().forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);
        assertThat(cluster.getStatus("n3", "default").getWaitingFor()).contains("have lost their state");

        volumes.forEach((node, volume) -> {
            cluster.getNode(node).kill();
            if (reboots) {
                cluster.getNode(node).disk.losePower();
            }
            cluster.getNode(node).disk.restoreBackup(volume);
        });
        volumes.keySet().forEach(node -> cluster.getNode(node).start());

        cluster.waitUntil(
                "the group serves", () -> cluster.getStatus("n3", "default").getServing());
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }
}
