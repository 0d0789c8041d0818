package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogRecoveryTest {
    private final ScriptedCluster cluster = ScriptedCluster.startInitialized(5, 1);

    @BeforeEach
    void placeCatalog() {
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.run("n1", Requests.delete("default"));
        cluster.runForMillis(2_000);
    }

    @Test
    void unknownNameIsNotFreeWhileANodeIsAbsent() {
        long groupId = recoverCatalogWithoutTheGroupsMembers();

        assertThat(cluster.runExpectingFailure("n5", Requests.create("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("[n3, n4]", "node remove");
        assertThat(cluster.resolve("n5", "orders").getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
        assertThat(cluster.run("n5", Requests.list()).getNamespaces().getIncompleteReason())
                .contains("[n3, n4]");
        assertThat(cluster.getStatus("n5").getCatalog().getNotices(0)).contains("[n3, n4]");

        List.of("n3", "n4").forEach(node -> cluster.getNode(node).start());
        cluster.waitUntilHealthy("orders");
        cluster.runExpectingFailure("n5", Requests.create("orders"), FailureCode.ALREADY_EXISTS);
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
        cluster.run("n5", Requests.create("other"));
    }

    @Test
    void groupThatReturnsWithRemovedNodesIsReportedAndDeletedWithItsName() {
        long earlierGroupId = recoverCatalogWithoutTheGroupsMembers();
        List.of("n3", "n4").forEach(node -> cluster.run("n5", Requests.remove(node, false)));
        cluster.run("n5", Requests.create("orders"));

        List.of("n3", "n4").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);

        assertThat(cluster.getStatus("n5", "orders").getNoticesList())
                .anyMatch(notice -> notice.contains("earlier group " + earlierGroupId));
        assertThat(cluster.offer(earlierGroupId, List.of("n3", "n4"), Requests.get("key"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.UNAVAILABLE);
        String member = cluster.listSetAsideNodes("n5", earlierGroupId).getFirst();
        assertThat(cluster.exportReplica("n5", member, earlierGroupId)).containsEntry("key", "value");
        cluster.runExpectingFailure(
                "n5", Requests.deleteSetAsideReplica(member, earlierGroupId), FailureCode.FAILED_PRECONDITION);
        cluster.run("n5", Requests.delete("orders"));
        cluster.runForMillis(2_000);
        assertThat(cluster.resolve("n3", "orders").getFailure().getCode()).isEqualTo(FailureCode.NAMESPACE_NOT_FOUND);
    }

    @Test
    void groupThatReturnsAfterTheDeletionOfItsNameIsDeleted() {
        long earlierGroupId = recoverCatalogWithoutTheGroupsMembers();
        List.of("n3", "n4").forEach(node -> cluster.run("n5", Requests.remove(node, false)));
        cluster.run("n5", Requests.create("orders"));
        cluster.run("n5", Requests.delete("orders"));

        List.of("n3", "n4").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);

        assertThat(cluster.resolve("n3", "orders").getFailure().getCode()).isEqualTo(FailureCode.NAMESPACE_NOT_FOUND);
        assertThat(cluster.offer(earlierGroupId, List.of("n3", "n4"), Requests.get("key"))
                        .hasFailure())
                .isTrue();
        cluster.run("n5", Requests.create("orders"));
        cluster.waitUntilHealthy("orders");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void obsoleteGroupIsNotReplacedWhileAbsentNodesMayHaveItsSuccessor(boolean isMoved) {
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n5"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "obsolete");
        cluster.runForMillis(2_000);
        cluster.getNode("n5").kill();
        if (isMoved) {
            cluster.run("n1", Requests.move("orders", "n3", "n4", "n1"));
        } else {
            cluster.run("n1", Requests.delete("orders"));
            groupId = cluster.run("n1", Requests.create("orders", "n3", "n4", "n1"))
                    .getRoute()
                    .getGroupId();
        }
        cluster.put(groupId, "key", "current");
        cluster.runForMillis(2_000);
        List.of("n1", "n2", "n3", "n4").forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n5").start();
        recoverCatalogAfterDiskLosses();

        for (AdminRequest.Builder request : List.of(Requests.forceRecovery("orders"), Requests.delete("orders"))) {
            assertThat(cluster.runExpectingFailure("n5", request, FailureCode.FAILED_PRECONDITION))
                    .contains("[n3, n4]", "node remove");
        }
        assertThat(cluster.getStatus("n5", "orders").getWaitingFor()).contains("until you start or remove n3, n4");

        List.of("n3", "n4").forEach(node -> cluster.getNode(node).start());
        cluster.waitUntilHealthy("orders");
        assertThat(cluster.getValues(groupId, "key")).containsExactly("current");
    }

    @Test
    void obsoleteGroupIsNotReplacedWhileOneOtherNodeIsAbsent() {
        long groupId = moveGroupUnseen(Absence.DOWNTIME, "n3", "n6");
        recoverCatalog();

        attemptRecovery(Requests.forceRecoveryOfWholeLog("orders"), "n3", "n6");

        assertWriteSurvives(groupId);
    }

    @ParameterizedTest
    @CsvSource({
        "DOWNTIME, false",
        "DOWNTIME, true",
        "PARTITION, false",
        "PARTITION, true",
        "PARTITION_DURING_RESTART, false",
        "PARTITION_DURING_RESTART, true"
    })
    void obsoleteGroupIsNotReplacedWhileUnknownNodesHaveItsSuccessor(Absence absence, boolean returnsEmpty) {
        long groupId = moveGroupUnseen(absence, "n6", "n7");
        (returnsEmpty ? List.of("n1", "n2", "n3") : List.of("n3"))
                .forEach(node -> cluster.addNode(node, List.of("n5")));
        recoverCatalog();

        Response response = attemptRecovery(Requests.forceRecovery("orders"), "n6", "n7");

        assertWriteSurvives(groupId);
        assertThat(response.getFailure().getMessage()).contains("may have moved", "--allow-stale-survivor");
    }

    @Test
    void obsoleteGroupIsNotReplacedAfterItsMembersHaveRestartedDuringAPause() {
        moveGroupUnseen(Absence.PAUSE_DURING_RESTART, "n6", "n7");
        cluster.addNode("n3", List.of("n5"));
        recoverCatalog();

        Response response = attemptRecovery(Requests.forceRecovery("orders"));

        assertThat(response.hasFailure()).as("the recovery is refused").isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatHasSeenTheOthersStopNeedsADecisionToo(boolean returnsEmpty) {
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n5"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        cluster.runForMillis(2_000);
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(30_000);
        if (returnsEmpty) {
            List.of("n1", "n2").forEach(node -> cluster.addNode(node, List.of("n5")));
        }
        recoverCatalog();
        assertThat(cluster.runExpectingFailure("n5", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("--allow-stale-survivor");

        long successorId = cluster.run("n5", Requests.forceStaleRecovery("orders"))
                .getRoute()
                .getGroupId();

        assertThat(cluster.getValues(successorId, "key")).containsExactly("value");
    }

    @Test
    void replicasOnUnknownNodesAreSetAsideIfTheOperatorAllowsAStaleSurvivor() {
        long groupId = moveGroupUnseen(Absence.DOWNTIME, "n6", "n7");
        cluster.addNode("n3", List.of("n5"));
        recoverCatalog();

        attemptRecovery(Requests.forceRecoveryOfWholeLog("orders"), "n6", "n7");

        assertThat(cluster.getValues(cluster.getStatus("n5", "orders").getGroupId(), "key"))
                .containsExactly("obsolete");
        assertThat(cluster.listSetAsideNodes("n5", groupId)).containsExactly("n5", "n6", "n7");
        assertThat(cluster.exportReplica("n5", "n6", groupId)).containsEntry("key", "current");
    }

    /** Why the obsolete member n5 and the node n4 miss the join of n6 and n7. */
    enum Absence {
        DOWNTIME,
        PARTITION,
        /** The partition begins while n1 and n2 are stopped. */
        PARTITION_DURING_RESTART,
        /** As before, and n4 and n5 are paused until the partition has ended. */
        PAUSE_DURING_RESTART
    }

    /** Only n4 and n5 run afterwards. */
    private long moveGroupUnseen(Absence absence, String firstNode, String secondNode) {
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n5"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "obsolete");
        cluster.runForMillis(2_000);
        if (absence == Absence.DOWNTIME) {
            List.of("n4", "n5").forEach(node -> cluster.getNode(node).kill());
        } else if (absence != Absence.PARTITION) {
            List.of("n1", "n2").forEach(node -> cluster.getNode(node).kill());
            cluster.runForMillis(2_000);
            cluster.partition("n4", "n5");
            if (absence == Absence.PAUSE_DURING_RESTART) {
                List.of("n4", "n5").forEach(node -> cluster.getNode(node).pause(17_000));
            }
            List.of("n1", "n2").forEach(node -> cluster.getNode(node).start());
        }
        cluster.partition("n4", "n5");
        List.of("n6", "n7").forEach(node -> cluster.addNode(node, List.of("n1")));
        cluster.partition("n4", "n5");
        cluster.runForMillis(10_000);
        cluster.run("n1", Requests.move("orders", firstNode, secondNode, "n1"));
        cluster.put(groupId, "key", "current");
        cluster.runForMillis(2_000);
        List.of("n1", "n2", "n3", "n6", "n7")
                .forEach(node -> cluster.getNode(node).kill());
        // The sockets of the dead nodes must not deliver their gossip after the partition.
        List.of("n4", "n5").stream()
                .map(cluster::getNode)
                .filter(ScriptedNode::isRunning)
                .forEach(ScriptedNode::resetConnections);
        cluster.runForMillis(1_000);
        cluster.partition();
        cluster.runForMillis(5_000);
        if (absence == Absence.DOWNTIME) {
            List.of("n4", "n5").forEach(node -> cluster.getNode(node).start());
        }
        return groupId;
    }

    private void recoverCatalog() {
        List.of("n8", "n9").forEach(node -> cluster.addNode(node, List.of("n5")));
        cluster.runForMillis(10_000);
        cluster.run("n5", Requests.forceRecovery("_catalog"));
    }

    private Response attemptRecovery(AdminRequest.Builder recovery, String... returningNodes) {
        Response response = cluster.await(cluster.sendAdmin("n5", recovery));
        // A former member that hears of the move before the replacement deletes its obsolete replica.
        cluster.runForMillis(1_000);
        List.of(returningNodes).forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(20_000);
        return response;
    }

    private void assertWriteSurvives(long groupId) {
        cluster.run("n5", Requests.confirmRestart());
        assertThat(cluster.getStatus("n5", "orders").getGroupId()).isEqualTo(groupId);
        assertThat(cluster.getValues(groupId, "key")).containsExactly("current");
    }

    @Test
    void interruptedDeletionAndRestoreEnd() {
        cluster.campaign(
                cluster.run("n1", Requests.create("orders", "n3", "n4", "n5"))
                        .getRoute()
                        .getGroupId(),
                20_000);
        cluster.run("n1", Requests.startRestore("copy", "n1", "n2", "n5"));
        cluster.runExpectingFailure(
                "n1", Requests.delete("orders").setTimeoutMillis(2_000), FailureCode.OUTCOME_UNKNOWN);

        recoverCatalogAfterDiskLosses();

        cluster.waitUntilHealthy();
        cluster.run("n1", Requests.drain("n5"));
    }

    @Test
    void committedGroupIsActivatedWithAnUnstatedLockWait() {
        long groupId = cluster.run("n1", Requests.startRestore("orders", "n1", "n4", "n5"))
                .getRoute()
                .getGroupId();
        // The group reports its feature level, and loses its majority before the catalog commits.
        List.of("n2", "n3").forEach(node -> cluster.getNode(node).stallDisk(500));
        cluster.scheduler.schedule(
                250 * Scheduler.MILLISECOND,
                () -> List.of("n4", "n5").forEach(node -> cluster.getNode(node).kill()));
        cluster.runExpectingFailure(
                "n3",
                AdminRequest.newBuilder()
                        .setTimeoutMillis(2_000)
                        .setFinishRestore(FinishRestoreRequest.newBuilder()
                                .setNamespace("orders")
                                .setGroupId(groupId))
                        .setLockWait(LockClient.createStatement(0)),
                FailureCode.OUTCOME_UNKNOWN);
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).kill());
        List.of("n3", "n4", "n5").forEach(node -> cluster.getNode(node).start());

        recoverCatalogAfterDiskLosses();

        cluster.waitUntilHealthy("orders");
        assertThat(cluster.campaign(groupId, 1_000)).isZero();
        new LockClient(cluster).assertUnstated(groupId, "orders", 0);
        assertThat(cluster.campaign(groupId, 1_000)).isPositive();
    }

    @Test
    void waitOfALostNamespacesDeletionOutlastsTheCatalog() {
        long ttlMillis = 280_000;
        startDeletionOfLostNamespace(ttlMillis);
        recoverCatalogAfterDiskLosses();

        long groupId = cluster.run("n5", Requests.create("orders")).getRoute().getGroupId();

        assertThat(cluster.campaign(groupId, 1_000)).isZero();
        new LockClient(cluster).assertUnstated(groupId, "orders", 0);
    }

    private void startDeletionOfLostNamespace(long ttlMillis) {
        long groupId = cluster.run("n1", Requests.create("orders", "n3", "n4", "n5"))
                .getRoute()
                .getGroupId();
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, openLease(ttlMillis)));
        cluster.runForMillis(1_000);
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        cluster.runExpectingFailure(
                "n1", Requests.delete("orders").setTimeoutMillis(10_000), FailureCode.OUTCOME_UNKNOWN);
    }

    private static Request.Builder openLease(long ttlMillis) {
        return Requests.write(Command.newBuilder()
                .setOpenSession(OpenSessionRequest.newBuilder().setSessionId(1).setTtlMillis(ttlMillis)));
    }

    @Test
    void replacedCatalogAnswersNothingAfterARestartBehindAPartition() {
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(10_000);
        cluster.run("n5", Requests.forceRecovery("_catalog"));

        cluster.partition("n1", "n2");
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(15_000);

        assertThat(cluster.resolve("n1", "orders").getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
        cluster.runExpectingFailure("n1", Requests.list(), FailureCode.UNAVAILABLE);
        cluster.runExpectingFailure("n1", Requests.delete("orders"), FailureCode.UNAVAILABLE);
    }

    @Test
    void catalogKeepsFiveMembers() {
        cluster.run("n1", Requests.resize("_catalog", 5));
        cluster.runForMillis(2_000);
        cluster.getNode("n3").restartEmpty();

        recoverCatalogAfterDiskLosses();

        assertThat(cluster.getStatus("n5").getCatalog().getMembersList()).hasSize(5);
    }

    private long recoverCatalogWithoutTheGroupsMembers() {
        cluster.getNode("n5").kill();
        long groupId = cluster.run("n1", Requests.create("orders", "n3", "n4", "n1"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        cluster.runForMillis(1_000);
        List.of("n1", "n2", "n3", "n4").forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n5").start();
        recoverCatalogAfterDiskLosses();
        return groupId;
    }

    private void recoverCatalogAfterDiskLosses() {
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        cluster.run("n5", Requests.forceRecovery("_catalog"));
    }
}
