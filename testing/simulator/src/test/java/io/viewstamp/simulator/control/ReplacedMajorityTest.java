package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A majority of all nodes restarts, and cannot reach the nodes that may have replaced its groups. */
class ReplacedMajorityTest {
    private static final List<String> MAJORITY = List.of("n1", "n2");
    private static final List<String> MEMBERS = List.of("n1", "n2", "n3");

    private ScriptedCluster cluster;
    private long groupId;

    @Test
    void replacedMajorityOfAllNodesRefusesClientsAfterARestartBehindAPartition() {
        replaceMajority();

        startBehindPartition(MAJORITY);

        assertRefusal(MAJORITY);
        cluster.partition();
        cluster.runForMillis(15_000);
        assertThat(cluster.offer(groupId, MAJORITY, Requests.get("key"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.NAMESPACE_NOT_FOUND);
        assertThat(cluster.exportReplica("n3", "n1", groupId)).containsEntry("key", "old");
    }

    @Test
    void removedMembersOfAReplacedGroupRefuseClientsBeforeAnyContact() {
        replaceMajority();
        cluster.getNode("n3").kill();
        cluster.runForMillis(60_000);

        MAJORITY.forEach(node -> cluster.getNode(node).start());

        for (int attempt = 0; attempt < 200; attempt++) {
            cluster.runForMillis(20);
            assertRefusal(MAJORITY);
        }
    }

    @Test
    void replacedMajorityRefusesClientsAfterItRemovesTheSurvivor() {
        replaceMajority();
        startBehindPartition(MAJORITY);

        cluster.run("n1", Requests.remove("n3", false));
        MAJORITY.forEach(node -> cluster.getNode(node).kill());
        startBehindPartition(MAJORITY);

        assertRefusal(MAJORITY);
    }

    @Test
    void completeGroupOnAMajorityOfTheNodesRefusesClientsAfterARecoveryWithoutASurvivor() {
        startCluster(5);
        MEMBERS.forEach(node -> cluster.getNode(node).kill());
        recoverGroups("n4", List.of("n6", "n7"), MEMBERS);

        startBehindPartition(MEMBERS);

        assertRefusal(MEMBERS);
    }

    @Test
    void allFormerNodesRefuseClientsAfterARecoveryByNodesThatOnlyOneOfThemKnows() {
        startCluster(3);
        MAJORITY.forEach(node -> cluster.getNode(node).kill());
        List.of("n4", "n5").forEach(node -> cluster.addNode(node, List.of("n3")));
        cluster.runForMillis(10_000);
        cluster.getNode("n3").kill();
        recoverGroups("n4", List.of("n6", "n7"), MEMBERS);

        startBehindPartition(MEMBERS);

        assertRefusal(MEMBERS);
    }

    /** The majority receives the same messages as in {@link #replacedMajorityOfAllNodesRefusesClientsAfterARestartBehindAPartition}. */
    @Test
    @ExpectedFailure(
            "A restarted majority cannot tell a dead node from one that has run a forced recovery behind a partition")
    void majorityServesWithoutAnOperatorAfterARestartWithoutTheThirdNode() {
        startMajorityWithoutThirdNode();

        assertService();
    }

    @Test
    void majorityServesOnceTheAbsentNodeReturns() {
        restartWithoutThirdNode();

        cluster.getNode("n3").start();

        assertService();
    }

    @Test
    void majorityServesOnceItsRestartIsConfirmed() {
        restartWithoutThirdNode();

        cluster.run("n1", Requests.confirmRestart());

        assertService();
    }

    @Test
    void majorityServesOnceTheAbsentNodeIsDeclaredLost() {
        restartWithoutThirdNode();

        cluster.run("n1", Requests.remove("n3", true));

        assertService();
    }

    @ParameterizedTest
    @CsvSource({
        "n1 n2 n4, viewstamp confirm-restart && viewstamp node remove n3 --lost",
        "n1 n2 n4 n5, viewstamp node remove n3 --lost"
    })
    void remedyAfterAPowerLossConfirmsTheRestartOnlyIfAFurtherNodeIsAbsent(String nodes, String expectedRemedy) {
        startCluster(5);
        cluster.getNodeNames().stream().map(cluster::getNode).forEach(node -> {
            node.kill();
            node.disk.losePower();
        });
        List.of(nodes.split(" ", -1)).forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);

        assertThat(cluster.getStatus("n1").getCatalog().getRemedy()).isEqualTo(expectedRemedy);
        if (expectedRemedy.contains("confirm-restart")) {
            cluster.run("n1", Requests.confirmRestart());
        }
        cluster.run("n1", Requests.remove("n3", true));

        assertService();
    }

    @Test
    void majorityServesAfterARollingRestartWithoutTheThirdNode() {
        startCluster(3);
        cluster.getNode("n3").kill();

        for (String node : MAJORITY) {
            cluster.getNode(node).kill();
            cluster.getNode(node).start();
            cluster.runForMillis(1_000);
        }

        assertService();
    }

    @Test
    @ExpectedFailure("No former node has a record of the forced recovery once the survivor is wiped")
    void replacedMajorityRefusesClientsAfterTheSurvivorIsWiped() {
        replaceMajority();
        cluster.partition("n1", "n2", "n3");
        cluster.getNode("n3").restartEmpty();

        startBehindPartition(MAJORITY, "n1", "n2", "n3");

        assertRefusal(MAJORITY);
    }

    @Test
    @ExpectedFailure("The nodes cannot check the operator's declaration that no forced recovery has run")
    void replacedMajorityRefusesClientsAfterAFalseConfirmation() {
        replaceMajority();
        startBehindPartition(MAJORITY);

        cluster.await(cluster.sendAdmin("n1", Requests.confirmRestart()));

        assertRefusal(MAJORITY);
    }

    @Test
    @ExpectedFailure("A forced recovery cannot tell dead members from members that run behind a partition")
    void majorityThatRunsDuringAForcedRecoveryRefusesClients() {
        startCluster(3);
        cluster.partition("n1", "n2");

        recoverGroups("n3", List.of("n4", "n5"), MAJORITY);

        assertRefusal(MAJORITY);
    }

    private void startCluster(int nodeCount) {
        cluster = ScriptedCluster.startInitialized(nodeCount, 1);
        List.of("_catalog", "default").forEach(name -> cluster.run("n1", Requests.move(name, "n1", "n2", "n3")));
        groupId = cluster.getStatus("n1", "default").getGroupId();
        cluster.put(groupId, "key", "old");
        cluster.runForMillis(5_000);
    }

    private void replaceMajority() {
        startCluster(3);
        MAJORITY.forEach(node -> cluster.getNode(node).kill());
        recoverGroups("n3", List.of("n4", "n5"), MAJORITY);
    }

    private void recoverGroups(String survivor, List<String> newNodes, List<String> absentNodes) {
        newNodes.forEach(node -> cluster.addNode(node, List.of(survivor)));
        cluster.runForMillis(15_000);
        cluster.run(survivor, Requests.forceRecovery("_catalog"));
        absentNodes.forEach(node -> cluster.run(survivor, Requests.remove(node, false)));
        cluster.run(survivor, Requests.forceStaleRecovery("default"));
    }

    private void startBehindPartition(List<String> nodes) {
        startBehindPartition(nodes, nodes.toArray(String[]::new));
    }

    private void startBehindPartition(List<String> nodes, String... side) {
        cluster.partition(side);
        nodes.forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);
    }

    private void startMajorityWithoutThirdNode() {
        startCluster(3);
        MEMBERS.forEach(node -> cluster.getNode(node).kill());
        startBehindPartition(MAJORITY);
        cluster.partition();
    }

    private void restartWithoutThirdNode() {
        startMajorityWithoutThirdNode();
        assertRefusal(MAJORITY);
        assertThat(cluster.getStatus("n1", "default").getRemedy()).isEqualTo("viewstamp confirm-restart");
    }

    private void assertRefusal(List<String> nodes) {
        for (Request.Builder request : List.of(Requests.get("key"), Requests.put("key", "lost"))) {
            assertThat(cluster.offer(groupId, nodes, request).hasFailure())
                    .as("the group refuses %s", request.getBodyCase())
                    .isTrue();
        }
    }

    private void assertService() {
        cluster.waitUntil(
                "the group serves", () -> cluster.getStatus("n1", "default").getServing());
        assertThat(cluster.getValues(groupId, "key")).containsExactly("old");
    }
}
