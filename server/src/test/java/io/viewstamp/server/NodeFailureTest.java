package io.viewstamp.server;

import static io.viewstamp.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults in a three-node cluster whose nodes have different loop counts. */
class NodeFailureTest {
    private static final long CLUSTER_ID = 0xaaaa;
    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final int KEY_COUNT = 40;

    @TempDir
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, CLUSTER_ID, 1, 2, 3);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** Writes enough for checkpoints and for the reclamation of WAL segments. */
    private void writeKeys() throws IOException {
        for (int index = 0; index < KEY_COUNT; index++) {
            cluster.put("key" + index, createValue(index));
        }
        for (TestNode node : cluster.nodes) {
            waitUntil(
                    "a checkpoint exists",
                    () -> node.dataDirectory.toFile().list((_, name) -> name.startsWith("checkpoint-")).length > 0);
        }
    }

    private static String createValue(int index) {
        return (index + ",").repeat(16_000);
    }

    private void verifyKeys() {
        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(cluster.get("key" + index)).isEqualTo(createValue(index));
        }
    }

    @Test
    void backupNamesTheNextPrimary() throws IOException {
        Request.Builder probe =
                Request.newBuilder().setGroupId(cluster.groupId).setLocatePrimary(Empty.getDefaultInstance());
        Route known = cluster.callUntilSuccess(probe).getRoute();
        TestNode primary = cluster.findPrimary();
        try (WireConnection connection =
                WireConnection.openClient(getOtherNodes(primary).getFirst().port)) {

            primary.stop();
            waitUntil("a probe names the next primary", () -> {
                try {
                    Route route = connection.call(probe).getRoute();
                    return route.getView() > known.getView()
                            && getOtherNodes(primary).stream().anyMatch(node -> node.name.equals(route.getPrimary()));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    private List<TestNode> getOtherNodes(TestNode node) {
        return cluster.nodes.stream().filter(other -> !other.equals(node)).toList();
    }

    /** Stops another node, so that a quorum needs {@code node}. */
    private void requireInQuorum(TestNode node) {
        cluster.waitUntilNormal(node);
        getOtherNodes(node).getFirst().stop();
        cluster.put("quorum", node.name);
    }

    @Test
    void restartOfAllNodesKeepsAcknowledgedWrites() throws IOException {
        writeKeys();
        cluster.nodes.forEach(TestNode::stop);
        cluster.nodes.forEach(TestNode::start);
        verifyKeys();
    }

    @Test
    void nodeWithEmptyDiskRecoversByStateTransfer() throws IOException {
        writeKeys();
        TestNode node = cluster.findPrimary();
        node.stop();
        Files.move(node.dataDirectory, directory.resolve("lost"));
        verifyKeys();
        node.start();
        requireInQuorum(node);
        verifyKeys();
    }

    @Test
    void runningNodeWhoseDataDirectoryIsRenamedRecoversIntoANewOne() throws IOException {
        writeKeys();
        TestNode node = cluster.findPrimary();
        Files.move(node.dataDirectory, directory.resolve("renamed"));
        waitUntil("the node has reopened", () -> node.openCount.get() == 2);
        requireInQuorum(node);
        verifyKeys();
        assertThat(node.dataDirectory.resolve("manifest")).exists();
    }

    @Test
    void gracefulStopHandsOverThePrimary() {
        cluster.put("key", "value");
        TestNode node = cluster.findPrimary();
        node.handOverAndStop();
        assertThat(node.reports.get(cluster.groupId).serving()).isFalse();
        assertThat(cluster.get("key")).isEqualTo("value");
        assertThat(cluster.findPrimary()).isIn(getOtherNodes(node));
    }

    @Test
    void fullDiskFailsOverAndTheNodeRejoinsOnceSpaceIsFree() {
        cluster.put("before", "1");
        TestNode node = cluster.findPrimary();
        node.disk.setFull(true);
        cluster.put("during", "2");
        waitUntil("the node has failed to reopen", () -> node.storageFailureCount.get() >= 2);
        assertThat(cluster.findPrimary()).isNotEqualTo(node);
        assertThat(node.openCount).hasValue(1);

        node.disk.setFull(false);
        requireInQuorum(node);
        assertThat(node.openCount).hasValue(2);
        assertThat(cluster.get("before")).isEqualTo("1");
        assertThat(cluster.get("during")).isEqualTo("2");
    }

    /** Returns the node of the failed replica. Only a view change before the write permits another attempt. */
    private TestNode failPrimaryReplica() throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            Route route = cluster.callUntilSuccess(Request.newBuilder()
                            .setGroupId(cluster.groupId)
                            .setLocatePrimary(Empty.getDefaultInstance()))
                    .getRoute();
            TestNode node = cluster.findPrimary();
            try (WireConnection connection = WireConnection.openClient(node.port)) {
                node.failNextCommand.set(true);
                FailureCode code = connection
                        .call(cluster.createPut(TestNode.FAILING_KEY, "1"))
                        .getFailure()
                        .getCode();
                if (code != FailureCode.NOT_PRIMARY || attemptCount == MAX_ATTEMPT_COUNT) {
                    assertThat(code).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
                    return node;
                }
            }
            assertThat(node.failNextCommand.getAndSet(false))
                    .as("the refused write was not executed")
                    .isTrue();
            waitUntil(
                    node.name + " has left view " + route.getView(),
                    () -> node.reports.get(cluster.groupId).view() > route.getView());
        }
    }

    @Test
    void failedReplicaIsRebuiltWhileItsNodeKeepsRunning() throws IOException {
        writeKeys();
        TestNode node = failPrimaryReplica();
        List<Throwable> failures = node.replicaFailures;
        waitUntil("the replica has failed", () -> !failures.isEmpty());
        assertThat(failures).singleElement().hasToString("java.lang.IllegalStateException: injected failure");
        failures.clear();
        verifyKeys();
        requireInQuorum(node);
        verifyKeys();
        assertThat(node.openCount).hasValue(1);
    }

    @Test
    void nodeWithoutQuorumAnswersParkedRequestsInOrder() throws IOException {
        // In the other order, the two backups could make the survivor their primary.
        cluster.findBackups().getFirst().stop();
        TestNode primary = cluster.findPrimary();
        TestNode survivor = getOtherNodes(primary).stream()
                .filter(TestNode::isRunning)
                .findFirst()
                .orElseThrow();
        primary.stop();
        waitUntil(
                "the survivor does not serve",
                () -> !survivor.reports.get(cluster.groupId).serving());
        try (WireConnection connection = WireConnection.openClient(survivor.port)) {
            for (int index = 0; index < KEY_COUNT; index++) {
                connection.sendRequest(cluster.createPut("key", "value"));
            }
            for (int requestId = 1; requestId <= KEY_COUNT; requestId++) {
                Response response = connection.readResponse();
                assertThat(response.getId()).isEqualTo(requestId);
                assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.NOT_PRIMARY);
            }
        }
    }

    @Test
    void supersededProcessExits() throws IOException {
        cluster.put("key", "value");
        TestNode original = cluster.findBackups().getFirst();
        original.stop();
        List<String> seeds = cluster.nodes.stream()
                .map(node -> TestNode.formatAddress(node.port))
                .toList();
        TestNode successor = new TestNode(original.name, original.port, directory.resolve("successor"), seeds, 1);
        cluster.nodes.add(successor);
        successor.start();
        cluster.waitUntilNormal(successor);
        successor.stop();

        // With a trusted disk the original resumes under its earlier incarnation, as a duplicate process would.
        original.start(true);
        waitUntil("the original exits", () -> {
            cluster.put("key", "value");
            return !original.exitMessages.isEmpty();
        });
        assertThat(original.exitMessages).singleElement().asString().contains("another process", original.name);
        original.exitMessages.clear();
    }

    @Test
    void nodeOfAnotherClusterAtAFormerAddressIsRefused() throws IOException {
        cluster.put("key", "ours");
        TestNode former = cluster.findPrimary();
        former.stop();
        try (TestCluster other = new TestCluster(directory.resolve("other"), 0xbbbb, 1)) {
            other.put("key", "theirs");
            TestNode original = other.nodes.removeFirst();
            original.stop();
            other.nodes.add(new TestNode(
                    original.name,
                    former.port,
                    original.dataDirectory,
                    List.of(TestNode.formatAddress(cluster.findPrimary().port)),
                    1));
            other.nodes.getFirst().start();
            cluster.nodes.remove(former);

            try (WireConnection connection = WireConnection.open(former.port)) {
                HelloReply reply = connection.exchangeHello(WireConnection.CLIENT_HELLO.toBuilder()
                        .setClusterId(CLUSTER_ID)
                        .build());
                assertThat(reply.getFailure().getCode()).isEqualTo(FailureCode.HANDSHAKE_MISMATCH);
                assertThat(reply.getFailure().getMessage()).contains("000000000000aaaa", "000000000000bbbb");
            }
            cluster.put("key", "still ours");
            assertThat(other.get("key")).isEqualTo("theirs");
            assertThat(cluster.get("key")).isEqualTo("still ours");
        }
    }
}
