package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.MoveNamespaceRequest;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResizeNamespaceRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.protocol.TransferPrimaryRequest;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.simulator.control.Requests;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that announces an earlier feature level stands for the release with that level. */
class UpgradeTest extends ScriptedFailureTest {
    private static final Command LIMIT_WRITES = Command.newBuilder()
            .setConfigure(NamespaceConfiguration.newBuilder().setWritesPerSecond(1))
            .setExpectedSettingsVersion(0)
            .build();

    @Test
    void levelWaitsForNodesOutsideTheGroupAndThenExcludesOutdatedOnes() {
        startMixedCluster();
        assertThat(getGroupLevel("orders")).isEqualTo(FeatureLevel.MIN_SUPPORTED);

        restartWithLevel("n5", FeatureLevel.CURRENT);
        assertThat(getGroupLevel("orders")).isEqualTo(FeatureLevel.CURRENT);

        restartWithLevel("n5", FeatureLevel.MIN_SUPPORTED);
        for (AdminRequest.Builder request : List.of(
                AdminRequest.newBuilder()
                        .setMoveNamespace(MoveNamespaceRequest.newBuilder()
                                .setNamespace("orders")
                                .addAllNodes(List.of("n1", "n2", "n5"))),
                AdminRequest.newBuilder()
                        .setResizeNamespace(ResizeNamespaceRequest.newBuilder()
                                .setNamespace("orders")
                                .setReplicaCount(5)))) {
            Failure failure = cluster.await(
                            cluster.send("n4", Request.newBuilder().setAdmin(request.setTimeoutMillis(30_000))))
                    .getFailure();
            assertThat(failure.getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);
            assertThat(failure.getMessage()).contains("feature_level=" + FeatureLevel.CURRENT, "upgrade node n5");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.MIN_SUPPORTED, FeatureLevel.CURRENT - 1})
    void downgradeIsARestartAfterTheLastOutdatedNodeWasPausedBeyondTheReplacementTimeout(int outdatedLevel) {
        cluster = ScriptedCluster.startWithReplacementTimeout(
                4, seed, NodeOptions.DEFAULT.withFeatureLevel(outdatedLevel), Duration.ofSeconds(10));
        List.of("n1", "n2", "n3").forEach(node -> restartWithLevel(node, FeatureLevel.CURRENT));

        cluster.getNode("n4").pause(45_000);
        cluster.runForMillis(50_000);

        assertThat(getGroupLevel("default")).isEqualTo(outdatedLevel);
        assertThat(cluster.getStatus("n1").getCatalog().getFeatureLevel()).isEqualTo(outdatedLevel);
        List.of("n1", "n2").forEach(node -> restartWithLevel(node, outdatedLevel));
        cluster.waitUntilHealthy("default");
    }

    @Test
    void wipedNodeDoesNotRaiseLevelBeforeItKnowsAllNodes() {
        startMixedCluster();
        for (String node : List.of("n2", "n3", "n1")) {
            cluster.getNode(node).restartEmpty();
            Request.Builder transfer = Request.newBuilder()
                    .setAdmin(AdminRequest.newBuilder()
                            .setTimeoutMillis(30_000)
                            .setTransferPrimary(TransferPrimaryRequest.newBuilder()
                                    .setNamespace("orders")
                                    .setNode(node)));
            cluster.waitUntil(
                    node + " is the primary",
                    () -> !cluster.await(cluster.send("n4", transfer)).hasFailure());
            cluster.runForMillis(10_000);
            assertThat(getGroupLevel("orders")).isEqualTo(FeatureLevel.MIN_SUPPORTED);
        }
    }

    @Test
    void delayedHandshakeOfTheProcessBeforeAnUpgradeDoesNotExcludeItsNode() {
        cluster = ScriptedCluster.startWithMixedReleases(seed, "n1");
        ScriptedNode upgraded = cluster.getNode("n1");
        upgraded.kill();
        upgraded.start();
        // A step is shorter than any link's latency, so each Hello is held back before it arrives.
        for (int step = 0; step < 100_000; step++) {
            cluster.scheduler.runFor(9 * Scheduler.MICROSECOND);
            upgraded.stallConnections("n2", 8_000);
        }
        upgraded.kill();
        upgraded.setFeatureLevel(FeatureLevel.CURRENT);
        upgraded.start();
        cluster.runForMillis(10_000);
        assertThat(getGroupLevel(ScriptedClient.NAMESPACE)).isEqualTo(FeatureLevel.CURRENT);

        cluster.getNode("n3").kill();

        assertThat(new ScriptedClient(cluster, "worker").put("key", "value")).isPositive();
    }

