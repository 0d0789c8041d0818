package io.viewstamp.simulator.control;

import static io.viewstamp.simulator.control.LockClient.createStatement;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No replacement of a namespace proceeds while a node or group could ignore a stated wait for locks. */
class LockWaitUpgradeTest {
    private static final BackupSource SOURCE = BackupSource.getDefaultInstance();

    @ParameterizedTest
    @CsvSource({"n1, n1", "n1, n2", "n2, n1"})
    void replacementsAreRefusedUntilTheLastNodeIsUpgraded(String outdatedNode, String catalogPrimary) {
        ScriptedCluster cluster = ScriptedCluster.startWithMixedReleases(1, outdatedNode);
        LockClient client = new LockClient(cluster);
        cluster.run("n3", Requests.transferPrimary("_catalog", catalogPrimary));
        long groupId = cluster.run("n3", Requests.create("orders")).getRoute().getGroupId();

        for (AdminRequest.Builder request :
                List.of(Requests.delete("orders"), Requests.startRestore("copy"), Requests.forceRecovery("orders"))) {
            assertThat(cluster.runExpectingFailure("n3", request, FailureCode.FAILED_PRECONDITION))
                    .contains("[" + outdatedNode + "]", "feature_level below 4");
        }
        client.requireLock(groupId, 20_000);
        long lockMillis = cluster.getNowMillis();

        cluster.getNode(outdatedNode).setFeatureLevel(FeatureLevel.CURRENT);
        cluster.getNode(outdatedNode).kill();
        cluster.getNode(outdatedNode).start();
        cluster.waitUntilHealthy("default", "orders");
        cluster.waitUntil(
                "the catalog has the current level",
                () -> cluster.getStatus("n3").getCatalog().getFeatureLevel() == FeatureLevel.CURRENT);
        client.delete(Requests.delete("orders"));
        assertThat(cluster.getNowMillis() - lockMillis).isGreaterThan(20_000);
        client.assertWait(
                client.activate(client.startRestore("copy", SOURCE).setLockWait(createStatement(5_000))), 5_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementsAreRefusedUntilTheCatalogHasReplacedARemovedNode(boolean returnsAsPrimary) {
        ScriptedCluster cluster = ScriptedCluster.startWithMixedReleases(1, "n3");
        cluster.run("n1", Requests.create("orders"));
        cluster.getNode("n3").kill();
        cluster.runForMillis(5_000);
        cluster.run("n1", Requests.remove("n3", false));
        if (returnsAsPrimary) {
            cluster.getNode("n3").start();
            cluster.runForMillis(5_000);
            cluster.run("n1", Requests.transferPrimary("_catalog", "n3"));
        }

        for (AdminRequest.Builder request :
                List.of(Requests.startRestore("copy"), Requests.delete("orders"), Requests.forceRecovery("orders"))) {
            assertThat(cluster.runExpectingFailure("n1", request, FailureCode.FAILED_PRECONDITION))
                    .contains("the removed nodes [n3]", "start further nodes");
        }

        cluster.addNode("n4", List.of("n1"));
        cluster.waitUntil(
                "the catalog has the current level",
                () -> cluster.getStatus("n1").getCatalog().getFeatureLevel() == FeatureLevel.CURRENT);
        cluster.run("n1", Requests.delete("orders"));
    }

    @ParameterizedTest
    @CsvSource({"n1, n1", "n1, n2", "n2, n1"})
    void waitOfZeroNeedsNoUpgrade(String outdatedNode, String catalogPrimary) {
        ScriptedCluster cluster = ScriptedCluster.startWithMixedReleases(1, outdatedNode);
        LockClient client = new LockClient(cluster);
        cluster.run("n3", Requests.transferPrimary("_catalog", catalogPrimary));
        long deletedId = cluster.run("n3", Requests.create("orders")).getRoute().getGroupId();
        long token = cluster.campaign(deletedId, 20_000);
        long grantMillis = cluster.getNowMillis();

        AdminRequest.Builder deletion = Requests.delete("orders").setTimeoutMillis(60_000);
        deletion.getLockWaitBuilder().setOverridesKnownTtl(true);
        cluster.run("n3", deletion);
        assertThat(cluster.getNowMillis() - grantMillis).isGreaterThan(20_000);

        AdminRequest.Builder finish = AdminRequest.newBuilder().setLockWait(createStatement(0));
        long groupId = cluster.run("n3", Requests.startRestore("orders").setLockWait(createStatement(0)))
                .getRoute()
                .getGroupId();
        finish.getFinishRestoreBuilder().setNamespace("orders").setGroupId(groupId);
        cluster.run("n3", finish);
        assertThat(cluster.campaign(groupId, 1_000)).isZero();
        cluster.runForMillis(65_000);
        assertThat(cluster.campaign(groupId, 1_000)).isGreaterThan(token);
        client.requireLock(groupId, 1_000);
    }

    @Test
    void forcedRecoveryWithAWaitOfZeroNeedsOnlyAnUpgradedSurvivor() {
        ScriptedCluster cluster = loseMajorityDuringUpgrade();
        cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION);

        long groupId = cluster.run(
                        "n1", Requests.forceRecoveryOfWholeLog("orders").setLockWait(createStatement(0)))
                .getRoute()
                .getGroupId();

        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
        assertThat(cluster.campaign(groupId, 1_000)).isZero();
    }

    @Test
    @ExpectedFailure(
            "While a node runs 0.3.0, a replacement with a lock wait above 0 or with settings of shard sets is refused")
    void forcedRecoveryWithALongerWaitNeedsNoUpgrade() {
        loseMajorityDuringUpgrade()
                .run("n1", Requests.forceRecoveryOfWholeLog("orders").setLockWait(createStatement(5_000)));
    }

    /** The catalog's primary n3 runs the oldest supported release, and the survivor is n1. */
    private static ScriptedCluster loseMajorityDuringUpgrade() {
        ScriptedCluster cluster = ScriptedCluster.startWithMixedReleases(1, "n3");
        List.of("n4", "n5").forEach(node -> cluster.addNode(node, List.of("n1")));
        cluster.runForMillis(3_000);
        cluster.run("n1", Requests.transferPrimary("_catalog", "n3"));
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n4", "n5"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        return cluster;
    }

    @Test
    void restoreIsRefusedWhileABrokenLinkKeepsTheNewGroupBelowItsLevel() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(5, 1);
        LockClient client = new LockClient(cluster);
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        breakLink(cluster, "n4", "n5");
        AdminRequest.Builder restore = client.startRestore("orders", SOURCE, "n4", "n5", "n1");

        assertThat(cluster.runExpectingFailure("n1", restore, FailureCode.FAILED_PRECONDITION))
                .contains("cannot enforce a lock wait");

        assertThat(cluster.resolve("n1", "orders").hasRoute()).isFalse();
        cluster.runForMillis(40_000);
        client.assertUnstated(client.activate(restore), "orders", 0);
    }

