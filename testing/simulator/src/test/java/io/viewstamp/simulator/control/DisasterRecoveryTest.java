package io.viewstamp.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.ImportKeysRequest;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.server.budget.ResourceLimits;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DisasterRecoveryTest {
    @Test
    void forcedRecoveryUsesANewGroupThatAReturningMemberCannotJoin() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.move("default", "n1", "n2", "n3"));
        long oldGroupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        String largeValue = "v".repeat(100_000);
        IntStream.range(0, 6).forEach(index -> cluster.put(oldGroupId, "key" + index, largeValue));
        long survivingToken = cluster.campaign(oldGroupId, 10_000);
        cluster.runForMillis(1_000);
        assertThat(cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .contains("is serving");
        cluster.getNode("n6").kill();
        long lostRevision = cluster.put(oldGroupId, "lost", "value");
        cluster.getNode("n4").kill();
        cluster.getNode("n5").kill();
        cluster.getNode("n6").start();
        cluster.runForMillis(10_000);
        assertThat(cluster.getStatus("n1", "orders").getRemedy()).isEqualTo("viewstamp namespace force-recover orders");

        long newGroupId =
                cluster.run("n2", Requests.forceRecovery("orders")).getRoute().getGroupId();
        cluster.getNode("n4").start();
        cluster.getNode("n5").start();
        cluster.waitUntilHealthy("default", "orders");

        assertThat(newGroupId).isGreaterThan(oldGroupId);
        IntStream.range(0, 6)
                .forEach(index ->
                        assertThat(cluster.getValues(newGroupId, "key" + index)).containsExactly(largeValue));
        assertThat(cluster.getValues(newGroupId, "lost")).isEmpty();
        assertThat(cluster.offer(oldGroupId, List.of("n4"), Requests.get("lost"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.NAMESPACE_NOT_FOUND);
        assertThat(cluster.callGroup(newGroupId, Requests.putFenced(survivingToken))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.FENCED);
        assertThat(cluster.campaign(newGroupId, 1_000))
                .as("the token during the grant delay")
                .isZero();
        cluster.runForMillis(Limits.MAX_CANDIDATE_TTL_MILLIS + 5_000);
        assertThat(cluster.campaign(newGroupId, 10_000)).isGreaterThan(lostRevision);
    }

    @ParameterizedTest
    @CsvSource({"30000, 30000", "120000, 120000"})
    void deletionWaitsForEphemeralKeysAndItsWatchesCannotResume(long ttlMillis, long expectedWaitMillis) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long oldGroupId =
                cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
        assertThat(tryPutEphemeralKey(cluster, oldGroupId, ttlMillis)).isTrue();
        long lastRevision = cluster.put(oldGroupId, "key", "value");

        cluster.runExpectingFailure(
                "n1",
                Requests.delete("orders").setTimeoutMillis((int) expectedWaitMillis),
                FailureCode.OUTCOME_UNKNOWN);

        cluster.runForMillis(expectedWaitMillis / 10);
        long groupId = cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
        Request.Builder getInfo = Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance());
        assertThat(cluster.callGroup(groupId, getInfo).getGetNamespaceInfo().getCompactRevision())
                .isGreaterThan(lastRevision + 1);
    }

    private static boolean tryPutEphemeralKey(ScriptedCluster cluster, long groupId, long ttlMillis) {
        Command.Builder open = Command.newBuilder()
                .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(ttlMillis));
        long sessionId = cluster.callGroup(groupId, Requests.write(open))
                .getWrite()
                .getSession()
                .getSessionId();
        Request.Builder put = Requests.put("lock", "");
        put.getWriteBuilder().getCommandBuilder().getPutBuilder().setSessionId(sessionId);
        return !cluster.callGroup(groupId, put).hasFailure();
    }

    @Test
    void forcedRecoveryPrefersALearnersCommittedLogToADeposedPrimarysLongerLog() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        long oldGroupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        cluster.put(oldGroupId, "key", "old");
        String deposedPrimary = cluster.getStatus("n1", "orders").getPrimary();
        cluster.partition(deposedPrimary);
        for (int index = 0; index < 50; index++) {
            var _ = cluster.send(
                    deposedPrimary, Requests.put("key", "uncommitted").setGroupId(oldGroupId));
        }
        cluster.runForMillis(8_000);
        cluster.put(oldGroupId, "key", "committed");

        // Without the backup's acknowledgements, the move is never proposed and n1 stays a learner.
        String primary = cluster.getStatus("n1", "orders").getPrimary();
        String backup = Stream.of("n4", "n5", "n6")
                .filter(node -> !node.equals(deposedPrimary) && !node.equals(primary))
                .findFirst()
                .orElseThrow();
        AtomicBoolean learnerStarted = new AtomicBoolean();
        cluster.replicaListener = (node, groupId) -> {
            if (node.equals("n1") && groupId == oldGroupId && !learnerStarted.getAndSet(true)) {
                cluster.getNode(backup).stallDisk(10_000);
            }
        };
        var _ = cluster.sendAdmin("n1", Requests.move("orders", primary, backup, "n1"));
        cluster.waitUntil("n1 is a learner", learnerStarted::get);
        cluster.runForMillis(500);
        cluster.getNode(primary).kill();
        cluster.getNode(backup).kill();
        // The restart discards the StartView that the partition has delayed.
        cluster.getNode(deposedPrimary).kill();
        cluster.getNode(deposedPrimary).start();
        cluster.partition();
        cluster.runForMillis(10_000);

        long newGroupId =
                cluster.run("n1", Requests.forceRecovery("orders")).getRoute().getGroupId();
        assertThat(cluster.getValues(newGroupId, "key")).containsExactly("committed");
    }

    @Test
    void forcedRecoveryAlsoReplacesALostCatalog() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long oldGroupId =
                cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
        cluster.put(oldGroupId, "key", "value");
        cluster.runForMillis(1_000);
        cluster.getNode("n1").restartEmpty();
        cluster.getNode("n2").restartEmpty();
        cluster.runForMillis(10_000);
        assertThat(cluster.getStatus("n1").getCatalog().getRemedy())
                .isEqualTo("viewstamp namespace force-recover _catalog");

        long newGroupId = cluster.run("n1", Requests.forceRecoveryOfWholeLog("orders"))
                .getRoute()
                .getGroupId();
        cluster.run("n2", Requests.forceRecoveryOfWholeLog("default"));

        assertThat(newGroupId).isGreaterThan(oldGroupId);
        assertThat(cluster.getValues(newGroupId, "key")).containsExactly("value");
        cluster.waitUntilHealthy("default", "orders");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void forcedRecoveryKeepsEveryWriteOnTheDiskOfARebootedSurvivor(String survivor) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long oldGroupId =
                cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
        cluster.put(oldGroupId, "first", "value");
        cluster.put(oldGroupId, "last", "value");
        cluster.runForMillis(1_000);
        for (String node : cluster.getNodeNames()) {
            if (node.equals(survivor)) {
                cluster.getNode(node).reboot();
            } else {
                cluster.getNode(node).restartEmpty();
            }
        }
        cluster.runForMillis(10_000);

        long newGroupId = cluster.run("n1", Requests.forceRecoveryOfWholeLog("orders"))
                .getRoute()
                .getGroupId();

        assertThat(cluster.getValues(newGroupId, "first")).containsExactly("value");
        assertThat(cluster.getValues(newGroupId, "last")).containsExactly("value");
    }

    @Test
    void rebuiltCatalogKeepsTheNamesOfServingGroups() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.move("default", "n4", "n5", "n6"));
        long groupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        long revision = cluster.put(groupId, "key", "value");
        cluster.getNode("n1").kill();
        cluster.getNode("n2").kill();
        cluster.runForMillis(15_000);

        assertThat(cluster.runExpectingFailure("n4", Requests.forceRecovery("orders"), FailureCode.FAILED_PRECONDITION))
                .endsWith("force-recover _catalog");

        cluster.run("n4", Requests.forceRecovery("_catalog"));
        cluster.getNode("n1").start();
        cluster.getNode("n2").start();

        cluster.waitUntilHealthy("default", "orders");
        cluster.runExpectingFailure("n1", Requests.create("orders"), FailureCode.ALREADY_EXISTS);
        assertThat(cluster.getValues(groupId, "key")).containsExactly("value");
        cluster.run("n2", Requests.delete("orders"));
        long successorId =
                cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
        assertThat(successorId).isGreaterThan(groupId);
        assertThat(cluster.put(successorId, "key", "value")).isGreaterThan(revision);
    }

    @Test
    void restoreOfAnOldBackupNeverMakesAnOldTokenCurrent() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long groupId = cluster.run("n1", Requests.create("orders")).getRoute().getGroupId();
        cluster.put(groupId, "key", "value");
        long backedUpToken = cluster.campaign(groupId, 1_000);
        RangeResponse backup = cluster.callGroup(groupId, Requests.get("key")).getRange();
        cluster.runForMillis(3_000);
        long latestToken = cluster.campaign(groupId, 1_000);
        assertThat(latestToken).isGreaterThan(backedUpToken);

        for (int round = 0; round < 2; round++) {
            cluster.run("n1", Requests.delete("orders"));
            long restoredId = startRestore(cluster, "orders");
            assertThat(cluster.offer(restoredId, cluster.getNodeNames(), Requests.get("key"))
                            .hasFailure())
                    .isTrue();
            // The restore survives a change of the catalog's primary.
            cluster.getNode(cluster.getStatus("n1").getCatalog().getPrimary()).reboot();
            cluster.runForMillis(3_000);
            cluster.run("n2", importKeys(restoredId, backup));
            AdminRequest.Builder finish = finishRestore("orders", restoredId, backup);
            finish.getFinishRestoreBuilder()
                    .getSourceBuilder()
                    .setClusterId(cluster.getStatus("n1").getClusterId())
                    .setNamespace("orders")
                    .setGroupId(groupId);
            cluster.run("n3", finish);
            // Only the first restore is exempt from the delay of grants.
            cluster.runForMillis(round == 0 ? 0 : Limits.MAX_CANDIDATE_TTL_MILLIS + 5_000);

            assertThat(cluster.getValues(restoredId, "key")).containsExactly("value");
            assertThat(cluster.callGroup(restoredId, Requests.putFenced(backedUpToken))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.FENCED);
            long token = cluster.campaign(restoredId, 1_000);
            assertThat(token).isGreaterThan(latestToken);
            latestToken = token;
        }
    }

    @Test
    void restoreWithoutASealDelaysGrants() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long groupId = startRestore(cluster, "orders");

        cluster.run("n1", finishRestore("orders", groupId, RangeResponse.getDefaultInstance()));

        assertThat(cluster.campaign(groupId, 1_000)).isZero();
        cluster.runForMillis(Limits.MAX_CANDIDATE_TTL_MILLIS + 5_000);
        assertThat(cluster.campaign(groupId, 1_000)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"false, default, 0, 60000", "true, orders, 60000, 60000", "false, default, 120000, 60000"})
    void restoreDelaysGrantsIfTheDeletedNamespaceIsNotTheSourceOfTheBackup(
            boolean isSameCluster, String sourceNamespace, long knownTtlMillis, long expectedDelayMillis) {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        cluster.run("n1", Requests.delete("default"));
        long groupId = startRestore(cluster, "default");
        AdminRequest.Builder finish = finishRestore("default", groupId, RangeResponse.getDefaultInstance());
        finish.getFinishRestoreBuilder()
                .getSourceBuilder()
                .setClusterId(cluster.getStatus("n1").getClusterId() + (isSameCluster ? 0 : 1))
                .setNamespace(sourceNamespace)
                .setLongestTtlMillis(knownTtlMillis);

        cluster.run("n1", finish);

        cluster.runForMillis(expectedDelayMillis - 3_000);
        assertThat(cluster.campaign(groupId, 1_000)).isZero();
        cluster.runForMillis(6_000);
        assertThat(cluster.campaign(groupId, 1_000)).isPositive();
    }

    @Test
    void restoreRefusesARevisionThatLeavesNoRoomForSuccessors() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long groupId = startRestore(cluster, "orders");
        RangeResponse.Builder backup = RangeResponse.newBuilder().setRevision(Long.MAX_VALUE / 2);
        backup.addKeyValuesBuilder().setKey(ByteString.copyFromUtf8("key")).setModRevision(Long.MAX_VALUE / 2);

        cluster.runExpectingFailure("n1", importKeys(groupId, backup.build()), FailureCode.INVALID_ARGUMENT);
        cluster.runExpectingFailure(
                "n1", finishRestore("orders", groupId, backup.build()), FailureCode.INVALID_ARGUMENT);
        cluster.run(
                "n1",
                finishRestore(
                        "orders",
                        groupId,
                        backup.setRevision(Long.MAX_VALUE / 4).build()));

        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));
        cluster.run("n1", Requests.create("orders"));
    }

    @Test
    void abandonedRestoreFreesItsName() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long groupId = startRestore(cluster, "orders");
        assertThat(cluster.runExpectingFailure("n1", Requests.create("orders"), FailureCode.ALREADY_EXISTS))
                .contains("being restored");

        cluster.runForMillis(65_000);

        cluster.runExpectingFailure(
                "n1",
                finishRestore("orders", groupId, RangeResponse.getDefaultInstance()),
                FailureCode.FAILED_PRECONDITION);
        cluster.run("n1", Requests.create("orders"));
        cluster.waitUntilHealthy("default", "orders");
    }

    private static long startRestore(ScriptedCluster cluster, String namespace) {
        AdminRequest.Builder request = Requests.create(namespace);
        request.getCreateNamespaceBuilder().setRestore(true);
        return cluster.run("n1", request).getRoute().getGroupId();
    }

    private static AdminRequest.Builder importKeys(long groupId, RangeResponse backup) {
        return AdminRequest.newBuilder()
                .setImportKeys(ImportKeysRequest.newBuilder()
                        .setGroupId(groupId)
                        .setKeys(ImportRequest.newBuilder().addAllKeyValues(backup.getKeyValuesList())));
    }

    private static AdminRequest.Builder finishRestore(String namespace, long groupId, RangeResponse backup) {
        return AdminRequest.newBuilder()
                .setFinishRestore(FinishRestoreRequest.newBuilder()
                        .setNamespace(namespace)
                        .setGroupId(groupId)
                        .setBackupRevision(backup.getRevision()));
    }

    @Test
    void lostNamespaceIsDeletedWithoutMemoryForACopy() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.move("default", "n1", "n2", "n3"));
        long groupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        IntStream.range(0, 20).forEach(index -> cluster.put(groupId, "key" + index, "v".repeat(100_000)));
        cluster.getNode("n4").kill();
        List.of("n5", "n6").forEach(node -> cluster.getNode(node).restartEmpty());
        cluster.getNode("n4").setLimits(new ResourceLimits(4 << 20, 1 << 24, 1 << 24, 1000));
        cluster.getNode("n4").start();
        cluster.runForMillis(10_000);

        cluster.run("n1", Requests.delete("orders").setTimeoutMillis(100_000));
    }

    @Test
    void replacedMembersWithReusedNamesRefuseClients() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        long groupId = cluster.getStatus("n1", "default").getGroupId();
        long currentGroupId = recoverWithReusedNames(cluster);
        cluster.getNode("n3").kill();

        List.of("n1", "n2").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(20_000);

        assertThat(cluster.offer(groupId, List.of("n1", "n2"), Requests.put("key", "lost"))
                        .hasFailure())
                .as("the replaced group refuses")
                .isTrue();
        AdminRequest.Builder init = AdminRequest.newBuilder().setTimeoutMillis(5_000);
        init.getInitBuilder();
        for (AdminRequest.Builder request :
                List.of(init, Requests.create("orders").setTimeoutMillis(5_000))) {
            assertThat(cluster.await(cluster.sendAdmin("n1", request)).hasFailure())
                    .as("the replaced catalog refuses %s", request)
                    .isTrue();
        }
        assertThat(cluster.offer(currentGroupId, List.of("n1-successor", "n2-successor"), Requests.put("key", "kept"))
                        .hasFailure())
                .as("the current group refuses")
                .isFalse();
        assertThat(cluster.getStatus("n1-successor").getNodesList())
                .map(NodeStatus::getAddress)
                .filteredOn(address -> address.contains("successor"))
                .hasSize(2);
    }

    @Test
    void returningMembersDoNotSupersedeTheirSuccessors() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        var _ = recoverWithReusedNames(cluster);

        List.of("n1", "n2").forEach(node -> cluster.getNode(node).start());
        cluster.runForMillis(20_000);

        assertThat(cluster.getStatus("n3").getNodesList())
                .map(NodeStatus::getAddress)
                .filteredOn(address -> address.contains("successor"))
                .hasSize(2);
    }

    @Test
    void emptyNodeAtTheFormerAddressOfAReplacedMemberDoesNotJoin() {
        ScriptedCluster cluster = ScriptedCluster.startInitialized(3, 1);
        var _ = recoverWithReusedNames(cluster);

        cluster.addNode("n1", List.of("n1"));
        cluster.runForMillis(20_000);

        assertThat(cluster.getStatus("n1").getClusterId()).isZero();
    }

    /** Replaces n1 and n2 with empty nodes at other addresses, and returns the recovered group of the default namespace. */
    private static long recoverWithReusedNames(ScriptedCluster cluster) {
        cluster.runForMillis(1_000);
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).kill());
        List.of("n1", "n2").forEach(node -> cluster.getNode(node).expectExit());
        cluster.runForMillis(10_000);
        List.of("n1", "n2").forEach(node -> cluster.addNode(node, node + "-successor", List.of("n3")));
        cluster.runForMillis(10_000);
        cluster.run("n3", Requests.forceRecovery("_catalog"));
        return cluster.run("n3", Requests.forceRecoveryOfWholeLog("default"))
                .getRoute()
                .getGroupId();
    }

    @Test
    void forcedRecoveryIsRefusedUntilTheSurvivorHasMemoryForACopy() {
        ScriptedCluster cluster = NamespaceLifecycleTest.startWithCatalogOnFirstNodes();
        cluster.run("n1", Requests.move("default", "n1", "n2", "n3"));
        long oldGroupId = cluster.run("n1", Requests.create("orders", "n4", "n5", "n6"))
                .getRoute()
                .getGroupId();
        String value = "v".repeat(100_000);
        IntStream.range(0, 20).forEach(index -> cluster.put(oldGroupId, "key" + index, value));
        cluster.runForMillis(2_000);
        cluster.restartWithLimits(new ResourceLimits(4 << 20, 1 << 24, 1 << 24, 1000), List.of("n6"));
        cluster.waitUntilHealthy("default", "orders");
        cluster.getNode("n4").kill();
        cluster.getNode("n5").kill();
        cluster.runForMillis(10_000);

        assertThat(cluster.runExpectingFailure("n1", Requests.forceRecovery("orders"), FailureCode.QUOTA_EXCEEDED))
                .contains("cannot copy", "node n6", "memory_bytes");

        cluster.restartWithLimits(new ResourceLimits(32 << 20, 1 << 24, 1 << 24, 1000), List.of("n6"));
        cluster.runForMillis(10_000);
        long groupId =
                cluster.run("n1", Requests.forceRecovery("orders")).getRoute().getGroupId();
        assertThat(cluster.getValues(groupId, "key19")).containsExactly(value);
        cluster.runForMillis(10_000);
        assertThat(cluster.getStatus("n1").getNodes(5).getResourcesList())
                .filteredOn(usage -> usage.getResource().equals("memory_bytes"))
                .singleElement()
                .satisfies(usage ->
                        assertThat(usage.getUsed()).as("at most one replica").isLessThan(3_000_000));
    }
}