    @Test
    void newGroupHasThePreviousLevelAlthoughItsPrimaryCannotReachAMember() {
        cluster = ScriptedCluster.startInitialized(5, seed);
        // The catalog's primary starts the group, so it must reach every member.
        String catalogPrimary = cluster.getStatus("n1").getCatalog().getPrimary();
        List<String> others = cluster.getNodeNames().stream()
                .filter(node -> !node.equals(catalogPrimary))
                .toList();
        String groupPrimary = others.get(0);
        String unreachableMember = others.get(1);
        cluster.network.blockLink(groupPrimary, unreachableMember, 600 * Scheduler.SECOND);
        cluster.network.blockLink(unreachableMember, groupPrimary, 600 * Scheduler.SECOND);
        restartWithLevel(groupPrimary, FeatureLevel.CURRENT);

        cluster.run(catalogPrimary, Requests.create("orders", groupPrimary, unreachableMember, catalogPrimary));

        assertThat(getGroupLevel("orders")).isEqualTo(FeatureLevel.MIN_SUPPORTED);
    }

    @Test
    void levelRisesWithTheOldestNode() {
        startMixedCluster();

        restartWithLevel("n5", FeatureLevel.PREVIOUS);
        assertThat(getGroupLevel("orders")).isEqualTo(FeatureLevel.PREVIOUS);
        assertThat(callOrders(FeatureLevel.CURRENT, LIMIT_WRITES).getFailure().getCode())
                .isEqualTo(FailureCode.UNSUPPORTED);

        restartWithLevel("n5", FeatureLevel.CURRENT);
        assertThat(callOrders(FeatureLevel.CURRENT, LIMIT_WRITES).hasFailure()).isFalse();
    }

    @Test
    void clientOfThePreviousReleaseIsSentNoUnknownFailureReason() {
        cluster = ScriptedCluster.startInitialized(3, seed);
        cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"));
        ScriptedCluster.requireSuccess(callOrders(FeatureLevel.CURRENT, LIMIT_WRITES));
        cluster.runForMillis(1_000);

        assertThat(exceedWriteRate(FeatureLevel.CURRENT).getReason()).isEqualTo(FailureReason.RATE_LIMITED);
        Failure failure = exceedWriteRate(FeatureLevel.PREVIOUS);
        assertThat(failure.getMessage()).contains("writes_per_second");
        assertThat(failure.getReason()).isEqualTo(FailureReason.FAILURE_REASON_UNSPECIFIED);
    }

    @Test
    void forcedRecoveryOfAConfiguredNamespaceWaitsForTheUpgradeOfAllNodes() {
        startMixedCluster();
        restartWithLevel("n5", FeatureLevel.CURRENT);
        cluster.run("n1", Requests.move("_catalog", "n1", "n4", "n5"));
        ScriptedCluster.requireSuccess(callOrders(FeatureLevel.CURRENT, LIMIT_WRITES));
        cluster.addNode("n6", List.of("n1"));
        restartWithLevel("n6", FeatureLevel.PREVIOUS);
        cluster.getNode("n2").restartEmpty();
        cluster.getNode("n3").restartEmpty();
        cluster.runForMillis(10_000);

        assertThat(cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("[n6] have a feature_level below " + FeatureLevel.CONFIGURATIONS);

        restartWithLevel("n6", FeatureLevel.CURRENT);
        cluster.run("n1", Requests.forceRecovery("orders"));
        assertThat(getGroupLevel("orders")).isEqualTo(FeatureLevel.CURRENT);
    }

    private Failure exceedWriteRate(int clientLevel) {
        Command put = Command.newBuilder()
                .setPut(PutRequest.newBuilder().setKey(ByteString.copyFromUtf8("key")))
                .build();
        List<CompletableFuture<Response>> responses = IntStream.range(0, 20)
                .mapToObj(_ -> sendToOrders(clientLevel, put))
                .toList();
        return responses.stream()
                .map(cluster::await)
                .filter(Response::hasFailure)
                .findFirst()
                .orElseThrow()
                .getFailure();
    }

    private Response callOrders(int clientLevel, Command command) {
        return cluster.await(sendToOrders(clientLevel, command));
    }

    private CompletableFuture<Response> sendToOrders(int clientLevel, Command command) {
        NamespaceStatus orders = cluster.getStatus("n1", "orders");
        return cluster.send(
                orders.getPrimary(),
                Requests.write(command.toBuilder())
                        .setGroupId(orders.getGroupId())
                        .setTimeoutMillis(1_000),
                clientLevel);
    }

    /** The namespace "orders" is on n1, n2 and n3. Only n5 is outdated. */
    private void startMixedCluster() {
        cluster = ScriptedCluster.startInitialized(3, seed);
        cluster.addNode("n4", List.of("n1"));
        cluster.addNode("n5", List.of("n1"));
        restartWithLevel("n5", FeatureLevel.MIN_SUPPORTED);
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                                .setNamespace("orders")
                                .addAllNodes(List.of("n1", "n2", "n3"))));
        cluster.runForMillis(5_000);
    }

    private void restartWithLevel(String node, int featureLevel) {
        cluster.getNode(node).kill();
        cluster.getNode(node).setFeatureLevel(featureLevel);
        cluster.getNode(node).start();
        cluster.runForMillis(5_000);
    }

    private int getGroupLevel(String namespace) {
        return cluster.run(
                        "n1",
                        AdminRequest.newBuilder()
                                .setStatus(StatusRequest.newBuilder().setNamespace(namespace)))
                .getStatus()
                .getNamespaces(0)
                .getFeatureLevel();
    }
}
