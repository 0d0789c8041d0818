package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Response;
import io.viewstamp.simulator.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An attempt of an administrative request arrives late, as after the pause of the node that forwards it. */
class DelayedRequestTest {
    private final ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();

    @Test
    void finishedDeletionWithoutABindingSparesAllSuccessors() {
        createNamespace();
        AdminRequest.Builder deletion = Requests.delete("orders").setRequestToken(7);
        cluster.run("n1", deletion);
        createNamespace();
        cluster.run("n1", Requests.delete("orders"));
        long groupId = createNamespace();

        cluster.run("n6", deletion);

        assertServing(groupId);
    }

    @Test
    void finishedCreationWithoutABindingDoesNotRunAgain() {
        AdminRequest.Builder creation = Requests.create("orders").setRequestToken(7);
        cluster.run("n1", creation);
        cluster.run("n1", Requests.delete("orders"));
        createNamespace();
        cluster.run("n1", Requests.delete("orders"));

        cluster.runExpectingFailure("n6", creation, FailureCode.NAMESPACE_NOT_FOUND);

        cluster.waitUntilHealthy("default");
    }

    @Test
    void bindingOutlastsTheRecordedTokens() {
        AdminRequest.Builder creation = runWithBinding(Requests.create("orders").setRequestToken(7));
        AdminRequest.Builder deletion = runWithBinding(Requests.delete("orders").setRequestToken(8));
        for (int index = 0; index < 40; index++) {
            createNamespace();
            cluster.run("n1", Requests.delete("orders"));
        }

        cluster.runExpectingFailure("n6", creation, FailureCode.ALREADY_EXISTS);
        long groupId = createNamespace();
        cluster.runExpectingFailure("n6", deletion, FailureCode.FAILED_PRECONDITION);

        assertServing(groupId);
    }

    @Test
    void waitingDeletionSparesTheRecoveredNamespace() {
        createNamespaceWithoutMajority();
        var _ = cluster.sendAdmin("n2", Requests.delete("orders").setTimeoutMillis(360_000));
        cluster.runForMillis(500);

        long groupId =
                cluster.run("n1", Requests.forceRecovery("orders")).getRoute().getGroupId();

        cluster.runForMillis(10_000);
        assertServing(groupId);
    }

    @Test
    void nodeLeavesTheRetriesOfARefusedDeletionToItsClient() {
        long groupId = createNamespaceWithoutMajority();
        var _ = cluster.sendAdmin("n2", Requests.delete("orders").setTimeoutMillis(360_000));
        cluster.runForMillis(10_000);

        cluster.getNode("n5").start();

        cluster.runForMillis(10_000);
        assertServing(groupId);
    }

