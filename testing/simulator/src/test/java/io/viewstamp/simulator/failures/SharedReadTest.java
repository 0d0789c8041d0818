package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Entry;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Response;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.control.ScriptedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Gets that a link round confirms. On the backups, one loop answers the primary's link rounds and another runs the group, so a
 * test can stall the group alone.
 */
class SharedReadTest extends ScriptedFailureTest {
    private long groupId;
    private int groupLoopIndex;
    private ScriptedClient writer;

    @BeforeEach
    void startWithSharedReads() {
        cluster = ScriptedCluster.startInitialized(3, seed);
        connectClient();
        cluster.run(primary, Requests.setBalancer(true));
        groupId = cluster.getStatus(primary, ScriptedClient.NAMESPACE).getGroupId();
        int loopCount = IntStream.of(2, 3, 5)
                .filter(count -> groupId % count != 0)
                .findFirst()
                .orElseThrow();
        groupLoopIndex = (int) (groupId % loopCount);
        forEachBackup(backup -> {
            backup.setReplicaLoopCount(loopCount);
            backup.kill();
            backup.start();
            cluster.runForMillis(2_000);
        });
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        cluster.run(primary, Requests.transferPrimary(ScriptedClient.NAMESPACE, primary));
        client.disconnectFrom(backups, 600_000);
        writer = new ScriptedClient(cluster, "writer");
        writer.disconnectFrom(List.of(primary), 600_000);
        writer.put("key", "old");
        cluster.runForMillis(2_500);
        client.startCalls(10, 10, _ -> client.namespace.getAsync("key"));
    }

    private void forEachBackup(Consumer<ScriptedNode> action) {
        backups.forEach(backup -> action.accept(cluster.getNode(backup)));
    }

    private Optional<String> tryGet() {
        CompletableFuture<Optional<Entry>> get = client.namespace.getAsync("key");
        cluster.runForMillis(300);
        return get.getNow(Optional.empty()).map(Entry::valueString);
    }

    @Test
    void getNeedsNoReplicaOfABackup() {
        forEachBackup(backup -> backup.stallReplicaLoop(groupLoopIndex, 1_000));
        assertThat(tryGet()).hasValue("old");
    }

    @Test
    void primaryThatReachesNoBackupAnswersNoGet() {
        forEachBackup(backup -> backup.pause(1_000));
        assertThat(tryGet()).isEmpty();
    }

    /** The primary misses every message of the group about the view change, and the link works again afterwards. */
    @Test
    void deposedPrimaryAnswersNoGet() {
        forEachBackup(backup -> backup.stallConnections(primary, 60_000));
        cluster.getNode(primary).pause(450);
        CompletableFuture<Long> put = writer.namespace.putAsync("key", "new");
        cluster.runForMillis(445);
        assertThat(put).isCompleted();
        forEachBackup(backup -> {
            backup.stallReplicaLoop(groupLoopIndex, 1_000);
            backup.resetConnections();
        });
        cluster.getNode(primary).resetConnections();
        cluster.runForMillis(200);
        CompletableFuture<Response> get =
                cluster.send(primary, Requests.get("key").setGroupId(groupId), FeatureLevel.CURRENT);
        cluster.runForMillis(300);
        assertThat(get.getNow(Response.getDefaultInstance()).hasRange()).isFalse();
    }

    /** All groups of a node share its version, so a view change of another group shows the increment without a race. */
    @Test
    void viewChangeOnTheBackupsEndsTheConfirmationByLinkRounds() {
        String other = "other";
        cluster.run(
                primary,
                AdminRequest.newBuilder()
                        .setCreateNamespace(CreateNamespaceRequest.newBuilder().setNamespace(other)));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE, other);
        cluster.run(primary, Requests.transferPrimary(other, primary));
        long otherGroupId = cluster.getStatus(primary, other).getGroupId();
        for (int count = 0; count < 3; count++) {
            var _ = cluster.send(primary, Requests.get("key").setGroupId(otherGroupId), FeatureLevel.CURRENT);
            cluster.runForMillis(400);
        }
        // The offer that these gets obtain lasts for a second.
        long offerMillis = cluster.getNowMillis();
        client.startCalls(10, 10, _ -> client.namespace.getAsync("key"));

        cluster.run(primary, Requests.transferPrimary(other, backups.getFirst()));
        forEachBackup(backup -> backup.stallReplicaLoop(groupLoopIndex, 1_000));

        assertThat(cluster.getNowMillis() - offerMillis).isLessThan(900);
        assertThat(tryGet()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void pauseOfOneBackupDelaysGetsOnlyBriefly(int backupIndex) {
        long usualMillis = measureMaxLatencyMillis();
        cluster.getNode(backups.get(backupIndex)).pause(1_000);
        assertThat(measureMaxLatencyMillis()).isLessThan(2 * usualMillis + 20);
    }

    private long measureMaxLatencyMillis() {
        List<Long> latenciesMillis = new ArrayList<>();
        client.startCalls(500, 1, _ -> {
            long startMillis = cluster.getNowMillis();
            return client.namespace
                    .getAsync("key")
                    .thenRun(() -> latenciesMillis.add(cluster.getNowMillis() - startMillis));
        });
        cluster.runForMillis(100);
        assertThat(latenciesMillis).hasSize(500);
        return Collections.max(latenciesMillis);
    }
}
