package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.etcd.EtcdClient;
import io.viewstamp.testkit.etcd.EtcdProcesses;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.programs.Programs;
import io.viewstamp.testkit.programs.RunningProgram;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports from a real etcd. */
class ImportTest {
    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private static LocalCluster cluster;
    private static CommandRunner cli;

    private Driver.Cluster server;
    private EtcdClient etcd;

    @BeforeAll
    static void startCluster() {
        Programs.requireEtcd();
        cluster = LocalCluster.start(new ClusterOptions(3).setEtcdApi(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
        cli = new CommandRunner(cluster.getEndpoints());
    }

    @AfterAll
    static void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @BeforeEach
    void startEtcd(@TempDir Path logDirectory) {
        server = EtcdProcesses.start(new Driver.Layout(1, List.of(), List.of(), logDirectory), 1);
        etcd = new EtcdClient(getSourceAddress(), "");
    }

    @AfterEach
    void stopEtcd() {
        etcd.close();
        server.close();
    }

    private String getSourceAddress() {
        return EtcdProcesses.getAddress(server.getEndpoints().getFirst());
    }

    private static EtcdClient connectToCopy(String namespace) {
        return new EtcdClient(cluster.getEtcdEndpoints().getFirst(), namespace);
    }

    private RunningProgram startFollower(String namespace, String... options) {
        RunningProgram follower = launchFollower(namespace, options);
        follower.waitForOutput("following etcd");
        return follower;
    }

    private RunningProgram launchFollower(String namespace, String... options) {
        List<String> arguments = new ArrayList<>(List.of(
                "import",
                "--follow",
                "--from-etcd=http://" + getSourceAddress(),
                "--endpoints=" + String.join(",", cluster.getEndpoints()),
                "--timeout=60s",
                "--namespace=" + namespace));
        arguments.addAll(List.of(options));
        return new RunningProgram(ChildProcesses.buildViewstampCommand("client", List.of(), arguments));
    }

    private static List<Etcd.KeyValue> listKeys(EtcdClient client) {
        return client.call(
                        EtcdMethods.RANGE,
                        Etcd.RangeRequest.newBuilder()
                                .setKey(ZERO_BYTE)
                                .setRangeEnd(ZERO_BYTE)
                                .build())
                .getKvsList();
    }

    private void putLeasedKey(String key, long leaseId) {
        etcd.call(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder()
                        .setKey(ByteString.copyFromUtf8(key))
                        .setLease(leaseId)
                        .build());
    }

    private static Etcd.LockRequest createLockRequest(long leaseId) {
        return Etcd.LockRequest.newBuilder()
                .setName(ByteString.copyFromUtf8("lock"))
                .setLease(leaseId)
                .build();
    }

    @Test
    void copyKeepsRevisionsAndItsLeasesExpireAndGrantNoSecondLock() {
        for (int index = 0; index < 40; index++) {
            etcd.put("key/" + index % 30, ByteString.copyFromUtf8("v".repeat(index * 2000)));
        }
        etcd.put("largest", ByteString.copyFrom(new byte[1_500_000]));
        List<Etcd.KeyValue> persistentKeys = listKeys(etcd);
        long heldLeaseId = etcd.grantLease(600);
        etcd.call(EtcdMethods.LOCK, createLockRequest(heldLeaseId));
        putLeasedKey("short", etcd.grantLease(8));

        CommandRunner.Outcome outcome = cli.run("import -n copied --from-etcd 127.0.0.1:1," + getSourceAddress());

        assertThat(outcome.getText()).contains("imported and verified");
        assertThat(outcome.error()).contains("set-lock-wait copied", "600s");
        try (EtcdClient copy = connectToCopy("copied")) {
            assertThat(listKeys(copy)).containsAll(persistentKeys);
            assertThat(copy.put("next", ByteString.EMPTY)).isGreaterThan(etcd.put("next", ByteString.EMPTY));
            assertThatThrownBy(() -> copy.grantLease(10)).hasMessageContaining("FAILED_PRECONDITION");
            assertThat(copy.call(
                                    EtcdMethods.LEASE_TIME_TO_LIVE,
                                    Etcd.LeaseTimeToLiveRequest.newBuilder()
                                            .setId(heldLeaseId)
                                            .build())
                            .getTtlSeconds())
                    .isEqualTo(-1);
            Polling.waitUntilAsserted(
                    CommandRunner.TIMEOUT,
                    () -> assertThat(listKeys(copy))
                            .filteredOn(keyValue -> keyValue.getLease() != 0)
                            .singleElement()
                            .matches(
                                    keyValue -> keyValue.getKey().toStringUtf8().startsWith("lock/")));
            assertThat(listKeys(copy)).hasSize(persistentKeys.size() + 2);
        }
    }

    @Test
    void importWithKeptLeasesGrantsLeasesAfterATrial() {
        etcd.grantLease(3600);
        etcd.put("key", ByteString.EMPTY);
        cli.run("import -n rehearsed --from-etcd " + getSourceAddress()).getText();
        cli.run("namespace delete rehearsed --yes").getText();

        cli.run("import -n rehearsed --keep-leases --from-etcd " + getSourceAddress())
                .getText();

        try (EtcdClient copy = connectToCopy("rehearsed")) {
            assertThatCode(() -> copy.grantLease(10)).doesNotThrowAnyException();
        }
    }

    @Test
    void followerCutsOverOnlyOnceEtcdIsQuietAndKeepsALockThroughANodeFailure() {
        long leaseId = etcd.grantLease(600);
        ByteString lockKey =
                etcd.call(EtcdMethods.LOCK, createLockRequest(leaseId)).getKey();
        AtomicBoolean isWriting = new AtomicBoolean(true);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            Random random = new Random(1);
            while (isWriting.get()) {
                etcd.put("key/" + random.nextInt(500), ByteString.copyFromUtf8("v".repeat(random.nextInt(4000))));
                putLeasedKey("key/" + random.nextInt(500), leaseId);
                etcd.call(
                        EtcdMethods.DELETE_RANGE,
                        Etcd.DeleteRangeRequest.newBuilder()
                                .setKey(ByteString.copyFromUtf8("key/" + random.nextInt(500)))
                                .build());
            }
        });
        try (RunningProgram follower = startFollower("followed", "--keep-leases")) {
            LocalNode catalogPrimary =
                    cluster.getNode(cluster.getAdmin().getStatus().getCatalog().getPrimary());
            catalogPrimary.kill();
            follower.terminate();
            follower.waitForOutput("waits until etcd stops changing");
            catalogPrimary.start();
            cli.run("get key/1 -n followed").assertFailure(1, "followed");
            isWriting.set(false);
            writer.join();
            assertThat(follower.waitForSuccess())
                    .contains("imported and verified")
                    .doesNotContain("set-lock-wait");
        } finally {
            isWriting.set(false);
        }
        try (EtcdClient copy = connectToCopy("followed")) {
            assertThat(listKeys(copy)).isEqualTo(listKeys(etcd)).hasSizeGreaterThan(10);
            Etcd.LockRequest contender = createLockRequest(copy.grantLease(600));
            CompletableFuture<Etcd.LockResponse> granted = copy.callAsync(EtcdMethods.LOCK, contender);
            assertThat(granted).failsWithin(Duration.ofSeconds(1));
            copy.call(
                    EtcdMethods.UNLOCK,
                    Etcd.UnlockRequest.newBuilder().setKey(lockKey).build());
            assertThat(granted).succeedsWithin(CommandRunner.TIMEOUT);
        }
    }

