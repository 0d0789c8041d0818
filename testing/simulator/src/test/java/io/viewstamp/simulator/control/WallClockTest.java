package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each backup has a revision far ahead of the wall clock in microseconds, as after that clock was set back. */
class WallClockTest {
    private static final long BACKUP_REVISION = 4_000_000_000_000_000L;

    /** A day of 100,000 revisions a second. */
    private static final long LOST_REVISION_COUNT = 8_640_000_000L;

    private final ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();

    @Test
    void restoreStartsAboveTheRevisionsAfterItsBackup() {
        assertThat(cluster.getInfo(restoreBackup(cluster)).getRevision())
                .isGreaterThan(BACKUP_REVISION + LOST_REVISION_COUNT);
    }

    @Test
    void forcedRecoveryWithoutASurvivorStartsAboveTheLostRevisions() {
        long startRevision = cluster.getInfo(restoreBackup(cluster)).getRevision();
        loseAllMembers();

        long groupId = cluster.run("n1", Requests.forceStaleRecovery("orders"))
                .getRoute()
                .getGroupId();

        assertThat(cluster.getInfo(groupId).getRevision()).isGreaterThan(startRevision + LOST_REVISION_COUNT);
    }

    @Test
    void secondRestoreOfOneBackupStartsAboveTheLostRevisionsOfTheFirst() {
        long startRevision = cluster.getInfo(restoreBackup(cluster)).getRevision();
        loseAllMembers();
        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));

        assertThat(cluster.getInfo(restoreBackup(cluster)).getRevision())
                .isGreaterThan(startRevision + LOST_REVISION_COUNT);
    }

    @Test
    @ExpectedFailure("Two clusters that restore one backup repeat each other's tokens if the wall clock was set back")
    void restoreIntoANewClusterStartsAboveAnEarlierRestoreOfTheSameBackup() {
        long lastRevision = cluster.put(restoreBackup(cluster), "key", "value");
        ScriptedCluster next = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();

        assertThat(next.getInfo(restoreBackup(next)).getRevision()).isGreaterThan(lastRevision);
    }

    private void loseAllMembers() {
        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
    }

    private static long restoreBackup(ScriptedCluster target) {
        long groupId = target.run("n1", Requests.startRestore("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        target.run(
                "n1",
                AdminRequest.newBuilder()
                        .setFinishRestore(FinishRestoreRequest.newBuilder()
                                .setNamespace("orders")
                                .setGroupId(groupId)
                                .setBackupRevision(BACKUP_REVISION)));
        return groupId;
    }
}
