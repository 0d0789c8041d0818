package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.disk.SimulatedDisk;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForcedRecoveryTest {
    @Test
    void replacedMajorityRefusesClientsAfterARestartBehindAPartition() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(5, 1);
        cluster.run("n1", Requests.move("_catalog", "n3", "n4", "n5"));
        long groupId = createNamespaceAndKillMajority(cluster);
        cluster.run("n3", Requests.forceRecovery("orders"));

        assertRefusalBehindPartition(cluster, groupId, "n1", "n2");

        assertThat(cluster.getStatus("n1", "orders").getWaitingFor()).contains("a reply from every node");
        cluster.partition();
        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.offer(groupId, List.of("n1"), Requests.get("key"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.NAMESPACE_NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatKeptRunningDoesNotConfirmAReplacedGroupByJoiningIt(boolean isFormerMember) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(7, 1);
        cluster.run("n1", Requests.move("_catalog", "n3", "n4", "n5"));
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", isFormerMember ? "n6" : "n3"))
                .getRoute()
                .getGroupId();
        if (isFormerMember) {
            cluster.run("n1", Requests.move("orders", "n1", "n2", "n3"));
        } else {
            // As the only running member of a group, n6 polls the other nodes.
            cluster.run("n1", Requests.move("default", "n5", "n6", "n7"));
            List.of("n5", "n6", "n7").forEach(node -> cluster.getNode(node).kill());
            cluster.getNode("n6").start();
            cluster.runForMillis(3_000);
            List.of("n5", "n7").forEach(node -> cluster.getNode(node).start());
        }
        cluster.waitUntilHealthy("default", "orders");
        cluster.partition("n1", "n2", "n6");
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(15_000);
        cluster.run("n3", Requests.forceRecovery("orders"));
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);

        // A repair has the same effect after the replacement timeout.
        cluster.await(cluster.sendAdmin("n1", Requests.move("orders", "n1", "n2", "n6")));
        cluster.runForMillis(5_000);

        assertThat(cluster.getStatus("n1", "orders").getMembersList())
                .extracting(MemberStatus::getNode)
                .contains("n6");
        assertThat(cluster.offer(groupId, List.of("n1", "n2", "n6"), Requests.put("key", "lost"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.UNAVAILABLE);
    }

    @Test
    void primaryOfThePreviousReleaseServesOnceItsRestartedBackupIsConfirmed() {
        ScriptedCluster cluster = ScriptedCluster.startWithMixedReleases(1, "n1");
        cluster.run("n1", Requests.transferPrimary("default", "n1"));
        NamespaceStatus initial = cluster.getStatus("n1", "default");
        List.of("n2", "n3").forEach(node -> cluster.getNode(node).kill());
        CompletableFuture<Response> write =
                cluster.send("n1", Requests.put("key", "value").setGroupId(initial.getGroupId()));

        cluster.getNode("n2").start();

        ScriptedCluster.requireSuccess(cluster.await(write));
        assertThat(cluster.getStatus("n1", "default").getView()).isEqualTo(initial.getView());
    }

    @Test
    void removedMembersOfAReplacedGroupLearnOfItFromNodesThatTheyDoNotKnow() {
        // The returning n1 and n2 know only n3, which is down. No link is broken.
        for (long seed = 1; seed <= 5; seed++) {
            ScriptedCluster cluster = ScriptedCluster.startInitialized(3, seed);
            long groupId = createNamespaceAndKillMajority(cluster);
            List.of("n4", "n5").forEach(node -> cluster.addNode(node, List.of("n3")));
            cluster.runForMillis(10_000);
            List.of("_catalog", "orders").forEach(name -> cluster.run("n3", Requests.forceRecoveryOfWholeLog(name)));
            List.of("n1", "n2").forEach(node -> cluster.run("n3", Requests.remove(node, false)));
            cluster.run("n3", Requests.forceRecoveryOfWholeLog("default"));
            cluster.getNode("n3").kill();
            cluster.runForMillis(60_000);

            List.of("n1", "n2").forEach(node -> cluster.getNode(node).start());
            cluster.runForMillis(10_000);

            for (int attempt = 0; attempt < 50; attempt++) {
                cluster.runForMillis(20);
                assertThat(cluster.offer(groupId, List.of("n1", "n2"), Requests.put("key", "lost"))
                                .hasFailure())
                        .as("the replaced group refuses with seed=%d", seed)
                        .isTrue();
            }
        }
    }

    @Test
    void groupAmongAMinorityOfTheNodesServesAfterARollingRestart() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(7, 1);
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        cluster.runForMillis(1_000);
        cluster.partition("n1", "n2", "n3");

        for (String node : List.of("n1", "n2", "n3")) {
            cluster.getNode(node).kill();
            cluster.getNode(node).start();
            cluster.runForMillis(3_000);
        }

        assertThat(cluster.put(groupId, "key", "value")).isPositive();
    }

    @Test
    void catalogConfirmsARestartedGroupWhileHalfOfTheNodesAreDown() {
        ScriptedCluster cluster = startWithCatalogApartFromReturningNodes();
        long groupId = createNamespaceAndKillMajority(cluster);
        List.of("n3", "n6", "n7", "n8").forEach(node -> cluster.getNode(node).kill());

        List.of("n1", "n2").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);

        assertThat(cluster.offer(groupId, List.of("n1", "n2"), Requests.put("key", "new"))
                        .hasWrite())
                .isTrue();
    }

    @Test
    void completeGroupsWaitAfterARestartWithoutHalfOfTheNodesUntilAnOperatorConfirmsIt() {
        ScriptedCluster cluster = startWithReplacedNodes(6);
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);
        assertThat(cluster.getStatus("n1", "default").getServing()).isFalse();
        assertThat(cluster.getStatus("n1", "default").getRemedy()).isEqualTo("viewstamp confirm-restart");

        cluster.run("n1", Requests.confirmRestart());

        assertThat(cluster.getStatus("n1", "default").getServing()).isTrue();
        cluster.run("n1", Requests.create("orders"));
    }

    @Test
    void delayedConfirmationDoesNotApplyToALaterRestart() {
        ScriptedCluster cluster = startWithReplacedNodes(6);
        List<String> nodes = List.of("n1", "n2", "n3");
        nodes.forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);
        AdminRequest.Builder delayed = Requests.confirmRestart()
                .setBinding(cluster.run("n1", Requests.confirmRestart().setReturnsBinding(true))
                        .getBinding());
        nodes.forEach(node -> cluster.getNode(node).reboot());
        cluster.runForMillis(15_000);

        cluster.runExpectingFailure("n1", delayed, FailureCode.FAILED_PRECONDITION);

        assertThat(cluster.getStatus("n1", "default").getServing()).isFalse();
    }

    @Test
    void groupServesOnceAllNodesRunAlthoughEachMemberWasWipedWhileUnconfirmed() {
        ScriptedCluster cluster = startWithReplacedNodes(6);
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).start());
        for (String node : List.of("n1", "n2", "n3")) {
            cluster.runForMillis(10_000);
            cluster.getNode(node).restartEmpty();
        }

        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(30_000);

        assertThat(cluster.getStatus("n1", "default").getServing()).isTrue();
    }

    @Test
    void catalogServesOnceAllNodesRunAlthoughNoWipedMemberHasAdoptedFrozenNodes() {
        ScriptedCluster cluster = loseCatalogStatesWithStalledControlLoops(false);

        cluster.waitUntilHealthy("default");
    }

    @Test
    @ExpectedFailure("A stored replica that has lost its state recovers before its control loop has polled a member")
    void catalogServesOnceAllNodesRunAlthoughNoRolledBackMemberHasAdoptedFrozenNodes() {
        ScriptedCluster cluster = loseCatalogStatesWithStalledControlLoops(true);

        cluster.waitUntilHealthy("default");
    }

    @Test
    void confirmationEndsTheWaitOfACatalogWithoutFrozenNodes() {
        ScriptedCluster cluster = loseCatalogStatesWithStalledControlLoops(true);

        cluster.run("n1", Requests.confirmRestart());

        cluster.waitUntilHealthy("default");
    }

    @Test
    void earlierFailedViewsDoNotDelayTheRecoveryOfAGroupWhoseBackupsAreWiped() {
        ScriptedCluster cluster = startWithCatalogApartFromReturningNodes();
        List<String> members = List.of("n1", "n2", "n3");
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        // No view can start while the members' disks are stalled.
        members.forEach(node -> cluster.getNode(node).stallDisk(15_000));
        cluster.offer(groupId, members, Requests.put("key", "stalled"));
        cluster.runForMillis(30_000);
        cluster.waitUntilHealthy("default", "orders");
        String primary = cluster.getStatus("n4", "orders").getPrimary();

        members.stream()
                .filter(node -> !node.equals(primary))
                .forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(2_000);

        assertThat(cluster.run("n4", Requests.forceRecovery("orders"))
                        .getRoute()
                        .getGroupId())
                .isNotIn(0L, groupId);
    }

    /**
     * Each member loses its state, and recovers on its replica loop while its stalled control loop sends no poll.
     *
     * @param usesOldCopies two members restart from old copies of their disks, instead of empty ones
     */
    private static ScriptedCluster loseCatalogStatesWithStalledControlLoops(boolean usesOldCopies) {
        ScriptedCluster cluster = startWithReplacedNodes(6);
        List<String> members = List.of("n1", "n2", "n3");
        List<SimulatedDisk.Backup> copies = members.stream()
                .map(node -> cluster.getNode(node).disk.createBackup())
                .toList();
        members.forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(10_000);
        for (String faultyNode : List.of("n1", "n2")) {
            ScriptedNode member = cluster.getNode(faultyNode);
            if (usesOldCopies) {
                member.runAtNextOpening(() -> member.stallControlLoop(60_000));
                // Without a reboot, the watermark proves that the copy is old.
                member.kill();
                member.disk.restoreBackup(copies.get(members.indexOf(faultyNode)));
                member.start();
            } else {
                cluster.replicaListener = (node, groupId) -> {
                    if (node.equals(faultyNode) && ControlPlane.isCatalogGroup(groupId)) {
                        member.stallControlLoop(60_000);
                    }
                };
                member.restartEmpty();
            }
            cluster.runForMillis(10_000);
        }
        cluster.replicaListener = (_, _) -> {};
        members.forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n3").restartEmpty();
        List.of("n1", "n2", "n4", "n5", "n6")
                .forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);
        return cluster;
    }

    @Test
    void groupServesOnceAllNodesRunAlthoughEachMemberWasRolledBackOrWipedWhileUnconfirmed() {
        ScriptedCluster cluster = startWithReplacedNodes(6);
        SimulatedDisk.Backup copy = cluster.getNode("n1").disk.createBackup();
        List<String> members = List.of("n1", "n2", "n3");
        members.forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(10_000);
        cluster.getNode("n1").restartFrom(copy);
        for (String node : List.of("n2", "n3")) {
            cluster.runForMillis(10_000);
            cluster.getNode(node).restartEmpty();
        }
        cluster.runForMillis(10_000);
        members.forEach(node -> cluster.getNode(node).kill());

        cluster.getNodeNames().forEach(node -> cluster.getNode(node).start());

        cluster.waitUntilHealthy("default");
    }

    @Test
    void restartedMembersServeOnceEveryNodeRepliesAlthoughHalfAreEmpty() {
        ScriptedCluster cluster = startWithReplacedNodes(6);
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).start());
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(15_000);
        assertThat(cluster.getStatus("n1", "default").getServing()).isFalse();

        cluster.getNode("n6").restartEmpty();

        cluster.waitUntilHealthy("default");
    }

    @Test
    void groupThatReplacedItsSurvivorBeforeTheForcedRecoveryRefusesClients() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(7, 1);
        cluster.run("n1", Requests.move("_catalog", "n4", "n5", "n6"));
        cluster.run("n1", Requests.move("default", "n1", "n2", "n4"));
        long groupId = cluster.getStatus("n1", "default").getGroupId();
        cluster.runForMillis(1_000);
        cluster.partition("n1", "n2", "n3");
        cluster.runForMillis(15_000);
        // A repair has the same effect after the replacement timeout.
        cluster.run("n1", Requests.move("default", "n1", "n2", "n3"));
        cluster.runForMillis(5_000);
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).kill());
        cluster.run("n4", Requests.forceRecovery("default"));

        assertRefusalBehindPartition(cluster, groupId, "n1", "n2", "n3");
    }

    @Test
    void minorityRemovesReplacedNodesAndServesOnceItsRestartIsConfirmed() {
        ScriptedCluster cluster = startWithReplacedNodes(6);
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);

        cluster.runExpectingFailure("n1", Requests.remove("n3", false), FailureCode.UNAVAILABLE);
        cluster.runExpectingFailure("n1", Requests.removeWithoutMajority("n3"), FailureCode.UNAVAILABLE);
        List.of("n4", "n5", "n6").forEach(node -> cluster.run("n1", Requests.removeWithoutMajority(node)));
        cluster.run("n1", Requests.confirmRestart());

        cluster.waitUntil(
                "the group serves", () -> cluster.getStatus("n1", "default").getServing());
    }

    @Test
    void removalThatAMinorityRefusesHasNoEffectAndSucceedsOnTheMajority() {
        ScriptedCluster cluster = startWithCatalogApartFromReturningNodes();
        cluster.run("n1", Requests.move("default", "n1", "n2", "n3"));
        cluster.getNode("n8").kill();
        cluster.runForMillis(1_000);
        cluster.partition("n4", "n5");
        cluster.runForMillis(15_000);

        cluster.runExpectingFailure("n4", Requests.remove("n8", false), FailureCode.FAILED_PRECONDITION);
        cluster.runForMillis(30_000);

        assertThat(cluster.getStatus("n4").getNodes(7).getState()).isNotEqualTo("removed");
        cluster.run("n1", Requests.remove("n8", false));
    }

    @Test
    void removedMembersRefuseClientsAfterARestartBehindAPartition() {
        ScriptedCluster cluster = startWithCatalogApartFromReturningNodes();
        long groupId = createNamespaceAndKillMajority(cluster);
        cluster.getNode("n3").kill();
        cluster.runForMillis(10_000);
        List.of("n1", "n2", "n3").forEach(node -> cluster.run("n4", Requests.remove(node, false)));
        cluster.run("n4", Requests.forceStaleRecovery("orders"));

        assertRefusalBehindPartition(cluster, groupId, "n1", "n2", "n3");
    }

    @Test
    void replacedCatalogAnswersNothingAlthoughAllItsMembersReturn() {
        ScriptedCluster cluster = startWithCatalogApartFromReturningNodes();
        cluster.run("n1", Requests.move("default", "n1", "n2", "n3"));
        cluster.runForMillis(1_000);
        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(10_000);
        cluster.run("n1", Requests.forceRecovery("_catalog"));
        cluster.partition("n4", "n5", "n6");

        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);

        assertThat(cluster.await(cluster.sendAdmin("n4", Requests.create("orders")))
                        .hasFailure())
                .isTrue();
    }

    @Test
    void replacedCatalogConfirmsNoGroupAlthoughItsMembersHostMostReplicas() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(7, 1);
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.run("n1", Requests.move("default", "n1", "n2", "n4"));
        long groupId = cluster.getStatus("n1", "default").getGroupId();
        cluster.runForMillis(1_000);
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(10_000);
        cluster.run("n4", Requests.forceRecovery("_catalog"));
        cluster.run("n4", Requests.remove("n3", false));
        cluster.run("n4", Requests.forceRecoveryOfWholeLog("default"));

        assertRefusalBehindPartition(cluster, groupId, "n1", "n2", "n3");
    }

    @Test
    void replacedCatalogAuthorizesNoRemovalWithoutTheOperatorsDeclaration() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        long groupId = restartReplacedHalfBehindPartition(cluster);

        assertThat(cluster.runExpectingFailure("n1", Requests.remove("n6", false), FailureCode.FAILED_PRECONDITION))
                .contains("[n4, n5, n6]", "partition", "--without-majority");

        assertReplacedGroupRefusesWrites(cluster, groupId);
    }

    @Test
    void replacedGroupRefusesClientsAfterARemovalWithoutAMajority() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        long groupId = restartReplacedHalfBehindPartition(cluster);

        cluster.run("n1", Requests.removeWithoutMajority("n6"));

        assertReplacedGroupRefusesWrites(cluster, groupId);
    }

    @Test
    void replacedGroupRefusesClientsAfterAnEmptyNodeJoinsItsSide() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        long groupId = restartReplacedHalfBehindPartition(cluster);

        cluster.partition("n1", "n2", "n3", "n8");
        cluster.addNode("n8", List.of("n1"));

        assertReplacedGroupRefusesWrites(cluster, groupId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n6", "n6-successor"})
    void replacedGroupRefusesClientsAfterAnEmptyNodeTakesAKnownName(String host) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        long groupId = restartReplacedHalfBehindPartition(cluster);

        cluster.partition("n1", "n2", "n3", host);
        cluster.addNode("n6", host, List.of("n1"));

        assertReplacedGroupRefusesWrites(cluster, groupId);
    }

    @Test
    void replacedGroupRefusesClientsAfterJoinsARemovalAndAnotherRestart() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        long groupId = restartReplacedHalfBehindPartition(cluster);
        cluster.partition("n1", "n2", "n3", "n8");
        cluster.addNode("n8", List.of("n1"));
        cluster.runForMillis(10_000);
        List.of("n5", "n6").forEach(node -> cluster.run("n1", Requests.remove(node, false)));

        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).kill());
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).start());

        assertReplacedGroupRefusesWrites(cluster, groupId);
    }

    @Test
    void newMemberOfAReplacedGroupDoesNotConfirmItAfterItsOwnRestart() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        long groupId = restartReplacedHalfBehindPartition(cluster);
        cluster.partition("n1", "n2", "n3", "n8");
        cluster.addNode("n8", List.of("n1"));
        cluster.runForMillis(10_000);
        cluster.await(cluster.sendAdmin("n1", Requests.move("default", "n2", "n3", "n8")));
        assertReplacedGroupRefusesWrites(cluster, groupId);
        assertThat(cluster.getStatus("n1", "default").getMembersList())
                .extracting(MemberStatus::getNode)
                .contains("n8");

        cluster.getNode("n8").kill();
        cluster.getNode("n8").start();

        assertReplacedGroupRefusesWrites(cluster, groupId);
    }

    @Test
    void emptyNodeWithAKnownNameDoesNotCountItselfAsANewMemberOfAReplacedGroup() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        long groupId = restartReplacedHalfBehindPartition(cluster);
        cluster.partition("n1", "n2", "n3", "n6");
        cluster.addNode("n6", List.of("n1"));
        cluster.runForMillis(10_000);

        cluster.await(cluster.sendAdmin("n1", Requests.move("default", "n2", "n3", "n6")));

        assertReplacedGroupRefusesWrites(cluster, groupId);
        assertThat(cluster.getStatus("n1", "default").getMembersList())
                .extracting(MemberStatus::getNode)
                .contains("n6");
        cluster.getNode("n6").kill();
        cluster.getNode("n6").start();
        assertReplacedGroupRefusesWrites(cluster, groupId);
    }

    @Test
    void replacedGroupRemovesNoDeadNodeBehindAPartition() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        long groupId = restartReplacedHalfBehindPartition(cluster);
        List.of("n4", "n5", "n7").forEach(node -> cluster.getNode(node).kill());
        cluster.partition("n1", "n2", "n3", "n8");
        cluster.addNode("n8", List.of("n1"));

        cluster.runForMillis(ScriptedCluster.REMOVAL_TIMEOUT.toMillis() + 60_000);

        assertThat(cluster.getStatus("n1").getNodesList())
                .noneMatch(node -> node.getState().equals("removed"));
        assertReplacedGroupRefusesWrites(cluster, groupId);
    }

    private static long restartReplacedHalfBehindPartition(ScriptedCluster cluster) {
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.run("n1", Requests.move("default", "n2", "n3", "n4"));
        long groupId = cluster.getStatus("n1", "default").getGroupId();
        cluster.runForMillis(5_000);
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).kill());
        cluster.addNode("n7", List.of("n4"));
        cluster.runForMillis(10_000);
        cluster.run("n4", Requests.forceRecovery("_catalog"));
        cluster.run("n4", Requests.remove("n1", false));
        cluster.run("n4", Requests.forceRecoveryOfWholeLog("default"));
        cluster.getNode("n6").kill();
        assertRefusalBehindPartition(cluster, groupId, "n1", "n2", "n3");
        return groupId;
    }

    private static void assertReplacedGroupRefusesWrites(ScriptedCluster cluster, long groupId) {
        cluster.runForMillis(10_000);
        assertThat(cluster.offer(groupId, List.of("n2", "n3"), Requests.put("key", "lost"))
                        .hasFailure())
                .as("the replaced group refuses the write")
                .isTrue();
    }

    /** All groups are on n1, n2 and n3, and all nodes are down. */
    private static ScriptedCluster startWithReplacedNodes(int nodeCount) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(nodeCount, 1);
        List.of("_catalog", "default").forEach(name -> cluster.run("n1", Requests.move(name, "n1", "n2", "n3")));
        cluster.runForMillis(5_000);
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).kill());
        return cluster;
    }

    @Test
    void replacedCatalogConfirmsNoReplacedGroup() {
        ScriptedCluster cluster = startWithCatalogApartFromReturningNodes();
        long groupId = createNamespaceAndKillMajority(cluster);
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).kill());
        cluster.addNode("n9", List.of("n3"));
        cluster.runForMillis(10_000);
        cluster.run("n3", Requests.forceRecovery("_catalog"));
        cluster.runExpectingFailure("n3", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION);
        List.of("n4", "n5").forEach(node -> cluster.run("n3", Requests.remove(node, false)));
        cluster.run("n3", Requests.forceRecoveryOfWholeLog("orders"));

        assertRefusalBehindPartition(cluster, groupId, "n1", "n2", "n4", "n5");
    }

    private static ScriptedCluster startWithCatalogApartFromReturningNodes() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(8, 1);
        cluster.run("n1", Requests.move("_catalog", "n4", "n5", "n6"));
        return cluster;
    }

    private static long createNamespaceAndKillMajority(ScriptedCluster cluster) {
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        cluster.runForMillis(1_000);
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(10_000);
        return groupId;
    }

    private static void assertRefusalBehindPartition(ScriptedCluster cluster, long groupId, String... nodes) {
        cluster.partition(nodes);
        List.of(nodes).forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);
        for (Request.Builder request : List.of(Requests.get("key"), Requests.put("key", "lost"))) {
            assertThat(cluster.offer(groupId, List.of(nodes), request).hasFailure())
                    .as("the replaced group refuses")
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedPrimaryWinsOverABackupThatHasFetchedAPartOfItsWrites(boolean changesView) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        cluster.run("n1", Requests.move("_catalog", "n1", "n3", "n6"));
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3", "n4", "n5"))
                .getRoute()
                .getGroupId();
        cluster.runForMillis(1_000);
        cluster.getNode("n1").stallConnections("n3", 60_000);
        // The primary stores its commit number only with a later entry.
        List.of("n2", "n4", "n5").forEach(node -> cluster.getNode(node).stallDisk(200));
        String value = "v".repeat(50_000);
        List<CompletableFuture<Response>> writes = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            writes.add(cluster.send("n1", Requests.put("key" + index, value).setGroupId(groupId)));
        }
        writes.forEach(write -> ScriptedCluster.requireSuccess(cluster.await(write)));

        ScriptedNode backup = cluster.getNode("n3");
        cluster.network.limitPacketRate("n3", 1_000);
        backup.resetConnections();
        assertThat(cluster.scheduler.runUntil(
                        () -> backup.getLargestCommandBytes() > value.length(), 10 * Scheduler.SECOND))
                .isTrue();
        if (changesView) {
            // The backup enters a view that never starts, so positions cannot prove that the primary has its entries.
            AtomicBoolean viewChanged = new AtomicBoolean();
            cluster.replicaListener =
                    (node, changedId) -> viewChanged.compareAndSet(false, node.equals("n3") && changedId == groupId);
            cluster.getNode("n1").kill();
            backup.resetConnections();
            assertThat(cluster.scheduler.runUntil(viewChanged::get, 10 * Scheduler.SECOND))
                    .isTrue();
        } else {
            cluster.getNode("n1").kill();
        }
        List.of("n2", "n4", "n5").forEach(node -> cluster.getNode(node).kill());
        backup.resetConnections();
        cluster.getNode("n1").start();
        cluster.runForMillis(10_000);
        List<MemberStatus> members = cluster.getStatus("n6", "orders").getMembersList();
        assertThat(members.get(2).getCommitNumber())
                .isStrictlyBetween(
                        members.get(0).getCommitNumber(), members.get(0).getOpNumber());

        long newGroupId = cluster.run("n6", Requests.forceRecoveryOfWholeLog("orders"))
                .getRoute()
                .getGroupId();

        IntStream.range(0, 12)
                .forEach(index ->
                        assertThat(cluster.getValues(newGroupId, "key" + index)).hasSize(1));
    }

    @Test
    void recoveryWaitsForTheBestSurvivorWhileItsDiskIsStalled() {
        ScriptedCluster cluster = startWithStalledBestSurvivor();

        assertThat(cluster.runExpectingFailure("n6", Requests.forceRecovery("orders"), FailureCode.UNAVAILABLE))
                .contains("n5", "stalled");

        cluster.runForMillis(90_000);
        long groupId = cluster.run("n6", Requests.forceRecoveryOfWholeLog("orders"))
                .getRoute()
                .getGroupId();
        assertThat(cluster.getValues(groupId, "key")).containsExactly("new");
    }

    @Test
    void deletionWaitsForTheBestSurvivorWhileItsDiskIsStalled() {
        assertThat(startWithStalledBestSurvivor()
                        .runExpectingFailure("n6", Requests.delete("orders"), FailureCode.UNAVAILABLE))
                .contains("n5", "stalled");
    }

    @Test
    void statusOffersTheRecoveryOfALostGroupOnceItsStalledSurvivorHasStopped() {
        ScriptedCluster cluster = startWithStalledBestSurvivor();
        assertThat(cluster.getStatus("n4", "orders").getRemedy()).isEmpty();

        cluster.getNode("n5").kill();
        cluster.runForMillis(10_000);

        assertThat(cluster.getStatus("n4", "orders").getRemedy()).contains("force-recover");
        cluster.run("n6", Requests.forceRecoveryOfWholeLog("orders"));
    }

    @Test
    void survivorWhoseReplicaCannotStartDoesNotCountAsEmpty() {
        ScriptedCluster cluster = startWithCatalogApartFromReturningNodes();
        createNamespaceAndKillMajority(cluster);
        cluster.getNode("n3").kill();
        cluster.getNode("n3").setReplicaRestartsFailing(true);
        cluster.getNode("n3").start();
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);

        for (AdminRequest.Builder request : List.of(Requests.forceRecovery("orders"), Requests.delete("orders"))) {
            assertThat(cluster.runExpectingFailure("n4", request, FailureCode.UNAVAILABLE))
                    .contains("node n3 has not started");
        }

        cluster.getNode("n3").setReplicaRestartsFailing(false);
        cluster.runForMillis(70_000);
        long groupId = cluster.run("n4", Requests.forceRecoveryKeepingUncommitted("orders"))
                .getRoute()
                .getGroupId();
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }

    @Test
    void memberWithAStalledDiskCannotBeDeclaredLost() {
        ScriptedCluster cluster = startWithStalledBestSurvivor();
        cluster.runExpectingFailure("n6", Requests.remove("n5", true), FailureCode.FAILED_PRECONDITION);

        // Without its replica loop the node answers no survey, and only its heartbeats show that it runs.
        cluster.getNode("n5").stallReplicaLoop(0, 60_000);

        assertThat(cluster.runExpectingFailure("n6", Requests.remove("n5", true), FailureCode.UNAVAILABLE))
                .contains("n5", "stalled");
    }

    @Test
    void recoveryNamesAStalledSurvivorThatSharesNoGroupWithTheCatalog() {
        ScriptedCluster cluster = startWithStalledSurvivorApartFromCatalog();

        assertThat(cluster.runExpectingFailure("n4", Requests.forceRecovery("orders"), FailureCode.UNAVAILABLE))
                .contains("node n2", "stalled");

        cluster.getNode("n2").kill();
        cluster.runForMillis(15_000);
        long groupId =
                cluster.run("n4", Requests.forceRecovery("orders")).getRoute().getGroupId();
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }

    @Test
    void statusNamesAStalledSurvivorThatSharesNoGroupWithTheReportingNode() {
        NamespaceStatus status = startWithStalledSurvivorApartFromCatalog().getStatus("n4", "orders");

        assertThat(status.getWaitingFor()).contains("n2", "stalled");
        assertThat(status.getRemedy()).isEmpty();
    }

    /** The primary n1 is dead, and the disk of n2 is stalled. */
    private static ScriptedCluster startWithStalledSurvivorApartFromCatalog() {
        ScriptedCluster cluster = startWithCatalogApartFromReturningNodes();
        cluster.run("n1", Requests.move("default", "n4", "n5", "n6"));
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        cluster.runForMillis(10_000);
        cluster.getNode("n2").stallDisk(200_000);
        cluster.getNode("n1").kill();
        cluster.runForMillis(15_000);
        return cluster;
    }

    /** Three members have lost their state, n4 lacks the latest write, and n5 has it. */
    private static ScriptedCluster startWithStalledBestSurvivor() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(7, 1);
        cluster.run("n1", Requests.move("_catalog", "n5", "n6", "n7"));
        // Only a node that shares a group with n5 learns of its stall, and stops surveying it.
        cluster.run("n1", Requests.transferPrimary("_catalog", "n6"));
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3", "n4", "n5"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "old");
        cluster.runForMillis(1_000);
        cluster.getNode("n4").kill();
        cluster.put(groupId, "key", "new");
        cluster.runForMillis(1_000);
        cluster.getNode("n5").stallDisk(90_000);
        // Only a pending sync makes the stall visible.
        var _ = cluster.send("n1", Requests.put("other", "value").setGroupId(groupId));
        cluster.runForMillis(50);
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.getNode("n4").start();
        cluster.runForMillis(10_000);
        return cluster;
    }

    @Test
    void survivorNeedsMemoryForOnlyTwoCopies() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        cluster.restartWithLimits(new ResourceLimits(32 << 20, 1 << 24, 1 << 24, 1000), cluster.getNodeNames());
        cluster.waitUntilHealthy("default");
        long groupId = cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
        long limitBytes = cluster.getStatus("n1").getNodes(0).getResourcesList().stream()
                .filter(usage -> usage.getResource().equals("memory_bytes"))
                .findFirst()
                .orElseThrow()
                .getLimit();
        String value = "v".repeat(100_000);
        int keyCount = (int) (0.4 * limitBytes / value.length());
        IntStream.range(0, keyCount).forEach(index -> cluster.put(groupId, "key" + index, value));
        cluster.runForMillis(5_000);
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);

        long newGroupId = cluster.run(
                        "n3", Requests.forceRecoveryOfWholeLog("orders").setTimeoutMillis(100_000))
                .getRoute()
                .getGroupId();

        IntStream.range(0, keyCount)
                .forEach(index ->
                        assertThat(cluster.getValues(newGroupId, "key" + index)).hasSize(1));
    }

    @Test
    void lateCommitOfAForcedRecoveryLosesNoWriteOfTheReturnedGroup() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(8, 1);
        cluster.run("n1", Requests.move("_catalog", "n4", "n5", "n6"));
        cluster.run("n1", Requests.transferPrimary("_catalog", "n4"));
        // The least loaded nodes, n3, n7 and n8, receive the new group.
        cluster.run("n1", Requests.move("default", "n4", "n5", "n6"));
        long oldGroupId = createNamespaceAndKillMajority(cluster);
        AtomicBoolean started = new AtomicBoolean();
        cluster.replicaListener =
                (node, groupId) -> started.compareAndSet(false, node.equals("n7") && groupId != oldGroupId);
        CompletableFuture<Response> recovery =
                cluster.sendAdmin("n4", Requests.forceRecovery("orders").setTimeoutMillis(10_000));
        assertThat(cluster.scheduler.runUntil(started::get, 10 * Scheduler.SECOND))
                .isTrue();
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).kill());
        assertThat(cluster.await(recovery).getFailure().getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);

        List.of("n1", "n2").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(10_000);
        Response write = cluster.offer(oldGroupId, List.of("n1", "n2", "n3"), Requests.put("key", "later"));
        String waitingFor = cluster.getStatus("n1", "orders").getWaitingFor();
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(10_000);

        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.getValues(cluster.resolve("n4", "orders").getRoute().getGroupId(), "key"))
                .containsExactly(write.hasFailure() ? "value" : "later");
        assertThat(waitingFor).contains("forced recovery");
    }

    @Test
    void nodeLeavesTheRetriesOfARefusedRecoveryToItsClient() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(5, 1);
        cluster.run("n1", Requests.move("_catalog", "n3", "n4", "n5"));
        cluster.getNode("n5").kill();
        long groupId = createNamespaceAndKillMajority(cluster);
        var _ = cluster.sendAdmin("n3", Requests.forceRecovery("orders").setTimeoutMillis(300_000));
        cluster.runForMillis(4_000);

        cluster.getNode("n5").start();
        cluster.runForMillis(20_000);

        assertThat(cluster.getStatus("n3", "orders").getGroupId()).isEqualTo(groupId);
    }

    @Test
    void recoveryWaitsForASurvivorThatOnlyTheCatalogPrimaryCannotReach() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(8, 1);
        cluster.run("n1", Requests.move("_catalog", "n6", "n7", "n8"));
        cluster.run("n1", Requests.transferPrimary("_catalog", "n6"));
        cluster.run("n1", Requests.create("orders", "n1", "n2", "n3", "n4", "n5"));
        cluster.runForMillis(1_000);
        List.of("n3", "n4", "n5").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(15_000);

        cluster.network.blockLink("n1", "n6", 60 * Scheduler.SECOND);

        assertThat(cluster.await(cluster.sendAdmin("n6", Requests.forceRecovery("orders")))
                        .getFailure()
                        .getMessage())
                .contains("still considers n1 alive");
    }
}