    @Test
    void copyOutlastsCompactionsOfTheLatestRevision() {
        for (int index = 0; index < 40; index++) {
            etcd.put("key/" + index, ByteString.copyFrom(new byte[500_000]));
        }
        AtomicBoolean isCompacting = new AtomicBoolean(true);
        CompletableFuture<Void> compactor = CompletableFuture.runAsync(() -> {
            for (int index = 0; isCompacting.get(); index++) {
                long revision = etcd.put("key/" + index * 7 % 40, ByteString.copyFromUtf8(Integer.toString(index)));
                etcd.call(
                        EtcdMethods.COMPACT,
                        Etcd.CompactionRequest.newBuilder()
                                .setRevision(revision)
                                .build());
                // etcd can take 100 ms to synchronize a new watch, which a second compaction would end.
                LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
            }
        });
        try (RunningProgram follower = startFollower("compacted")) {
            isCompacting.set(false);
            compactor.join();
            follower.terminate();
            assertThat(follower.waitForSuccess()).contains("imported and verified");
        } finally {
            isCompacting.set(false);
        }
    }

    /** The leases are revoked, which etcd's watch does not distinguish from an expiry. */
    @Test
    void cutOverCompletesWhileLeasesEndAndRevivesNoneWithoutItsKey() throws InterruptedException {
        List<Long> leaseIds =
                IntStream.range(0, 600).mapToObj(_ -> etcd.grantLease(600)).toList();
        leaseIds.forEach(leaseId -> putLeasedKey("lock/" + leaseId, leaseId));
        try (RunningProgram follower = startFollower("expiring", "--keep-leases")) {
            follower.terminate();
            for (int index = 0; !follower.getOutput().contains("imported and verified"); index++) {
                assertThat(index).as(follower::getOutput).isLessThan(leaseIds.size());
                etcd.call(
                        EtcdMethods.LEASE_REVOKE,
                        Etcd.LeaseId.newBuilder().setId(leaseIds.get(index)).build());
                Thread.sleep(100);
            }
            follower.waitForSuccess();
        }
        try (EtcdClient copy = connectToCopy("expiring")) {
            List<Long> copiedLeaseIds =
                    copy.call(EtcdMethods.LEASE_LEASES, Etcd.NoFields.getDefaultInstance()).getLeasesList().stream()
                            .map(Etcd.LeaseId::getId)
                            .toList();
            assertThat(copiedLeaseIds).contains(leaseIds.getLast()).doesNotContain(leaseIds.getFirst());
            assertThat(listKeys(copy)).extracting(Etcd.KeyValue::getLease).containsAll(copiedLeaseIds);
        }
    }

