package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.budget.DiskSpace;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checkpoint files of a node never exceed the disk space that it measures. */
class CheckpointDiskSpaceTest extends ScriptedFailureTest {
    private static final String VALUE = "x".repeat(20_000);
    private static final int KEY_COUNT = 180;
    private static final long STATE_BYTES = (long) KEY_COUNT * VALUE.length();

    private List<String> namespaces;
    private ScriptedNode node;
    private long peakBytes;
    private int checkpointCount;

    private void fillNamespaces(String... names) {
        startCluster(new ResourceLimits(8 << 20, 1 << 24, 1 << 24, 1000));
        node = cluster.getNode(backups.getFirst());
        node.kill();
        node.setReplicaLoopCount(names.length);
        node.start();
        namespaces = List.of(names);
        namespaces.forEach(name -> cluster.run(primary, Requests.create(name)));
        cluster.runForMillis(2_000);
        writeAllKeys(2);
        cluster.runForMillis(2_000);
    }

    private void writeAllKeys(int roundCount) {
        for (int index = 0; index < roundCount * KEY_COUNT; index++) {
            String name = namespaces.get(index % namespaces.size());
            client.await(client.client.getNamespace(name).putAsync("key" + index % KEY_COUNT, VALUE));
        }
    }

    private long getCheckpointBytes() {
        return node.disk.listFiles().stream()
                .filter(name -> name.startsWith("checkpoint-"))
                .mapToLong(node.disk::getSizeBytes)
                .sum();
    }

    private void limitCheckpointBytes(long capacityBytes) {
        node.setDiskProbe(() -> new DiskSpace(capacityBytes, Math.max(0, capacityBytes - getCheckpointBytes())));
        node.disk.setCheckpointListener((_, _) -> {
            checkpointCount++;
            peakBytes = Math.max(peakBytes, getCheckpointBytes());
        });
        cluster.runForMillis(1_000);
    }

    private void assertOverwritesStayWithin(long capacityBytes) {
        limitCheckpointBytes(capacityBytes);
        node.setSyncMillis(30);
        for (int round = 0; round < 3; round++) {
            node.stallCheckpoints(2_000);
            writeAllKeys(1);
        }
        assertThat(peakBytes).isLessThan(capacityBytes);
        assertThat(checkpointCount).isGreaterThan(3 * namespaces.size());
    }

    @Test
    void checkpointWaitsForTheDeletionOfAnObsoleteOne() {
        fillNamespaces("a");
        assertOverwritesStayWithin(STATE_BYTES * 29 / 10);
    }

    @Test
    void checkpointsOfSeveralGroupsShareTheFreeSpace() {
        fillNamespaces("a", "b", "c");
        assertOverwritesStayWithin(STATE_BYTES * 17 / 10);
    }

    @Test
    void downloadsOfSeveralGroupsShareTheFreeSpace() {
        fillNamespaces("a", "b", "c");
        node.kill();
        writeAllKeys(2);
        long capacityBytes = STATE_BYTES * 17 / 10;
        limitCheckpointBytes(capacityBytes);

        node.start();
        cluster.runForMillis(20_000);

        assertThat(peakBytes).isLessThan(capacityBytes);
        for (String name : namespaces) {
            assertThat(cluster.getStatus(primary, name).getMembersList())
                    .allSatisfy(member -> assertThat(member.getCommitNumber()).isGreaterThan(4 * KEY_COUNT / 3));
        }
    }
}
