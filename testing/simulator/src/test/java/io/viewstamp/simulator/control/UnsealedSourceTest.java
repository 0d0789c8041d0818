package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.FinishRestoreRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a backup knows the locks of a group that was lost without a survivor. */
class UnsealedSourceTest {
    private static final long LOCK_TTL_MILLIS = 240_000;

    private final ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreWaitsForTheLocksOfALostGroupAfterTheDeletionOfItsSuccessor(boolean usesForcedRecovery) {
        long backupRevision = cluster.put(createNamespace(), "key", "value");
        long expiryMillis = cluster.getNowMillis() + LOCK_TTL_MILLIS;
        replaceLostGroup(usesForcedRecovery);

        long groupId = deleteAndRestore(backupRevision);

        cluster.runForMillis(expiryMillis - cluster.getNowMillis());
        assertThat(cluster.campaign(groupId, 1_000)).isZero();
        cluster.runForMillis(LOCK_TTL_MILLIS);
        assertThat(cluster.campaign(groupId, 1_000)).isPositive();
    }

    @Test
    void restoreOfASealedSuccessorDoesNotWait() {
        createNamespace();
        long backupRevision = cluster.put(replaceLostGroup(true), "key", "value");

        assertThat(cluster.campaign(deleteAndRestore(backupRevision), 1_000)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void recoveredCatalogWaitsForTheLocksOfAGroupThatItsPredecessorReplaced(
            boolean usesForcedRecovery, boolean inheritsSuccessor) {
        long backupRevision = cluster.put(createNamespace(), "key", "value");
        long expiryMillis = cluster.getNowMillis() + LOCK_TTL_MILLIS;
        replaceLostGroup(usesForcedRecovery);
        if (inheritsSuccessor) {
            cluster.run("n1", Requests.move("orders", "n4", "n5", "n6"));
            recoverCatalog();
        } else {
            deleteNamespace();
            recoverCatalog();
            createNamespace();
        }

        long groupId = deleteAndRestore(backupRevision);

        cluster.runForMillis(expiryMillis - cluster.getNowMillis());
        assertThat(cluster.campaign(groupId, 1_000)).isZero();
        cluster.runForMillis(LOCK_TTL_MILLIS);
        assertThat(cluster.campaign(groupId, 1_000)).isPositive();
    }

    @Test
    void recoveredCatalogRestoresItsOwnGroupAtOnceWithHigherTokens() {
        createNamespace();
        long earlierRevision = cluster.put(replaceLostGroup(true), "key", "value");
        deleteNamespace();
        recoverCatalog();
        long backupRevision = cluster.put(createNamespace(), "key", "value");

        assertThat(backupRevision).isGreaterThan(earlierRevision);
        assertThat(cluster.campaign(deleteAndRestore(backupRevision), 1_000)).isGreaterThan(backupRevision);
    }

    private void recoverCatalog() {
        cluster.runForMillis(2_000);
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        cluster.run("n1", Requests.forceRecovery("_catalog"));
    }

    private long createNamespace() {
        return cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
    }

    private void deleteNamespace() {
        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));
    }

    private long replaceLostGroup(boolean usesForcedRecovery) {
        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        if (usesForcedRecovery) {
            return cluster.run("n1", Requests.forceRecovery("orders"))
                    .getRoute()
                    .getGroupId();
        }
        deleteNamespace();
        return createNamespace();
    }

    private long deleteAndRestore(long backupRevision) {
        deleteNamespace();
        long groupId =
                cluster.run("n1", Requests.startRestore("orders")).getRoute().getGroupId();
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setFinishRestore(FinishRestoreRequest.newBuilder()
                                .setNamespace("orders")
                                .setGroupId(groupId)
                                .setBackupRevision(backupRevision)
                                .setSource(BackupSource.newBuilder()
                                        .setClusterId(ScriptedCluster.CLUSTER_ID)
                                        .setNamespace("orders")
                                        .setSuccessorDelayMillis(LOCK_TTL_MILLIS))));
        return groupId;
    }
}
