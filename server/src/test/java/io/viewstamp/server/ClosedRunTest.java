package io.viewstamp.server;

import static io.viewstamp.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.Replica;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClosedRunTest {
    /** The next run loads the same state, and a heap has no room for two copies. */
    @Test
    void failedRunIsUnreachableBeforeTheNodeReopens(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 0xaaaa, 1, 2, 2)) {
            cluster.put("key", "value");
            TestNode node = cluster.findPrimary();
            WeakReference<Replica> replica = node.lastReplica;
            assertThat(replica.refersTo(null)).isFalse();

            try (WireConnection connection = WireConnection.openClient(node.port)) {
                node.disk.setFull(true);
                connection.sendRequest(cluster.createPut("key", "value"));
                waitUntil("the node has failed to reopen", () -> node.storageFailureCount.get() >= 2);
            }
            node.awaitQueuedTasks();
            System.gc();
            assertThat(replica.refersTo(null))
                    .as("the closed run was collected")
                    .isTrue();
        }
    }
}
