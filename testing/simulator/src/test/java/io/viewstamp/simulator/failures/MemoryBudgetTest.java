package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.RemoveNodeRequest;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.server.budget.DiskSpace;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.control.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nodes whose state reaches their memory or their disk. */
class MemoryBudgetTest extends ScriptedFailureTest {
    private static final long HEAP_BYTES = 4 << 20;

    /** A small heap's limit of the state is 60%, which is here 75% of {@link #HEAP_BYTES}. */
    private static final ResourceLimits LIMITS = new ResourceLimits(HEAP_BYTES * 5 / 4, 1 << 24, 1 << 24, 1000);

    private static final String VALUE = "x".repeat(10_000);

    private ClusterStatus getClusterStatus(String node) {
        return cluster.run(node, AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
                .getStatus();
    }

    private long getUsedBytes(String node, String resource) {
        return getClusterStatus(node).getNodesList().stream()
                .filter(status -> status.getName().equals(node))
                .flatMap(status -> status.getResourcesList().stream())
                .filter(usage -> usage.getResource().equals(resource))
                .findFirst()
                .orElseThrow()
                .getUsed();
    }

    /** Sends {@code putCount} puts in bursts, and returns how many succeeded. The others must be refused for memory. */
    private int putValues(Namespace namespace, int putCount, int keyCount) {
        List<CompletableFuture<Long>> puts = new ArrayList<>();
        while (puts.size() < putCount) {
            puts.add(namespace.putAsync("key" + puts.size() % keyCount, VALUE));
            if (puts.size() % 50 == 0 || puts.size() == putCount) {
                client.await(puts.getLast().exceptionally(_ -> 0L));
            }
        }
        assertThat(puts)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .allSatisfy(put -> assertThat(put.exceptionNow())
                        .isInstanceOf(QuotaExceededException.class)
                        .hasMessageContaining("memory_bytes"));
        return (int)
                puts.stream().filter(put -> !put.isCompletedExceptionally()).count();
    }

    @Test
    void fullNodesRefuseNewKeysUntilOthersAreDeleted() {
        startCluster(LIMITS);
        int keyCount = putValues(client.namespace, 500, 500);
        assertThat((long) keyCount * VALUE.length()).isBetween(HEAP_BYTES * 70 / 100, HEAP_BYTES * 78 / 100);
        assertThat(new ScriptedClient(cluster, "candidate").becomeLeader().isLeader())
                .isTrue();
        assertThat(putValues(client.namespace, 300, 10)).isEqualTo(300);
        for (String node : cluster.getNodeNames()) {
            assertThat(getUsedBytes(node, "log_bytes") + getUsedBytes(node, "history_bytes"))
                    .isLessThan(HEAP_BYTES * 13 / 100);
            assertThat(getUsedBytes(node, "heap_bytes")).isLessThan(LIMITS.heapBytes() * 90 / 100);
        }

        cluster.restartWithLimits(LIMITS, cluster.getNodeNames());
        assertThatThrownBy(() -> client.put("new", VALUE.repeat(10))).hasCauseInstanceOf(QuotaExceededException.class);
        cluster.runForMillis(3000);
        assertThatThrownBy(() -> createNamespace("other", List.of()))
                .hasCauseInstanceOf(QuotaExceededException.class)
                .hasMessageContaining("memory_bytes");

        client.await(client.namespace.deleteAsync(KeyRange.prefix("key")));
        cluster.runForMillis(10_000);
        assertThat(putValues(client.namespace, 250, 250)).isEqualTo(250);
    }

    @Test
    void fullBackupLimitsWritesWhileReachableAndCatchesUpOnlyIfTheStateFits() {
        startCluster();
        String backup = backups.getFirst();
        cluster.restartWithLimits(LIMITS, List.of(backup));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        assertThat(putValues(client.namespace, 500, 500)).isBetween(290, 330);
        assertThatThrownBy(() -> client.put("new", VALUE)).hasMessageContaining("node " + backup);
        assertThat(putValues(client.namespace, 200, 10)).isEqualTo(200);
        assertThat(getUsedBytes(backup, "history_bytes")).isLessThan(HEAP_BYTES / 20);
        assertThat(getUsedBytes(backup, "heap_bytes")).isLessThan(LIMITS.heapBytes() * 90 / 100);

        cluster.getNode(backup).kill();
        cluster.runForMillis(5000);
        assertThat(putValues(client.namespace, 2500, 800)).isEqualTo(2500);
        cluster.runForMillis(2000);
        cluster.getNode(backup).start();
        cluster.runForMillis(20_000);
        assertThat(getUsedBytes(backup, "memory_bytes")).isLessThan(LIMITS.heapBytes() * 80 / 100);

        client.await(client.namespace.deleteAsync(KeyRange.prefix("key")));
        cluster.waitUntil("the backup has caught up", () -> getUsedBytes(backup, "memory_bytes") < HEAP_BYTES / 10);
    }

    @Test
    void lowDiskSpaceOfABackupRefusesNewKeys() {
        startCluster();
        cluster.getNode(backups.getFirst()).setDiskSpace(new DiskSpace(10L << 30, 100 << 20));
        cluster.runForMillis(1000);
        // The value exceeds the headroom that the members have reserved already.
        assertThatThrownBy(() -> client.put("key", VALUE.repeat(4)))
                .hasCauseInstanceOf(QuotaExceededException.class)
                .hasMessageContainingAll("disk_bytes", "node " + backups.getFirst());
        assertThat(client.becomeLeader().isLeader()).isTrue();

        cluster.getNode(backups.getFirst()).setDiskSpace(new DiskSpace(10L << 30, 200 << 20));
        cluster.runForMillis(1000);
        client.put("key", VALUE.repeat(4));
    }

    private Namespace createNamespace(String name, List<String> nodes) {
        client.await(client.client
                .getAdmin()
                .callAsync(AdminRequest.newBuilder()
                        .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                                .setNamespace(name)
                                .addAllNodes(nodes)
                                .setRequestToken(name.hashCode()))
                        .build()));
        return client.client.getNamespace(name);
    }

    @Test
    void concurrentRepairsStopBeforeTheyOverfillTheOnlyCandidate() {
        cluster = ScriptedCluster.startInitialized(4, seed);
        cluster.restartWithLimits(LIMITS, List.of("n4"));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        client = new ScriptedClient(cluster, "worker");
        for (String name : List.of("a", "b", "c", "d")) {
            assertThat(putValues(createNamespace(name, List.of("n1", "n2", "n3")), 120, 120))
                    .isEqualTo(120);
        }

        cluster.getNode("n3").kill();
        cluster.runForMillis(15_000);
        var _ = client.client
                .getAdmin()
                .callAsync(AdminRequest.newBuilder()
                        .setRemoveNode(
                                RemoveNodeRequest.newBuilder().setNode("n3").setLost(true))
                        .build());
        cluster.runForMillis(30_000);

        assertThat(getUsedBytes("n4", "memory_bytes")).isBetween(HEAP_BYTES / 2, HEAP_BYTES * 3 / 4);
        assertThat(getClusterStatus("n2").getNamespacesList())
                .allMatch(NamespaceStatus::getServing)
                .filteredOn(group -> group.getRepairBlockedBy().contains("node n4"))
                .hasSize(2);
    }
}
