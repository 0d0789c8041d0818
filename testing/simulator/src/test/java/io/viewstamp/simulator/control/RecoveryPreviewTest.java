package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RecoveryChoice;
import io.viewstamp.protocol.RecoveryPreview;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SetQuotaRequest;
import io.viewstamp.server.api.NodeOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary n4 logs writes behind a partition, which never commit. Then the other members die. */
class RecoveryPreviewTest {
    private ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
    private long groupId;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listedChangesAreKeptOrDropped(boolean dropsUncommitted) {
        loseGroupWithUncommittedWrites();

        RecoveryPreview preview = fetchPreview();
        assertThat(preview.getLog().getNode()).isEqualTo("n4");
        assertThat(preview.getAbsentMembersList()).containsExactlyInAnyOrder("n5", "n6");
        assertThat(preview.getUncommitted().getChangesList())
                .map(change ->
                        (change.getIsDeletion() ? "-" : "+") + change.getKey().toStringUtf8())
                .containsExactly("+created", "-deleted", "+overwritten");

        long successorId = cluster.run("n1", createRecovery(preview, dropsUncommitted))
                .getRoute()
                .getGroupId();

        assertThat(cluster.getValues(successorId, "unchanged")).containsExactly("committed");
        assertThat(cluster.getValues(successorId, "overwritten"))
                .containsExactly(dropsUncommitted ? "committed" : "uncommitted");
        assertThat(cluster.getValues(successorId, "created")).hasSize(dropsUncommitted ? 0 : 1);
        assertThat(cluster.getValues(successorId, "deleted")).hasSize(dropsUncommitted ? 1 : 0);
        assertThat(cluster.exportReplica("n1", "n4", groupId)).containsEntry("created", "uncommitted");
    }

