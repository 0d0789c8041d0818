package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SetQuotaRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Moves that set the chosen nodes, as those of {@code namespace move} do. */
class NamespaceMoveTest {
    private ScriptedCluster cluster = ScriptedCluster.startInitialized(5, 1);
    private long groupId;

    @BeforeEach
    void createNamespace() {
        groupId = cluster.run("n1", Requests.create("orders", "n1", "n2", "n3"))
                .getRoute()
                .getGroupId();
        cluster.runForMillis(2_000);
    }

    @Test
    void supersededMoveAndItsRetryDoNotUndoTheLaterMove() {
        cluster.getNode("n3").kill();
        AdminRequest.Builder firstMove = bindRequest(createMove("orders", "n3", "n4", "n5"));
        CompletableFuture<Response> firstResponse = cluster.sendAdmin("n1", firstMove);
        cluster.runForMillis(3_000);

        cluster.run("n2", createMove("orders", "n1", "n2", "n4"));

        assertThat(cluster.await(firstResponse).getFailure().getCode()).isEqualTo(FailureCode.FAILED_PRECONDITION);
        cluster.getNode("n3").start();
        cluster.runForMillis(5_000);
        cluster.runExpectingFailure("n5", firstMove, FailureCode.FAILED_PRECONDITION);
        cluster.runForMillis(150_000);
        assertThat(getChosenNodes()).containsExactly("n1", "n2", "n4");
        assertThat(getMembers("orders")).containsExactlyInAnyOrder("n1", "n2", "n4");
    }

    @Test
    void delayedMoveChangesNothingAfterALaterCommand() {
        AdminRequest.Builder move = bindRequest(createMove("orders", "n3", "n4", "n5"));
        cluster.run("n2", createMove("orders"));

        assertThat(cluster.run("n4", move).hasBinding()).isTrue();

        cluster.runForMillis(5_000);
        assertThat(getChosenNodes()).isEmpty();
        assertThat(getMembers("orders")).containsExactlyInAnyOrder("n1", "n2", "n3");
    }

    @Test
    void moveContinuesWithANewBindingAfterAnotherCommand() {
        AdminRequest.Builder move = bindRequest(createMove("orders", "n3", "n4", "n5"));
        ScriptedCluster.requireSuccess(cluster.callGroup(
                groupId,
                Requests.write(Command.newBuilder()
                        .setSetQuota(SetQuotaRequest.newBuilder().setQuotaBytes(1 << 20)))));

        assertThat(cluster.run("n1", bindRequest(move)).getHasChosenNodes()).isTrue();

        assertThat(getChosenNodes()).containsExactly("n3", "n4", "n5");
    }

    @Test
    void interruptedMoveFinishesWithItsChosenNodes() {
        cluster.run("n1", createMove("orders", "n1", "n2", "n3"));
        cluster.getNode("n3").kill();
        cluster.runExpectingFailure(
                "n4", createMove("orders", "n3", "n4", "n5").setTimeoutMillis(3_000), FailureCode.OUTCOME_UNKNOWN);
        assertThat(getChosenNodes()).containsExactly("n3", "n4", "n5");

        cluster.getNode("n3").start();

        cluster.waitUntil("the move ends", () -> getMembers("orders").containsAll(List.of("n3", "n4", "n5")));
    }

    @Test
    void refusedMoveKeepsTheChosenNodes() {
        cluster.run("n1", createMove("orders", "n1", "n2", "n3"));
        cluster.getNode("n5").kill();
        cluster.runForMillis(10_000);

        cluster.runExpectingFailure("n1", createMove("orders", "n3", "n4", "n5"), FailureCode.FAILED_PRECONDITION);

        assertThat(getChosenNodes()).containsExactly("n1", "n2", "n3");
    }

    @Test
    void balancerLeavesTheCatalogOnItsChosenNodesUntilTheyAreCleared() {
        for (String name : List.of("orders", "default", "_catalog")) {
            cluster.run("n1", createMove(name, "n1", "n2", "n3"));
        }
        cluster.run("n1", Requests.setBalancer(false));
        cluster.runForMillis(120_000);
        assertThat(getMembers("_catalog")).containsExactlyInAnyOrder("n1", "n2", "n3");

        cluster.run("n1", createMove("_catalog"));

        cluster.waitUntil(
                "the balancer moves the catalog", () -> !getMembers("_catalog").containsAll(List.of("n1", "n2", "n3")));
    }

    @Test
    void groupWithoutConfigurationsMovesWithoutChosenNodes() {
        cluster = ScriptedCluster.startWithGroupLevel(5, 1, FeatureLevel.CONFIGURATIONS - 1);
        createNamespace();

        AdminResponse response = cluster.run("n1", createMove("orders", "n3", "n4", "n5"));

        assertThat(response.getHasChosenNodes()).isFalse();
        assertThat(getMembers("orders")).containsExactlyInAnyOrder("n3", "n4", "n5");
    }

    private static AdminRequest.Builder createMove(String name, String... nodes) {
        AdminRequest.Builder request = Requests.move(name, nodes).setTimeoutMillis(30_000);
        request.getMoveNamespaceBuilder().setSetsChosenNodes(true);
        return request;
    }

    private AdminRequest.Builder bindRequest(AdminRequest.Builder request) {
        AdminResponse response = cluster.run("n1", request.setReturnsBinding(true));
        assertThat(response.hasBinding()).isTrue();
        return request.setBinding(response.getBinding());
    }

    private List<String> getChosenNodes() {
        return ScriptedCluster.requireSuccess(cluster.callGroup(
                        groupId, Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance())))
                .getGetNamespaceInfo()
                .getConfiguration()
                .getChosenNodes()
                .getNamesList();
    }

    private List<String> getMembers(String name) {
        NamespaceStatus status =
                name.equals("_catalog") ? cluster.getStatus("n1").getCatalog() : cluster.getStatus("n1", name);
        return status.getMembersList().stream().map(MemberStatus::getNode).toList();
    }
}
