package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlLimitsTest {
    @Test
    void deletedNamespaceLeavesASmallRecord() {
        assertThat(measureCatalogAroundDeletions().growthBytes()).isBetween(20L, 20L * 300);
    }

    @Test
    @ExpectedFailure("the records of deleted namespaces are never collected")
    void recordsOfDeletedNamespacesAreCollected() {
        CatalogSize size = measureCatalogAroundDeletions();

        assertThat(size.growthBytes()).isLessThan(size.initialBytes());
    }

    private record CatalogSize(long initialBytes, long growthBytes) {}

    private static CatalogSize measureCatalogAroundDeletions() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long initialBytes = cluster.getStatus("n1").getCatalog().getStoredBytes();
        for (int index = 0; index < 20; index++) {
            cluster.run("n1", Requests.create("name" + index));
            cluster.run("n1", Requests.delete("name" + index));
        }

        cluster.runForMillis(600_000);

        return new CatalogSize(
                initialBytes, cluster.getStatus("n1").getCatalog().getStoredBytes() - initialBytes);
    }

    @Test
    void removedNodeStaysRecordedAsRemoved() {
        assertThat(listNodesAfterRemoval())
                .filteredOn(node -> node.getState().equals("removed"))
                .map(NodeStatus::getName)
                .containsExactly("n4");
    }

    @Test
    @ExpectedFailure("the records of removed nodes are never collected")
    void recordsOfRemovedNodesAreCollected() {
        assertThat(listNodesAfterRemoval()).hasSize(3);
    }

    private static List<NodeStatus> listNodesAfterRemoval() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(4, 1);
        cluster.getNode("n4").kill();
        cluster.run("n1", Requests.remove("n4", false));

        cluster.runForMillis(600_000);

        return cluster.getStatus("n1").getNodesList();
    }

    @Test
    void concurrentStatusRequestsShareTheirSurveys() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long initialCount = cluster.network.getWriteCount("n2", "n1");
        List<CompletableFuture<Response>> responses = new ArrayList<>();
        cluster.getNode("n3").stallReplicaLoop(0, 400);

        for (int index = 0; index < 300; index++) {
            responses.add(
                    cluster.sendAdmin("n1", AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance())));
            cluster.runForMillis(1);
        }

        assertThat(responses)
                .allMatch(response -> cluster.await(response).getAdmin().hasStatus());
        assertThat(cluster.network.getWriteCount("n2", "n1") - initialCount).isLessThan(100);
    }

    @Test
    void statusWaitsForASlowNode() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.move("default", "n4", "n5", "n6"));

        cluster.runForMillis(10_000);

        cluster.getNode("n4").stallConnections("n1", 1_100);

        assertThat(cluster.getStatus("n1", "default").getMembersList())
                .map(MemberStatus::getStatus)
                .doesNotContain("unreachable", "unresponsive");
    }

    @Test
    void statusReportsARunningNodeThatRepliesTooLateAsUnresponsive() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);

        cluster.getNode("n3").stallReplicaLoop(0, 10_000);

        assertThat(getMemberStatus(cluster.getStatus("n1", "default"), "n3")).isEqualTo("unresponsive");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statusOffersForcedRecoveryOnlyOnceTheMembersWithStalledDisksHaveStopped(boolean hasDeadMember) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        cluster.run("n1", Requests.transferPrimary("default", "n2"));
        long groupId = cluster.getStatus("n1", "default").getGroupId();
        List.of("n2", "n3").forEach(node -> cluster.getNode(node).stallDisk(20_000));
        var _ = cluster.send("n2", Requests.put("key", "value").setGroupId(groupId));
        cluster.runForMillis(1_000);
        if (hasDeadMember) {
            cluster.getNode("n3").kill();
        }
        cluster.runForMillis(5_000);

        NamespaceStatus stalled = cluster.getStatus("n1", "default");

        assertThat(stalled.getRemedy()).isEmpty();
        assertThat(stalled.getWaitingFor()).contains("n2", "n3", "disk");
        assertThat(getMemberStatus(stalled, "n2")).isEqualTo("unresponsive");

        Stream.of("n2", "n3")
                .map(cluster::getNode)
                .filter(ScriptedNode::isRunning)
                .forEach(ScriptedNode::kill);
        cluster.runForMillis(5_000);
        NamespaceStatus stopped = cluster.getStatus("n1", "default");
        assertThat(stopped.getRemedy()).contains("force-recover");
        assertThat(getMemberStatus(stopped, "n2")).isEqualTo("unreachable");
    }

    private static String getMemberStatus(NamespaceStatus status, String node) {
        return status.getMembersList().stream()
                .filter(member -> member.getNode().equals(node))
                .findFirst()
                .orElseThrow()
                .getStatus();
    }
}
