package io.viewstamp.simulator.failures;

import static io.viewstamp.simulator.failures.ScriptedClient.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.protocol.TransferPrimaryRequest;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.statemachine.NamespaceOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that have rejoined their group before their state is in memory. */
class StateLoadingTest extends ScriptedFailureTest {
    private static final int KEY_COUNT = 200;
    private static final int SNAPSHOT_MAGIC_OFFSET = 0;
    private static final int SNAPSHOT_VERSION_OFFSET = 4;
    private static final long FAST_BYTES_PER_SECOND = 100_000_000;
    private static final String VALUE = "v".repeat(10_000);

    private void startWithKeys(long minCheckpointLogBytes, long bulkBytesPerSecond) {
        startCluster(createOptions(NamespaceOptions.DEFAULT, minCheckpointLogBytes, bulkBytesPerSecond, 1000));
        client.startCalls(KEY_COUNT, 10, index -> client.namespace.putAsync("key" + index, VALUE + index))
                .forEach(client::await);
    }

    private static MemberStatus getMember(NamespaceStatus group, String node) {
        return group.getMembersList().stream()
                .filter(member -> member.getNode().equals(node))
                .findFirst()
                .orElseThrow();
    }

    private NamespaceStatus getCatalog(String node) {
        return cluster.run(node, AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
                .getStatus()
                .getCatalog();
    }

    private void assertKeysOn(String node) {
        cluster.waitUntilHealthy(NAMESPACE);
        cluster.run(
                node,
                AdminRequest.newBuilder()
                        .setTransferPrimary(TransferPrimaryRequest.newBuilder()
                                .setNamespace(NAMESPACE)
                                .setNode(node)));
        assertThat(client.findPrimary()).isEqualTo(node);
        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(client.getValue("key" + index)).isEqualTo(VALUE + index);
        }
    }

    @Test
    void commandsThatCommitDuringTheLoadingOfALongLogExecuteOnce() {
        startWithKeys(10_000_000, FAST_BYTES_PER_SECOND);
        ScriptedNode node = cluster.getNode(backups.getFirst());

        node.reboot();
        List<CompletableFuture<Long>> writes = client.startCalls(500, 2, _ -> client.namespace.putAsync("counter", ""));
        writes.forEach(client::await);

        assertKeysOn(backups.getFirst());
        assertThat(client.await(client.namespace.getAsync("counter"))
                        .orElseThrow()
                        .version())
                .isEqualTo(500);
    }

    @Test
    void catalogReplicaVotesWhileItsLoadingWaitsForAnotherGroupsRecovery() {
        startWithKeys(100_000, 100_000);
        String catalogPrimary = getCatalog(primary).getPrimary();
        String wiped = backups.stream()
                .filter(node -> !node.equals(catalogPrimary))
                .findFirst()
                .orElseThrow();
        cluster.getNode(wiped).restartEmpty();
        cluster.runForMillis(2_000);
        MemberStatus member = getMember(getCatalog(wiped), wiped);
        assertThat(member.getStatus()).isEqualTo("normal");
        assertThat(member.getLoading()).isTrue();

        cluster.getNode(catalogPrimary).kill();
        cluster.runForMillis(1_000);

        assertThat(getCatalog(wiped).getServing()).isTrue();
    }

    @Test
    void backupsLoadAfterThePrimariesOnceAllNodesHaveRebooted() {
        startCluster();
        List<String> nodes = cluster.getNodeNames();
        for (int index = 0; index < nodes.size(); index++) {
            List<String> members = new ArrayList<>(nodes);
            Collections.rotate(members, index);
            cluster.run(
                    primary,
                    AdminRequest.newBuilder()
                            .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                                    .setNamespace("rotated" + index)
                                    .addAllNodes(members)));
        }
        cluster.waitUntilHealthy(NAMESPACE, "rotated0", "rotated1", "rotated2");

        nodes.stream().map(cluster::getNode).forEach(ScriptedNode::reboot);
        cluster.runForMillis(1_500);

