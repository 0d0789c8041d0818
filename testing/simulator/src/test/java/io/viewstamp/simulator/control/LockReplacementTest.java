package io.viewstamp.simulator.control;

import static io.viewstamp.simulator.control.LockClient.TTL_MILLIS;
import static io.viewstamp.simulator.control.LockClient.createStatement;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.MemberStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.testsupport.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lock has one holder across the replacement of its namespace. The catalog is on n1 to n3, and the namespace on n4 to n6. */
class LockReplacementTest {
    private static final BackupSource FOREIGN_SOURCE = BackupSource.getDefaultInstance();
    private static final long MONTH_MILLIS = TimeUnit.DAYS.toMillis(30);

    private final ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
    private final LockClient client = new LockClient(cluster);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreWaitsForALockThatWasTakenAfterTheBackup(boolean isStated) {
        long sourceId = createNamespace();
        BackupSource source = client.describeSource("orders", sourceId);
        client.requireLock(sourceId, TTL_MILLIS);
        AdminRequest.Builder restore = client.startRestore("copy", source);

        if (isStated) {
            client.assertWait(client.activate(restore.setLockWait(createStatement(TTL_MILLIS))), TTL_MILLIS);
        } else {
            client.assertUnstated(client.activate(restore), "copy", 0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedRecoveryWaitsForAFirstLockThatTheSurvivorHasMissed(boolean isStated) {
        long lostId = createNamespace();
        cluster.getNode("n6").kill();
        client.requireLock(lostId, TTL_MILLIS);
        List.of("n4", "n5").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.getNode("n6").start();
        cluster.runForMillis(10_000);
        AdminRequest.Builder recovery = Requests.forceRecoveryKeepingUncommitted("orders");

        if (isStated) {
            client.assertWait(client.activate(recovery.setLockWait(createStatement(TTL_MILLIS))), TTL_MILLIS);
        } else {
            client.assertUnstated(client.activate(recovery), "orders", 0);
        }
    }

    @Test
    @ExpectedFailure("No backup knows the TTL of a later lease, so a lock wait below it is accepted")
    void lockThatWasTakenAfterTheBackupHasOneHolderDespiteATooShortWait() {
        long sourceId = createNamespace();
        BackupSource source = client.describeSource("orders", sourceId);
        client.requireLock(sourceId, MONTH_MILLIS);

        long copyId = client.activate(client.startRestore("copy", source).setLockWait(createStatement(0)));

        assertThat(client.lock(copyId, 1_000).hasFailure()).isTrue();
    }

    @Test
    void electionsAndLocksWaitIndependently() {
        long groupId = restore(10_000);
        assertThat(cluster.put(groupId, "key", "value")).isPositive();

        client.assertWait(groupId, 10_000);

        assertThat(cluster.campaign(groupId, 1_000)).isZero();
        cluster.runForMillis(Limits.MAX_CANDIDATE_TTL_MILLIS);
        assertThat(cluster.campaign(groupId, 1_000)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electionsWaitForTheLeadersOfALostGroupDespiteAStatementOfZero(boolean usesForcedRecovery) {
        createNamespace();
        loseMembers("n4", "n5");
        long startMillis = cluster.getNowMillis();
        long groupId;
        if (usesForcedRecovery) {
            groupId = client.activate(Requests.forceRecovery("orders").setLockWait(createStatement(0)));
            startMillis = cluster.getNowMillis();
        } else {
            client.delete(Requests.delete("orders").setLockWait(createStatement(0)));
            groupId = createNamespace();
        }
        client.requireLock(groupId, 1_000);

        cluster.waitUntil("a grant", () -> cluster.campaign(groupId, 1_000) > 0);

        // Simulated clocks drift by up to 2%.
        assertThat(cluster.getNowMillis() - startMillis).isBetween(58_500L, 75_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealOfASuccessorExemptsItsOwnBackupButNotThatOfTheLostGroup(boolean usesForcedRecovery) {
        BackupSource lostSource = client.describeSource("orders", createNamespace());
        loseMembers("n4", "n5", "n6");
        BackupSource successorSource = client.describeSource("orders", replaceLostGroup(usesForcedRecovery));
        client.delete(Requests.delete("orders").setLockWait(createStatement(0)));

        long lostCopyId = client.activate(client.startRestore("copy", lostSource));
        long successorCopyId = client.activate(client.startRestore("orders", successorSource));

        assertThat(cluster.campaign(successorCopyId, 1_000)).isPositive();
        client.requireLock(successorCopyId, 1_000);
        assertThat(cluster.campaign(lostCopyId, 1_000)).isZero();
        client.assertUnstated(lostCopyId, "copy", 0);
    }

    @ParameterizedTest
    @CsvSource({"400000, false", "400000, true", "9000000000000, false"})
    void forcedRecoveryRefusesAWaitBelowATtlOfItsSurvivor(long ttlMillis, boolean isUncommitted) {
        client.requireLock(createNamespace(), ttlMillis);
        if (isUncommitted) {
            restartPrimaryAsOnlySurvivor();
        } else {
            loseMembers("n4", "n5");
        }
        AdminRequest.Builder recovery = Requests.forceRecovery("orders").setLockWait(createStatement(20_000));

        assertThat(cluster.runExpectingFailure("n1", recovery, FailureCode.FAILED_PRECONDITION))
                .contains(ttlMillis / 1000 + "s", "--yes");

        recovery.getLockWaitBuilder().setOverridesKnownTtl(true);
        client.assertWait(client.activate(recovery), 20_000);
    }

    @Test
    void restoreRefusesAWaitBelowTheTtlOfItsBackupWithoutUsingUpTheExemption() {
        long sourceId = createNamespace();
        client.requireLock(sourceId, 20_000);
        BackupSource source = client.describeSource("orders", sourceId);
        client.delete(Requests.delete("orders"));

        assertThat(cluster.runExpectingFailure(
                        "n1",
                        client.startRestore("copy", source).setLockWait(createStatement(19_999)),
                        FailureCode.FAILED_PRECONDITION))
                .contains("20s", "--yes");

        client.requireLock(client.activate(client.startRestore("orders", source)), 1_000);
    }

    @Test
    void sealedDeletionWaitsForTheLongestTtlOfALeasedKey() {
        client.requireLock(createNamespace(), Limits.MAX_DELETION_WAIT_MILLIS);
        long lockMillis = cluster.getNowMillis();

        assertThat(client.delete(Requests.delete("orders")).getState()).isEqualTo(LockWaitInfo.State.NONE);

        assertThat(cluster.getNowMillis() - lockMillis).isGreaterThan(Limits.MAX_DELETION_WAIT_MILLIS);
        client.requireLock(createNamespace(), 1_000);
    }

    @Test
    void sealedDeletionWithALongerTtlNeedsAStatementAndLeavesTheWaitToTheNextGroup() {
        long groupId = createNamespace();
        client.requireLock(groupId, TTL_MILLIS);

        assertThat(cluster.runExpectingFailure("n1", Requests.delete("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("400s", "--lock-wait");
        assertThat(cluster.runExpectingFailure(
                        "n1",
                        Requests.delete("orders").setLockWait(createStatement(1_000)),
                        FailureCode.FAILED_PRECONDITION))
                .contains("400s", "--yes");
        assertThat(cluster.getValues(groupId, "truck")).containsExactly("holder");

        long deletionMillis = cluster.getNowMillis();
        client.delete(Requests.delete("orders").setLockWait(createStatement(TTL_MILLIS)));
        assertThat(cluster.getNowMillis() - deletionMillis).isLessThan(5_000);
        cluster.runForMillis(100_000);
        long successorId = createNamespace();
        client.assertWait(successorId, deletionMillis + TTL_MILLIS * 21 / 20 - cluster.getNowMillis());
    }

    @Test
    void longSessionWithoutAKeyNeedsNoStatement() {
        Command.Builder open = Command.newBuilder();
        open.getOpenSessionBuilder().setTtlMillis(MONTH_MILLIS);
        ScriptedCluster.requireSuccess(cluster.callGroup(createNamespace(), Requests.write(open)));

        cluster.run("n1", Requests.delete("orders"));

        client.requireLock(createNamespace(), 1_000);
    }

    @Test
    void longLockThatRacesTheSealDelaysTheNextGroup() {
        long groupId = createNamespace();
        // The catalog has checked the sessions, but cannot record the deletion yet.
        List.of("n1", "n2", "n3").forEach(node -> cluster.getNode(node).stallDisk(300));
        CompletableFuture<Response> deletion = cluster.sendAdmin("n1", Requests.delete("orders"));
        cluster.runForMillis(100);
        client.requireLock(groupId, TTL_MILLIS);

        Response response = ScriptedCluster.requireSuccess(cluster.await(deletion));

        assertThat(response.getAdmin().getLockWait().getWaitMillis()).isEqualTo(TTL_MILLIS);
        client.assertWait(createNamespace(), TTL_MILLIS);
    }

    @Test
    void waitOfAFreeNameEndsAndStaysEndedAfterAChangeOfTheCatalogsPrimary() {
        createNamespace();
        client.delete(Requests.delete("orders").setLockWait(createStatement(TTL_MILLIS)));
        cluster.run("n1", Requests.transferPrimary("_catalog", "n2"));
        cluster.runForMillis(TTL_MILLIS * 11 / 10);
        cluster.run("n1", Requests.transferPrimary("_catalog", "n3"));

        client.requireLock(createNamespace(), 1_000);
    }

    @Test
    void deletionDuringALongWaitFreesTheNameAndPassesTheWholeWaitOn() {
        cluster.put(restore(MONTH_MILLIS), "key", "value");

        for (int replacement = 0; replacement < 2; replacement++) {
            long startMillis = cluster.getNowMillis();
            client.delete(Requests.delete("orders"));
            long groupId = createNamespace();

            assertThat(cluster.getNowMillis() - startMillis).isLessThan(70_000);
            assertThat(client.getInfo(groupId).getLockWait().getWaitMillis()).isEqualTo(MONTH_MILLIS);
            assertThat(client.lock(groupId, 1_000).hasFailure()).isTrue();
        }
    }

    @Test
    void unstatedWaitOutlastsTwoReplacementsAndADelayedStatement() {
        long firstId = client.activate(client.startRestore(
                "orders", BackupSource.newBuilder().setLongestTtlMillis(90_000).build(), "n4", "n5", "n6"));
        Request.Builder delayed =
                client.createSetLockWait(firstId, createStatement(0).setOverridesKnownTtl(true));
        assertThat(client.delete(Requests.delete("orders")).getState()).isEqualTo(LockWaitInfo.State.UNSTATED);
        BackupSource source = client.describeSource("orders", createNamespace());
        client.delete(Requests.delete("orders"));

        long groupId = client.activate(client.startRestore("copy", source));

        assertThat(cluster.callGroup(groupId, delayed).getFailure().getMessage())
                .contains("has changed");
        client.assertUnstated(groupId, "copy", 90_000);
    }

    @Test
    void runningWaitOutlastsARestartOfAllNodes() {
        long groupId = restore(100_000);
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).kill());
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).start());
        cluster.waitUntilHealthy("default", "orders");

        client.assertWait(groupId, 100_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorOfAGroupWithoutASurvivorReportsItsUnfinishedWait(boolean usesForcedRecovery) {
        restore(MONTH_MILLIS);
        loseMembers("n4", "n5", "n6");

        client.assertUnstated(replaceLostGroup(usesForcedRecovery), "orders", MONTH_MILLIS);
    }

    @Test
    void deletionOfALostGroupWaitsForAStatementWithoutCopyingItsSurvivor() {
        long groupId = createNamespace();
        IntStream.range(0, 20).forEach(index -> cluster.put(groupId, "key" + index, "v".repeat(100_000)));
        client.requireLock(groupId, TTL_MILLIS);
        List.of("n4", "n5", "n6")
                .forEach(node -> cluster.getNode(node).setLimits(new ResourceLimits(4 << 20, 1 << 24, 1 << 24, 1000)));
        restartPrimaryAsOnlySurvivor();
        cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.QUOTA_EXCEEDED);

        client.assertUnstated(replaceLostGroup(false), "orders", TTL_MILLIS);
    }

    @Test
    void deletionOfALostGroupWaitsOutAShortStatement() {
        createNamespace();
        loseMembers("n4", "n5", "n6");
        long startMillis = cluster.getNowMillis();

        client.delete(Requests.delete("orders").setLockWait(createStatement(200_000)));

        assertThat(cluster.getNowMillis() - startMillis).isGreaterThan(200_000);
        client.requireLock(createNamespace(), 1_000);
    }

    @Test
    void forcedRecoveryWaitsAfterTheLossOfTheCatalogAndAllMembers() {
        restore(MONTH_MILLIS);
        recoverCatalog();
        loseMembers("n4", "n5", "n6");
        // The new catalog may have had its majority on those nodes.
        cluster.await(cluster.sendAdmin("n1", Requests.forceRecovery("_catalog")));

        client.assertUnstated(replaceLostGroup(true), "orders", 0);
    }

    @Test
    void recoveredCatalogAssumesThatItsPredecessorLeftAWaitWithADeletedName() {
        restore(MONTH_MILLIS);
        client.delete(Requests.delete("orders"));
        recoverCatalog();

        client.requireLock(client.activate(Requests.create("other")), 1_000);
        client.assertUnstated(createNamespace(), "orders", 0);
    }

    @ParameterizedTest
    @CsvSource({"orders, orders", "orders, copy", "copy, orders", "copy, other"})
    void onlyTheFirstRestoreAfterASealedDeletionNeedsNoStatement(String firstName, String secondName) {
        BackupSource source = client.describeSource("orders", createNamespace());
        client.delete(Requests.delete("orders"));

        long firstId = client.activate(client.startRestore(firstName, source));
        client.requireLock(firstId, 1_000);
        assertThat(cluster.campaign(firstId, 1_000)).isPositive();

        if (firstName.equals(secondName)) {
            client.delete(Requests.delete(firstName));
        }
        client.assertUnstated(client.activate(client.startRestore(secondName, source)), secondName, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "earlier group",
                "earlier release",
                "other cluster",
                "lost group",
                "recovered catalog",
                "inherited group"
            })
    void exemptionCoversOnlyTheGroupThatThisCatalogHasCreatedAndSealed(String difference) {
        BackupSource.Builder source = client.describeSource("orders", createNamespace()).toBuilder();
        switch (difference) {
            case "earlier group" -> {
                client.delete(Requests.delete("orders"));
                createNamespace();
            }
            case "earlier release" -> source.clearGroupId();
            case "other cluster" -> source.setClusterId(ScriptedCluster.CLUSTER_ID + 1);
            case "lost group" -> loseMembers("n4", "n5");
            case "inherited group" -> recoverCatalog();
            default -> {}
        }
        client.delete(Requests.delete("orders").setLockWait(createStatement(0)));
        if (difference.equals("recovered catalog")) {
            recoverCatalog();
        }

        long groupId = client.activate(client.startRestore("copy", source.build()));

        assertThat(cluster.campaign(groupId, 1_000)).isZero();
        client.assertUnstated(groupId, "copy", 0);
    }

    @Test
    void recoveredCatalogRestoresItsOwnGroupAtOnceWithHigherTokens() {
        createNamespace();
        loseMembers("n4", "n5", "n6");
        long earlierRevision = cluster.put(replaceLostGroup(true), "key", "value");
        client.delete(Requests.delete("orders"));
        recoverCatalog();
        long sourceId = createNamespace();
        long backupRevision = cluster.put(sourceId, "key", "value");
        BackupSource source = client.describeSource("orders", sourceId);
        client.delete(Requests.delete("orders").setLockWait(createStatement(0)));

        long groupId = client.activate(client.startRestore("orders", source));

        assertThat(backupRevision).isGreaterThan(earlierRevision);
        assertThat(cluster.campaign(groupId, 1_000)).isGreaterThan(backupRevision);
        client.requireLock(groupId, 1_000);
    }

    @Test
    void forcedRecoveryKeepsAQuotaFromTheUncommittedLogOfItsSurvivor() {
        Command.Builder setQuota = Command.newBuilder();
        setQuota.getSetQuotaBuilder().setQuotaBytes(123_456);
        long groupId = createNamespace();
        ScriptedCluster.requireSuccess(cluster.callGroup(groupId, Requests.write(setQuota)));
        restartPrimaryAsOnlySurvivor();

        cluster.run("n1", Requests.forceRecoveryOfWholeLog("orders"));

        assertThat(cluster.getStatus("n1", "orders").getQuotaBytes()).isEqualTo(123_456);
    }

    private long createNamespace() {
        return client.activate(Requests.create("orders", "n4", "n5", "n6"));
    }

    private long restore(long waitMillis) {
        return client.activate(client.startRestore("orders", FOREIGN_SOURCE, "n4", "n5", "n6")
                .setLockWait(createStatement(waitMillis)));
    }

    private void loseMembers(String... nodes) {
        cluster.runForMillis(2_000);
        List.of(nodes).forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.runForMillis(10_000);
    }

    private void recoverCatalog() {
        loseMembers("n1", "n2");
        cluster.run("n1", Requests.forceRecovery("_catalog"));
    }

    private long replaceLostGroup(boolean usesForcedRecovery) {
        if (usesForcedRecovery) {
            return client.activate(Requests.forceStaleRecovery("orders"));
        }
        client.delete(Requests.delete("orders"));
        return createNamespace();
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
}