    @Test
    void writesOfADeposedPrimaryAreNotAppliedWithoutADecision() {
        loseGroupWithUncommittedWrites();

        assertThat(cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("change 3 keys", "--keep-uncommitted");

        long successorId = cluster.run("n1", Requests.forceRecoveryOfWholeLog("orders"))
                .getRoute()
                .getGroupId();
        assertThat(cluster.getValues(successorId, "created")).containsExactly("uncommitted");
    }

    @Test
    void uncommittedSettingNeedsADecisionAndCanBeDropped() {
        loseGroupWithUncommitted(List.of(Requests.write(
                Command.newBuilder().setSetQuota(SetQuotaRequest.newBuilder().setQuotaBytes(1)))));
        assertThat(cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("settings");

        long successorId = cluster.run("n1", createRecovery(fetchPreview(), true))
                .getRoute()
                .getGroupId();

        assertThat(cluster.getInfo(successorId).getQuotaBytes()).isEqualTo(Limits.DEFAULT_QUOTA_BYTES);
    }

    @Test
    void acknowledgedWriteInTheLogOfABackupIsNeverDroppedWithoutADecision() {
        createGroup();
        // The write then needs n5.
        cluster.getNode("n6").kill();
        cluster.put(groupId, "created", "acknowledged");
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n5").start();
        cluster.runForMillis(15_000);
        assertThat(fetchPreview().getUncommitted().getTotalCount()).isPositive();
        assertThat(cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("--keep-uncommitted");

        long successorId = cluster.run("n1", Requests.forceRecoveryKeepingUncommitted("orders"))
                .getRoute()
                .getGroupId();

        assertThat(cluster.getValues(successorId, "created")).containsExactly("acknowledged");
    }

    @Test
    void writeThatOnlyABackupHasStoredIsNotApplied() {
        createGroup();
        cluster.getNode("n6").kill();
        cluster.runForMillis(1_000);
        cluster.getNode("n4").stallDisk(60_000);
        var _ = cluster.send("n4", Requests.put("created", "uncommitted").setGroupId(groupId));
        cluster.runForMillis(100);
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).kill());
        List.of("n4", "n6").forEach(node -> cluster.getNode(node).start());
        if (!cluster.getValues(groupId, "created").isEmpty()) {
            throw new IllegalStateException("the next view has kept the write");
        }
        List.of("n4", "n6").forEach(node -> cluster.getNode(node).kill());
        cluster.getNode("n5").start();
        cluster.runForMillis(15_000);

        Response response = cluster.await(cluster.sendAdmin("n1", Requests.forceRecovery("orders")));

        assertThat(response.getFailure().getMessage()).contains("--keep-uncommitted");
    }

    @Test
    void recoveryIsRefusedIfItsLogIsNotThePreviewedOne() {
        loseGroupWithUncommittedWrites();
        RecoveryPreview preview = fetchPreview();
        cluster.getNode("n4").kill();
        cluster.getNode("n5").start();
        cluster.runForMillis(10_000);

        assertThat(cluster.runExpectingFailure("n1", createRecovery(preview, true), FailureCode.FAILED_PRECONDITION))
                .contains("changed since the preview", "n5");
    }

    @Test
    void nothingIsDroppedWhileANodeWouldIgnoreTheChoice() {
        cluster = ScriptedCluster.startInitialized(
                6, 1, NodeOptions.DEFAULT.withFeatureLevel(FeatureLevel.MIN_SUPPORTED));
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.getNode("n1").setFeatureLevel(FeatureLevel.CURRENT);
        cluster.getNode("n1").kill();
        cluster.getNode("n1").start();
        cluster.waitUntilHealthy("default");
        loseGroupWithUncommittedWrites();

        cluster.runExpectingFailure("n1", Requests.previewRecovery("orders"), FailureCode.FAILED_PRECONDITION);
        cluster.runExpectingFailure(
                "n1",
                Requests.forceRecovery("orders")
                        .setRecoveryChoice(RecoveryChoice.newBuilder().setDropUncommitted(true)),
                FailureCode.FAILED_PRECONDITION);
    }

    @Test
    void shortageOfNodesIsRefusedWithItsReason() {
        cluster = ScriptedCluster.startInitialized(4, 1);
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.run("n1", Requests.create("orders", "n3", "n4", "n2"));
        List.of("n3", "n4").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(10_000);

        assertThat(cluster.runExpectingFailure(
                        "n1", Requests.forceRecoveryKeepingUncommitted("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("needs as many live nodes");
    }

    @Test
    void servingNamespaceHasNoPreview() {
        assertThat(cluster.runExpectingFailure(
                        "n1", Requests.previewRecovery("default"), FailureCode.FAILED_PRECONDITION))
                .contains("is serving");
    }

    private void createGroup() {
        groupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        List.of("deleted", "overwritten", "unchanged").forEach(key -> cluster.put(groupId, key, "committed"));
        cluster.runForMillis(1_000);
    }

    private void loseGroupWithUncommittedWrites() {
        Command.Builder deletion = Command.newBuilder()
                .setDeleteRange(DeleteRangeRequest.newBuilder().setKey(ByteString.copyFromUtf8("deleted")));
        loseGroupWithUncommitted(List.of(
                Requests.put("created", "uncommitted"),
                Requests.put("overwritten", "uncommitted"),
                Requests.write(deletion)));
    }

    private void loseGroupWithUncommitted(List<Request.Builder> requests) {
        createGroup();
        cluster.partition("n4");
        for (Request.Builder request : requests) {
            var _ = cluster.send("n4", request.setGroupId(groupId));
        }
        cluster.runForMillis(100);
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).kill());
        cluster.runForMillis(5_000);
        cluster.partition();
        cluster.runForMillis(15_000);
    }

    private RecoveryPreview fetchPreview() {
        return cluster.run("n2", Requests.previewRecovery("orders")).getRecoveryPreview();
    }

    private static AdminRequest.Builder createRecovery(RecoveryPreview preview, boolean dropsUncommitted) {
        return Requests.forceRecovery("orders")
                .setRecoveryChoice(RecoveryChoice.newBuilder()
                        .setExpectedLog(preview.getLog())
                        .setDropUncommitted(dropsUncommitted));
    }
}
