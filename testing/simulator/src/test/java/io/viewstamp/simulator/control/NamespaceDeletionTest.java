package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NamespaceDeletionTest {
    @Test
    void waitForGrantsContinuesAcrossChangesOfTheCatalogPrimary() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        cluster.campaign(cluster.run("n1", Requests.create("orders")).getRoute().getGroupId(), 20_000);
        long startMillis = cluster.getNowMillis();

        CompletableFuture<Response> deletion = cluster.sendAdmin("n1", Requests.delete("orders"));
        for (int index = 0; index < 2; index++) {
            cluster.runForMillis(9_000);
            String primary = cluster.getStatus("n1").getCatalog().getPrimary();
            cluster.run("n1", Requests.transferPrimary("_catalog", primary.equals("n1") ? "n2" : "n1"));
        }

        ScriptedCluster.requireSuccess(cluster.await(deletion));
        assertThat(cluster.getNowMillis() - startMillis).isBetween(21_000L, 24_000L);
    }

    @Test
    void namespaceWithoutMembersIsDeletedAfterAForcedRecovery() {
        ScriptedCluster cluster = startWithNamespaceOnLastNodes();
        List<String> members = List.of("n5", "n6", "n7");
        restartNodes(cluster, members);
        members.forEach(node -> cluster.getNode(node).kill());
        members.forEach(node -> cluster.run("n1", Requests.remove(node, true)));
        restartNodes(cluster, List.of("n1", "n2", "n3", "n4"));
        assertThat(cluster.runExpectingFailure("n1", Requests.delete("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("viewstamp namespace force-recover orders");

        long startMillis = cluster.getNowMillis();
        cluster.run("n1", Requests.forceStaleRecovery("orders"));
        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));

        assertThat(cluster.getNowMillis() - startMillis).isGreaterThan(60_000);
        cluster.run("n1", Requests.create("orders"));
    }

    @Test
    void deletionWithoutNodesForItsForcedRecoveryChangesNothingUntilANodeIsAdded() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(5, 1);
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        long groupId = cluster.run("n1", Requests.create("orders", "n3", "n4", "n5"))
                .getRoute()
                .getGroupId();
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).kill());
        List.of("n4", "n5").forEach(node -> cluster.run("n1", Requests.remove(node, true)));
        cluster.getNode("n3").kill();
        cluster.run("n1", Requests.remove("n3", true));

        cluster.runExpectingFailure("n1", Requests.delete("orders"), FailureCode.FAILED_PRECONDITION);
        assertThat(cluster.runExpectingFailure(
                        "n1", Requests.forceStaleRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("replica_count=3 needs as many live nodes");

        cluster.addNode("n6", List.of("n1"));
        cluster.runForMillis(90_000);
        assertThat(cluster.getStatus("n1", "orders").getGroupId()).isEqualTo(groupId);
        cluster.run("n1", Requests.forceStaleRecovery("orders"));
        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));
    }

    @Test
    void namespaceIsDeletedOnceItsLostMembersHaveReturnedEmpty() {
        ScriptedCluster cluster = startWithNamespaceOnLastNodes();
        List<String> members = List.of("n5", "n6", "n7");
        members.forEach(node -> cluster.getNode(node).kill());
        members.forEach(node -> cluster.run("n1", Requests.remove(node, true)));
        members.forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        long startMillis = cluster.getNowMillis();

        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));

        assertThat(cluster.getNowMillis() - startMillis).isGreaterThan(60_000);
        cluster.run("n1", Requests.create("orders"));
    }

    @Test
    void restartRevivesNoLostDeclaration() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(5, 1);
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n5"));
        cluster.run("n1", Requests.create("orders", "n1", "n2", "n3", "n4", "n5"));
        declareLostAndRestart(cluster, List.of("n3", "n4", "n5"));

        cluster.partition("n1", "n2");
        restartNodes(cluster, List.of("n1", "n2"));

        assertDeletionRefused(cluster, "n3");
    }

    @Test
    void namespaceIsNotDeletedIfItsLostMembersHaveReturnedBehindAPartition() {
        ScriptedCluster cluster = startWithNamespaceOnLastNodes();
        cluster.partition("n5", "n6", "n7");

        declareLostAndRestart(cluster, List.of("n5", "n6", "n7"));

        assertDeletionRefused(cluster, "n5");
    }

    private static ScriptedCluster startWithNamespaceOnLastNodes() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(7, 1);
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.run("n1", Requests.create("orders", "n5", "n6", "n7"));
        cluster.runForMillis(1_000);
        return cluster;
    }

    private static void restartNodes(ScriptedCluster cluster, List<String> nodes) {
        nodes.forEach(node -> cluster.getNode(node).kill());
        nodes.forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);
    }

    private static void declareLostAndRestart(ScriptedCluster cluster, List<String> nodes) {
        for (String node : nodes) {
            cluster.getNode(node).kill();
            cluster.run("n1", Requests.remove(node, true));
            cluster.getNode(node).start();
            cluster.runForMillis(10_000);
        }
    }

    private static void assertDeletionRefused(ScriptedCluster cluster, String servingNode) {
        assertThat(cluster.getStatus(servingNode, "orders").getServing()).isTrue();
        cluster.runExpectingFailure(
                "n1", Requests.delete("orders").setTimeoutMillis(100_000), FailureCode.FAILED_PRECONDITION);
        assertThat(cluster.getStatus("n1", "orders").getWaitingFor())
                .contains("to return", "only if that data is permanently lost");
    }

    @Test
    void deletionFinishesAfterTheSealedGroupLosesItsMajority() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.transferPrimary("_catalog", "n1"));
        cluster.campaign(
                cluster.run("n1", Requests.create("orders", "n1", "n4", "n5"))
                        .getRoute()
                        .getGroupId(),
                20_000);
        CompletableFuture<Response> deletion =
                cluster.sendAdmin("n6", Requests.delete("orders").setTimeoutMillis(100_000));
        cluster.runForMillis(2_000);

        List.of("n1", "n4").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(6_000);

        cluster.runExpectingFailure("n6", Requests.forceRecovery("orders"), FailureCode.NAMESPACE_NOT_FOUND);
        ScriptedCluster.requireSuccess(cluster.await(deletion));
        cluster.run("n6", Requests.create("orders"));
    }

    @Test
    void deletionFailsIfAForcedRecoveryPrecedesItsSeal() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"));
        cluster.runForMillis(1_000);
        cluster.getNode("n6").kill();
        cluster.getNode("n5").stallDisk(10_000);
        CompletableFuture<Response> deletion =
                cluster.sendAdmin("n1", Requests.delete("orders").setTimeoutMillis(100_000));
        cluster.runForMillis(200);
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n6").start();
        cluster.runForMillis(10_000);

        cluster.run("n1", Requests.forceRecoveryKeepingUncommitted("orders"));

        assertThat(cluster.await(deletion).getFailure().getMessage()).contains("has cancelled this deletion");
        assertThat(cluster.getStatus("n1", "orders").getServing()).isTrue();
    }

    @Test
    void groupWithoutASurvivorIsDeletedOnceItsGrantsHaveExpired() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        long token = cluster.campaign(
                cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                        .getRoute()
                        .getGroupId(),
                60_000);
        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(5_000);
        long startMillis = cluster.getNowMillis();

        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));

        assertThat(cluster.getNowMillis() - startMillis).isGreaterThan(60_000);
        assertThat(cluster.campaign(
                        cluster.run("n1", Requests.create("orders")).getRoute().getGroupId(), 1_000))
                .isGreaterThan(token);
    }

    @Test
    void lostGroupIsNotDeletedWhileItsOnlySurvivorIsAbsent() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"));
        cluster.getNode("n6").kill();
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);

        assertThat(cluster.runExpectingFailure(
                        "n1", Requests.delete("orders").setTimeoutMillis(100_000), FailureCode.FAILED_PRECONDITION))
                .contains("[n6]");
    }
}
