package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.simulator.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
    @Test
    void resizeMoveAndTransferWorkWhileTheCatalogIsDown() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(8, 1);
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        long groupId = cluster.run("n1", Requests.create("orders", "n3", "n4", "n5"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        cluster.getNode("n1").kill();
        cluster.getNode("n2").kill();
        cluster.runForMillis(15_000);

        cluster.run("n8", Requests.resize("orders", 5));
        assertThat(cluster.getStatus("n8", "orders").getMembersList()).hasSize(5);
        cluster.run("n3", Requests.move("orders", "n6", "n7", "n8"));
        for (String node : List.of("n6", "n7", "n8")) {
            cluster.run("n3", Requests.transferPrimary("orders", node));
            assertThat(cluster.getStatus("n3", "orders").getPrimary()).isEqualTo(node);
        }

        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
        assertThat(cluster.resolve("n4", "orders").getRoute().getMembersList())
                .extracting(RouteMember::getNode)
                .containsExactlyInAnyOrder("n6", "n7", "n8");
        assertThat(cluster.runExpectingFailure(
                        "n4", Requests.create("other").setTimeoutMillis(3_000), FailureCode.UNAVAILABLE))
                .contains("catalog");
        cluster.runExpectingFailure("n4", Requests.transferPrimary("orders", "n3"), FailureCode.FAILED_PRECONDITION);
    }

    /** Each stall is too short to count as a failure. */
    @ParameterizedTest
    @CsvSource({"0, n2", "450, n3"})
    void failoverSkipsASuccessorWithALateLoop(long stallMillis, String expectedPrimary) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"));
        cluster.runForMillis(10_000);
        for (int cycle = 0; cycle < 8; cycle++) {
            cluster.getNode("n2").stallReplicaLoop(0, stallMillis);
            cluster.runForMillis(460);
        }
        assertThat(cluster.getStatus("n3", "orders").getPrimary()).isEqualTo("n1");

        cluster.getNode("n1").kill();
        cluster.runForMillis(1_000);
        assertThat(cluster.getStatus("n3", "orders").getPrimary()).isEqualTo(expectedPrimary);
    }

    /** A stall of 900 ms is too short to count as a failure. */
    @Test
    void failoverSkipsASuccessorAfterOneStall() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"));
        cluster.getNode("n2").stallReplicaLoop(0, 900);
        cluster.runForMillis(2_500);

        cluster.getNode("n1").kill();
        cluster.runForMillis(1_000);
        assertThat(cluster.getStatus("n3", "orders").getPrimary()).isEqualTo("n3");
    }

    @Test
    void drainedNodeHostsNothingAndCanBeRemoved() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(4, 1);
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        assertThat(cluster.runExpectingFailure("n2", Requests.remove("n1", false), FailureCode.FAILED_PRECONDITION))
                .contains("node drain n1");

        cluster.run("n2", Requests.drain("n1"));

        NodeStatus drained = cluster.getStatus("n2").getNodes(0);
        assertThat(drained.getState()).isEqualTo("draining");
        assertThat(drained.getReplicaCount()).isZero();
        assertThat(drained.getStaleGroupIdsList()).isEmpty();
        assertThat(cluster.runExpectingFailure("n2", Requests.drain("n3"), FailureCode.FAILED_PRECONDITION))
                .contains("add a node");
        cluster.run("n2", Requests.remove("n1", false));
        cluster.getNode("n1").kill();
        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }

    @Test
    void lostDeclarationUnblocksAGroupThatWaitsForAnAbsentMember() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long groupId = cluster.resolve("n1", "default").getRoute().getGroupId();
        cluster.put(groupId, "key", "value");
        assertThat(cluster.runExpectingFailure("n2", Requests.remove("n1", true), FailureCode.FAILED_PRECONDITION))
                .contains("alive");
        cluster.getNode("n1").kill();
        cluster.getNode("n2").reboot();
        cluster.runForMillis(5_000);

        NamespaceStatus blocked = cluster.getStatus("n3", "default");
        cluster.run("n3", Requests.remove("n1", true));

        assertThat(blocked.getServing()).isFalse();
        assertThat(blocked.getWaitingFor()).contains("n1");
        assertThat(blocked.getRemedy()).isEqualTo("viewstamp node remove n1 --lost");
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }

    @Test
    void lostDeclarationCannotReviveAnEndedEpoch() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "old");
        cluster.runForMillis(1_000);
        SimulatedDisk.Backup oldDisk = cluster.getNode("n2").disk.createBackup();
        cluster.partition("n3");
        cluster.run("n4", Requests.move("orders", "n4", "n5", "n6"));
        cluster.put(groupId, "key", "new");
        cluster.partition("n2", "n3");
        cluster.getNode("n2").restartFrom(oldDisk);
        cluster.runForMillis(15_000);

        String message =
                cluster.runExpectingFailure("n2", Requests.remove("n1", true), FailureCode.FAILED_PRECONDITION);

        assertThat(message).contains("majority");
        cluster.runForMillis(5_000);
        assertThat(cluster.offer(groupId, List.of("n2", "n3"), Requests.get("key"))
                        .hasFailure())
                .isTrue();
        cluster.partition();
        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.getValues(groupId, "key")).containsExactly("new");
    }

    @Test
    void oldDescriptorNeverStartsWipedNodesAsANewGroup() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(6, 1);
        cluster.run("n4", Requests.move("_catalog", "n4", "n5", "n6"));
        cluster.run("n4", Requests.move("default", "n4", "n5", "n6"));
        long groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "old");
        cluster.runForMillis(1_000);
        cluster.getNode("n3").kill();
        cluster.run("n4", Requests.move("orders", "n4", "n5", "n6"));
        cluster.put(groupId, "key", "new");

        cluster.partition("n1", "n2", "n3");
        cluster.getNode("n1").restartEmpty();
        cluster.getNode("n2").restartEmpty();
        cluster.getNode("n3").start();
        cluster.runForMillis(15_000);

        assertThat(cluster.resolve("n1", "orders").getRoute().getMembersList())
                .extracting(RouteMember::getNode)
                .contains("n1", "n2", "n3");
        assertThat(cluster.offer(groupId, List.of("n1", "n2", "n3"), Requests.get("key"))
                        .hasFailure())
                .isTrue();
        cluster.partition();
        cluster.waitUntilHealthy("default", "orders");
        assertThat(cluster.getValues(groupId, "key")).containsExactly("new");
    }

    @Test
    void statusRepeatsTheRemedyForAMemberThatMissedTheLostDeclaration() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        long groupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        cluster.put(groupId, "key", "value");
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).kill());
        cluster.run("n1", Requests.remove("n6", true));

        cluster.getNode("n5").disk.losePower();
        cluster.getNode("n5").start();
        cluster.runForMillis(10_000);

        assertThat(cluster.getStatus("n1", "orders").getRemedy()).isEqualTo("viewstamp node remove n6 --lost");
        cluster.run("n1", Requests.remove("n6", true));
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
    }
}
