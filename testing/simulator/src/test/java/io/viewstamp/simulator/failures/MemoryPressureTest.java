package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.client.CompactedException;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.Transaction;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CampaignRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.MoveNamespaceRequest;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.SetBalancerRequest;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.server.budget.DiskSpace;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.statemachine.NamespaceOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose group outgrows them, and requests whose effects are far larger than they are. */
class MemoryPressureTest extends ScriptedMemoryTest {
    private boolean haveEqualCommitNumbers() {
        return cluster.getStatus(primary, ScriptedClient.NAMESPACE).getMembersList().stream()
                        .map(member -> member.getCommitNumber())
                        .distinct()
                        .count()
                == 1;
    }

    private long getHighestCommitNumber() {
        return cluster.getStatus(primary, ScriptedClient.NAMESPACE).getMembersList().stream()
                .mapToLong(member -> member.getCommitNumber())
                .max()
                .orElseThrow();
    }

    private void waitUntilLoaded(String node) {
        cluster.waitUntil(
                "the member has loaded the state",
                () -> getMemberStatus(node).equals("normal") && haveEqualCommitNumbers());
    }

    private List<CompletableFuture<CommandResult>> joinShardSets(int setCount, int shardCount) {
        RawNamespace raw = client.namespace.getRaw();
        long sessionId = client.await(raw.execute(Command.newBuilder()
                        .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(60_000))
                        .build()))
                .getSession()
                .getSessionId();
        return IntStream.range(0, setCount)
                .mapToObj(index -> raw.execute(Command.newBuilder()
                        .setJoinShardSet(JoinShardSetRequest.newBuilder()
                                .setShardSet("set" + index)
                                .setShardCount(shardCount)
                                .setSession(SessionRef.newBuilder().setSessionId(sessionId)))
                        .build()))
                .toList();
    }

    private String startClusterWithSmallBackup() {
        startCluster();
        cluster.restartWithLimits(LIMITS, List.of(backups.getFirst()));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        return backups.getFirst();
    }

    private void assertStateStaysWithinHeap(String node) {
        for (int step = 0; step < 20; step++) {
            cluster.runForMillis(500);
            assertThat(getUsedBytes(node, "memory_bytes")).isLessThan(HEAP_BYTES * 85 / 100);
        }
    }

    private void runDuringPause(String node, Runnable action) {
        long endMillis = cluster.getNowMillis() + 15_000;
        cluster.getNode(node).pause(15_000);
        cluster.runForMillis(5000);
        action.run();
        cluster.runForMillis(endMillis - cluster.getNowMillis());
    }

    @Test
    void pausedBackupIsUnloadedUntilTheKeysThatDoNotFitAreDeleted() {
        String backup = startClusterWithSmallBackup();
        putValues("first", 200);
        runDuringPause(backup, () -> putValues("second", 250));

        assertStateStaysWithinHeap(backup);
        assertThat(getMemberStatus(backup)).isEqualTo("unloaded");
        client.await(client.namespace.deleteAsync(KeyRange.prefix("second")));
        waitUntilLoaded(backup);
        cluster.runForMillis(6000);
        client.put("new", VALUE);
    }

    @Test
    void rebootedBackupWithoutItsStateDelaysNoOverwriteAndRecoversAfterADeletion() {
        String backup = startClusterWithSmallBackup();
        putValues("first", 220);
        cluster.getNode(backup).kill();
        cluster.getNode(backup).disk.losePower();
        cluster.runForMillis(5000);
        putSmallKeys(40_000);
        cluster.getNode(backup).start();

        assertStateStaysWithinHeap(backup);
        assertThat(getMemberStatus(backup)).isEqualTo("unloaded");
        putValues("first", 5);
        client.await(client.namespace.deleteAsync(KeyRange.prefix("k")));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
    }

    @Test
    void pausedBackupLimitsTheHistoryOfSmallOverwrites() {
        String backup = startClusterWithSmallBackup();
        runDuringPause(
                backup,
                () -> client.startCalls(2500, 1, _ -> client.namespace.putAsync("key", VALUE.substring(16_000)))
                        .forEach(client::await));

        for (int step = 0; step < 100; step++) {
            cluster.runForMillis(500);
            assertThat(getUsedBytes(backup, "history_bytes")).isLessThan(HEAP_BYTES * 85 / 100);
        }
        assertThat(haveEqualCommitNumbers()).isTrue();
    }

    @Test
    void pausedBackupExecutesNoShortEntryWhoseEffectsDoNotFit() {
        String backup = startClusterWithSmallBackup();
        runDuringPause(backup, () -> joinShardSets(3, 10_000).forEach(client::await));

        assertStateStaysWithinHeap(backup);
    }

    @Test
    void unloadedBackupVotesInViewChanges() {
        String backup = startClusterWithSmallBackup();
        runDuringPause(backup, () -> joinShardSets(3, 10_000).forEach(client::await));
        assertStateStaysWithinHeap(backup);

        for (String node : List.of(primary, backups.getLast())) {
            cluster.getNode(node).pause(5000);
            cluster.runForMillis(6000);
            assertStateStaysWithinHeap(backup);
            client.put("key", node);
        }
    }

    @Test
    void groupServesAfterACrashWhileABackupLacksMemory() {
        killPrimaryWhileABackupLacksMemory();

        assertThat(cluster.getStatus(backups.getLast(), ScriptedClient.NAMESPACE)
                        .getServing())
                .isTrue();
        client.put("key", "value");
        assertThat(client.getValue("key")).isEqualTo("value");
    }

    @Test
    void quorumWithAnUnloadedBackupCommitsFarMoreThanItsHeapHolds() {
        String backup = killPrimaryWhileABackupLacksMemory();

        for (int index = 0; index < 1000; index++) {
            client.put("key", VALUE + index);
        }

        assertThat(getUsedBytes(backup, "heap_bytes")).isLessThan(HEAP_BYTES * 85 / 100);
        // The former primary can get the latest writes only from the unloaded member.
        cluster.getNode(backups.getLast()).kill();
        cluster.getNode(primary).start();
        cluster.runForMillis(10_000);
        assertThat(client.getValue("key")).isEqualTo(VALUE + 999);
    }

    @Test
    void backupStaysUnloadedAfterItsPrimaryHasReturned() {
        String backup = killPrimaryWhileABackupLacksMemory();

        cluster.getNode(primary).start();
        cluster.runForMillis(10_000);

        client.put("key", "value");
        assertThat(client.getValue("key")).isEqualTo("value");
        assertStateStaysWithinHeap(backup);
    }

    private String killPrimaryWhileABackupLacksMemory() {
        String backup = startClusterWithSmallBackup();
        runDuringPause(backup, () -> joinShardSets(3, 10_000).forEach(client::await));
        cluster.getNode(primary).kill();
        cluster.runForMillis(30_000);
        return backup;
    }

    @Test
    void unloadedBackupIsReplacedAlthoughTheBalancerIsPaused() {
        cluster = ScriptedCluster.startInitialized(4, seed);
        cluster.restartWithLimits(LIMITS, List.of("n3"));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        client = new ScriptedClient(cluster, "worker");
        replaceMembers(List.of("n1", "n2", "n3"));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);

        runDuringPause("n3", () -> joinShardSets(3, 10_000).forEach(client::await));

        assertStateStaysWithinHeap("n3");
        client.put("key", "value");
        assertThat(cluster.getStatus("n1", ScriptedClient.NAMESPACE).getMembersList())
                .map(member -> member.getNode())
                .containsExactlyInAnyOrder("n1", "n2", "n4");
        assertThat(getUsedBytes("n4", "memory_bytes")).isGreaterThan(HEAP_BYTES);
    }

    private void replaceMembers(List<String> members) {
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setMoveNamespace(MoveNamespaceRequest.newBuilder()
                                .setNamespace(ScriptedClient.NAMESPACE)
                                .addAllNodes(members)));
        cluster.runForMillis(2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningNodeRejectsACheckpointWhoseFileFitsButWhoseStateDoesNot(boolean isWiped) {
        String backup = startClusterWithSmallBackup();
        cluster.getNode(backup).kill();
        cluster.runForMillis(5000);
        putSmallKeys(90_000);
        for (int index = 0; index < 40; index++) {
            client.await(client.namespace.compareAndSetAsync("absent", VALUE.repeat(25), 1));
            client.await(client.namespace
                    .getRaw()
                    .execute(Command.newBuilder()
                            .setCompact(CompactRequest.newBuilder().setRevision(client.put("k0", "")))
                            .build()));
        }
        cluster.runForMillis(2000);
        if (isWiped) {
            cluster.getNode(backup).restartEmpty();
        } else {
            cluster.getNode(backup).start();
        }

        assertStateStaysWithinHeap(backup);
        assertThat(cluster.getNode(backup).countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED))
                .isBetween(1, 2);

        // Less than half of the keys, so the primary needs no checkpoint for itself.
        client.await(client.namespace.deleteAsync(KeyRange.between("k1", "k45")));
        cluster.runForMillis(60_000);
        waitUntilLoaded(backup);
    }

    @Test
    void pausedBackupStaysBehindIfItsDiskIsTooSmall() {
        startCluster();
        ScriptedNode backup = cluster.getNode(backups.getFirst());
        long capacityBytes = backup.disk.getUsedBytes() + HEAP_BYTES;
        backup.setDiskProbe(() -> new DiskSpace(1L << 30, Math.max(0, capacityBytes - backup.disk.getUsedBytes())));
        cluster.runForMillis(1000);

        runDuringPause(
                backups.getFirst(),
                () -> IntStream.range(0, 60).forEach(index -> client.put("key" + index, VALUE.repeat(10))));

        for (int step = 0; step < 20; step++) {
            cluster.runForMillis(500);
            assertThat(backup.disk.getUsedBytes()).isLessThan(capacityBytes);
        }
        assertThat(haveEqualCommitNumbers()).isFalse();
    }

    /** The disk has room for a checkpoint and the log, but is far beyond the limit of {@code disk_bytes}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupBeyondItsDiskLimitCatchesUpUnderOverwrites(boolean isRestarted) {
        startCluster();
        putSmallKeys(20_000);
        String value = VALUE.substring(15_000);
        client.put("key", value);
        ScriptedNode backup = cluster.getNode(backups.getFirst());
        backup.setDiskSpace(new DiskSpace(1L << 30, 60 << 20));
        cluster.runForMillis(1000);

        if (isRestarted) {
            backup.kill();
        } else {
            backup.pause(2000);
        }
        client.startCalls(400, 5, _ -> client.namespace.putAsync("key", value));
        if (isRestarted) {
            backup.start();
        }
        client.startCalls(1600, 5, _ -> client.namespace.putAsync("key", value)).forEach(client::await);
        cluster.runForMillis(200);

        assertThat(haveEqualCommitNumbers()).isTrue();
    }

    @Test
    void fullBackupCatchesUpAfterARestartUnderSmallWrites() {
        startCluster(LIMITS);
        putValues("key", 220);
        putValues("key", 220);
        ScriptedNode backup = cluster.getNode(backups.getFirst());
        IntFunction<CompletableFuture<Long>> put = _ -> client.namespace.putAsync("key0", VALUE.substring(19_500));
        backup.kill();
        client.startCalls(400, 5, put);

        backup.start();
        client.startCalls(1600, 5, put);

        assertThat(cluster.getStatus(primary, ScriptedClient.NAMESPACE).getMembersList())
                .allSatisfy(member -> assertThat(member.getCommitNumber()).isGreaterThan(2400));
    }

    @Test
    void backupBeyondItsDiskLimitFollowsTheLogAfterADownload() {
        startCluster(createOptions(NamespaceOptions.DEFAULT, 1 << 20, 1L << 30, 16_384));
        ScriptedNode backup = cluster.getNode(backups.getFirst());
        backup.setDiskSpace(new DiskSpace(1L << 30, 60 << 20));
        cluster.runForMillis(1000);
        runDuringPause(
                backups.getFirst(), () -> IntStream.range(0, 60).forEach(_ -> client.put("large", VALUE.repeat(25))));
        cluster.runForMillis(10_000);

        client.put("large", VALUE.repeat(25));

        cluster.waitUntil("the backup has caught up", this::haveEqualCommitNumbers);
        assertThat(backup.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED))
                .isPositive();
    }

    /** Returns the put whose repetitions have overcommitted all members, and which now times out. */
    private Command startOvercommittedClusterWithoutDiskSpace() {
        startCluster(LIMITS);
        putValues("key", 220);
        return overcommitWithoutDiskSpace();
    }

    private Command overcommitWithoutDiskSpace() {
        Command put = Command.newBuilder()
                .setPut(PutRequest.newBuilder()
                        .setKey(ByteString.copyFromUtf8("lock"))
                        .setValue(ByteString.copyFromUtf8(VALUE.substring(18_500)))
                        .setSessionId(client.openSession().getId()))
                .build();
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).setDiskSpace(new DiskSpace(1L << 30, 3 << 20)));
        cluster.runForMillis(1000);
        client.startCalls(2500, 5, _ -> client.namespace.getRaw().execute(put));
        cluster.runForMillis(30_000);
        assertThatThrownBy(() -> client.await(client.namespace.getRaw().execute(put)))
                .hasMessageContaining("timeout elapsed");
        return put;
    }

    @Test
    void overcommittedGroupServesReadsAfterItsPrimaryFails() {
        startOvercommittedClusterWithoutDiskSpace();

        cluster.getNode(primary).kill();
        cluster.runForMillis(30_000);

        assertThatCode(() -> client.await(client.namespace.getAsync("absent"))).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void deletionFreesAnOvercommittedGroupAfterAnyMemberFails(String failedNode) {
        Command put = startOvercommittedClusterWithoutDiskSpace();
        cluster.getNodeNames()
                .forEach(node -> assertThat(getUsedBytes(node, "heap_bytes")).isLessThan(HEAP_BYTES * 85 / 100));

        cluster.getNode(failedNode).kill();
        cluster.runForMillis(2000);
        ScriptedClient operator = new ScriptedClient(cluster, "operator");
        operator.await(operator.namespace.deleteAsync(KeyRange.prefix("key")));
        cluster.runForMillis(60_000);

        client.await(client.namespace.getRaw().execute(put));
    }

    @Test
    void deletionFreesAnOvercommittedGroupWhoseQuorumNeedsABackupWithALongerLog() {
        assertDeletionSucceedsWithALaggingBackup(40);
    }

    @Test
    void deletionFreesAnOvercommittedGroupWhoseQuorumNeedsALaggingBackup() {
        assertDeletionSucceedsWithALaggingBackup(100);
    }

    /** One backup has no disk space for a checkpoint during {@code overwriteCount} more overwrites than the others. */
    private void assertDeletionSucceedsWithALaggingBackup(int overwriteCount) {
        startCluster(LIMITS);
        putValues("key", 220);
        cluster.getNode(backups.getFirst()).setDiskSpace(new DiskSpace(1L << 30, 3 << 20));
        cluster.runForMillis(1000);
        putValues("key", overwriteCount);
        overcommitWithoutDiskSpace();

        cluster.getNode(backups.getLast()).kill();
        cluster.runForMillis(2000);
        ScriptedClient operator = new ScriptedClient(cluster, "operator");

        assertThatCode(() -> operator.await(operator.namespace.deleteAsync(KeyRange.prefix("key"))))
                .doesNotThrowAnyException();
        cluster.runForMillis(60_000);
        assertThat(getMemberStatus(backups.getFirst())).isEqualTo("normal");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void groupWhoseEphemeralKeysGrewBeyondAllDiskLimitsToleratesAFailure(String failedNode) {
        startCluster();
        long sessionId = client.openSession().getId();
        cluster.getNodeNames().forEach(node -> cluster.getNode(node).setDiskSpace(new DiskSpace(1L << 30, 50 << 20)));
        cluster.runForMillis(1000);
        IntFunction<CompletableFuture<CommandResult>> put = index -> client.namespace
                .getRaw()
                .execute(Command.newBuilder()
                        .setPut(PutRequest.newBuilder()
                                .setKey(ByteString.copyFromUtf8("lock" + index))
                                .setValue(ByteString.copyFromUtf8(VALUE.substring(18_500)))
                                .setSessionId(sessionId))
                        .build());
        client.startCalls(500, 20, put).forEach(client::await);

        cluster.getNode(failedNode).kill();
        cluster.runForMillis(2000);

        assertThatCode(() -> client.await(put.apply(500))).doesNotThrowAnyException();
    }

    @Test
    void deletionFreesAnOvercommittedGroupAfterManyRegistrations() {
        startOvercommittedClusterWithoutDiskSpace();
        long initialCommitNumber = getHighestCommitNumber();
        for (int index = 0; index < 720; index++) {
            ScriptedClient otherClient = new ScriptedClient(cluster, "other" + index);
            var _ = otherClient.namespace.deleteAsync("absent");
            cluster.runForMillis(50);
            otherClient.client.abort();
        }
        assertThat(getHighestCommitNumber() - initialCommitNumber)
                .as("log entries during 720 registrations")
                .isLessThan(20);
        ScriptedClient operator = new ScriptedClient(cluster, "operator");

        assertThatCode(() -> operator.await(operator.namespace.deleteAsync(KeyRange.prefix("key"))))
                .doesNotThrowAnyException();
    }

    @Test
    void deletionFreesAnOvercommittedGroupAfterManyDeletionsOfAbsentKeys() {
        startOvercommittedClusterWithoutDiskSpace();
        ScriptedClient otherClient = new ScriptedClient(cluster, "other");

        otherClient.startCalls(5000, 2, _ -> otherClient.namespace.deleteAsync("absent"));
        cluster.runForMillis(30_000);
        ScriptedClient operator = new ScriptedClient(cluster, "operator");

        assertThatCode(() -> operator.await(operator.namespace.deleteAsync(KeyRange.prefix("key"))))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionFreesAnOvercommittedGroupWhoseCheckpointDoesNotFitOnDisk(boolean isTransaction) {
        Command put = startOvercommittedClusterWithoutDiskSpace();

        ScriptedClient operator = new ScriptedClient(cluster, "operator");
        if (isTransaction) {
            operator.await(operator.namespace.commitAsync(Transaction.of(Operation.delete(KeyRange.prefix("key")))));
        } else {
            operator.await(operator.namespace.deleteAsync(KeyRange.prefix("key")));
        }
        cluster.runForMillis(60_000);

        client.await(client.namespace.getRaw().execute(put));
        assertThat(getUsedBytes(primary, "heap_bytes")).isLessThan(HEAP_BYTES / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithoutDiskSpaceForACheckpointStopsNoOverwrite(boolean isPrimary) {
        startCluster();
        putValues("key", 100);
        client.put("large", VALUE.repeat(25));
        ScriptedNode node = cluster.getNode(isPrimary ? primary : backups.getFirst());
        node.setDiskSpace(new DiskSpace(1L << 30, 1 << 20));
        cluster.runForMillis(1000);

        for (int index = 0; index < 60; index++) {
            client.put("large", VALUE.repeat(25));
        }
        assertThat(getUsedBytes(isPrimary ? primary : backups.getFirst(), "log_bytes"))
                .isLessThan(24L << 20);
        assertThat(haveEqualCommitNumbers()).isFalse();

        node.setDiskSpace(DiskSpace.UNLIMITED);
        cluster.waitUntil("the member has caught up", this::haveEqualCommitNumbers);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithAStalledCheckpointStopsNoOverwrite(boolean isPrimary) {
        startCluster(LIMITS);
        putValues("key", 100);
        String node = isPrimary ? primary : backups.getFirst();
        cluster.getNode(node).stallCheckpoints(120_000);

        for (int round = 0; round < 6; round++) {
            putValues("key", 100);
            assertThat(getUsedBytes(node, "heap_bytes")).isLessThan(HEAP_BYTES * 85 / 100);
        }
        assertThat(haveEqualCommitNumbers()).isFalse();

        cluster.runForMillis(120_000);
        cluster.waitUntil("the member has caught up", this::haveEqualCommitNumbers);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithAStalledCheckpointThatTheQuorumNeedsLimitsEphemeralPuts(boolean isPrimary) {
        startCluster(LIMITS);
        Command put = Command.newBuilder()
                .setPut(PutRequest.newBuilder()
                        .setKey(ByteString.copyFromUtf8("key"))
                        .setValue(ByteString.copyFromUtf8(VALUE.substring(18_000)))
                        .setSessionId(client.openSession().getId()))
                .build();
        String node = isPrimary ? primary : backups.getFirst();
        cluster.getNode(node).stallCheckpoints(60_000);
        cluster.getNode(backups.getLast()).kill();

        client.startCalls(4000, 5, _ -> client.namespace.getRaw().execute(put));

        assertThat(getUsedBytes(node, "log_bytes")).isLessThan(HEAP_BYTES / 2);
        assertThat(getUsedBytes(node, "heap_bytes")).isLessThan(HEAP_BYTES * 85 / 100);
        cluster.runForMillis(60_000);
        client.await(client.namespace.getRaw().execute(put));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithAStalledCheckpointQueuesAtMostOneDownload(boolean isWritingCheckpoint) {
        startCluster(LIMITS);
        putValues("key", 100);
        cluster.runForMillis(5000);
        ScriptedNode node = cluster.getNode(backups.getFirst());
        node.stallCheckpoints(120_000);
        Runnable overwrite = () -> IntStream.range(0, 4).forEach(_ -> putValues("key", 100));
        if (isWritingCheckpoint) {
            overwrite.run();
        } else {
            runDuringPause(backups.getFirst(), overwrite);
        }
        cluster.runForMillis(70_000);

        assertThat(node.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED)).isLessThanOrEqualTo(1);
        cluster.runForMillis(50_000);
        cluster.waitUntil("the member has caught up", this::haveEqualCommitNumbers);
    }

    @Test
    void memberWithAStalledCheckpointDelaysWritesWhileTheQuorumNeedsIt() {
        startCluster(LIMITS);
        putValues("key", 100);
        cluster.getNode(backups.getFirst()).stallCheckpoints(120_000);
        cluster.getNode(backups.getLast()).kill();

        client.startCalls(1000, 50, _ -> client.namespace.putAsync("key0", VALUE));

        assertThat(getUsedBytes(backups.getFirst(), "heap_bytes")).isLessThan(HEAP_BYTES * 85 / 100);
        cluster.runForMillis(120_000);
        client.put("key0", VALUE);
    }

    @Test
    void fullNodeIsRelievedByALargerOne() {
        cluster = ScriptedCluster.startInitialized(4, seed);
        cluster.run(
                "n1",
                AdminRequest.newBuilder()
                        .setSetBalancer(SetBalancerRequest.newBuilder().setPaused(false)));
        cluster.runForMillis(120_000);
        client = new ScriptedClient(cluster, "worker");
        cluster.restartWithLimits(LIMITS, List.of(client.findPrimary()));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        for (int index = 0; index < 300; index++) {
            client.await(client.namespace.putAsync("key" + index, VALUE).exceptionally(_ -> 0L));
        }
        assertThatThrownBy(() -> client.put("new", VALUE)).hasCauseInstanceOf(QuotaExceededException.class);
        cluster.runForMillis(300_000);

        assertThatCode(() -> client.put("new", VALUE)).doesNotThrowAnyException();
    }

    @Test
    void fullNodeAcceptsALargeTransactionThatEnlargesNoKey() {
        startCluster(createLimits(20 << 20));
        IntStream.range(0, 10).forEach(index -> client.put("key" + index, VALUE.repeat(50)));
        Transaction txn = Transaction.of(IntStream.range(0, 10)
                .mapToObj(index -> Operation.put("key" + index, ""))
                .toArray(Operation[]::new));

        assertThatCode(() -> client.await(client.namespace.commitAsync(txn))).doesNotThrowAnyException();
    }

    @Test
    void slowPagedListOfAFullNodeCompletesUnderOverwrites() {
        startCluster(LIMITS);
        putValues("key", 235);
        RawNamespace raw = client.namespace.getRaw();
        RangeRequest.Builder range = RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("k"))
                .setRangeEnd(ByteString.copyFromUtf8("l"))
                .setKeysOnly(true)
                .setLimit(1);
        RangeResponse page = client.await(
                        raw.call(Request.newBuilder().setRange(range).build()))
                .getRange();
        client.startCalls(100, 100, _ -> client.namespace.putAsync("key0", VALUE));
        range.setRevision(page.getRevision())
                .setKey(page.getKeyValues(0).getKey().concat(ByteString.copyFrom(new byte[1])));

        assertThatCode(() -> client.await(
                        raw.call(Request.newBuilder().setRange(range).build())))
                .doesNotThrowAnyException();
    }

    private Namespace createSecondNamespace() {
        cluster.run(
                "n3",
                AdminRequest.newBuilder()
                        .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                                .setNamespace("emptied")
                                .setRequestToken(1)));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE, "emptied");
        return client.client.getNamespace("emptied");
    }

    private void putAndDeleteValues(Namespace namespace) {
        IntStream.range(0, 220).forEach(index -> client.await(namespace.putAsync("old" + index, VALUE)));
        client.await(namespace.deleteAsync(KeyRange.prefix("old")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyOfADeletionWithAnIdleWatchDelaysNoNewKey(boolean isSameNamespace) {
        startCluster(LIMITS);
        Namespace emptied = isSameNamespace ? client.namespace : createSecondNamespace();
        client.await(emptied.watchAsync(KeyRange.prefix("unrelated"), 0, _ -> {}));
        putAndDeleteValues(emptied);
        cluster.runForMillis(1000);
        long startMillis = cluster.getNowMillis();

        putValues("new", 150);

        assertThat(cluster.getNowMillis() - startMillis).isLessThan(10_000);
    }

    private void startClusterWithUnavailableEmptiedNamespace(long outageDelayMillis) {
        cluster = ScriptedCluster.startInitialized(5, seed);
        cluster.restartWithLimits(LIMITS, List.of("n3"));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        client = new ScriptedClient(cluster, "worker");
        Namespace emptied = createSecondNamespace();
        moveNamespace("emptied", "n1", "n2", "n3");
        moveNamespace(ScriptedClient.NAMESPACE, "n3", "n4", "n5");
        client.put("probe", VALUE);
        putAndDeleteValues(emptied);
        cluster.runForMillis(outageDelayMillis);
        cluster.getNode("n1").kill();
        cluster.getNode("n2").kill();
    }

    @Test
    void historyOfAnUnavailableNamespaceRefusesNoNewKeyInAnother() {
        startClusterWithUnavailableEmptiedNamespace(500);

        assertThatCode(() -> putValues("new", 150)).doesNotThrowAnyException();
    }

    @Test
    void historyOfAnUnavailableNamespaceDelaysNoOverwriteInAnother() {
        startClusterWithUnavailableEmptiedNamespace(500);

        putValues("new", 150);
        IntStream.range(0, 100).forEach(_ -> client.put("probe", VALUE));

        cluster.getNode("n1").start();
        cluster.getNode("n2").start();
        cluster.runForMillis(10_000);
        putValues("new", 150);
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE, "emptied");
    }

    @Test
    void namespaceWithoutAQuorumReleasesItsUnusedAllocationWithoutAnEvent() {
        cluster = ScriptedCluster.startInitialized(5, seed);
        cluster.restartWithLimits(createLimits(16 * HEAP_BYTES), cluster.getNodeNames());
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
        replaceMembers(cluster.getNodeNames());
        connectClient();
        // This backup still reaches its primary, so it starts no view change.
        String backup = backups.getFirst();
        cluster.getNode(backup).skipSleepVerification();
        for (String other : backups.subList(1, 3)) {
            cluster.network.blockLink(backup, other, 60 * Scheduler.SECOND);
            cluster.network.blockLink(other, backup, 60 * Scheduler.SECOND);
        }
        cluster.runForMillis(8000);
        client.put("key", VALUE);
        client.await(client.namespace.compareAndSetAsync("absent", VALUE.repeat(25), 1));
        cluster.runForMillis(500);
        long initialBytes = getUsedBytes(backup, "memory_bytes");

        cluster.getNode(backups.getLast()).kill();
        cluster.runForMillis(1600);

        assertThat(initialBytes - getUsedBytes(backup, "memory_bytes")).isGreaterThan(20L * VALUE.length());
    }

    @Test
    void historyOfADeletionDoesNotBlockAForcedRecovery() {
        assertForcedRecoverySucceedsAfterADeletion(500);
    }

    @Test
    void forcedRecoverySucceedsAfterTheCompactionOfADeletion() {
        assertForcedRecoverySucceedsAfterADeletion(40_000);
    }

    private void assertForcedRecoverySucceedsAfterADeletion(long outageDelayMillis) {
        startClusterWithUnavailableEmptiedNamespace(outageDelayMillis);
        cluster.runForMillis(10_000);

        cluster.run(
                "n3",
                AdminRequest.newBuilder()
                        .setForceRecovery(NamespaceName.newBuilder().setNamespace("emptied")));

        ScriptedClient writer = new ScriptedClient(cluster, "writer");
        assertThat(writer.await(writer.client.getNamespace("emptied").putAsync("new", VALUE)))
                .isPositive();
    }

    private void moveNamespace(String name, String... nodes) {
        cluster.run(
                "n3",
                AdminRequest.newBuilder()
                        .setMoveNamespace(MoveNamespaceRequest.newBuilder()
                                .setNamespace(name)
                                .addAllNodes(List.of(nodes))));
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE, "emptied");
    }

    @Test
    void concurrentJoinsAreRefusedOnceTheirShardsDoNotFit() {
        startCluster(LIMITS);
        List<CompletableFuture<CommandResult>> joins = joinShardSets(40, 1000);
        client.await(joins.getLast().exceptionally(_ -> null));

        assertThat(joins.getFirst()).isCompleted();
        assertThatThrownBy(joins.getLast()::join).hasCauseInstanceOf(QuotaExceededException.class);
        assertStateStaysWithinHeap(primary);
    }

    @Test
    void transactionWhoseCopiesDoNotFitIsRefused() {
        startCluster(LIMITS);
        TxnRequest.Builder txn = TxnRequest.newBuilder();
        for (int index = 0; index < 45; index++) {
            client.put("key" + index, VALUE.repeat(5));
            txn.addSuccessBuilder()
                    .getPutBuilder()
                    .setKey(ByteString.copyFromUtf8("key" + index))
                    .setKeepValue(true);
        }

        assertThatThrownBy(() -> client.await(client.namespace
                        .getRaw()
                        .execute(Command.newBuilder().setTxn(txn).build())))
                .hasCauseInstanceOf(QuotaExceededException.class)
                .hasMessageContainingAll("memory_bytes", "required=");
    }

    @Test
    void emptyNamespacesAreRefusedBeforeTheyFillTheHeap() {
        startCluster(createLimits(1 << 20));

        assertThatThrownBy(() -> {
                    for (int index = 1; index <= 30; index++) {
                        client.await(client.client
                                .getAdmin()
                                .callAsync(AdminRequest.newBuilder()
                                        .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                                                .setNamespace("empty" + index)
                                                .setRequestToken(index))
                                        .build()));
                        cluster.runForMillis(500);
                    }
                })
                .hasCauseInstanceOf(QuotaExceededException.class);
    }

    @Test
    void lastOverwriteOfAnIdleNamespaceDoesNotKeepTheWindowClosed() {
        startCluster(LIMITS);
        putValues("key", 180);
        client.put("large", VALUE.repeat(50));
        client.put("large", VALUE.repeat(50));
        cluster.runForMillis(2000);

        assertThat(getUsedBytes(primary, "history_bytes")).isLessThan(HEAP_BYTES / 20);
    }

    @Test
    void transferFromANearlyFullNodeCompletesUnderOverwrites() {
        startCluster(createOptions(NamespaceOptions.DEFAULT, 1 << 20, 1 << 20, 16_384));
        cluster.restartWithLimits(LIMITS, cluster.getNodeNames());
        putValues("key", 235);
        primary = client.findPrimary();
        ScriptedNode backup = cluster.getNode(primary.equals("n1") ? "n2" : "n1");
        backup.restartEmpty();

        for (long endMillis = cluster.getNowMillis() + 15_000; cluster.getNowMillis() < endMillis; ) {
            client.put("key0", VALUE);
            cluster.runForMillis(10);
        }

        assertThat(backup.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_FAILED)).isZero();
        assertThat(cluster.getStatus(primary, ScriptedClient.NAMESPACE).getMembersList())
                .allMatch(member -> member.getStatus().equals("normal"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pagedListOfAFullNodeCompletesUnderOverwrites(boolean readsFromBackup) {
        startCluster(LIMITS);
        putValues("key", 235);
        ScriptedClient reader = new ScriptedClient(cluster, "reader");
        reader.disconnectFrom(readsFromBackup ? List.of(primary) : backups, 60_000);
        reader.getValue("key0");
        RangeRequest.Builder range = RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("k"))
                .setRangeEnd(ByteString.copyFromUtf8("l"))
                .setLimit(1);
        CompletableFuture<Long> put = client.namespace.putAsync("key0", VALUE);

        for (int index = 0; index < 235; index++) {
            RangeResponse page = reader.await(reader.namespace
                            .getRaw()
                            .call(Request.newBuilder().setRange(range).build()))
                    .getRange();
            assertThat(page.getMore()).isEqualTo(index < 234);
            range.setRevision(index == 0 ? page.getRevision() : range.getRevision())
                    .setKey(page.getKeyValues(0).getKey().concat(ByteString.copyFrom(new byte[1])));
            put = put.isDone() ? client.namespace.putAsync("key0", VALUE.substring(16_000)) : put;
            cluster.runForMillis(20);
        }
        client.await(put);
    }

    /** Lists all keys while a client overwrites one, and returns the number of overwrites. */
    private int listUnderOverwrites(ScriptedClient reader, int pageKeyCount, int pauseMillis, String value) {
        return listUnderWrites(reader, pageKeyCount, pauseMillis, _ -> client.namespace.putAsync("large", value));
    }

    /** Lists all keys, starts each write once the previous one has ended, and returns the number of successful writes. */
    private int listUnderWrites(
            ScriptedClient reader, int pageKeyCount, int pauseMillis, IntFunction<CompletableFuture<Long>> write) {
        RangeRequest.Builder range = RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("k"))
                .setRangeEnd(ByteString.copyFromUtf8("l"))
                .setLimit(pageKeyCount);
        CompletableFuture<Long> put = CompletableFuture.completedFuture(0L);
        int putCount = 0;
        while (true) {
            RangeResponse page = reader.await(reader.namespace
                            .getRaw()
                            .call(Request.newBuilder().setRange(range).build()))
                    .getRange();
            if (!page.getMore()) {
                return putCount;
            }
            range.setRevision(range.getRevision() == 0 ? page.getRevision() : range.getRevision())
                    .setKey(page.getKeyValuesList().getLast().getKey().concat(ByteString.copyFrom(new byte[1])));
            for (int step = 0; step < pauseMillis / 20; step++) {
                if (put.isDone()) {
                    putCount += put.isCompletedExceptionally() ? 0 : 1;
                    put = write.apply(putCount);
                }
                cluster.runForMillis(20);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupOfAFullNodeCompletesUnderLargeOverwrites(boolean readsFromBackup) {
        startCluster(LIMITS);
        client.put("large", VALUE.repeat(3));
        putValues("key", 230);
        ScriptedClient reader = new ScriptedClient(cluster, "reader");
        reader.disconnectFrom(readsFromBackup ? List.of(primary) : backups, 60_000);
        reader.getValue("key0");

        assertThat(listUnderOverwrites(reader, 25, 3000, VALUE.repeat(3))).isGreaterThan(1);

        client.put("large", VALUE.repeat(3));
        cluster.runForMillis(6000);
        assertThat(getUsedBytes(primary, "history_bytes")).isLessThan(HEAP_BYTES / 20);
    }

    /** The list needs the former values of all keys, which exceed {@code history_bytes} about twenty times. */
    @ParameterizedTest
    @CsvSource({"false, 230, 20000, 1", "true, 230, 20000, 1", "false, 4000, 1000, 20", "true, 4000, 1000, 20"})
    void listOfAFullNodeCompletesUnderScatteredWrites(
            boolean readsFromBackup, int keyCount, int valueBytes, int concurrency) {
        startCluster(LIMITS);
        String value = "x".repeat(valueBytes);
        IntStream.range(0, keyCount).forEach(index -> client.put("key" + index, value));
        ScriptedClient reader = new ScriptedClient(cluster, "reader");
        reader.disconnectFrom(readsFromBackup ? List.of(primary) : backups, 120_000);
        reader.getValue("key0");
        IntFunction<CompletableFuture<Long>> write = round -> IntStream.range(0, concurrency)
                .mapToObj(index -> client.namespace.putAsync("key" + (round * concurrency + index) % keyCount, value))
                .toList()
                .getLast();

        assertThat(listUnderWrites(reader, keyCount / 100, 200, write)).isGreaterThan(15);

        assertThat(getUsedBytes(primary, "heap_bytes")).isLessThan(HEAP_BYTES * 85 / 100);
        long endMillis = cluster.getNowMillis();
        IntStream.range(0, 30).forEach(round -> client.await(write.apply(round)));
        assertThat(cluster.getNowMillis() - endMillis).isLessThan(5000);
    }

    @Test
    void listOfSingleKeysDelaysScatteredWritesOnlyForALimitedTime() {
        startCluster(LIMITS);
        putValues("key", 230);
        long startMillis = cluster.getNowMillis();
        ScriptedClient writer = new ScriptedClient(cluster, "writer");
        List<Throwable> failures = new ArrayList<>();

        assertThatThrownBy(() -> listUnderWrites(
                        new ScriptedClient(cluster, "reader"),
                        1,
                        400,
                        index -> writer.namespace
                                .withTimeout(Duration.ofSeconds(2))
                                .putAsync("key" + index % 230, VALUE)
                                .whenComplete((_, failure) ->
                                        Optional.ofNullable(failure).ifPresent(failures::add))))
                .hasCauseInstanceOf(CompactedException.class);

        assertThat(cluster.getNowMillis() - startMillis).isBetween(60_000L, 70_000L);
        assertThat(failures)
                .isNotEmpty()
                .allSatisfy(failure -> assertThat(failure).hasMessageContaining("paged list"));
    }

    @Test
    void readersOfFirstPagesDelayNoScatteredWrite() {
        startCluster(LIMITS);
        putValues("key", 230);
        Request firstPage = Request.newBuilder()
                .setRange(RangeRequest.newBuilder()
                        .setKey(ByteString.copyFromUtf8("k"))
                        .setRangeEnd(ByteString.copyFromUtf8("l"))
                        .setLimit(5))
                .build();

        for (int index = 0; index < 100; index++) {
            client.await(client.namespace.getRaw().call(firstPage));
            CompletableFuture<Long> put = client.namespace.putAsync("key" + index, VALUE);
            cluster.runForMillis(200);
            assertThat(put).isCompleted();
        }
    }

    @Test
    void listOfSingleKeysCompletesAndDelaysNoOverwrite() {
        startCluster(LIMITS);
        client.put("large", VALUE.repeat(3));
        putValues("key", 230);

        assertThat(listUnderOverwrites(new ScriptedClient(cluster, "reader"), 1, 100, VALUE.repeat(3)))
                .as("puts, of at most 5 per page")
                .isGreaterThan(230 * 4);
    }

    /** The keys take about 20% or 80% of the limit of {@code memory_bytes}. */
    @ParameterizedTest
    @CsvSource({"50, 20000", "50, 10000", "190, 20000"})
    void slowListDelaysNoWriteUnlessAMemberIsNearlyFull(int keyCount, int valueBytes) {
        assertSlowListDelaysNoWrite(keyCount, valueBytes);
    }

    @Test
    void slowListOfAFullNodeDelaysNoWrite() {
        assertSlowListDelaysNoWrite(230, VALUE.length());
    }

    private void assertSlowListDelaysNoWrite(int keyCount, int valueBytes) {
        startCluster(LIMITS);
        putValues("key", keyCount);
        ScriptedClient reader = new ScriptedClient(cluster, "reader");
        RangeRequest.Builder range = RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("k"))
                .setRangeEnd(ByteString.copyFromUtf8("l"))
                .setRevision(client.put("key0", VALUE))
                .setLimit(1);
        String value = "x".repeat(valueBytes);

        for (int pageIndex = 0; pageIndex < 25; pageIndex++) {
            // The list ends as compacted once the writes exceed history_bytes.
            reader.await(reader.namespace
                    .getRaw()
                    .call(Request.newBuilder().setRange(range).build())
                    .thenAccept(response -> range.setKey(
                            response.getRange().getKeyValues(0).getKey().concat(ByteString.copyFrom(new byte[1]))))
                    .exceptionally(failure -> {
                        assertThat(failure).hasCauseInstanceOf(CompactedException.class);
                        return null;
                    }));
            List<CompletableFuture<Long>> puts =
                    client.startCalls(10, 50, _ -> client.namespace.putAsync("key0", value));
            cluster.runForMillis(500);

            assertThat(puts)
                    .as("puts after page %d", pageIndex)
                    .allSatisfy(put -> assertThat(put).isCompleted());
        }
    }

    /** The keys take about 70% of the limit of {@code memory_bytes}. Each list ends as compacted, and is repeated. */
    @Test
    void repeatedListsDelayWritesOnlyOnceIfNoMemberIsNearlyFull() {
        repeatListsUnderOverwrites();
    }

    @Test
    void shortListCompletesSoonAfterOneThatDelayedWrites() {
        assertShortListCompletesAfterRepeatedLists(0);
    }

    @Test
    void shortListCompletesThirtySecondsAfterOneThatDelayedWrites() {
        assertShortListCompletesAfterRepeatedLists(30_000);
    }

    private void assertShortListCompletesAfterRepeatedLists(int pauseMillis) {
        repeatListsUnderOverwrites();
        client.put("large", VALUE);
        cluster.runForMillis(pauseMillis);
        ScriptedClient reader = new ScriptedClient(cluster, "later-reader");

        assertThatCode(() -> listUnderOverwrites(reader, 25, 300, VALUE)).doesNotThrowAnyException();
    }

    private void repeatListsUnderOverwrites() {
        startCluster(LIMITS);
        putValues("key", 160);
        ScriptedClient reader = new ScriptedClient(cluster, "reader");
        List<ScriptedClient> writers = IntStream.range(0, 40)
                .mapToObj(index -> new ScriptedClient(cluster, "writer" + index))
                .toList();
        RangeRequest.Builder range = RangeRequest.newBuilder()
                .setKey(ByteString.copyFromUtf8("k"))
                .setRangeEnd(ByteString.copyFromUtf8("l"))
                .setLimit(1);
        List<CompletableFuture<Long>> largePuts = new ArrayList<>();
        List<CompletableFuture<Long>> smallPutMillis = new ArrayList<>();

        for (int pageIndex = 0; pageIndex < 100; pageIndex++) {
            reader.await(reader.namespace
                    .getRaw()
                    .call(Request.newBuilder().setRange(range).build())
                    .thenApply(response -> response.getRange())
                    .thenApply(page -> range.setRevision(
                                    range.getRevision() == 0 ? page.getRevision() : range.getRevision())
                            .setKey(page.getKeyValues(0).getKey().concat(ByteString.copyFrom(new byte[1]))))
                    .exceptionally(failure -> {
                        assertThat(failure).hasCauseInstanceOf(CompactedException.class);
                        return range.clearRevision().setKey(ByteString.copyFromUtf8("k"));
                    }));
            long startMillis = cluster.getNowMillis();
            smallPutMillis.add(
                    client.namespace.putAsync("small", "x").thenApply(_ -> cluster.getNowMillis() - startMillis));
            largePuts.addAll(client.startCalls(
                    6,
                    40,
                    index -> writers.get((largePuts.size() + index) % writers.size())
                            .namespace
                            .putAsync("key0", VALUE)));
        }
        cluster.runForMillis(1000);

        assertThat(largePuts)
                .filteredOn(put -> !put.isDone() || put.isCompletedExceptionally())
                .isEmpty();
        assertThat(smallPutMillis)
                .allSatisfy(millis -> assertThat(client.await(millis)).isLessThan(2000));
    }

    /** The keys take about 70% or 85% of the limit of {@code memory_bytes}, and the list takes about 2 s. */
    @ParameterizedTest
    @CsvSource({"160, false", "200, false", "200, true"})
    void shortListCompletesUnderLargeOverwritesIfNoMemberIsNearlyFull(int keyCount, boolean readsFromBackup) {
        startCluster(LIMITS);
        client.put("large", VALUE);
        putValues("key", keyCount);
        ScriptedClient reader = new ScriptedClient(cluster, "reader");
        reader.disconnectFrom(readsFromBackup ? List.of(primary) : backups, 60_000);
        reader.getValue("key0");

        assertThat(listUnderOverwrites(reader, 25, 300, VALUE)).isGreaterThan(25);
    }

    @Test
    void listCompletesUnderLargeOverwritesIfNoMemberIsNearlyFull() {
        startCluster(LIMITS);
        client.put("large", VALUE.repeat(3));
        putValues("key", 190);
        ScriptedClient reader = new ScriptedClient(cluster, "reader");

        assertThatCode(() -> listUnderOverwrites(reader, 25, 3000, VALUE.repeat(3)))
                .doesNotThrowAnyException();
    }

    @Test
    void listCompletesUnderLargeOverwritesIfOnlyABackupIsFull() {
        startClusterWithSmallBackup();
        client.put("large", VALUE.repeat(3));
        putValues("key", 230);

        assertThat(listUnderOverwrites(new ScriptedClient(cluster, "reader"), 25, 3000, VALUE.repeat(3)))
                .isGreaterThan(1);
    }

    /** Release 0.2.0 admitted keys up to 75% of the heap. */
    @Test
    void nodeAboveItsLimitServesAndRecovers() {
        startCluster();
        putValues("key", 312);
        cluster.restartWithLimits(LIMITS, cluster.getNodeNames());
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);

        putValues("key", 312);
        assertThat(getUsedBytes(primary, "memory_bytes")).isGreaterThan(HEAP_BYTES * 3 / 4);
        assertThat(client.becomeLeader().isLeader()).isTrue();
        cluster.getNode(backups.getFirst()).restartEmpty();
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
    }

    enum StateKind {
        SHARDS,
        ELECTIONS,
        SESSIONS,
        EPHEMERAL_KEYS
    }

    /** Adds state that release 0.2.0 counted as 78 to 80% of {@link #HEAP_BYTES}. */
    private void fillAsEarlierRelease(StateKind kind) {
        long sessionId = client.await(client.namespace.openSessionAsync(Duration.ofSeconds(60)))
                .getId();
        SessionRef session = SessionRef.newBuilder().setSessionId(sessionId).build();
        int commandCount = switch (kind) {
            case SHARDS -> 4;
            case ELECTIONS -> 16_500;
            case SESSIONS -> 20_300;
            case EPHEMERAL_KEYS -> 35_300;
        };
        IntFunction<Command.Builder> createCommand = index -> switch (kind) {
            case SHARDS ->
                Command.newBuilder()
                        .setJoinShardSet(JoinShardSetRequest.newBuilder()
                                .setShardSet("s" + index)
                                .setShardCount(4200)
                                .setSession(session));
            case ELECTIONS ->
                Command.newBuilder()
                        .setCampaign(CampaignRequest.newBuilder()
                                .setElection("e" + index)
                                .setSession(session));
            case SESSIONS ->
                Command.newBuilder()
                        .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(3_600_000));
            case EPHEMERAL_KEYS ->
                Command.newBuilder()
                        .setPut(PutRequest.newBuilder()
                                .setKey(ByteString.copyFromUtf8("k" + index))
                                .setSessionId(sessionId));
        };
        for (int first = 0; first < commandCount; first += 100) {
            IntStream.range(first, Math.min(first + 100, commandCount))
                    .mapToObj(index -> client.namespace
                            .getRaw()
                            .execute(createCommand.apply(index).build()))
                    .toList()
                    .forEach(client::await);
            // These nodes have no limit yet. Release 0.2.0 compacted a history beyond a twelfth of its heap.
            if (kind == StateKind.EPHEMERAL_KEYS && first % 2000 == 0) {
                compactHistory(client.await(client.namespace.getInfoAsync()).getRevision());
            }
        }
    }

    private void compactHistory(long revision) {
        client.await(client.namespace
                .getRaw()
                .execute(Command.newBuilder()
                        .setCompact(CompactRequest.newBuilder().setRevision(revision))
                        .build()));
    }

    @ParameterizedTest
    @EnumSource
    void nodesThatAnEarlierReleaseFilledAreUpgradedWithTheSameHeap(StateKind kind) {
        startClusterWithGroupLevel(2);
        String value = VALUE.substring(19_000);
        client.put("probe", value);
        fillAsEarlierRelease(kind);
        compactHistory(client.put("probe", value));

        for (String name : cluster.getNodeNames()) {
            ScriptedNode node = cluster.getNode(name);
            node.kill();
            client.startCalls(50, 10, _ -> client.namespace.putAsync("probe", value))
                    .forEach(client::await);
            node.setLimits(LIMITS);
            node.setFeatureLevel(FeatureLevel.CURRENT);
            node.start();
            cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);
            client.startCalls(50, 10, _ -> client.namespace.putAsync("probe", value))
                    .forEach(client::await);
        }
        cluster.removeAbsentNode();
        cluster.waitUntil(
                "the feature level has risen",
                () -> client.await(client.namespace.getInfoAsync()).getFeatureLevel() == FeatureLevel.CURRENT);
        cluster.getNode("n1").restartEmpty();
        cluster.waitUntilHealthy(ScriptedClient.NAMESPACE);

        client.startCalls(500, 10, _ -> client.namespace.putAsync("probe", value))
                .forEach(client::await);
        assertThat(getUsedBytes("n1", "memory_bytes")).isBetween(HEAP_BYTES * 78 / 100, HEAP_BYTES * 80 / 100);
        assertThat(client.becomeLeader().isLeader()).isTrue();
    }

    @Test
    void rangeComparisonsCauseACheckpointAlthoughTheirLogIsShort() {
        startCluster();
        putSmallKeys(10_000);
        Compare compare = Compare.newBuilder()
                .setKey(ByteString.copyFromUtf8("k"))
                .setRangeEnd(ByteString.copyFromUtf8("l"))
                .setVersion(1)
                .build();
        Transaction txn = new Transaction(TxnRequest.newBuilder()
                        .addAllCompares(Collections.nCopies(100, compare))
                        .build())
                .then(Operation.put("other", ""));
        assertThat(cluster.getNode(primary).disk.listFiles()).noneMatch(name -> name.startsWith("checkpoint-"));

        for (int index = 0; index < 22; index++) {
            client.await(client.namespace.commitAsync(txn));
        }
        cluster.runForMillis(1000);

        assertThat(cluster.getNode(primary).disk.listFiles()).anyMatch(name -> name.startsWith("checkpoint-"));
    }

    @Test
    void joinsOfALargeShardSetCauseACheckpointAlthoughTheirLogIsShort() {
        startCluster();
        joinAndCloseSession(2000);
        joinAndCloseSession(0);
        cluster.runForMillis(1000);
        assertThat(cluster.getNode(primary).disk.listFiles()).noneMatch(name -> name.startsWith("checkpoint-"));

        for (int index = 0; index < 12; index++) {
            joinAndCloseSession(0);
        }
        cluster.runForMillis(1000);

        for (String node : List.of(primary, backups.getFirst(), backups.getLast())) {
            assertThat(cluster.getNode(node).disk.listFiles()).anyMatch(name -> name.startsWith("checkpoint-"));
        }
    }

    private void joinAndCloseSession(long membershipMillis) {
        RawNamespace raw = client.namespace.getRaw();
        long sessionId = client.await(raw.execute(Command.newBuilder()
                        .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(60_000))
                        .build()))
                .getSession()
                .getSessionId();
        SessionRef session = SessionRef.newBuilder().setSessionId(sessionId).build();
        client.await(raw.execute(Command.newBuilder()
                .setJoinShardSet(JoinShardSetRequest.newBuilder()
                        .setShardSet("routes")
                        .setShardCount(20_000)
                        .setSession(session))
                .build()));
        cluster.runForMillis(membershipMillis);
        client.await(raw.execute(Command.newBuilder().setCloseSession(session).build()));
    }
}
