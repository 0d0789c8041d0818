package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.server.api.NodeOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A simulated node of feature level 2 stands for release 0.2.0. It connects to level 3, but not to the current level. */
class VersionSkewTest {
    private static final int UNSUPPORTED_LEVEL = FeatureLevel.MIN_SUPPORTED - 1;

    private ScriptedCluster cluster;
    private long groupId;

    /** The namespace "orders" is on n1, n2 and n3, and the catalog on n3, n4 and n5. */
    private void startCluster(int featureLevel) {
        cluster = ScriptedCluster.startInitialized(5, 1, NodeOptions.DEFAULT.withFeatureLevel(featureLevel));
        cluster.run("n1", Requests.move("_catalog", "n3", "n4", "n5"));
        cluster.run("n1", Requests.move("default", "n3", "n4", "n5"));
        groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        cluster.runForMillis(1_000);
    }

    private void restartWithLevel(int featureLevel, String... nodes) {
        for (String node : nodes) {
            if (cluster.getNode(node).isRunning()) {
                cluster.getNode(node).kill();
            }
            cluster.getNode(node).setFeatureLevel(featureLevel);
            cluster.getNode(node).start();
            cluster.runForMillis(3_000);
        }
    }

    /** Stops every node, and starts {@code upgradedNodes} with the current release. */
    private void upgradeAfterFullStop(String... upgradedNodes) {
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).kill());
        for (String node : upgradedNodes) {
            cluster.getNode(node).setFeatureLevel(FeatureLevel.CURRENT);
            cluster.getNode(node).start();
        }
        cluster.runForMillis(15_000);
        cluster.run(upgradedNodes[0], Requests.confirmRestart());
    }

    private void assertReplacementsAreRefused(String node, String outdatedNodes) {
        for (AdminRequest.Builder request :
                List.of(Requests.delete("default"), Requests.startRestore("copy"), Requests.forceRecovery("orders"))) {
            assertThat(cluster.runExpectingFailure(node, request, FailureCode.FAILED_PRECONDITION))
                    .contains(outdatedNodes, "feature_level below 4", "node remove");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.INITIAL, UNSUPPORTED_LEVEL})
    void fullStopKeepsTheDataAndRaisesTheLevel(int featureLevel) {
        startCluster(featureLevel);
        assertThat(cluster.getStatus("n1", "orders").getFeatureLevel()).isEqualTo(featureLevel);

        upgradeAfterFullStop("n1", "n2", "n3", "n4", "n5");

        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
        assertThat(cluster.getStatus("n1", "orders").getFeatureLevel()).isEqualTo(FeatureLevel.CURRENT);
        cluster.run("n1", Requests.delete("default"));
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.INITIAL, UNSUPPORTED_LEVEL})
    void groupsReachThePreviousLevelWhileAnUnsupportedMemberIsAbsent(int featureLevel) {
        startCluster(featureLevel);

        upgradeAfterFullStop("n2", "n3", "n4", "n5");

        assertThat(cluster.getStatus("n2", "orders").getFeatureLevel()).isEqualTo(FeatureLevel.MIN_SUPPORTED);
        restartWithLevel(FeatureLevel.CURRENT, "n1");
        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }

    @Test
    void nodeThatSkipsAReleaseIsIsolatedUntilTheOthersFollow() {
        startCluster(UNSUPPORTED_LEVEL);

        restartWithLevel(FeatureLevel.CURRENT, "n1");
        cluster.put(groupId, "key", "new");

        assertThat(cluster.offer(groupId, List.of("n1"), Requests.get("key")).hasFailure())
                .isTrue();
        upgradeAfterFullStop("n1", "n2", "n3", "n4", "n5");
        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.getValues(groupId, "key")).containsExactly("new");
    }

    /** Only the nodes of the previous release, n2 and one of n3 and n4, exchange gossip with both other releases. */
    @ParameterizedTest
    @CsvSource({"n3, n4, n4", "n3, n4, n3", "n4, n3, n4"})
    void threeReleasesReplaceNoNamespace(String previousNode, String currentNode, String primary) {
        startCluster(UNSUPPORTED_LEVEL);
        restartWithLevel(FeatureLevel.MIN_SUPPORTED, "n2", previousNode);
        restartWithLevel(FeatureLevel.CURRENT, currentNode, "n5");
        cluster.run("n5", Requests.transferPrimary("_catalog", primary));
        cluster.runForMillis(10_000);

        assertReplacementsAreRefused(
                primary.equals(currentNode) ? previousNode : currentNode, "[n1, n2, " + previousNode + "]");

        cluster.put(groupId, "key", "new");
        assertThat(cluster.getStatus("n2", "orders").getFeatureLevel()).isLessThan(FeatureLevel.CURRENT);
        restartWithLevel(FeatureLevel.CURRENT, "n1", "n2", previousNode);
        cluster.waitUntilHealthy("default", "orders");
        cluster.run("n5", Requests.delete("default"));
        assertThat(cluster.getValues(groupId, "key")).containsExactly("new");
    }

    @Test
    void groupIsNotReplacedWhileItsUnsupportedMajorityMayReturn() {
        startCluster(UNSUPPORTED_LEVEL);
        upgradeAfterFullStop("n3", "n4", "n5");

        assertReplacementsAreRefused("n3", "[n1, n2]");

        assertThat(cluster.getStatus("n3", "orders").getGroupId()).isEqualTo(groupId);
        restartWithLevel(FeatureLevel.CURRENT, "n1", "n2");
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }

    @Test
    void removalOfTheUnsupportedNodesAllowsAForcedRecovery() {
        startCluster(UNSUPPORTED_LEVEL);
        upgradeAfterFullStop("n3", "n4", "n5");

        cluster.run("n3", Requests.remove("n1", false));
        assertReplacementsAreRefused("n3", "[n2]");
        cluster.run("n3", Requests.remove("n2", false));

        long successorId = cluster.run("n3", Requests.forceRecoveryKeepingUncommitted("orders"))
                .getRoute()
                .getGroupId();
        assertThat(cluster.getValues(successorId, "key")).containsExactly("value");
    }

    @Test
    void catalogIsNotReplacedWhileItsUnsupportedMajorityMayReturn() {
        startCluster(UNSUPPORTED_LEVEL);
        upgradeAfterFullStop("n1", "n2", "n3");

        assertThat(cluster.runExpectingFailure(
                        "n1", Requests.forceRecovery("_catalog"), FailureCode.FAILED_PRECONDITION))
                .contains("[n4, n5]");
    }

    @Test
    void restoreThatBeganBeforeTheUpgradeDoesNotFinishButCanBeCancelled() {
        startCluster(UNSUPPORTED_LEVEL);
        long restoredId = cluster.run("n1", Requests.startRestore("copy", "n3", "n4", "n5"))
                .getRoute()
                .getGroupId();
        upgradeAfterFullStop("n2", "n3", "n4", "n5");
        AdminRequest.Builder finish = AdminRequest.newBuilder()
                .setFinishRestore(
                        FinishRestoreRequest.newBuilder().setNamespace("copy").setGroupId(restoredId));

        assertThat(cluster.runExpectingFailure("n3", finish, FailureCode.FAILED_PRECONDITION))
                .contains("[n1]");

        cluster.run("n3", Requests.delete("copy"));
    }

    @Test
    void unsupportedClusterDoesNotAdoptAnEmptyNodeWithTheNameOfItsMember() {
        startCluster(UNSUPPORTED_LEVEL);

        cluster.getNode("n2").setFeatureLevel(FeatureLevel.CURRENT);
        cluster.getNode("n2").restartEmpty();
        cluster.runForMillis(30_000);

        assertThat(cluster.getStatus("n2").getClusterId()).isZero();
        assertThat(cluster.getStatus("n2").getNodesList())
                .extracting(NodeStatus::getName)
                .containsExactly("n2");
    }
}
