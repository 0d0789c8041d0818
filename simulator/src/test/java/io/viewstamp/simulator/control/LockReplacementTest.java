package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lock has one holder across the replacement of its namespace. */
class LockReplacementTest {
    private static final long TTL_MILLIS = 400_000;

    private ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
    private long nextLeaseId = 0xabc0;

    @Test
    void deletionWaitsForALockWithALongTtl() {
        assertThat(tryLock(createNamespace(), "truck/%x")).isTrue();
        cluster.runExpectingFailure(
                "n1", Requests.delete("orders").setTimeoutMillis(1_000), FailureCode.OUTCOME_UNKNOWN);

        cluster.runForMillis(TTL_MILLIS - 5_000);
        assertThat(cluster.await(cluster.sendAdmin(
                                "n1", Requests.create("orders").setTimeoutMillis(2_000)))
                        .getFailure()
                        .getMessage())
                .contains("an earlier request");

        cluster.runForMillis(30_000);
        assertThat(tryLock(createNamespace(), "truck/%x")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"truck/%x", "/locks/truck"})
    void forcedRecoveryWaitsForALockWithALongTtl(String keyFormat) {
        assertThat(tryLock(createNamespace(), keyFormat)).isTrue();
        long lockMillis = cluster.getNowMillis();
        cluster.runForMillis(1_000);
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);

        long groupId =
                cluster.run("n1", Requests.forceRecovery("orders")).getRoute().getGroupId();

        cluster.runForMillis(lockMillis + TTL_MILLIS - cluster.getNowMillis());
        assertThat(tryLock(groupId, keyFormat))
                .as("a second holder within the TTL")
                .isFalse();
        cluster.runForMillis(60_000);
        assertThat(tryLock(groupId, keyFormat)).isTrue();
    }

    @Test
    @ExpectedFailure(
            "A lock with a TTL above 5 minutes and a key of no known recipe gets a second holder after its namespace is replaced")
    void forcedRecoveryWaitsForALongLockWithAnyKey() {
        forcedRecoveryWaitsForALockWithALongTtl("truck");
    }

    @Test
    @ExpectedFailure("A lock with a TTL above 60 s that the backup or the survivor does not know gets a second holder")
    void restoreWaitsForALockThatWasTakenAfterTheBackup() {
        assertThat(tryLock(createNamespace(), "truck/%x")).isTrue();
        cluster = ScriptedCluster.startInitialized(3, 2);

        long groupId = restoreEmptyBackup();

        cluster.runForMillis(TTL_MILLIS - 5_000);
        assertThat(tryLock(groupId, "truck/%x"))
                .as("a second holder within the TTL")
                .isFalse();
    }

    @Test
    void restoreAtFeatureLevelOneWaitsForLocks() {
        cluster = ScriptedCluster.startInitialized(3, 1, NodeOptions.DEFAULT.withFeatureLevel(FeatureLevel.INITIAL));
        long startMillis = cluster.getNowMillis();

        long groupId = restoreEmptyBackup();

        cluster.waitUntil("the lock is granted", () -> tryLock(groupId, "truck/%x"));
        assertThat(cluster.getNowMillis() - startMillis).isGreaterThan(Limits.MAX_CANDIDATE_TTL_MILLIS);
    }

    @Test
    void restoreOfADeletedNamespaceUnderAnotherNameDoesNotWait() {
        cluster.run("n1", Requests.delete("default"));
        long groupId =
                cluster.run("n1", Requests.startRestore("orders")).getRoute().getGroupId();

        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setFinishRestore(FinishRestoreRequest.newBuilder()
                                .setNamespace("orders")
                                .setGroupId(groupId)
                                .setSource(BackupSource.newBuilder()
                                        .setClusterId(ScriptedCluster.CLUSTER_ID)
                                        .setNamespace("default"))));

        assertThat(tryLock(groupId, "truck/%x")).isTrue();
    }

    private long createNamespace() {
        return cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
    }

    private long restoreEmptyBackup() {
        long groupId =
                cluster.run("n1", Requests.startRestore("orders")).getRoute().getGroupId();
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setTimeoutMillis(100_000)
                        .setFinishRestore(FinishRestoreRequest.newBuilder()
                                .setNamespace("orders")
                                .setGroupId(groupId)));
        return groupId;
    }

    /** {@code keyFormat} receives the id of a new lease. */
    private boolean tryLock(long groupId, String keyFormat) {
        long leaseId = nextLeaseId++;
        Command.Builder open = Command.newBuilder()
                .setOpenSession(
                        OpenSessionRequest.newBuilder().setSessionId(leaseId).setTtlMillis(TTL_MILLIS));
        Request.Builder put = Requests.put(keyFormat.formatted(leaseId), "");
        put.getWriteBuilder().getCommandBuilder().getPutBuilder().setSessionId(leaseId);
        return !cluster.callGroup(groupId, Requests.write(open)).hasFailure()
                && !cluster.callGroup(groupId, put).hasFailure();
    }
}