    @Test
    void deletionIsRefusedWhileTheCatalogIsBelowItsLevel() {
        ScriptedCluster cluster = ScriptedCluster.startWithMixedReleases(1, "n3");
        cluster.run("n1", Requests.transferPrimary("_catalog", "n1"));
        cluster.getNode("n3").setFeatureLevel(FeatureLevel.CURRENT);
        breakLink(cluster, "n3", "n1");
        assertThat(cluster.getStatus("n2").getCatalog().getFeatureLevel()).isEqualTo(FeatureLevel.MIN_SUPPORTED);

        assertThat(cluster.runExpectingFailure(
                        "n2", Requests.delete("default").setTimeoutMillis(5_000), FailureCode.UNAVAILABLE))
                .contains("the catalog has 3");

        cluster.runForMillis(45_000);
        cluster.run("n2", Requests.delete("default"));
    }

    /** For 40 s, and restarts {@code node}, so that it has no handshake with {@code peer}. */
    private static void breakLink(ScriptedCluster cluster, String node, String peer) {
        cluster.network.blockLink(node, peer, 40 * Scheduler.SECOND);
        cluster.network.blockLink(peer, node, 40 * Scheduler.SECOND);
        cluster.getNode(node).kill();
        cluster.getNode(node).start();
        cluster.runForMillis(10_000);
    }
}
