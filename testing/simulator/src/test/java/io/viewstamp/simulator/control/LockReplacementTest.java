package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lock has one holder across the replacement of its namespace. */
class LockReplacementTest {
    private static final long TTL_MILLIS = 400_000;

    private ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
    private long nextLeaseId = 0xabc0;
    private long ttlMillis = TTL_MILLIS;
    private boolean isConditional;
    private String value = "";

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
    void deletionIsRefusedUntilALockWithATtlAboveOneDayIsRevoked() {
        ttlMillis = TimeUnit.DAYS.toMillis(2);
        long groupId = createNamespace();
        SessionRef.Builder lease = SessionRef.newBuilder().setSessionId(nextLeaseId);
        assertThat(tryLock(groupId, "truck/%x")).isTrue();

        assertThat(cluster.runExpectingFailure("n1", Requests.delete("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("session revoke");

        ScriptedCluster.requireSuccess(
                cluster.callGroup(groupId, Requests.write(Command.newBuilder().setRevokeSession(lease))));
        cluster.run("n1", Requests.delete("orders"));
    }

    @ParameterizedTest
    @ValueSource(longs = {172_800_000, 9_000_000_000_000L})
    void forcedRecoveryDelaysLocksForATtlAboveOneDay(long lockTtlMillis) {
        cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        ttlMillis = lockTtlMillis;
        long lostGroupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        assertThat(tryLock(lostGroupId, "truck/%x")).isTrue();
        cluster.runForMillis(1_000);
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        assertThat(cluster.runExpectingFailure("n1", Requests.delete("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("force-recover");

        long groupId =
                cluster.run("n1", Requests.forceRecovery("orders")).getRoute().getGroupId();

        assertLockDelay(groupId, Math.min(lockTtlMillis, Limits.MAX_LOCK_DELAY_MILLIS));
    }

    @Test
    void restoreDelaysLocksForATtlAboveOneDay() {
        long delayMillis = TimeUnit.DAYS.toMillis(2);

        assertLockDelay(restoreEmptyBackup(delayMillis), delayMillis);
    }

    @Test
    void deletionDuringALongLockDelayIsRefusedUntilTheDelayEnds() {
        long groupId = restoreEmptyBackup(TTL_MILLIS);
        cluster.put(groupId, "key", "value");

        assertThat(cluster.runExpectingFailure("n1", Requests.delete("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("lock_delay_millis=" + TTL_MILLIS, "viewstamp delete -n orders --prefix");

        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
        cluster.runForMillis(TTL_MILLIS + 30_000);
        cluster.run("n1", Requests.delete("orders"));
    }

    @Test
    @ExpectedFailure("The deletion of an empty namespace during a wait for locks blocks its name for that wait")
    void deletionDuringALockDelayLeavesTheNameUsable() {
        restoreEmptyBackup(TimeUnit.DAYS.toMillis(30));
        var _ = cluster.sendAdmin("n1", Requests.delete("orders"));
        cluster.runForMillis(Limits.MAX_LOCK_TTL_MILLIS + 30_000);

        Response creation =
                cluster.await(cluster.sendAdmin("n1", Requests.create("orders").setTimeoutMillis(2_000)));

        assertThat(creation.getFailure().getMessage())
                .as("the deletion has finished or been refused")
                .isIn("", "namespace orders already exists");
    }

    @Test
    void forcedRecoveryWithoutASurvivorKeepsTheDelayOfTheLostActivation() {
        loseAllMembersDuringGrantDelay();

        long groupId =
                cluster.run("n1", Requests.forceRecovery("orders")).getRoute().getGroupId();

        assertLockDelay(groupId, TTL_MILLIS);
    }

    @Test
    void deletionWithoutASurvivorWaitsForTheDelayOfTheLostActivation() {
        loseAllMembersDuringGrantDelay();

        assertThat(measureDeletionMillis()).isGreaterThan(TTL_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"280000, 300000, false", "900000, 900000, true"})
    void recoveredCatalogKeepsTheDelayOfALostActivation(long delayMillis, long expectedMillis, boolean isMoved) {
        cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        restoreEmptyBackup(delayMillis, isMoved ? "n3" : "n4", "n5", "n6");
        if (isMoved) {
            cluster.run("n1", Requests.move("orders", "n4", "n5", "n6"));
        }
        cluster.runForMillis(10_000);
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        cluster.run("n1", Requests.forceRecovery("_catalog"));
        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        // The new catalog may have had its majority on those nodes.
        cluster.await(cluster.sendAdmin("n1", Requests.forceRecovery("_catalog")));

        long groupId =
                cluster.run("n1", Requests.forceRecovery("orders")).getRoute().getGroupId();

        // Simulated clocks drift by up to 2%.
        cluster.runForMillis(expectedMillis * 97 / 100);
        assertThat(tryLock(groupId, "truck/%x"))
                .as("a second holder within the delay")
                .isFalse();
        cluster.runForMillis(expectedMillis / 10);
        assertThat(tryLock(groupId, "truck/%x")).isTrue();
    }

    private void loseAllMembersDuringGrantDelay() {
        cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        restoreEmptyBackup(TTL_MILLIS, "n4", "n5", "n6");
        List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
    }

    private void assertLockDelay(long groupId, long expectedMillis) {
        cluster.runForMillis(Limits.MAX_LOCK_TTL_MILLIS + 5_000);
        Request.Builder lock = Requests.put("/locks/truck", "");
        lock.getWriteBuilder().getCommandBuilder().getPutBuilder().setSessionId(nextLeaseId);
        assertThat(tryLock(groupId, "services/instance")).as("a plain put").isTrue();
        assertThat(cluster.callGroup(groupId, lock).getFailure().getMessage())
                .contains("lock_delay_millis=" + expectedMillis);
    }

    @Test
    void forcedRecoveryWaitsForALockInTheUncommittedLogOfItsSurvivor() {
        assertThat(tryLock(createNamespaceApartFromCatalog(), "truck/%x")).isTrue();
        long lockMillis = cluster.getNowMillis();
        restartPrimaryAsOnlySurvivor();

        long groupId =
                cluster.run("n1", Requests.forceRecovery("orders")).getRoute().getGroupId();

        cluster.runForMillis(lockMillis + TTL_MILLIS - cluster.getNowMillis());
        assertThat(tryLock(groupId, "truck/%x"))
                .as("a second holder within the TTL")
                .isFalse();
        cluster.runForMillis(60_000);
        assertThat(tryLock(groupId, "truck/%x")).isTrue();
    }

    @Test
    void deletionWaitsForALockInTheUncommittedLogOfItsSurvivor() {
        assertThat(tryLock(createNamespaceApartFromCatalog(), "truck/%x")).isTrue();
        restartPrimaryAsOnlySurvivor();

        assertThat(measureDeletionMillis()).isGreaterThan(TTL_MILLIS);
    }

    @Test
    @ExpectedFailure("Without memory for a copy, a deletion is refused if an uncommitted lock may last over 5 minutes")
    void deletionWaitsForAnUncommittedLockOfASurvivorWithoutMemoryForACopy() {
        assertThat(tryLock(createLargeNamespace(), "truck/%x")).isTrue();
        restartSurvivorWithoutMemoryForACopy();

        assertThat(measureDeletionMillis()).isGreaterThan(TTL_MILLIS);
    }

    @Test
    void deletionWithoutACopyWaitsForAnUncommittedSession() {
        Command.Builder open = Command.newBuilder();
        open.getOpenSessionBuilder().setSessionId(nextLeaseId).setTtlMillis(Limits.MAX_LOCK_TTL_MILLIS);
        long groupId = createLargeNamespace();
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, Requests.write(open)));
        restartSurvivorWithoutMemoryForACopy();

        assertThat(measureDeletionMillis()).isGreaterThan(Limits.MAX_LOCK_TTL_MILLIS);
    }

    @Test
    void deletionWithoutACopyWaitsForACommittedLock() {
        long groupId = createLargeNamespace();
        assertThat(tryLock(groupId, "truck/%x")).isTrue();
        cluster.put(groupId, "key", "value");
        restartSurvivorWithoutMemoryForACopy();

        assertThat(measureDeletionMillis()).isGreaterThan(TTL_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"data, 60000", "/locks/truck, 400000"})
    void deletionNeedsACopyIfAnUncommittedEntryMayBeALongLock(String key, long expectedMillis) {
        long groupId = createLargeNamespace();
        Command.Builder txn = Command.newBuilder();
        txn.getTxnBuilder()
                .addSuccessBuilder()
                .getPutBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setSessionId(nextLeaseId);
        assertThat(tryLock(groupId, "services/instance")).as("a plain put").isTrue();
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, Requests.write(txn)));
        restartSurvivorWithoutMemoryForACopy();

        assertThat(cluster.runExpectingFailure("n1", Requests.delete("orders"), FailureCode.QUOTA_EXCEEDED))
                .contains("-Xmx");

        cluster.getNode("n4").setLimits(new ResourceLimits(1 << 26, 1 << 24, 1 << 24, 1000));
        restartPrimaryAsOnlySurvivor();
        assertThat(measureDeletionMillis()).isBetween(expectedMillis, expectedMillis * 5 / 4);
    }

    private long createLargeNamespace() {
        long groupId = createNamespaceApartFromCatalog();
        IntStream.range(0, 20).forEach(index -> cluster.put(groupId, "key" + index, "v".repeat(100_000)));
        return groupId;
    }

    private void restartSurvivorWithoutMemoryForACopy() {
        List.of("n4", "n5", "n6")
                .forEach(node -> cluster.getNode(node).setLimits(new ResourceLimits(4 << 20, 1 << 24, 1 << 24, 1000)));
        restartPrimaryAsOnlySurvivor();
        cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.QUOTA_EXCEEDED);
    }

    @Test
    void forcedRecoveryKeepsAQuotaFromTheUncommittedLogOfItsSurvivor() {
        Command.Builder setQuota = Command.newBuilder();
        setQuota.getSetQuotaBuilder().setQuotaBytes(123_456);
        long groupId = createNamespaceApartFromCatalog();
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, Requests.write(setQuota)));
        restartPrimaryAsOnlySurvivor();

        cluster.run("n1", Requests.forceRecovery("orders"));

        assertThat(cluster.getStatus("n1", "orders").getQuotaBytes()).isEqualTo(123_456);
    }

    private long createNamespaceApartFromCatalog() {
        cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        return cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
    }

    /** A replica stores its commit number only with a later entry. */
    private void restartPrimaryAsOnlySurvivor() {
        cluster.getNode("n4").kill();
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.getNode("n4").start();
        cluster.runForMillis(10_000);
        MemberStatus survivor = cluster.getStatus("n1", "orders").getMembers(0);
        assertThat(survivor.getCommitNumber()).isLessThan(survivor.getOpNumber());
    }

    @Test
    void deletionWaitsForAConditionalLockWithAnyKey() {
        isConditional = true;
        assertThat(tryLock(createNamespace(), "truck")).isTrue();

        assertThat(measureDeletionMillis()).isGreaterThan(TTL_MILLIS);
    }

    @Test
    void forcedRecoveryWaitsForAConditionalLockWithAnyKey() {
        isConditional = true;
        forcedRecoveryWaitsForALockWithALongTtl("truck");
    }

    @Test
    @ExpectedFailure(
            "A lock of a plain put, with a TTL above 5 minutes and a key of no known recipe, gets a second holder")
    void forcedRecoveryWaitsForALongLockWithAnyKey() {
        forcedRecoveryWaitsForALockWithALongTtl("truck");
    }

    @ParameterizedTest
    @ValueSource(strings = {"k8s\0event", "k8s:enc:aescbc:v1:key1:", "{\"kind\":\"Event\",\"apiVersion\":\"v1\"}"})
    void deletionDoesNotWaitForKubernetesEvents(String event) {
        isConditional = true;
        value = event;
        assertThat(tryLock(createNamespace(), "/registry/events/default/pod")).isTrue();

        assertThat(measureDeletionMillis()).isLessThan(2 * Limits.MAX_CANDIDATE_TTL_MILLIS);
    }

    @Test
    void restoreInAnotherClusterDelaysOnlyLocksForTheLongestLockTtl() {
        long groupId = restoreEmptyBackup();
        long restoreMillis = cluster.getNowMillis();

        cluster.runForMillis(Limits.MAX_CANDIDATE_TTL_MILLIS + 5_000);
        assertThat(cluster.campaign(groupId, 10_000)).isPositive();
        assertThat(tryLock(groupId, "services/instance")).as("a plain put").isTrue();
        isConditional = true;
        value = "k8s\0event";
        assertThat(tryLock(groupId, "/registry/events/default/pod")).isTrue();
        value = "";
        cluster.runForMillis(restoreMillis + Limits.MAX_LOCK_TTL_MILLIS - 3_000 - cluster.getNowMillis());
        assertThat(tryLock(groupId, "truck"))
                .as("a second holder within the TTL")
                .isFalse();
        cluster.runForMillis(6_000);
        assertThat(tryLock(groupId, "truck")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreAfterTheDeletionOfASuccessorStillDelaysLocks(boolean isSuccessorRestored) {
        long backupRevision;
        if (isSuccessorRestored) {
            backupRevision = cluster.put(restoreEmptyBackup(), "key", "value");
        } else {
            cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
            long lostGroupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                    .getRoute()
                    .getGroupId();
            backupRevision = cluster.put(lostGroupId, "key", "value");
            List.of("n4", "n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
            cluster.runForMillis(10_000);
            measureDeletionMillis();
            createNamespace();
        }
        assertThat(measureDeletionMillis()).isLessThan(2 * Limits.MAX_CANDIDATE_TTL_MILLIS);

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
                                        .setNamespace("orders"))));

        cluster.runForMillis(Limits.MAX_LOCK_TTL_MILLIS - 5_000);
        assertThat(tryLock(groupId, "truck/%x"))
                .as("a second holder within the TTL")
                .isFalse();
        cluster.runForMillis(10_000);
        assertThat(tryLock(groupId, "truck/%x")).isTrue();
    }

    @Test
    void secondRestoreDelaysLocksAfterAForcedRecoveryOfTheCatalog() {
        cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        long backupRevision = cluster.put(restoreEmptyBackup(), "key", "value");
        cluster.run("n1", Requests.move("orders", "n4", "n5", "n6"));
        cluster.runForMillis(2_000);
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
        cluster.run("n1", Requests.forceRecovery("_catalog"));

        assertLocksWait(deleteAndRestore(backupRevision));
    }

    @Test
    void secondRestoreDelaysLocksIfOnlyTheGrantDelayOfTheFirstHasElapsed() {
        long groupId = restoreEmptyBackup();
        cluster.runForMillis(Limits.MAX_CANDIDATE_TTL_MILLIS + 10_000);

        assertLocksWait(deleteAndRestore(cluster.put(groupId, "key", "value")));
    }

    @Test
    void secondRestoreGrantsLocksAtOnceIfTheLockDelayOfTheFirstHasElapsed() {
        long groupId = restoreEmptyBackup();
        cluster.runForMillis(Limits.MAX_LOCK_TTL_MILLIS + 10_000);
        ttlMillis = Limits.MAX_LOCK_TTL_MILLIS;
        assertThat(tryLock(groupId, "truck/%x")).isTrue();

        assertThat(tryLock(deleteAndRestore(cluster.put(groupId, "key", "value")), "truck/%x"))
                .as("a lock right after the second restore")
                .isTrue();
    }

    @Test
    void lockDelayOutlastsARestartAndADeletion() {
        long groupId = restoreEmptyBackup(TTL_MILLIS);
        cluster.runForMillis(Limits.MAX_LOCK_TTL_MILLIS + 10_000);
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).requestStop());
        cluster.waitUntil(
                "all nodes have stopped",
                () -> cluster.getNodeNames().stream()
                        .noneMatch(node -> cluster.getNode(node).isRunning()));
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).start());
        cluster.waitUntilHealthy("default", "orders");

        assertThat(tryLock(groupId, "services/instance")).as("a plain put").isTrue();
        assertThat(tryLock(groupId, "truck/%x")).isFalse();
        cluster.runExpectingFailure("n1", Requests.delete("orders"), FailureCode.FAILED_PRECONDITION);
        Command.Builder deleteKey = Command.newBuilder();
        deleteKey.getDeleteRangeBuilder().setKey(ByteString.copyFromUtf8("services/instance"));
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, Requests.write(deleteKey)));
        assertThat(measureDeletionMillis()).isGreaterThan(TTL_MILLIS - Limits.MAX_LOCK_TTL_MILLIS);
    }

    @Test
    void forcedRecoveryWaitsForAMissedLockWithTheTtlOfAnEarlierOne() {
        ttlMillis = 200_000;
        long groupId = createNamespace();
        assertThat(tryLock(groupId, "truck/%x")).isTrue();
        cluster.runForMillis(2 * ttlMillis);

        assertForcedRecoveryWaitsForAMissedLock(groupId);
    }

    @Test
    @ExpectedFailure(
            "A namespace's first lock with a TTL above 60 s gets a second holder if the survivor has missed it")
    void forcedRecoveryWaitsForAMissedLockWithANewTtl() {
        assertForcedRecoveryWaitsForAMissedLock(createNamespace());
    }

    @Test
    @ExpectedFailure("A lock with a TTL above 5 minutes that the backup does not know gets a second holder")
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
    void restoreWaitsIfABrokenLinkKeepsTheNewGroupAtThePreviousFeatureLevel() {
        cluster = ScriptedCluster.startInitialized(5, 1);
        cluster.run("n1", Requests.move("_catalog", "n1", "n2", "n3"));
        cluster.network.blockLink("n4", "n5", 600 * Scheduler.SECOND);
        cluster.network.blockLink("n5", "n4", 600 * Scheduler.SECOND);
        cluster.getNode("n4").kill();
        cluster.getNode("n4").start();
        cluster.runForMillis(10_000);
        long groupId = cluster.run("n1", Requests.startRestore("orders", "n4", "n5", "n1"))
                .getRoute()
                .getGroupId();
        long startMillis = cluster.getNowMillis();

        CompletableFuture<Response> restore = cluster.sendAdmin(
                "n1",
                AdminRequest.newBuilder()
                        .setTimeoutMillis(100_000)
                        .setFinishRestore(FinishRestoreRequest.newBuilder()
                                .setNamespace("orders")
                                .setGroupId(groupId)
                                .setSource(BackupSource.newBuilder()
                                        .setClusterId(ScriptedCluster.CLUSTER_ID)
                                        .setNamespace("default"))));

        ScriptedCluster.requireSuccess(cluster.await(restore));
        assertThat(cluster.getStatus("n1", "orders").getFeatureLevel()).isEqualTo(FeatureLevel.PREVIOUS);
        cluster.waitUntil("the lock is granted", () -> tryLock(groupId, "truck/%x"));
        // The group itself measures this wait, on a clock that may run 2% fast.
        assertThat(cluster.getNowMillis() - startMillis).isGreaterThan(Limits.MAX_CANDIDATE_TTL_MILLIS * 98 / 100);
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

    private void assertForcedRecoveryWaitsForAMissedLock(long oldGroupId) {
        cluster.getNode("n3").kill();
        assertThat(tryLock(oldGroupId, "truck/%x")).isTrue();
        long lockMillis = cluster.getNowMillis();
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.getNode("n3").start();
        cluster.runForMillis(10_000);

        long groupId =
                cluster.run("n1", Requests.forceRecovery("orders")).getRoute().getGroupId();

        cluster.runForMillis(lockMillis + ttlMillis - cluster.getNowMillis());
        assertThat(tryLock(groupId, "truck/%x"))
                .as("a second holder within the TTL")
                .isFalse();
        cluster.runForMillis(60_000);
        assertThat(tryLock(groupId, "truck/%x")).isTrue();
    }

    private void assertLocksWait(long groupId) {
        cluster.runForMillis(Limits.MAX_LOCK_TTL_MILLIS - 5_000);
        assertThat(tryLock(groupId, "truck/%x"))
                .as("a second holder within the TTL")
                .isFalse();
        cluster.runForMillis(10_000);
        assertThat(tryLock(groupId, "truck/%x")).isTrue();
    }

    private long deleteAndRestore(long backupRevision) {
        measureDeletionMillis();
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
                                        .setNamespace("orders"))));
        return groupId;
    }

    private long measureDeletionMillis() {
        long startMillis = cluster.getNowMillis();
        CompletableFuture<Response> deletion =
                cluster.sendAdmin("n1", Requests.delete("orders").setTimeoutMillis(600_000));
        cluster.scheduler.runUntil(deletion::isDone, 600 * Scheduler.SECOND);
        ScriptedCluster.requireSuccess(cluster.await(deletion));
        return cluster.getNowMillis() - startMillis;
    }

    private long createNamespace() {
        return cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
    }

    private long restoreEmptyBackup() {
        return restoreEmptyBackup(0);
    }

    private long restoreEmptyBackup(long successorDelayMillis, String... members) {
        long groupId = cluster.run("n1", Requests.startRestore("orders", members))
                .getRoute()
                .getGroupId();
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setTimeoutMillis(100_000)
                        .setFinishRestore(FinishRestoreRequest.newBuilder()
                                .setNamespace("orders")
                                .setGroupId(groupId)
                                .setSource(BackupSource.newBuilder().setSuccessorDelayMillis(successorDelayMillis))));
        return groupId;
    }

    /** {@code keyFormat} receives the id of a new lease. */
    private boolean tryLock(long groupId, String keyFormat) {
        long leaseId = nextLeaseId++;
        Command.Builder open = Command.newBuilder()
                .setOpenSession(
                        OpenSessionRequest.newBuilder().setSessionId(leaseId).setTtlMillis(ttlMillis));
        Request.Builder put = Requests.put(keyFormat.formatted(leaseId), value);
        Command.Builder command = put.getWriteBuilder().getCommandBuilder();
        PutRequest key = command.getPutBuilder().setSessionId(leaseId).build();
        if (isConditional) {
            command.setTxn(TxnRequest.newBuilder()
                    .addCompares(Compare.newBuilder().setKey(key.getKey()).setCreateRevision(0))
                    .addSuccess(TxnOperation.newBuilder().setPut(key)));
        }
        return !cluster.callGroup(groupId, Requests.write(open)).hasFailure()
                && !cluster.callGroup(groupId, put).hasFailure();
    }
}
