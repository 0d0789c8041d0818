package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.simulator.disk.SimulatedDisk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryFailureTest extends ScriptedFailureTest {
    private static final long DETECTION_TIMEOUT_MILLIS = 2_000;

    @Test
    void idleNodesAcknowledgeNoWriteAfterTheirFilesAreDeleted() {
        startCluster();
        client.put("key", "value");
        cluster.getNodeNames().forEach(node -> deleteFiles(node, ""));
        cluster.runForMillis(DETECTION_TIMEOUT_MILLIS);

        CompletableFuture<Long> write =
                client.namespace.withTimeout(Duration.ofSeconds(5)).putAsync("key", "lost");
        cluster.runForMillis(6_000);
        assertThat(write).isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "manifest", "wal-"})
    void nodesThatLoseFilesInTurnEachRecoverFromTheOthers(String namePrefix) {
        startCluster();
        client.put("key", "value");
        for (String node : cluster.getNodeNames()) {
            deleteFiles(node, namePrefix);
            cluster.runForMillis(10_000);
        }
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).reboot());

        assertThat(client.getValue("key")).isEqualTo("value");
        cluster.waitUntilHealthy(NAMESPACE);
    }

    private void deleteFiles(String node, String namePrefix) {
        SimulatedDisk disk = cluster.getNode(node).disk;
        disk.listFiles().stream().filter(name -> name.startsWith(namePrefix)).forEach(disk::removeFile);
    }
}
