package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.programs.Programs;
import io.viewstamp.testkit.programs.RunningProgram;
import io.viewstamp.testkit.proxy.FaultProxy;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What etcd's clients see of partitions, compactions and their own abandoned calls. */
@Timeout(300)
class EtcdFaultTest {
    private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[1_000_000]);
    private static LocalCluster cluster;
    private static ViewstampClient nativeClient;
    private static int namespaceCount;

    private String namespace;
    private Namespace keys;
    private LocalNode backup;
    /** Connected to {@link #backup}. */
    private EtcdClient client;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3)
                .setEtcdApi(true)
                .setProxied(true)
                .setEventLoopCount(1)
                .addJvmOptions("-XX:TieredStopAtLevel=1"));
        cluster.getAdmin().setBalancerPaused(true);
        nativeClient = cluster.newProxiedClientBuilder("majority")
                .timeout(EtcdClient.TIMEOUT)
                .build();
    }

    @AfterAll
    static void stopCluster() {
        try (LocalCluster _ = cluster;
                ViewstampClient _ = nativeClient) {
            assertThat(cluster.getUnexpectedExits()).isEmpty();
        }
    }

    @BeforeEach
    void createNamespace(TestInfo test) {
        namespace = test.getTestMethod().orElseThrow().getName().substring(0, 24) + "-" + namespaceCount++;
        cluster.createNamespace(namespace, 3);
        keys = nativeClient.getNamespace(namespace);
        // The guards of releases depend on the level, which rises only after gossip has reported every node's.
        Polling.waitUntil(
                "the current feature level",
                EtcdClient.TIMEOUT,
                () -> keys.getInfo().getFeatureLevel() == FeatureLevel.CURRENT);
        backup = listBackups(namespace).getFirst();
        client = new EtcdClient(backup.getEtcdAddress(), namespace);
    }

    @AfterEach
    void removeFaults() {
        client.close();
        cluster.removeFaults();
        cluster.waitUntilHealthy();
    }

    /** The proxy counts embedded clients among {@link FaultProxy#CLIENTS}. */
    private void isolateBackup() {
        // Gossip may not have delivered the new namespace. This request makes the node look it up in the catalog.
        try (ViewstampClient direct = ViewstampClient.builder()
                .endpoints(backup.getDirectAddress())
                .timeout(EtcdClient.TIMEOUT)
                .build()) {
            direct.getAdmin()
                    .getStatus(StatusRequest.newBuilder()
                            .setNamespace(namespace)
                            .setLocalOnly(true)
                            .build());
        }
        List<String> others = cluster.getNodes().stream()
                .filter(node -> !node.equals(backup))
                .map(LocalNode::getName)
                .toList();
        cluster.getProxy().partition(List.of(backup.getName(), FaultProxy.CLIENTS), others);
    }

    private static List<LocalNode> listBackups(String name) {
        LocalNode primary = cluster.findPrimary(name);
        return cluster.getNodes().stream().filter(node -> !node.equals(primary)).toList();
    }

    /**
     * A repetition would reach a node that has noticed the outage, and would always end with "no leader". A first attempt
     * does so only if its process is delayed.
     */
    @Test
    void goAndNodeClientsDoNotRepeatAWriteWithUnknownOutcome() throws IOException {
        Programs.requireEtcdctl();
        Programs.requireNode();
        List<String> outputs = runWritesWithoutBackups();
        for (int retryCount = 0; retryCount < 3 && outputs.toString().contains("no leader"); retryCount++) {
            cluster.removeFaults();
            cluster.waitUntilHealthy();
            outputs = runWritesWithoutBackups();
        }

        assertThat(outputs).allSatisfy(output -> assertThat(output).endsWith("etcdserver: request timed out"));
        assertThat(outputs.getFirst()).contains("DATA_LOSS");
        assertThat(outputs.getLast()).doesNotContain("\"attempt\":1");
    }

    /** Returns the outputs of npm's client and of etcdctl. */
    private static List<String> runWritesWithoutBackups() throws IOException {
        String endpoint = cluster.findPrimary("default").getEtcdAddress();
        List<LocalNode> backups = listBackups("default");
        try (RunningProgram node =
                        new RunningProgram(List.of("node", "src/test/resources/etcd/node-single-put.js", endpoint));
                RunningProgram etcdctl = new RunningProgram(List.of(
                        "etcdctl", "--endpoints=" + endpoint, "--command-timeout=60s", "txn", "--interactive"))) {
            node.waitForOutput("ready");
            etcdctl.waitForOutput("compares:");
            backups.forEach(LocalNode::pause);
            node.sendInput("");
            etcdctl.sendInput("\nput go value\n\n\n");
            node.waitForExit();
            etcdctl.waitForExit();
            return List.of(node.getOutput(), etcdctl.getOutput());
        }
    }

    @Test
    void isolatedNodeEndsAKeepAliveStreamBeforeItsTimeout() {
        Etcd.LeaseId lease =
                Etcd.LeaseId.newBuilder().setId(client.grantLease(600)).build();
        isolateBackup();

        List<String> errors = new ArrayList<>();
        Polling.waitUntil(
                () -> "a renewal that fails because of the isolation, after " + errors, EtcdClient.TIMEOUT, () -> {
                    errors.add(String.valueOf(client.startCall(EtcdMethods.LEASE_KEEP_ALIVE, lease, 1)
                            .firstResponse()
                            .handle((_, error) -> error)
                            .join()));
                    return errors.getLast()
                            .contains("UNAVAILABLE: node " + backup.getName() + " reaches only 1 of the members");
                });
    }

    @Test
    void idleWatchOutlastsACompactionDuringTheIsolationOfItsNode() {
        try (WatchStream stream = new WatchStream(client)) {
            long revision = keys.put("lock", "");
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder().setKey(copyFromUtf8("lock")));
            assertThat(stream.takeResponse().getCreated()).isTrue();

            isolateBackup();
            // By the end of this call the backup has ended its streams.
            assertThatThrownBy(() -> client.call(EtcdMethods.LEASE_LEASES, Etcd.NoFields.getDefaultInstance()))
                    .hasMessageContaining("no leader");
            waitForCompaction(revision + 1);
            cluster.getProxy().heal();

            long eventRevision = keys.put("lock", "");
            assertThat(stream.takeResponse().getEventsList())
                    .map(event -> event.getKv().getModRevision())
                    .containsExactly(eventRevision);
        }
    }

    private void waitForCompaction(long revision) {
        Polling.waitUntil("an automatic compaction", Duration.ofMinutes(2), () -> {
            keys.put(copyFromUtf8("other"), LARGE_VALUE);
            return keys.getInfo().getCompactRevision() > revision;
        });
    }

    @Test
    void resumedWatchEndsAsCompactedIfItsPreviousValueIsGone() {
        keys.put("key", "old");
        long revision = keys.put("key", "new");
        waitForCompaction(revision);
        try (WatchStream stream = new WatchStream(client)) {
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder()
                    .setKey(copyFromUtf8("key"))
                    .setStartRevision(revision)
                    .setPrevKv(true));
            Etcd.WatchResponse created = stream.takeResponse();

            assertThat(stream.takeResponse().getCompactRevision()).isGreaterThan(revision);
            assertThat(created.getHeader().getRevision()).isEqualTo(revision - 1);
        }
    }

    /** jetcd and npm's etcd3 resume in this way. */
    @Test
    void watchThatResumesAfterItsCreatedResponseMissesNoEvent() {
        long revision = keys.put("key", "value");
        keys.put("other", "");
        Etcd.WatchCreateRequest.Builder watch =
                Etcd.WatchCreateRequest.newBuilder().setKey(copyFromUtf8("key")).setStartRevision(revision);
        try (WatchStream broken = new WatchStream(client)) {
            broken.createWatch(watch);
            watch.setStartRevision(broken.takeResponse().getHeader().getRevision() + 1);
        }
        keys.put("key", "later");

        try (WatchStream resumed = new WatchStream(client)) {
            resumed.createWatch(watch);
            resumed.takeResponse();
            assertThat(resumed.takeResponse().getEvents(0).getKv().getModRevision())
                    .isEqualTo(revision);
        }
    }

    @Test
    void slowWatcherKeepsItsHistoryBeyondThePinTimeout() throws InterruptedException {
        try (WatchStream stream = new WatchStream(client)) {
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder().setKey(copyFromUtf8("key")));
            long nextRevision = stream.takeResponse().getHeader().getRevision() + 1;
            long lastRevision = 0;
            for (int index = 0; index < 30; index++) {
                lastRevision = keys.put(copyFromUtf8("key"), LARGE_VALUE);
            }
            Thread.sleep(Duration.ofSeconds(35));

            while (nextRevision <= lastRevision) {
                Etcd.WatchResponse response = stream.takeResponse();
                assertThat(response.getCanceled()).isFalse();
                for (Etcd.Event event : response.getEventsList()) {
                    assertThat(event.getKv().getModRevision()).isEqualTo(nextRevision++);
                }
            }
        }
    }

    @Test
    void rangeAtTheCurrentRevisionOutlastsACompaction() {
        int keyCount = 20_000;
        for (int start = 0; start < keyCount; start += 100) {
            keys.commit(Transaction.of(IntStream.range(start, start + 100)
                    .mapToObj(index -> Operation.put("k" + index, ""))
                    .toArray(Operation[]::new)));
        }
        Etcd.RangeRequest request = Etcd.RangeRequest.newBuilder()
                .setKey(copyFromUtf8("k"))
                .setRangeEnd(copyFromUtf8("l"))
                .build();

        for (int round = 0; round < 20; round++) {
            CompletableFuture<Etcd.RangeResponse> range = client.callAsync(EtcdMethods.RANGE, request);
            client.put("other", ByteString.EMPTY);
            client.call(
                    EtcdMethods.COMPACT,
                    Etcd.CompactionRequest.newBuilder()
                            .setRevision(client.put("other", ByteString.EMPTY))
                            .build());

            assertThat(range.join().getKvsList().stream()
                            .map(Etcd.KeyValue::getKey)
                            .distinct()
                            .count())
                    .isEqualTo(keyCount)
                    .isEqualTo(range.join().getKvsCount());
        }
    }

    @Test
    void repeatedLockCallsThatEndTogetherLeaveNoKeys() {
        Etcd.LockRequest holder = createLockRequest();
        ByteString heldKey = client.call(EtcdMethods.LOCK, holder).getKey();
        try (EtcdClient waiters = new EtcdClient(backup.getEtcdAddress(), namespace)) {
            for (int index = 0; index < 20; index++) {
                Etcd.LockRequest request = createLockRequest();
                waiters.startCall(EtcdMethods.LOCK, request, 1);
                waiters.startCall(EtcdMethods.LOCK, request, 1);
            }
            Polling.waitUntil(
                    "20 rewritten keys",
                    EtcdClient.TIMEOUT,
                    () -> keys.list("lock/").entries().stream()
                                    .filter(entry -> entry.version() == 2)
                                    .count()
                            == 20);
            waiters.startCall(EtcdMethods.LOCK, holder, 0);
        }

        Polling.waitUntil(
                "the waiters' keys are deleted",
                EtcdClient.TIMEOUT,
                () -> keys.list("lock/").entries().size() <= 1);
        assertThat(keys.get(heldKey)).isPresent();
    }

    @Test
    void releaseThatArrivesAfterItsCancellationKeepsTheNextAcquisition() {
        Etcd.LockRequest lock = createLockRequest();
        Etcd.LeaseId lease = Etcd.LeaseId.newBuilder().setId(lock.getLease()).build();
        Etcd.CampaignRequest campaign = Etcd.CampaignRequest.newBuilder()
                .setName(copyFromUtf8("election"))
                .setLease(client.grantLease(600))
                .build();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        Etcd.LeaderKey leader = client.call(EtcdMethods.CAMPAIGN, campaign).getLeader();
        try (EtcdClient other = connectToOtherNode()) {
            backup.pause();
            Duration timeout = Duration.ofSeconds(1);
            assertThat(List.of(
                            client.callAsync(
                                    EtcdMethods.UNLOCK,
                                    Etcd.UnlockRequest.newBuilder().setKey(key).build(),
                                    timeout),
                            client.callAsync(
                                    EtcdMethods.DELETE_RANGE,
                                    Etcd.DeleteRangeRequest.newBuilder()
                                            .setKey(key)
                                            .build(),
                                    timeout),
                            client.callAsync(
                                    EtcdMethods.RESIGN,
                                    Etcd.ResignRequest.newBuilder()
                                            .setLeader(leader)
                                            .build(),
                                    timeout),
                            client.callAsync(
                                    EtcdMethods.TXN,
                                    Etcd.TxnRequest.newBuilder()
                                            .addSuccess(Etcd.RequestOp.newBuilder()
                                                    .setDeleteRange(Etcd.DeleteRangeRequest.newBuilder()
                                                            .setKey(leader.getKey())))
                                            .build(),
                                    timeout),
                            client.callAsync(EtcdMethods.LEASE_REVOKE, lease, timeout)))
                    .allSatisfy(call -> assertThatThrownBy(call::join).hasMessageContaining("DEADLINE_EXCEEDED"));
            other.call(EtcdMethods.LEASE_REVOKE, lease);
            other.call(
                    EtcdMethods.LEASE_GRANT,
                    Etcd.LeaseGrantRequest.newBuilder()
                            .setId(lease.getId())
                            .setTtlSeconds(600)
                            .build());
            other.call(EtcdMethods.LOCK, lock);
            other.call(EtcdMethods.CAMPAIGN, campaign);
        }

        backup.resume();
        waitForDelayedCalls();

        assertThat(keys.get(key)).isPresent();
        assertThat(keys.get(leader.getKey())).isPresent();
    }

    @Test
    @ExpectedFailure(
            "an etcd Unlock that is abandoned without a deadline can release a later acquisition with the same lease")
    void releaseThatIsAbandonedWithoutCancellationKeepsTheNextAcquisition() {
        Etcd.LockRequest lock = createLockRequest();
        Etcd.UnlockRequest unlock = Etcd.UnlockRequest.newBuilder()
                .setKey(client.call(EtcdMethods.LOCK, lock).getKey())
                .build();
        try (EtcdClient other = connectToOtherNode()) {
            backup.pause();
            CompletableFuture<Etcd.HeaderResponse> abandoned = client.callAsync(EtcdMethods.UNLOCK, unlock);
            other.call(EtcdMethods.UNLOCK, unlock);
            ByteString key = other.call(EtcdMethods.LOCK, lock).getKey();
            backup.resume();
            abandoned.join();

            assertThat(keys.get(key)).isPresent();
        }
    }

    @Test
    @ExpectedFailure("an etcd Unlock that is abandoned without a deadline can release the lock after a repeated Lock")
    void abandonedReleaseKeepsTheAcquisitionOfARepeatedLock() {
        Etcd.LockRequest lock = createLockRequest();
        Etcd.UnlockRequest unlock = Etcd.UnlockRequest.newBuilder()
                .setKey(client.call(EtcdMethods.LOCK, lock).getKey())
                .build();
        try (EtcdClient other = connectToOtherNode()) {
            backup.pause();
            CompletableFuture<Etcd.HeaderResponse> abandoned = client.callAsync(EtcdMethods.UNLOCK, unlock);
            ByteString key = other.call(EtcdMethods.LOCK, lock).getKey();
            backup.resume();
            abandoned.join();

            assertThat(keys.get(key)).isPresent();
        }
    }

    /**
     * The relay acquires the lock between the read and the deletion of a release, as a client does whose deletion is delayed
     * beyond its deadline. A node that asks again finds that the client has gone.
     */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void pendingReleaseKeepsALaterAcquisition(int earlierWriteCount) {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        Etcd.LeaderKey leader = Etcd.LeaderKey.newBuilder()
                .setKey(key)
                .setCreateRevision(keys.get(key).orElseThrow().createRevision())
                .build();
        Etcd.DeleteRangeRequest deletion =
                Etcd.DeleteRangeRequest.newBuilder().setKey(key).build();
        List<Consumer<EtcdClient>> releases = List.of(
                caller -> caller.call(EtcdMethods.DELETE_RANGE, deletion),
                caller -> caller.call(
                        EtcdMethods.UNLOCK,
                        Etcd.UnlockRequest.newBuilder().setKey(key).build()),
                caller -> caller.call(
                        EtcdMethods.RESIGN,
                        Etcd.ResignRequest.newBuilder().setLeader(leader).build()),
                caller -> caller.call(
                        EtcdMethods.TXN,
                        Etcd.TxnRequest.newBuilder()
                                .addSuccess(Etcd.RequestOp.newBuilder().setDeleteRange(deletion))
                                .build()));
        Runnable acquireWithTxn = () -> client.call(EtcdMethods.TXN, createAcquisition(key, lock.getLease()));
        Runnable acquireWithLock = () -> client.call(EtcdMethods.LOCK, lock);
        Runnable writeKey = () -> client.call(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder()
                        .setKey(key)
                        .setLease(lock.getLease())
                        .build());
        // After the first conflict only an acquisition causes another.
        List<Runnable> earlierWrites = List.of(writeKey, acquireWithLock).subList(0, earlierWriteCount);

        for (Consumer<EtcdClient> release : releases) {
            for (Runnable acquire : List.of(acquireWithTxn, acquireWithLock)) {
                runAbandonedRelease(
                        release,
                        Stream.concat(earlierWrites.stream(), Stream.of(acquire))
                                .toList());
                assertThat(keys.get(key).map(entry -> entry.createRevision())).contains(leader.getCreateRevision());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {12, -12, Long.MIN_VALUE})
    void pendingDeletionKeepsALaterAcquisitionWithAChosenLease(long lease) {
        client.call(
                EtcdMethods.LEASE_GRANT,
                Etcd.LeaseGrantRequest.newBuilder()
                        .setId(lease)
                        .setTtlSeconds(600)
                        .build());
        ByteString key = copyFromUtf8("lock/" + Long.toString(lease, 16));
        Etcd.DeleteRangeRequest deletion =
                Etcd.DeleteRangeRequest.newBuilder().setKey(key).build();
        Etcd.TxnRequest txn = Etcd.TxnRequest.newBuilder()
                .addSuccess(Etcd.RequestOp.newBuilder().setDeleteRange(deletion))
                .build();
        Runnable acquire = () -> client.call(EtcdMethods.TXN, createAcquisition(key, lease));
        acquire.run();

        runAbandonedRelease(caller -> caller.call(EtcdMethods.DELETE_RANGE, deletion), List.of(acquire, acquire));
        runAbandonedRelease(caller -> caller.call(EtcdMethods.TXN, txn), List.of(acquire, acquire));

        assertThat(client.call(EtcdMethods.DELETE_RANGE, deletion).getDeleted()).isOne();
    }

    /** No further transaction can enclose one of depth 16. */
    @ParameterizedTest
    @CsvSource({"2, 1, 81985529216486895", "16, 1, 81985529216486895", "1, 128, 81985529216486895", "2, 1, 12"})
    void pendingNestedOrLongTransactionKeepsALaterAcquisition(int depth, int operationCount, long lease) {
        client.call(
                EtcdMethods.LEASE_GRANT,
                Etcd.LeaseGrantRequest.newBuilder()
                        .setId(lease)
                        .setTtlSeconds(600)
                        .build());
        ByteString key = copyFromUtf8("lock/" + Long.toHexString(lease));
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        Etcd.TxnRequest.Builder innermost = txn;
        for (int level = 1; level < depth; level++) {
            innermost = innermost.addSuccessBuilder().getTxnBuilder();
        }
        for (int index = 1; index < operationCount; index++) {
            innermost.addSuccessBuilder().getPutBuilder().setKey(copyFromUtf8("data" + index));
        }
        innermost.addSuccessBuilder().getDeleteRangeBuilder().setKey(key);

        checkPendingTransaction(txn.build(), key, lease);
    }

    @Test
    void pendingTransactionAtTheRequestLimitKeepsALaterAcquisition() {
        long lease = client.grantLease(600);
        ByteString key = copyFromUtf8("k".repeat(4000) + "/" + Long.toHexString(lease));
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        txn.addSuccessBuilder().getDeleteRangeBuilder().setKey(key);

        checkPendingTransaction(padToRequestLimit(txn.build()), key, lease);
    }

    @Test
    void acquisitionAtTheRequestLimitOutlastsAPendingRelease() {
        long lease = client.grantLease(600);
        ByteString key = copyFromUtf8("lock/" + Long.toHexString(lease));
        Etcd.TxnRequest acquisition = padToRequestLimit(
                createAcquisition(key, lease).toBuilder().clearFailure().build());
        assertThat(client.call(EtcdMethods.TXN, acquisition).getSucceeded()).isTrue();

        runAbandonedRelease(
                caller -> caller.call(
                        EtcdMethods.UNLOCK,
                        Etcd.UnlockRequest.newBuilder().setKey(key).build()),
                List.of(() -> client.call(EtcdMethods.TXN, acquisition)));

        assertThat(keys.get(key)).isPresent();
    }

    @ParameterizedTest
    @CsvSource({"jobs/12, 0, 0", "jobs/12, 70, 0", "jobs/123456789abc, 0, 0", "jobs/x, 0, 1", "jobs/x, 126, 127"})
    void extendedAcquisitionOutlastsAPendingRelease(String deletedKey, int putCount, int comparisonCount) {
        long lease = client.grantLease(600);
        ByteString key = copyFromUtf8("lock/" + Long.toHexString(lease));
        Etcd.TxnRequest.Builder txn = createAcquisition(key, lease).toBuilder();
        txn.addSuccessBuilder().getDeleteRangeBuilder().setKey(copyFromUtf8(deletedKey));
        for (int index = 0; index < putCount; index++) {
            txn.addSuccessBuilder().getPutBuilder().setKey(copyFromUtf8("data" + index));
        }
        for (int index = 0; index < comparisonCount; index++) {
            txn.addCompareBuilder(0).setKey(copyFromUtf8("disabled" + index)).setVersion(0);
        }
        Etcd.TxnRequest acquisition = txn.build();
        long revision = client.call(EtcdMethods.TXN, acquisition).getHeader().getRevision();

        acquireDuringUnlock(acquisition, key);

        assertThat(keys.get(key)).isPresent();
        assertThat(client.call(EtcdMethods.TXN, acquisition).getResponsesList())
                .map(result -> result.getRange().getKvs(0).getCreateRevision())
                .containsExactly(revision);
    }

    @Test
    void acquisitionOfTwoLocksOutlastsAPendingRelease() {
        long lease = client.grantLease(600);
        ByteString key = copyFromUtf8("second/" + Long.toHexString(lease));
        Etcd.TxnRequest acquisition =
                createAcquisition(copyFromUtf8("first/" + Long.toHexString(lease)), lease).toBuilder()
                        .mergeFrom(createAcquisition(key, lease))
                        .build();
        client.call(EtcdMethods.TXN, acquisition);

        acquireDuringUnlock(acquisition, key);

        assertThat(keys.get(key)).isPresent();
        assertThat(client.call(EtcdMethods.TXN, acquisition).getResponsesList())
                .hasSize(2)
                .allMatch(Etcd.ResponseOp::hasRange);
    }

    @ParameterizedTest
    @CsvSource({"lock/%x, false", "lock/%x, true", "name-lock, false", "/locks/name, true", "jobs/12, false"})
    void invertedAcquisitionOutlastsAPendingRelease(String keyFormat, boolean isNested) {
        long lease = client.grantLease(600);
        ByteString key = copyFromUtf8(keyFormat.formatted(lease));
        Etcd.TxnRequest recipe = createAcquisition(key, lease);
        Etcd.TxnRequest inverted = Etcd.TxnRequest.newBuilder()
                .addCompare(recipe.getCompare(0).toBuilder().setResult(Etcd.Compare.Result.GREATER))
                .addAllSuccess(recipe.getFailureList())
                .addAllFailure(recipe.getSuccessList())
                .build();
        Etcd.TxnRequest acquisition = isNested
                ? Etcd.TxnRequest.newBuilder()
                        .addSuccess(Etcd.RequestOp.newBuilder().setTxn(inverted))
                        .build()
                : inverted;
        client.call(EtcdMethods.TXN, acquisition);

        acquireDuringUnlock(acquisition, key);

        assertThat(keys.get(key)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"name-lock", "jobs/12", "jobs/123456789abc"})
    void pendingDeletionKeepsALaterLockOfAnyName(String name) {
        ByteString key = copyFromUtf8(name);
        Etcd.DeleteRangeRequest deletion =
                Etcd.DeleteRangeRequest.newBuilder().setKey(key).build();
        Etcd.TxnRequest txn = Etcd.TxnRequest.newBuilder()
                .addSuccess(Etcd.RequestOp.newBuilder().setDeleteRange(deletion))
                .build();
        Runnable acquire = () -> {
            keys.delete(key);
            client.call(EtcdMethods.TXN, createAcquisition(key, client.grantLease(600)));
        };
        List<Consumer<EtcdClient>> releases = List.of(
                caller -> caller.call(EtcdMethods.DELETE_RANGE, deletion), caller -> caller.call(EtcdMethods.TXN, txn));

        for (Consumer<EtcdClient> release : releases) {
            acquire.run();
            runReleaseWithActions(release, List.of(acquire, acquire));
            assertThat(keys.get(key)).isPresent();

            release.accept(client);
            assertThat(keys.get(key)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingRangeDeletionKeepsALaterLock(boolean usesTransaction) {
        Etcd.LockRequest lock = createLockRequest();
        Runnable acquire = () -> client.call(EtcdMethods.LOCK, lock);
        acquire.run();

        runAbandonedRelease(caller -> deleteLockRange(caller, usesTransaction), List.of(acquire, acquire));
        assertThat(keys.list("lock/").entries()).hasSize(1);

        assertThat(deleteLockRange(client, usesTransaction)).isOne();
    }

    @Test
    void rangeReplacementSucceedsAlthoughAnotherCommitsDuringEachPing() {
        Etcd.TxnRequest replacement = createRangeReplacement("lock/first");
        Etcd.TxnRequest otherReplacement = createRangeReplacement("lock/other");
        Runnable replaceRange = () -> client.call(EtcdMethods.TXN, otherReplacement);
        replaceRange.run();

        assertThat(runReleaseWithActions(
                        caller -> caller.call(EtcdMethods.TXN, replacement),
                        List.of(replaceRange, replaceRange, replaceRange)))
                .as("a fourth PING")
                .isFalse();

        assertThat(keys.get("lock/first")).isPresent();
        assertThat(keys.get("lock/other")).isEmpty();
    }

    /** Returns a transaction that puts {@code key} with a new lease, and deletes all other keys of the prefix lock/. */
    private Etcd.TxnRequest createRangeReplacement(String key) {
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        txn.addSuccessBuilder()
                .getDeleteRangeBuilder()
                .setKey(copyFromUtf8("lock/"))
                .setRangeEnd(copyFromUtf8(key));
        txn.addSuccessBuilder().getPutBuilder().setKey(copyFromUtf8(key)).setLease(client.grantLease(600));
        txn.addSuccessBuilder()
                .getDeleteRangeBuilder()
                .setKey(copyFromUtf8(key + "\0"))
                .setRangeEnd(copyFromUtf8("lock0"));
        return txn.build();
    }

    @Test
    @ExpectedFailure("after two conflicts, a pending etcd range deletion deletes a lock that was acquired since")
    void pendingRangeDeletionKeepsALaterLockAfterTwoConflicts() {
        Etcd.LockRequest lock = createLockRequest();
        Runnable acquire = () -> client.call(EtcdMethods.LOCK, lock);
        acquire.run();

        runReleaseWithActions(caller -> deleteLockRange(caller, false), List.of(acquire, acquire, acquire));

        assertThat(keys.list("lock/").entries()).hasSize(1);
    }

    @Test
    void detachmentsOfOtherKeysDoNotStarveADeletion() {
        long lease = client.grantLease(600);
        Etcd.PutRequest put =
                Etcd.PutRequest.newBuilder().setKey(copyFromUtf8("counter")).build();
        // 600 detachments exceed the 512 that a namespace records.
        Runnable detachKeys = () -> {
            for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
                Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
                for (int index = 0; index < 100; index++) {
                    txn.addSuccessBuilder()
                            .getPutBuilder()
                            .setKey(copyFromUtf8("other" + (batchIndex / 2 * 100 + index)))
                            .setLease(batchIndex % 2 == 0 ? lease : 0);
                }
                client.call(EtcdMethods.TXN, txn.build());
            }
            client.call(EtcdMethods.PUT, put);
        };
        client.call(EtcdMethods.PUT, put);
        detachKeys.run();
        Etcd.DeleteRangeRequest deletion =
                Etcd.DeleteRangeRequest.newBuilder().setKey(put.getKey()).build();

        assertThat(runReleaseWithActions(
                        caller -> caller.call(EtcdMethods.DELETE_RANGE, deletion),
                        List.of(detachKeys, detachKeys, detachKeys, detachKeys)))
                .as("a fifth PING")
                .isFalse();

        assertThat(keys.get("counter")).isEmpty();
    }

    private static long deleteLockRange(EtcdClient caller, boolean usesTransaction) {
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        Etcd.DeleteRangeRequest deletion = txn.addSuccessBuilder()
                .getDeleteRangeBuilder()
                .setKey(copyFromUtf8("lock/"))
                .setRangeEnd(copyFromUtf8("lock0"))
                .build();
        return usesTransaction
                ? caller.call(EtcdMethods.TXN, txn.build())
                        .getResponses(0)
                        .getDeleteRange()
                        .getDeleted()
                : caller.call(EtcdMethods.DELETE_RANGE, deletion).getDeleted();
    }

    @ParameterizedTest
    @ValueSource(strings = {"range", "transaction", "revocation"})
    void firstAttemptOfAReleaseKeepsAKeyThatAPlainPutHasOverwritten(String releaseKind) {
        Etcd.LeaseId lease =
                Etcd.LeaseId.newBuilder().setId(client.grantLease(600)).build();
        Runnable writeKey = () -> client.call(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder()
                        .setKey(copyFromUtf8("lock/owner"))
                        .setLease(lease.getId())
                        .build());
        writeKey.run();

        runReleaseWithActions(
                releaseKind.equals("revocation")
                        ? caller -> caller.call(EtcdMethods.LEASE_REVOKE, lease)
                        : caller -> deleteLockRange(caller, releaseKind.equals("transaction")),
                List.of(writeKey));

        assertThat(keys.get("lock/owner")).isPresent();
    }

    @Test
    void slowEarlierAttemptDoesNotExtendTheAcquisitionDelay() {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        Runnable acquire = () -> client.call(EtcdMethods.LOCK, lock);
        AtomicLong startNanos = new AtomicLong();
        Runnable acquireSlowly = () -> {
            acquire.run();
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            startNanos.set(System.nanoTime());
        };

        runReleaseWithActions(
                caller -> caller.call(
                        EtcdMethods.UNLOCK,
                        Etcd.UnlockRequest.newBuilder().setKey(key).build()),
                List.of(acquire, acquire, acquireSlowly, () -> {}));
        // The delay is at most four times the duration of the attempts since the third conflict.
        Uninterruptibles.sleepUninterruptibly(
                Duration.ofNanos(4 * (System.nanoTime() - startNanos.get())).plusMillis(100));

        Command.Builder put = Command.newBuilder();
        put.getPutBuilder().setKey(key).setSessionId(lock.getLease());
        assertThatCode(keys.getRaw().execute(put.build(), 0)::join).doesNotThrowAnyException();
    }

    @Test
    void pendingRevocationKeepsALaterLockOfAnyName() {
        long lease = client.grantLease(600);
        ByteString key = copyFromUtf8("name-lock");

        runReleaseWithActions(
                caller -> caller.call(
                        EtcdMethods.LEASE_REVOKE,
                        Etcd.LeaseId.newBuilder().setId(lease).build()),
                List.of(() -> client.call(EtcdMethods.TXN, createAcquisition(key, lease))));

        assertThat(keys.get(key)).isPresent();
    }

    @Test
    void transactionDeletesALockThatOtherLeasesKeepAcquiring() {
        ByteString key = copyFromUtf8("/locks/0");
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        for (int index = 0; index < 100; index++) {
            txn.addSuccessBuilder().getDeleteRangeBuilder().setKey(copyFromUtf8("/locks/" + index));
        }
        List<CompletableFuture<?>> delayedCalls = runReleaseAmongAcquisitions(
                caller -> assertThatCode(() -> caller.call(EtcdMethods.TXN, txn.build()))
                        .doesNotThrowAnyException(),
                () -> {
                    keys.delete(key);
                    return createAcquisition(key, client.grantLease(600));
                },
                acquisition -> client.callAsync(EtcdMethods.TXN, acquisition));

        assertThat(delayedCalls).allSatisfy(call -> assertThatCode(call::join).doesNotThrowAnyException());
    }

    /**
     * Acquires a lock before each PING of {@code release}. The native API reports a delay at once, so the PING need not wait for
     * its end. Returns the etcd calls with which {@code repetition} repeats the delayed acquisitions.
     */
    private List<CompletableFuture<?>> runReleaseAmongAcquisitions(
            Consumer<EtcdClient> release,
            Supplier<Etcd.TxnRequest> acquisitions,
            Function<Etcd.TxnRequest, CompletableFuture<?>> repetition) {
        Queue<Throwable> refusals = new ConcurrentLinkedQueue<>();
        Deque<CompletableFuture<?>> delayedCalls = new ConcurrentLinkedDeque<>();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    Etcd.TxnRequest acquisition = acquisitions.get();
                    Etcd.PutRequest put = acquisition.getSuccess(0).getPut();
                    Command.Builder command = Command.newBuilder();
                    command.getPutBuilder()
                            .setKey(put.getKey())
                            .setSessionId(put.getLease())
                            .setReacquiresLock(true);
                    Throwable refusal = catchThrowable(keys.getRaw().execute(command.build(), 0)::join);
                    if (refusal != null) {
                        refusals.add(refusal);
                        delayedCalls.add(repetition.apply(acquisition));
                    }
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            release.accept(distant);
        }
        assertThat(refusals)
                .as("the acquisitions that were not acknowledged before the release")
                .isNotEmpty()
                .allSatisfy(refusal -> assertThat(refusal).hasMessageContaining("acquisition_delay_millis"));
        return List.copyOf(delayedCalls);
    }

    private void acquireDuringUnlock(Etcd.TxnRequest acquisition, ByteString key) {
        Runnable acquire = () -> client.call(EtcdMethods.TXN, acquisition);
        runReleaseWithActions(
                caller -> caller.call(
                        EtcdMethods.UNLOCK,
                        Etcd.UnlockRequest.newBuilder().setKey(key).build()),
                List.of(acquire, acquire));
    }

    @ParameterizedTest
    @CsvSource({"data1, duplicate key", "data2-with-a-longer-key, too large"})
    void refusedAcquisitionAtTheRequestLimitHasNoEffect(String lastKey, String expectedMessage) {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        long revision = keys.getInfo().getRevision();
        Etcd.TxnRequest.Builder txn =
                padToRequestLimit(createAcquisition(key, lock.getLease()).toBuilder()
                                .clearFailure()
                                .build())
                        .toBuilder();
        txn.getSuccessBuilder(2).getPutBuilder().setKey(copyFromUtf8(lastKey));

        assertThatThrownBy(() -> client.call(EtcdMethods.TXN, txn.build())).hasMessageContaining(expectedMessage);

        assertThat(keys.getInfo().getRevision()).isEqualTo(revision);
    }

    /** Adds puts up to the largest size that 0.2.0 accepts: the limit less 128 reserved bytes and the command's header. */
    private static Etcd.TxnRequest padToRequestLimit(Etcd.TxnRequest request) {
        Etcd.TxnRequest.Builder txn = request.toBuilder();
        txn.addSuccessBuilder().getPutBuilder().setKey(copyFromUtf8("data1")).setValue(LARGE_VALUE);
        Etcd.PutRequest.Builder put = txn.addSuccessBuilder()
                .getPutBuilder()
                .setKey(copyFromUtf8("data2"))
                .setValue(LARGE_VALUE);
        int excessBytes = txn.build().getSerializedSize() - (Limits.MAX_REQUEST_BYTES - 128 - 4);
        put.setValue(LARGE_VALUE.substring(excessBytes));
        return txn.build();
    }

    private void checkPendingTransaction(Etcd.TxnRequest release, ByteString key, long lease) {
        Runnable acquire = () -> client.call(EtcdMethods.TXN, createAcquisition(key, lease));
        acquire.run();

        runAbandonedRelease(caller -> caller.call(EtcdMethods.TXN, release), List.of(acquire, acquire));
        assertThat(keys.get(key)).isPresent();
        assertThat(keys.get("data1")).isEmpty();

        assertThat(client.call(EtcdMethods.TXN, release).getResponsesCount()).isEqualTo(release.getSuccessCount());
        assertThat(keys.get(key)).isEmpty();
    }

    @Test
    void pendingRevocationKeepsALaterAcquisition() {
        Etcd.LockRequest lock = createLockRequest();
        Etcd.LeaseId lease = Etcd.LeaseId.newBuilder().setId(lock.getLease()).build();
        Runnable acquire = () -> client.call(EtcdMethods.LOCK, lock);

        runAbandonedRelease(caller -> caller.call(EtcdMethods.LEASE_REVOKE, lease), List.of(acquire, acquire));
        assertThat(keys.list("lock/").entries()).hasSize(1);

        client.call(EtcdMethods.LEASE_REVOKE, lease);
        assertThat(keys.list("lock/").entries()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaseThatKeepsAcquiringLocksCanBeRevoked(boolean usesLockService) {
        Etcd.LockRequest lock = createLockRequest();
        long lease = lock.getLease();

        List<CompletableFuture<?>> delayedCalls = runReleaseAmongAcquisitions(
                caller -> caller.call(
                        EtcdMethods.LEASE_REVOKE,
                        Etcd.LeaseId.newBuilder().setId(lease).build()),
                () -> createAcquisition(copyFromUtf8("lock/" + Long.toHexString(lease)), lease),
                acquisition -> usesLockService
                        ? client.callAsync(EtcdMethods.LOCK, lock)
                        : client.callAsync(EtcdMethods.TXN, acquisition));

        assertThatThrownBy(delayedCalls.getLast()::join).hasMessageContaining("lease not found");
        // An earlier call succeeds if its delay ends before the revocation.
        assertThat(delayedCalls)
                .map(call -> catchThrowable(call::join))
                .filteredOn(error -> error != null)
                .allSatisfy(error -> assertThat(error).hasMessageContaining("lease not found"));
        assertThat(keys.list("lock/").entries()).isEmpty();
    }

    @Test
    void pendingRevocationKeepsAnAcquisitionAfterThreeConflicts() {
        Etcd.LockRequest lock = createLockRequest();
        Etcd.LeaseId lease = Etcd.LeaseId.newBuilder().setId(lock.getLease()).build();
        Runnable acquire = () -> client.call(EtcdMethods.LOCK, lock);

        runReleaseWithActions(caller -> caller.call(EtcdMethods.LEASE_REVOKE, lease), Collections.nCopies(4, acquire));

        assertThat(keys.list("lock/").entries()).hasSize(1);
    }

    @Test
    @ExpectedFailure("an etcd Unlock that a proxy forwards without its cancellation can release a later acquisition")
    void cancelledReleaseBehindAProxyKeepsTheNextAcquisition() throws IOException {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        CompletableFuture<Etcd.UnlockRequest> bufferedRequest = new CompletableFuture<>();
        Server proxy = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
                .addService(ServerServiceDefinition.builder(EtcdMethods.UNLOCK.getServiceName())
                        .addMethod(EtcdMethods.UNLOCK, (call, _) -> {
                            call.request(1);
                            return new ServerCall.Listener<>() {
                                @Override
                                public void onMessage(Etcd.UnlockRequest request) {
                                    bufferedRequest.complete(request);
                                }
                            };
                        })
                        .build())
                .build()
                .start();
        try (EtcdClient distant = new EtcdClient("127.0.0.1:" + proxy.getPort(), namespace)) {
            ClientCall<Etcd.UnlockRequest, ?> unlock = distant.openStream(EtcdMethods.UNLOCK, _ -> {}, _ -> {});
            unlock.sendMessage(Etcd.UnlockRequest.newBuilder().setKey(key).build());
            unlock.halfClose();
            Etcd.UnlockRequest forwardedRequest = bufferedRequest.join();
            unlock.cancel("the application has timed out", null);

            client.call(EtcdMethods.LOCK, lock);
            client.call(EtcdMethods.UNLOCK, forwardedRequest);
        } finally {
            proxy.shutdownNow();
        }

        assertThat(keys.get(key)).isPresent();
    }

    @Test
    @ExpectedFailure(
            "a pending etcd release deletes a key that its client has only overwritten since, with a plain Put")
    void pendingReleaseKeepsAKeyThatAPlainPutHasOverwritten() {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        Runnable writeKey = () -> client.call(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder()
                        .setKey(key)
                        .setLease(lock.getLease())
                        .build());

        runReleaseWithActions(
                caller -> caller.call(
                        EtcdMethods.UNLOCK,
                        Etcd.UnlockRequest.newBuilder().setKey(key).build()),
                List.of(writeKey, writeKey));

        assertThat(keys.get(key)).isPresent();
    }

    /** The Go client's ResumeElection sends nothing; its caller has read the leader. */
    @Test
    @ExpectedFailure("a pending etcd release deletes a key that its client has read since, and relies on")
    void pendingResignationKeepsAResumedElection() {
        Etcd.LeaderKey leader = client.call(
                        EtcdMethods.CAMPAIGN,
                        Etcd.CampaignRequest.newBuilder()
                                .setName(copyFromUtf8("election"))
                                .setLease(client.grantLease(600))
                                .build())
                .getLeader();

        runReleaseWithActions(
                caller -> caller.call(
                        EtcdMethods.RESIGN,
                        Etcd.ResignRequest.newBuilder().setLeader(leader).build()),
                List.of(() -> client.call(
                        EtcdMethods.LEADER,
                        Etcd.LeaderRequest.newBuilder()
                                .setName(leader.getName())
                                .build())));

        assertThat(keys.get(leader.getKey())).isPresent();
    }

    /** Runs one of {@code actions} before each PING of {@code release}, and closes its connection at the next. */
    private void runAbandonedRelease(Consumer<EtcdClient> release, List<Runnable> actions) {
        assertThat(runReleaseWithActions(release, actions))
                .as("a PING after the last action")
                .isTrue();
    }

    /** Returns false if {@code release} ended without a PING after the last of {@code actions}. */
    private boolean runReleaseWithActions(Consumer<EtcdClient> release, List<Runnable> actions) {
        Queue<Runnable> remainingActions = new ConcurrentLinkedQueue<>(actions);
        CompletableFuture<Boolean> lastPing = new CompletableFuture<>();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    Runnable action = remainingActions.poll();
                    if (action == null) {
                        lastPing.complete(true);
                        return false;
                    }
                    action.run();
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            CompletableFuture.anyOf(lastPing, CompletableFuture.runAsync(() -> release.accept(distant)))
                    .join();
        }
        return lastPing.isDone();
    }

    /** Returns the transaction of the Go client's recipes, and of python-etcd3's lock. */
    static Etcd.TxnRequest createAcquisition(ByteString key, long lease) {
        return Etcd.TxnRequest.newBuilder()
                .addCompare(Etcd.Compare.newBuilder()
                        .setKey(key)
                        .setTarget(Etcd.Compare.Target.CREATE)
                        .setCreateRevision(0))
                .addSuccess(Etcd.RequestOp.newBuilder()
                        .setPut(Etcd.PutRequest.newBuilder()
                                .setKey(key)
                                .setValue(copyFromUtf8("holder"))
                                .setLease(lease)))
                .addFailure(Etcd.RequestOp.newBuilder()
                        .setRange(Etcd.RangeRequest.newBuilder().setKey(key)))
                .build();
    }

    @ParameterizedTest
    @ValueSource(strings = {"report/20270108", "report/12", "/locks/name"})
    void guardOfADeletionMakesNoPutCountAsALock(String deletedKey) {
        long delayMillis = keys.getInfo().getSuccessorDelayMillis();
        Etcd.PutRequest.Builder put =
                Etcd.PutRequest.newBuilder().setKey(copyFromUtf8("report")).setLease(client.grantLease(43_200));

        client.call(
                EtcdMethods.TXN,
                Etcd.TxnRequest.newBuilder()
                        .addSuccess(Etcd.RequestOp.newBuilder().setPut(put))
                        .addSuccess(Etcd.RequestOp.newBuilder()
                                .setDeleteRange(
                                        Etcd.DeleteRangeRequest.newBuilder().setKey(copyFromUtf8(deletedKey))))
                        .build());

        assertThat(keys.get("report")).isPresent();
        assertThat(keys.getInfo().getSuccessorDelayMillis()).isEqualTo(delayMillis);
    }

    @Test
    void repeatedAcquisitionKeepsItsKeyAndItsResponses() {
        long lease = client.grantLease(600);
        Etcd.TxnRequest acquisition = createAcquisition(copyFromUtf8("lock/" + Long.toHexString(lease)), lease);
        long revision = client.call(EtcdMethods.TXN, acquisition).getHeader().getRevision();

        Etcd.TxnResponse response = client.call(EtcdMethods.TXN, acquisition);

        assertThat(response.getSucceeded()).isFalse();
        assertThat(response.getResponsesList())
                .map(result -> result.getRange().getKvs(0))
                .map(stored -> List.of(stored.getCreateRevision(), stored.getLease(), stored.getValue()))
                .containsExactly(List.of(revision, lease, copyFromUtf8("holder")));
    }

    @Test
    void pythonLockOutlastsThePendingReleaseOfAnEarlierAcquisition() {
        ByteString key = copyFromUtf8("/locks/name");
        Etcd.TxnRequest release = Etcd.TxnRequest.newBuilder()
                .addCompare(Etcd.Compare.newBuilder()
                        .setKey(key)
                        .setTarget(Etcd.Compare.Target.VALUE)
                        .setValue(copyFromUtf8("holder")))
                .addSuccess(Etcd.RequestOp.newBuilder()
                        .setDeleteRange(Etcd.DeleteRangeRequest.newBuilder().setKey(key)))
                .build();
        Runnable acquire = () -> {
            keys.delete(key);
            client.call(EtcdMethods.TXN, createAcquisition(key, client.grantLease(600)));
        };
        acquire.run();

        runAbandonedRelease(caller -> caller.call(EtcdMethods.TXN, release), List.of(acquire, acquire));

        // The attempt of a waiter is no acquisition, and must wake no other waiter.
        client.call(EtcdMethods.TXN, createAcquisition(key, client.grantLease(600)));
        assertThat(keys.get(key).map(entry -> entry.version())).contains(1L);

        // The release of a former holder ends although each of its PINGs would see another holder.
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    keys.delete(key);
                    client.call(
                            EtcdMethods.PUT,
                            Etcd.PutRequest.newBuilder()
                                    .setKey(key)
                                    .setLease(client.grantLease(600))
                                    .build());
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            assertThat(distant.call(EtcdMethods.TXN, release).getSucceeded()).isFalse();
        }
    }

    @Test
    void frequentWritesOfALockKeyHoldUpNoCall() {
        Etcd.CampaignRequest campaign = Etcd.CampaignRequest.newBuilder()
                .setName(copyFromUtf8("election"))
                .setLease(client.grantLease(600))
                .build();
        Etcd.LeaderKey leader = client.call(EtcdMethods.CAMPAIGN, campaign).getLeader();
        Etcd.DeleteRangeRequest deletion =
                Etcd.DeleteRangeRequest.newBuilder().setKey(leader.getKey()).build();
        Runnable writeKey = () -> client.call(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder()
                        .setKey(leader.getKey())
                        .setLease(leader.getLease())
                        .build());
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    writeKey.run();
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            assertThat(distant.call(EtcdMethods.CAMPAIGN, campaign).getLeader()).isEqualTo(leader);

            distant.call(
                    EtcdMethods.RESIGN,
                    Etcd.ResignRequest.newBuilder().setLeader(leader).build());
            assertThat(keys.get(leader.getKey())).isEmpty();

            writeKey.run();
            assertThat(distant.call(EtcdMethods.DELETE_RANGE, deletion).getDeleted())
                    .isOne();

            writeKey.run();
            distant.call(
                    EtcdMethods.TXN,
                    Etcd.TxnRequest.newBuilder()
                            .addSuccess(Etcd.RequestOp.newBuilder().setDeleteRange(deletion))
                            .build());
            assertThat(keys.get(leader.getKey())).isEmpty();
        }
    }

    @Test
    void deletionKeepsAnAcquisitionThatBeganDuringItsCall() {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    keys.delete(key);
                    client.call(EtcdMethods.LOCK, lock);
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            Etcd.DeleteRangeResponse response = distant.call(
                    EtcdMethods.DELETE_RANGE,
                    Etcd.DeleteRangeRequest.newBuilder().setKey(key).build());

            assertThat(response.getDeleted()).isZero();
            assertThat(keys.get(key).orElseThrow().createRevision())
                    .isEqualTo(response.getHeader().getRevision() + 1);
        }
    }

    @Test
    void unlockFailsWithoutEffectIfItsClientAcknowledgesNoPing() {
        ByteString key = client.call(EtcdMethods.LOCK, createLockRequest()).getKey();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> false);
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            assertThatThrownBy(() -> distant.call(
                            EtcdMethods.UNLOCK,
                            Etcd.UnlockRequest.newBuilder().setKey(key).build()))
                    .hasMessageContainingAll("UNAVAILABLE", "PING");
            assertThat(keys.get(key)).isPresent();
        }
    }

    @Test
    @ExpectedFailure("npm's etcd3 repeats a write after a broken connection")
    void putOfTheNodeClientAppliesOnceAcrossABrokenConnection() {
        Programs.requireNode();
        try (RunningProgram node = new RunningProgram(
                List.of("node", "src/test/resources/etcd/node-broken-connection.js", backup.getEtcdAddress()))) {
            if (node.waitForExit() != 0) {
                throw new IllegalStateException(node.getOutput());
            }
            assertThat(node.getOutput()).endsWith("version=1");
        }
    }

    @Test
    void transactionThatDeletesALockKeyKeepsItsComparisonAndResults() {
        ByteString key = client.call(EtcdMethods.LOCK, createLockRequest()).getKey();
        for (int version : List.of(2, 1)) {
            Etcd.TxnResponse response = client.call(
                    EtcdMethods.TXN,
                    Etcd.TxnRequest.newBuilder()
                            .addCompare(Etcd.Compare.newBuilder().setKey(key).setVersion(version))
                            .addSuccess(Etcd.RequestOp.newBuilder()
                                    .setDeleteRange(
                                            Etcd.DeleteRangeRequest.newBuilder().setKey(key)))
                            .addFailure(Etcd.RequestOp.newBuilder()
                                    .setRange(Etcd.RangeRequest.newBuilder().setKey(key)))
                            .build());
            assertThat(response.getSucceeded())
                    .isEqualTo(version == 1)
                    .isEqualTo(keys.get(key).isEmpty());
            assertThat(
                            version == 1
                                    ? response.getResponses(0).getDeleteRange().getDeleted()
                                    : response.getResponses(0).getRange().getCount())
                    .isOne();
            assertThat(response.getHeader().getRevision())
                    .isEqualTo(keys.getInfo().getRevision());
        }
    }

    @Test
    void lockThatArrivesAfterItsCancellationLeavesItsRepetitionWaiting() {
        ByteString heldKey = client.call(EtcdMethods.LOCK, createLockRequest()).getKey();
        Etcd.LockRequest request = createLockRequest();
        try (EtcdClient other = connectToOtherNode()) {
            backup.pause();
            assertThatThrownBy(client.callAsync(EtcdMethods.LOCK, request, Duration.ofSeconds(1))::join)
                    .hasMessageContaining("DEADLINE_EXCEEDED");
            CompletableFuture<Etcd.LockResponse> repetition = other.callAsync(EtcdMethods.LOCK, request);
            Polling.waitUntil(
                    "the waiter's key",
                    EtcdClient.TIMEOUT,
                    () -> keys.list("lock/").entries().size() == 2);
            backup.resume();
            waitForDelayedCalls();

            keys.delete(heldKey);
            assertThat(repetition).succeedsWithin(EtcdClient.TIMEOUT);
        }
    }

    /** These calls have the same steps as the delayed ones, and follow them. */
    private void waitForDelayedCalls() {
        for (int index = 0; index < 5; index++) {
            client.call(
                    EtcdMethods.LEASE_REVOKE,
                    Etcd.LeaseId.newBuilder().setId(client.grantLease(600)).build());
        }
    }

    private EtcdClient connectToOtherNode() {
        LocalNode other = cluster.getNodes().get(cluster.getNodes().indexOf(backup) == 0 ? 1 : 0);
        return new EtcdClient(other.getEtcdAddress(), namespace);
    }

    private Etcd.LockRequest createLockRequest() {
        return Etcd.LockRequest.newBuilder()
                .setName(copyFromUtf8("lock"))
                .setLease(client.grantLease(600))
                .build();
    }
}