        List<NamespaceStatus> groups = cluster.getStatus(primary).getNamespacesList();
        assertThat(groups).extracting(NamespaceStatus::getPrimary).containsAll(nodes);
        assertThat(groups)
                .allSatisfy(group -> assertThat(group.getMembersList())
                        .allMatch(member ->
                                member.getLoading() != member.getNode().equals(group.getPrimary())));
        cluster.runForMillis(2_000);
        assertThat(cluster.getStatus(primary).getNamespacesList())
                .flatMap(NamespaceStatus::getMembersList)
                .noneMatch(MemberStatus::getLoading);
    }

    @Test
    void recoveryThatCannotFinishDelaysLoadingForALimitedTime() {
        startWithKeys(100_000, FAST_BYTES_PER_SECOND);
        String rebooted = backups.getFirst();
        cluster.getNode(backups.getLast()).kill();
        cluster.getNode(rebooted).reboot();

        cluster.runForMillis(6_000);

        MemberStatus member = getMember(cluster.getStatus(rebooted, NAMESPACE), rebooted);
        assertThat(member.getStatus()).isEqualTo("recovering");
        assertThat(member.getLoading()).isFalse();
    }

    @Test
    void loadedReplicaExecutesTheLogOfItsRecoveryOnce() {
        startWithKeys(100_000_000, FAST_BYTES_PER_SECOND);
        String rebooted = backups.getFirst();
        cluster.partition(rebooted);
        cluster.getNode(rebooted).reboot();
        client.startCalls(1_000, 10, _ -> client.namespace.putAsync("counter", VALUE))
                .forEach(client::await);
        MemberStatus member = getMember(cluster.getStatus(rebooted, NAMESPACE), rebooted);
        assertThat(member.getStatus()).isEqualTo("recovering");
        assertThat(member.getLoading()).isFalse();

        cluster.partition();

        assertKeysOn(rebooted);
        assertThat(client.await(client.namespace.getAsync("counter"))
                        .orElseThrow()
                        .version())
                .isEqualTo(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {SNAPSHOT_MAGIC_OFFSET, SNAPSHOT_VERSION_OFFSET})
    void undecodableCheckpointsWithValidChecksumsAreKeptWithTheirLogs(int offset) {
        startWithKeys(100_000, FAST_BYTES_PER_SECOND);
        List<ScriptedNode> nodes = Stream.concat(Stream.of(primary), backups.stream())
                .map(cluster::getNode)
                .toList();

        // The second round makes them decodable again, as another release would.
        for (int round = 0; round < 2; round++) {
            nodes.forEach(ScriptedNode::kill);
            nodes.forEach(node -> node.flipSnapshotBit(offset));
            nodes.forEach(ScriptedNode::start);
            cluster.runForMillis(10_000);
        }

        assertKeysOn(backups.getFirst());
        assertThat(nodes)
                .allSatisfy(node -> assertThat(node.disk.listDamagedFiles()).isEmpty());
    }

    @Test
    void wipedReplicaDownloadsAgainAfterAnUndecodableCheckpoint() {
        startWithKeys(100_000, FAST_BYTES_PER_SECOND);
        ScriptedNode node = cluster.getNode(backups.getFirst());
        cluster.getNode(primary).flipSnapshotBit(SNAPSHOT_MAGIC_OFFSET);

        node.expectInvalidCheckpoint();
        node.restartEmpty();
        cluster.runForMillis(2_000);

        assertThat(node.countEvents(ProtocolEvent.CHECKPOINT_INSTALLED)).isOne();
        cluster.getNode(primary).flipSnapshotBit(SNAPSHOT_MAGIC_OFFSET);
        assertKeysOn(backups.getFirst());
    }

    @Test
    void undecodableCheckpointOfAnotherMemberDoesNotReplaceARebootedReplicasState() {
        startWithKeys(100_000, FAST_BYTES_PER_SECOND);
        ScriptedNode node = cluster.getNode(backups.getFirst());
        node.kill();
        node.disk.losePower();
        // Exceeds the log that a primary keeps for a lagging backup.
        client.startCalls(2_000, 10, _ -> client.namespace.putAsync("filler", VALUE))
                .forEach(client::await);
        cluster.runForMillis(2_000);
        cluster.getNode(primary).flipSnapshotBit(SNAPSHOT_MAGIC_OFFSET);

        node.start();
        cluster.runForMillis(2_000);

        assertThat(node.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED)).isPositive();
        assertThat(node.countEvents(ProtocolEvent.CHECKPOINT_INSTALLED)).isZero();
        cluster.getNode(primary).flipSnapshotBit(SNAPSHOT_MAGIC_OFFSET);
        assertKeysOn(backups.getFirst());
    }

    @Test
    void checkpointThatIsDamagedBeforeItsLoadingIsReplacedFromOtherMembers() {
        startWithKeys(100_000, FAST_BYTES_PER_SECOND);
        ScriptedNode node = cluster.getNode(backups.getFirst());
        cluster.partition(backups.getFirst());
        node.reboot();
        cluster.runForMillis(1_000);

        node.damageCheckpoints();
        cluster.partition();

        assertKeysOn(backups.getFirst());
        assertThat(node.disk.listDamagedFiles()).isNotEmpty();
    }
}