    @Test
    void finishedForcedRecoverySparesASuccessorInAnOutage() {
        createNamespaceWithoutMajority();
        AdminRequest.Builder recovery = Requests.forceRecovery("orders").setRequestToken(7);
        cluster.run("n1", recovery);
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).start());
        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));
        createNamespaceWithoutMajority();

        cluster.runExpectingFailure("n2", recovery, FailureCode.FAILED_PRECONDITION);
    }

    @Test
    void drainAndBalancerRequestsDoNotUndoLaterOnes() {
        AdminRequest.Builder drain = runWithBinding(Requests.drain("n6"));
        AdminRequest.Builder resumption = runWithBinding(Requests.setBalancer(false));
        cluster.run("n1", Requests.resume("n6"));
        cluster.run("n1", Requests.setBalancer(true));

        cluster.await(cluster.sendAdmin("n5", drain));
        cluster.await(cluster.sendAdmin("n5", resumption));

        assertThat(cluster.getStatus("n5").getNodes(5).getState()).isEqualTo("alive");
        assertThat(cluster.getStatus("n5").getBalancerPaused()).isTrue();
    }

    @Test
    void resizeDoesNotUndoALaterOne() {
        cluster.run("n1", Requests.resize("default", 5));
        AdminRequest.Builder resize = runWithBinding(Requests.resize("default", 3));
        cluster.run("n1", Requests.resize("default", 5));

        cluster.await(cluster.sendAdmin("n6", resize));

        assertThat(cluster.getStatus("n1", "default").getMembersList()).hasSize(5);
    }

    @Test
    void lostDeclarationSparesTheNodesSuccessor() {
        cluster.getNode("n6").kill();
        AdminRequest.Builder removal = runWithBinding(Requests.remove("n6", true));
        cluster.runForMillis(5_000);
        cluster.getNode("n6").restartEmpty();
        cluster.runForMillis(5_000);
        cluster.run("n1", Requests.resume("n6"));
        cluster.getNode("n6").kill();

        cluster.runExpectingFailure("n2", removal, FailureCode.FAILED_PRECONDITION);
    }

    @Test
    void delayedLostDeclarationIsRefusedAfterTheOtherNodesRestart() {
        cluster.getNode("n6").kill();
        AdminRequest.Builder removal = Requests.remove("n6", true).setReturnsBinding(true);
        removal.setBinding(cluster.run("n1", removal).getBinding());
        cluster.getNode("n6").start();
        cluster.runForMillis(5_000);

        cluster.getNodeNames().forEach(node -> cluster.getNode(node).kill());
        List.of("n1", "n2", "n3", "n4", "n5")
                .forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(10_000);

        assertThat(cluster.runExpectingFailure("n2", removal, FailureCode.FAILED_PRECONDITION))
                .contains("has restarted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n4", "n6"})
    void delayedTransferDoesNotUndoALaterOneEvenIfThatChangedNothing(String laterPrimary) {
        createNamespace();
        cluster.runForMillis(1_000);
        AdminRequest.Builder delayed = Requests.transferPrimary("orders", "n5").setReturnsBinding(true);
        delayed.setBinding(cluster.run("n1", delayed).getBinding());
        runWithBinding(Requests.transferPrimary("orders", laterPrimary));

        AdminResponse response = cluster.run("n2", delayed);
        cluster.runForMillis(2_000);

        assertThat(cluster.getStatus("n1", "orders").getPrimary()).isEqualTo(laterPrimary);
        assertThat(cluster.run("n2", delayed.setBinding(response.getBinding())).hasDone())
                .as("a client that still waits continues with the new binding")
                .isTrue();
        assertThat(cluster.getStatus("n1", "orders").getPrimary()).isEqualTo("n5");
    }

    @Test
    void transferThatIsDelayedOnItsWayToThePrimaryDoesNotUndoALaterOne() {
        createNamespace();
        cluster.runForMillis(1_000);
        int heldCallCount = 0;
        for (long offsetMicros = 10; offsetMicros < 20_000; offsetMicros += offsetMicros / 4) {
            AdminRequest.Builder delayed =
                    Requests.transferPrimary("orders", "n5").setReturnsBinding(true);
            delayed.setBinding(cluster.run("n1", delayed).getBinding());
            CompletableFuture<Response> response = cluster.sendAdmin("n2", delayed);
            cluster.scheduler.runFor(offsetMicros * Scheduler.MICROSECOND);
            cluster.getNode("n2").stallConnections("n4", 400);

            runWithBinding(Requests.transferPrimary("orders", "n4"));
            cluster.runForMillis(1_000);

            heldCallCount += cluster.await(response).getAdmin().hasBinding() ? 1 : 0;
            assertThat(cluster.getStatus("n1", "orders").getPrimary())
                    .as("offsetMicros=%d", offsetMicros)
                    .isEqualTo("n4");
        }
        assertThat(heldCallCount).isPositive();
    }

    @Test
    void transferToThePresentPrimaryKeepsTheViewAndTheQuota() {
        createNamespace();
        cluster.runForMillis(1_000);
        NamespaceStatus initial = cluster.getStatus("n1", "orders");

        runWithBinding(Requests.transferPrimary("orders", "n4"));

        NamespaceStatus latest = cluster.getStatus("n1", "orders");
        assertThat(latest.getView()).isEqualTo(initial.getView());
        assertThat(latest.getQuotaBytes()).isEqualTo(initial.getQuotaBytes());
    }

    /** Runs {@code request} as the Java client does, and returns its last attempt. */
    private AdminRequest.Builder runWithBinding(AdminRequest.Builder request) {
        AdminResponse response = cluster.run("n1", request.setReturnsBinding(true));
        cluster.run("n1", request.setBinding(response.getBinding()));
        return request;
    }

    private long createNamespace() {
        return cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
    }

    private long createNamespaceWithoutMajority() {
        long groupId = createNamespace();
        cluster.runForMillis(1_000);
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(10_000);
        return groupId;
    }

    private void assertServing(long groupId) {
        NamespaceStatus status = cluster.getStatus("n1", "orders");
        assertThat(status.getGroupId()).isEqualTo(groupId);
        assertThat(status.getServing()).as("%s", status).isTrue();
    }
}