    /** No status lists an inactive group. */
    private static long countStartedReplicas() {
        return cluster.getNodes().getFirst().readLogLines().stream()
                .filter(line -> line.contains(" started: epoch="))
                .count();
    }

    @Test
    void signalDuringTheCopyCancelsTheImport() {
        for (int index = 0; index < 60; index++) {
            etcd.put("key/" + index, ByteString.copyFrom(new byte[1_000_000]));
        }
        cluster.waitUntilHealthy();
        long initialCount = countStartedReplicas();
        try (RunningProgram follower = launchFollower("cancelled", "--keep-leases")) {
            Polling.waitUntilAsserted(
                    CommandRunner.TIMEOUT,
                    () -> assertThat(countStartedReplicas()).isGreaterThan(initialCount));
            server.getServers().getFirst().kill();
            Polling.waitUntilAsserted(
                    CommandRunner.TIMEOUT,
                    () -> assertThat(follower.getOutput()).contains("does not answer"));
            assumeThat(follower.getOutput()).doesNotContain("following etcd");
            follower.terminate();
            assertThat(follower.waitForExit()).isEqualTo(143);
        }
        cli.run("namespace create cancelled").getText();
    }

    @Test
    void failedImportNamesItsCauseAndLeavesNoNamespace() {
        cli.run("import --from-etcd " + getSourceAddress()).assertFailure(1, "viewstamp namespace delete default");
        cli.run("import -n failed --from-etcd localhost").assertFailure(2, "HOST:PORT");
        cli.run("import -n failed --from-etcd 127.0.0.1:1 --timeout 1s").assertFailure(3, "127.0.0.1:1");
        etcd.put("k".repeat(5000), ByteString.EMPTY);
        cli.run("import -n failed --from-etcd " + getSourceAddress()).assertFailure(1, "has 5000 bytes");
        cli.run("namespace create failed").getText();
    }
}
