package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResolveRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No definite answer rests on the gossip state of one node. */
class StaleGossipTest {
    private final ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();

    @Test
    void listWithoutTheCatalogMergesAMajorityAndReportsItsLimit() {
        cluster.getNode("n1").kill();
        cluster.getNode("n2").kill();
        NamespaceList list = cluster.run("n6", Requests.list()).getNamespaces();
        assertThat(list.getNamespacesList()).map(Route::getNamespace).containsExactly("default");
        assertThat(list.getIncompleteReason()).contains("[n1, n2]");

        cluster.addNode("n7", List.of("n6"));
        cluster.getNode("n3").kill();
        cluster.runForMillis(2_000);

        assertThat(cluster.run("n6", Requests.list()).getNamespaces().getIncompleteReason())
                .contains("[n1, n2, n3]");
    }

    @Test
    void listWithoutTheCatalogIsCompleteIfEveryNodeReplies() {
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).kill());
        List.of("n1", "n2").forEach(node -> cluster.addNode(node, List.of("n3")));
        cluster.runForMillis(10_000);

        NamespaceList list = cluster.run("n6", Requests.list()).getNamespaces();

        assertThat(cluster.getStatus("n6").getCatalog().getServing()).isFalse();
        assertThat(list.getNamespacesList()).map(Route::getNamespace).containsExactly("default");
        assertThat(list.getIncompleteReason()).isEmpty();
    }

    @Test
    void listIsIncompleteWhileTheMajorityOfTheCatalogCanAdmitNodes() {
        cluster.partition("n3", "n4", "n5", "n6");
        cluster.addNode("n7", List.of("n1"));
        cluster.partition("n3", "n4", "n5", "n6");
        cluster.runForMillis(10_000);
        cluster.run("n1", Requests.create("orders", "n1", "n2", "n7"));

        NamespaceList list = cluster.run("n6", Requests.list()).getNamespaces();

        assertThat(list.getNamespacesList()).map(Route::getNamespace).containsExactly("default");
        assertThat(list.getIncompleteReason()).contains("[n1, n2]");
    }

    @Test
    void wipedMemberOfTheCatalogDoesNotProveAListComplete() {
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).kill());
        cluster.addNode("n2", List.of("n3"));
        cluster.runForMillis(10_000);

        assertThat(cluster.run("n6", Requests.list()).getNamespaces().getIncompleteReason())
                .contains("[n1]");
    }

    /** The members n4 and n5 are down, and nothing on the empty n6 tells that it was the third. */
    @Test
    void listWithoutTheCatalogIsIncompleteWhileAnyNodeIsAbsent() {
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n6").restartEmpty();
        for (String node : List.of("n1", "n2", "n3")) {
            for (String peer : List.of("n1", "n2", "n3")) {
                if (!node.equals(peer)) {
                    cluster.network.blockLink(node, peer, 60 * Scheduler.SECOND);
                }
            }
        }
        cluster.runForMillis(10_000);

        assertThat(cluster.run("n6", Requests.list()).getNamespaces().getIncompleteReason())
                .contains("[n4, n5]");
    }

    @Test
    void emptyNodeRefusesCommandsForNodesAndTheBalancerUntilItHasJoined() {
        cluster.getNode("n3").kill();
        cluster.partition("n3");
        cluster.addNode("n3", List.of("n1"));
        cluster.partition("n3");
        cluster.runForMillis(2_000);

        for (AdminRequest.Builder request : List.of(
                Requests.drain("n3"),
                Requests.resume("n2"),
                Requests.remove("n3", false),
                Requests.remove("n2", true),
                Requests.setBalancer(false))) {
            cluster.runExpectingFailure("n3", request, FailureCode.UNAVAILABLE);
        }

        cluster.partition();
        cluster.runForMillis(10_000);
        assertThat(cluster.getStatus("n1").getNodesList())
                .map(NodeStatus::getState)
                .containsOnly("alive");
        assertThat(cluster.getStatus("n1").getBalancerPaused()).isTrue();
    }

    @Test
    void isolatedNodeDoesNotConfirmARetiredGroup() {
        long groupId = cluster.resolve("n6", "default").getRoute().getGroupId();
        cluster.partition("n6");

        Response response = cluster.await(cluster.send(
                "n6",
                Request.newBuilder()
                        .setResolve(ResolveRequest.newBuilder()
                                .setNamespace("default")
                                .setRetiredGroupId(groupId))));

        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    }

    @Test
    void isolatedNodeRefusesCommandsForNodesAndTheBalancer() {
        cluster.run("n1", Requests.move("default", "n1", "n2", "n3"));
        cluster.runForMillis(1_000);
        cluster.partition("n6");
        cluster.runForMillis(40_000);
        cluster.addNode("n7", List.of("n1"));
        cluster.partition("n6");
        cluster.run("n1", Requests.move("default", "n1", "n2", "n4"));

        for (AdminRequest.Builder request : List.of(
                Requests.drain("n4"),
                Requests.remove("n1", false),
                Requests.remove("n7", true),
                Requests.resume("n7"),
                Requests.setBalancer(false),
                Requests.move("default", "n1", "n2", "n7"))) {
            cluster.runExpectingFailure("n6", request, FailureCode.UNAVAILABLE);
        }

        cluster.partition();
        cluster.runForMillis(10_000);
        assertThat(cluster.getStatus("n1").getNodesList())
                .map(NodeStatus::getState)
                .containsOnly("alive");
        assertThat(cluster.getStatus("n1").getBalancerPaused()).isTrue();
    }

    @Test
    void emptyNodeWithTheNameOfARemovedNodeJoinsOnlyThroughItsOwnSeeds() {
        cluster.addNode("n7", List.of("n1"));
        cluster.runForMillis(2_000);
        cluster.getNode("n7").kill();
        cluster.run("n1", Requests.remove("n7", false));
        cluster.runForMillis(30_000);
        cluster.addNode("n7", List.of("n7"));

        for (String node : List.of("n1", "n2", "n3", "n4")) {
            cluster.getNode(node).kill();
            cluster.getNode(node).start();
            cluster.runForMillis(10_000);
        }

        assertThat(cluster.getStatus("n7").getClusterId()).isZero();
        cluster.getNode("n7").kill();
        cluster.addNode("n7", List.of("n1"));
        cluster.waitUntil(
                "n7 has joined",
                () -> cluster.getStatus("n1").getNodes(6).getState().equals("alive"));
    }

    @Test
    void emptyNodeDoesNotJoinThroughANodeThatHasMissedTheRemoval() {
        List.of("n7", "n8").forEach(node -> cluster.addNode(node, List.of("n1")));
        cluster.runForMillis(2_000);
        List.of("n7", "n8").forEach(node -> cluster.getNode(node).kill());
        cluster.run("n1", Requests.remove("n7", false));
        cluster.runForMillis(30_000);
        List.of("n1", "n2", "n3", "n4", "n5", "n6")
                .forEach(node -> cluster.getNode(node).kill());
        cluster.addNode("n7", List.of("n7"));

        cluster.getNode("n8").start();
        cluster.runForMillis(20_000);

        assertThat(cluster.getStatus("n7").getClusterId()).isZero();
    }

    @Test
    @ExpectedFailure(
            "An empty node with the name, address and seeds of an earlier one looks like that node after a wipe")
    void emptyNodeOfANewClusterDoesNotJoinAnEarlierOneThatKnewItsSeeds() {
        cluster.addNode("n7", List.of("n7", "n8"));
        cluster.addNode("n8", List.of("n1"));
        cluster.runForMillis(10_000);
        List.of("n7", "n8").forEach(node -> cluster.getNode(node).kill());

        cluster.addNode("n7", List.of("n7", "n8"));
        cluster.runForMillis(20_000);

        assertThat(cluster.getStatus("n7").getClusterId()).isZero();
    }

    @Test
    void emptyNodeAtTheAddressOfASeedJoinsOnlyThroughItsOwnSeeds() {
        cluster.addNode("n7", List.of("n1", "staging"));
        cluster.runForMillis(2_000);

        cluster.addNode("staging", List.of("staging"));
        cluster.runForMillis(30_000);

        assertThat(cluster.getStatus("staging").getClusterId()).isZero();
        assertThat(cluster.getStatus("n1").getNodesList())
                .map(NodeStatus::getName)
                .doesNotContain("staging");
    }
}
