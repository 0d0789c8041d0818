package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.viewstamp.client.LockWait;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What no comparison with etcd can check: large responses, flow control, progress, waiting calls and node failures. */
@Timeout(300)
class EtcdProtocolTest {
    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);
    private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[600_000]);

    private static final Etcd.WatchRequest WATCH_REQUEST =
            Etcd.WatchRequest.newBuilder().setCreate(watchAllKeys()).build();
    private static final Etcd.LeaderRequest OBSERVE_REQUEST =
            Etcd.LeaderRequest.newBuilder().setName(copyFromUtf8("election")).build();

    private static LocalCluster cluster;

    private String namespace;
    private LocalNode primary;

    /** Connected to a backup. */
    private EtcdClient client;

    private LocalNode clientNode;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3).setEtcdApi(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
    }

    @AfterAll
    static void stopCluster() {
        try (LocalCluster _ = cluster) {
            assertThat(cluster.getUnexpectedExits()).isEmpty();
        }
    }

    @BeforeEach
    void createNamespace(TestInfo test) {
        namespace = test.getTestMethod().orElseThrow().getName().substring(0, 24);
        cluster.createNamespace(namespace, 3);
        primary = cluster.findPrimary(namespace);
        clientNode = cluster.getNodes().stream()
                .filter(node -> !node.equals(primary))
                .findFirst()
                .orElseThrow();
        client = new EtcdClient(clientNode.getEtcdAddress(), namespace);
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    @Test
    void transactionBelowTheRequestLimitMayDeleteNumberedKeys() {
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        for (int index = 0; index < 2; index++) {
            txn.addSuccessBuilder()
                    .getPutBuilder()
                    .setKey(copyFromUtf8("large" + index))
                    .setValue(ByteString.copyFrom(new byte[700_000]));
        }
        for (int index = 1; index <= 60; index++) {
            txn.addSuccessBuilder().getDeleteRangeBuilder().setKey(copyFromUtf8("k".repeat(2500) + "/" + index));
        }

        assertThat(catchThrowable(() -> client.call(EtcdMethods.TXN, txn.build())))
                .isNull();
    }

    @Test
    void callWithLargeMetadataIsServed() {
        assertThat(client.withHeader("baggage", "x".repeat(60_000)).put("key", ZERO_BYTE))
                .isPositive();
    }

    @Test
    void resetOfAnUnsentCallKeepsTheConnection() throws IOException {
        String settings = "000000040000000000";
        String reset = "000004030000000001" + "00000008";
        String ping = "000008060000000000" + "0000000000000001";
        if (!receivesPingAcknowledgement(settings + ping)) {
            throw new IllegalStateException("the node acknowledged no PING without RST_STREAM");
        }

        assertThat(receivesPingAcknowledgement(settings + reset + ping)).isTrue();
    }

    /** Sends {@code hexFrames} on a new connection. Returns false if GOAWAY precedes the acknowledgement. */
    private boolean receivesPingAcknowledgement(String hexFrames) throws IOException {
        int pingType = 6;
        int goAwayType = 7;
        URI address = URI.create("//" + clientNode.getEtcdAddress());
        try (Socket socket = new Socket(InetAddress.ofLiteral(address.getHost()), address.getPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            socket.getOutputStream().write(HexFormat.of().parseHex(hexFrames));
            DataInputStream input = new DataInputStream(socket.getInputStream());
            while (true) {
                int lengthAndType = input.readInt();
                int type = lengthAndType & 0xFF;
                if (type == pingType || type == goAwayType) {
                    return type == pingType;
                }
                // The flags and the stream id precede the payload.
                input.skipNBytes(5L + (lengthAndType >>> 8));
            }
        }
    }

    @Test
    void rangeBeyondNativePageIsCompleteOrFails() {
        List<ByteString> keys = IntStream.range(0, 9)
                .mapToObj(index -> copyFromUtf8("k" + index))
                .toList();
        keys.forEach(key -> client.put(key.toStringUtf8(), LARGE_VALUE));
        Etcd.RangeRequest all = Etcd.RangeRequest.newBuilder()
                .setKey(ZERO_BYTE)
                .setRangeEnd(ZERO_BYTE)
                .build();

        Etcd.RangeResponse ascending = client.call(EtcdMethods.RANGE, all);
        assertThat(ascending.getKvsList()).map(Etcd.KeyValue::getKey).isEqualTo(keys);
        assertThat(ascending.getMore()).isFalse();
        Etcd.RangeResponse descending = client.call(
                EtcdMethods.RANGE,
                all.toBuilder()
                        .setSortOrder(Etcd.RangeRequest.SortOrder.DESCEND)
                        .setLimit(7)
                        .build());
        assertThat(descending.getKvsList())
                .map(Etcd.KeyValue::getKey)
                .isEqualTo(keys.reversed().subList(0, 7));
        assertThat(descending.getMore()).isTrue();
        assertThat(descending.getCount()).isEqualTo(9);

        Etcd.TxnRequest txn = Etcd.TxnRequest.newBuilder()
                .addSuccess(Etcd.RequestOp.newBuilder()
                        .setPut(Etcd.PutRequest.newBuilder().setKey(copyFromUtf8("new"))))
                .addSuccess(Etcd.RequestOp.newBuilder().setRange(all))
                .build();
        assertThatThrownBy(() -> client.call(EtcdMethods.TXN, txn))
                .hasMessageContaining("RESOURCE_EXHAUSTED: the response exceeds");
        assertThat(getNativeNamespace().get("new")).isEmpty();
        assertThatThrownBy(() -> client.put("k", ByteString.copyFrom(new byte[1_600_000])))
                .hasMessageEndingWith("etcdserver: request is too large");
    }

    @Test
    void rangeOfManySmallKeysRespectsItsLimitAtEachPageBoundary() {
        int pageKeyCount = 4096;
        List<ByteString> keys = IntStream.range(0, 2 * pageKeyCount + 8)
                .mapToObj(index -> copyFromUtf8("k" + (10_000 + index)))
                .toList();
        for (int index = 0; index < keys.size(); index += 100) {
            Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
            keys.subList(index, index + 100)
                    .forEach(key ->
                            txn.addSuccessBuilder().getPutBuilder().setKey(key).setValue(key));
            client.call(EtcdMethods.TXN, txn.build());
        }

        for (int limit : List.of(0, pageKeyCount, pageKeyCount + 1, 2 * pageKeyCount, keys.size(), keys.size() + 1)) {
            for (boolean isDescending : List.of(false, true)) {
                Etcd.RangeResponse range = client.call(
                        EtcdMethods.RANGE,
                        Etcd.RangeRequest.newBuilder()
                                .setKey(ZERO_BYTE)
                                .setRangeEnd(ZERO_BYTE)
                                .setLimit(limit)
                                .setSortOrder(
                                        isDescending
                                                ? Etcd.RangeRequest.SortOrder.DESCEND
                                                : Etcd.RangeRequest.SortOrder.ASCEND)
                                .build());
                int expectedCount = limit == 0 ? keys.size() : Math.min(limit, keys.size());
                assertThat(range.getKvsList())
                        .map(Etcd.KeyValue::getValue)
                        .isEqualTo((isDescending ? keys.reversed() : keys).subList(0, expectedCount));
                assertThat(range.getMore()).isEqualTo(expectedCount < keys.size());
                assertThat(range.getCount()).isEqualTo(keys.size());
                assertThat(range.getUnknownFields().asMap()).isEmpty();
            }
        }
    }

    @Test
    void progressSeparatesEarlierFromLaterEvents() {
        int writeCount = 1500;
        try (WatchStream stream = new WatchStream(client)) {
            List<CompletableFuture<?>> writes = new ArrayList<>();
            long[] nextRevisions = {2, 2, 2};
            long progressRevision = 0;
            int createdCount = 0;
            stream.createWatch(watchAllKeys().setStartRevision(2));
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder()
                    .setKey(copyFromUtf8("k"))
                    .setStartRevision(2));
            stream.requestProgress();
            while (progressRevision <= writeCount) {
                Etcd.WatchResponse response = stream.takeResponse();
                if (response.getCreated()) {
                    createdCount++;
                } else if (response.getWatchId() == -1) {
                    progressRevision = response.getHeader().getRevision();
                    assertThat(Arrays.copyOf(nextRevisions, createdCount)).containsOnly(progressRevision + 1);
                    for (int i = 0; i < 30 && writes.size() < writeCount; i++) {
                        writes.add(getNativeNamespace().putAsync(copyFromUtf8("k"), copyFromUtf8("v")));
                    }
                    if (writes.size() == writeCount / 2) {
                        stream.createWatch(watchAllKeys().setStartRevision(2).setPrevKv(true));
                    }
                    stream.requestProgress();
                }
                for (Etcd.Event event : response.getEventsList()) {
                    assertThat(event.getKv().getModRevision()).isEqualTo(nextRevisions[(int) response.getWatchId()]++);
                }
            }
            assertThat(createdCount).isEqualTo(3);
        }
    }

    @Test
    void watcherThatStopsReadingGetsEventsThenCompaction() {
        try (WatchStream stream = new WatchStream(client)) {
            stream.createWatch(watchAllKeys().setFragment(true));
            assertThat(stream.takeResponse().getCreated()).isTrue();
            long lastRevision = 0;
            for (int i = 0; i < 30; i++) {
                lastRevision = client.put("k", LARGE_VALUE);
            }
            client.call(
                    EtcdMethods.COMPACT,
                    Etcd.CompactionRequest.newBuilder()
                            .setRevision(lastRevision)
                            .build());

            long nextRevision = 2;
            Etcd.WatchResponse response = stream.takeResponse();
            for (; !response.getCanceled(); response = stream.takeResponse()) {
                for (Etcd.Event event : response.getEventsList()) {
                    assertThat(event.getKv().getModRevision()).isEqualTo(nextRevision++);
                }
                assertThat(nextRevision)
                        .as("the server buffers a bounded number of events")
                        .isLessThan(lastRevision);
            }
            assertThat(response.getCompactRevision()).isEqualTo(lastRevision);
        }
    }

    @Test
    void revisionOfManyNativeFragmentsEndsNoResponseEarly() {
        List<String> keys =
                IntStream.range(10_000, 16_000).mapToObj(index -> "k" + index).toList();
        for (int start = 0; start < keys.size(); start += 100) {
            getNativeNamespace()
                    .commit(Transaction.of(keys.subList(start, start + 100).stream()
                            .map(key -> Operation.put(key, ""))
                            .toArray(Operation[]::new)));
        }
        long startRevision = client.put("before", ZERO_BYTE);
        client.call(
                EtcdMethods.DELETE_RANGE,
                Etcd.DeleteRangeRequest.newBuilder()
                        .setKey(copyFromUtf8("k"))
                        .setRangeEnd(copyFromUtf8("l"))
                        .build());
        client.put("later", ZERO_BYTE);

        for (boolean acceptsFragments : List.of(false, true)) {
            try (WatchStream stream = new WatchStream(client)) {
                stream.createWatch(
                        watchAllKeys().setStartRevision(startRevision).setFragment(acceptsFragments));
                List<String> receivedKeys = new ArrayList<>();
                while (!receivedKeys.contains("later")) {
                    Etcd.WatchResponse response = stream.takeResponse();
                    response.getEventsList()
                            .forEach(event ->
                                    receivedKeys.add(event.getKv().getKey().toStringUtf8()));
                    boolean isWithinRevision = receivedKeys.size() > 1 && receivedKeys.size() <= keys.size();
                    assertThat(response.getFragment()).isEqualTo(isWithinRevision);
                    assertThat(acceptsFragments || !isWithinRevision).isTrue();
                }
                assertThat(receivedKeys.subList(1, receivedKeys.size() - 1)).isEqualTo(keys);
            }
        }
    }

    @Test
    void largeResponseIsFragmentedAndCancellationIsConfirmed() {
        client.put("a", LARGE_VALUE);
        client.put("b", LARGE_VALUE);
        try (WatchStream stream = new WatchStream(client)) {
            stream.createWatch(
                    watchAllKeys().setStartRevision(2).setFragment(true).setWatchId(7));
            stream.takeResponse();
            assertThat(List.of(stream.takeResponse(), stream.takeResponse()))
                    .map(response -> response.getEventsCount() + " " + response.getFragment())
                    .containsExactly("1 true", "1 false");
            stream.cancelWatch(7);
            assertThat(stream.takeResponse()).matches(response -> response.getCanceled() && response.getWatchId() == 7);
        }
    }

    @Test
    void deletedNamespaceEndsWatchWithCompaction() {
        try (WatchStream stream = new WatchStream(client)) {
            stream.createWatch(watchAllKeys());
            stream.takeResponse();
            cluster.getAdmin().deleteNamespace(namespace);
            assertThat(stream.takeResponse())
                    .matches(response -> response.getCanceled() && response.getCompactRevision() > 0);
        }
        assertThatThrownBy(() -> client.put("k", copyFromUtf8("v"))).hasMessageContaining("FAILED_PRECONDITION");
        cluster.createNamespace(namespace, 3);
        assertThat(client.put("k", copyFromUtf8("v")))
                .isEqualTo(getNativeNamespace().getInfo().getRevision());
    }

    @Test
    void waiterWhoseLeaseEndsOrWhoCancelsNeverGetsLock() {
        client.call(EtcdMethods.LOCK, createLockRequest(client.grantLease(60)));
        long lease = client.grantLease(60);
        try (EtcdClient disconnecting = new EtcdClient(primary.getEtcdAddress(), namespace)) {
            CompletableFuture<Etcd.LockResponse> waiter =
                    disconnecting.callAsync(EtcdMethods.LOCK, createLockRequest(lease), EtcdClient.TIMEOUT);
            waitForCandidates(2);
            assertThat(waiter).isNotDone();
        }
        waitForCandidates(1);

        CompletableFuture<Etcd.LockResponse> waiter =
                client.callAsync(EtcdMethods.LOCK, createLockRequest(lease), EtcdClient.TIMEOUT);
        waitForCandidates(2);
        getNativeNamespace().revokeSession(lease);
        assertThatThrownBy(waiter::join).hasMessageContaining("mutex: session is expired");
    }

    @Test
    void watchLeaseAndWaiterSurviveKillOfPrimary() {
        Etcd.LockResponse held = client.call(EtcdMethods.LOCK, createLockRequest(client.grantLease(60)));
        long lease = client.grantLease(60);
        CompletableFuture<Etcd.LockResponse> waiter =
                client.callAsync(EtcdMethods.LOCK, createLockRequest(lease), EtcdClient.TIMEOUT);
        waitForCandidates(2);
        try (WatchStream stream = new WatchStream(client)) {
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder().setKey(copyFromUtf8("k")));
            stream.takeResponse();
            primary.kill();
            long revision = client.put("k", copyFromUtf8("v"));
            assertThat(stream.takeResponse().getEventsList())
                    .map(event -> event.getKv().getModRevision())
                    .containsExactly(revision);
            assertThat(client.call(
                                    EtcdMethods.LEASE_KEEP_ALIVE,
                                    Etcd.LeaseId.newBuilder().setId(lease).build())
                            .getTtlSeconds())
                    .isEqualTo(60);
            assertThat(waiter).isNotDone();
            client.call(
                    EtcdMethods.UNLOCK,
                    Etcd.UnlockRequest.newBuilder().setKey(held.getKey()).build());
            assertThat(waiter.join().getKey().toStringUtf8()).isEqualTo("lock/" + Long.toHexString(lease));
        } finally {
            primary.restart();
            cluster.waitUntilHealthy();
        }
    }

    @Test
    void idleWatchResumesAfterAutomaticCompactionUnlessItHasMissedAnEvent() {
        Namespace keys = getNativeNamespace();
        keys.put("deleted/a", "");
        keys.put("lock/holder", "");
        long startRevision = keys.put("config/a", "initial");
        keys.put("changed/a", "");
        keys.delete("deleted/a");
        keys.put("temporary", "");
        keys.delete("temporary");
        Polling.waitUntil("an automatic compaction", EtcdClient.TIMEOUT, () -> {
            client.put("other", LARGE_VALUE);
            keys.delete("other");
            return keys.getInfo().getCompactRevision() > startRevision + 4;
        });
        keys.delete("lock/holder");
        keys.put("absent", "");
        keys.put("config/b", "");

        assertThat(resumeWatch("lock/holder", "", startRevision, 1)).containsExactly("DELETE lock/holder");
        assertThat(resumeWatch("lock/", "lock0", startRevision, 1)).containsExactly("DELETE lock/holder");
        assertThat(resumeWatch("absent", "", startRevision, 1)).containsExactly("PUT absent");
        assertThat(resumeWatch("config/", "config0", startRevision, 2)).containsExactly("PUT config/a", "PUT config/b");
        assertThat(resumeWatch("changed/", "changed0", startRevision, 1)).containsExactly("compacted");
        assertThat(resumeWatch("deleted/", "deleted0", startRevision, 1)).containsExactly("compacted");
        assertThat(resumeWatch("temporary", "", startRevision, 1)).containsExactly("compacted");
        client.call(
                EtcdMethods.COMPACT,
                Etcd.CompactionRequest.newBuilder()
                        .setRevision(keys.put("other", ""))
                        .build());
        assertThat(resumeWatch("unused", "", startRevision, 1)).containsExactly("compacted");
    }

    private List<String> resumeWatch(String key, String rangeEnd, long startRevision, int eventCount) {
        try (WatchStream stream = new WatchStream(client)) {
            stream.createWatch(Etcd.WatchCreateRequest.newBuilder()
                    .setKey(copyFromUtf8(key))
                    .setRangeEnd(copyFromUtf8(rangeEnd))
                    .setStartRevision(startRevision));
            assertThat(stream.takeResponse().getCreated()).isTrue();
            List<String> events = new ArrayList<>();
            while (events.size() < eventCount) {
                Etcd.WatchResponse response = stream.takeResponse();
                if (response.getCompactRevision() > 0) {
                    return List.of("compacted");
                }
                response.getEventsList()
                        .forEach(event -> events.add(
                                event.getType() + " " + event.getKv().getKey().toStringUtf8()));
            }
            return events;
        }
    }

    @Test
    void stoppingNodeEndsStreamsAndWaitsWithRetryableError() {
        client.call(EtcdMethods.LOCK, createLockRequest(client.grantLease(60)));
        long lease = client.grantLease(60);
        List<CompletableFuture<Status>> calls = List.of(
                client.startCall(EtcdMethods.WATCH, WATCH_REQUEST, 9).status(),
                client.withLeaderRequired()
                        .startCall(EtcdMethods.WATCH, WATCH_REQUEST, 9)
                        .status(),
                client.withLeaderRequired()
                        .startCall(EtcdMethods.OBSERVE, OBSERVE_REQUEST, 1)
                        .status(),
                client.withLeaderRequired()
                        .startCall(
                                EtcdMethods.LEASE_KEEP_ALIVE,
                                Etcd.LeaseId.newBuilder().setId(lease).build(),
                                1)
                        .status(),
                client.startCall(EtcdMethods.LOCK, createLockRequest(lease), 1).status());
        waitForCandidates(2);
        try {
            clientNode.terminate();
            assertThat(calls)
                    .map(end -> end.join().asException().getMessage())
                    .containsOnly("UNAVAILABLE: etcdserver: server stopped");
            assertThat(getNativeNamespace().list("lock/").entries()).hasSize(2);
        } finally {
            clientNode.restart();
            cluster.waitUntilHealthy();
        }
    }

    @Test
    void leaseWaitsForARunningLockWaitUntilItsDeadline(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("backup");
        try (OutputStream output = Files.newOutputStream(file)) {
            cluster.getAdmin().backupNamespace(namespace, output, _ -> {});
        }
        cluster.getAdmin().restoreNamespace("restored", 3, file, LockWait.of(Duration.ofMinutes(10)), _ -> {});
        try (EtcdClient restored = new EtcdClient(clientNode.getEtcdAddress(), "restored")) {
            CompletableFuture<Status> lock = restored.startCall(EtcdMethods.LOCK, createLockRequest(0), 1)
                    .status();
            restored.put("k", copyFromUtf8("v"));
            CompletableFuture<?> grant;
            boolean hasStalled;
            int attemptCount = 0;
            // The refusal is due at least 1 s before the deadline, so only a measured stall excuses a timeout.
            do {
                long startNanos = System.nanoTime();
                grant = restored.callAsync(
                        EtcdMethods.LEASE_GRANT, Etcd.LeaseGrantRequest.getDefaultInstance(), Duration.ofSeconds(3));
                hasStalled = measureLongestWriteMillis(restored, startNanos, grant) >= 250;
            } while (hasStalled && isTimeout(catchThrowable(grant::join)) && ++attemptCount < 3);
            assertThatThrownBy(grant::join).hasMessageContainingAll("UNAVAILABLE", "a lock wait of 600s");
            assertThat(lock).isNotDone();
        }
    }

    /** Writes without a gap from {@code startNanos} until one write has begun after the end of {@code call}. */
    private static long measureLongestWriteMillis(EtcdClient writer, long startNanos, CompletableFuture<?> call) {
        long longestNanos = 0;
        long previousNanos = startNanos;
        boolean isDone;
        do {
            isDone = call.isDone();
            writer.put("k", copyFromUtf8("v"));
            long nowNanos = System.nanoTime();
            longestNanos = Math.max(longestNanos, nowNanos - previousNanos);
            previousNanos = nowNanos;
        } while (!isDone);
        return TimeUnit.NANOSECONDS.toMillis(longestNanos);
    }

    private static boolean isTimeout(@Nullable Throwable error) {
        return Stream.of("DEADLINE_EXCEEDED", "request timed out", "no leader")
                .anyMatch(String.valueOf(error)::contains);
    }

    @Test
    void minorityRefusesReadsAndNeverCallsPendingWriteUnavailable() {
        List<LocalNode> backups = cluster.getNodes().stream()
                .filter(node -> !node.equals(primary))
                .toList();
        try (EtcdClient minority = new EtcdClient(primary.getEtcdAddress(), namespace);
                WatchStream stream = new WatchStream(minority.withLeaderRequired())) {
            minority.put("k", copyFromUtf8("old"));
            stream.createWatch(watchAllKeys().setProgressNotify(true));
            stream.takeResponse();
            Etcd.LeaseId lease =
                    Etcd.LeaseId.newBuilder().setId(minority.grantLease(60)).build();
            List<CompletableFuture<Status>> streamsRequiringLeader = List.of(
                    minority.withLeaderRequired()
                            .startCall(EtcdMethods.LEASE_KEEP_ALIVE, lease, 1)
                            .status(),
                    minority.withLeaderRequired()
                            .startCall(EtcdMethods.OBSERVE, OBSERVE_REQUEST, 1)
                            .status());
            backups.forEach(LocalNode::pause);
            List<CompletableFuture<Status>> otherStreams = List.of(
                    minority.startCall(EtcdMethods.LEASE_KEEP_ALIVE, lease, 1).status(),
                    minority.startCall(EtcdMethods.WATCH, WATCH_REQUEST, 1).status());
            CompletableFuture<?> write = minority.callAsync(
                    EtcdMethods.PUT,
                    Etcd.PutRequest.newBuilder()
                            .setKey(copyFromUtf8("k"))
                            .setValue(copyFromUtf8("new"))
                            .build(),
                    EtcdClient.TIMEOUT);
            Etcd.RangeRequest read = Etcd.RangeRequest.newBuilder()
                    .setKey(copyFromUtf8("k"))
                    .setSerializable(true)
                    .build();
            assertThatThrownBy(() -> minority.call(EtcdMethods.RANGE, read))
                    .hasMessage("UNAVAILABLE: etcdserver: no leader");
            Status writeStatus =
                    write.handle((_, error) -> Status.fromThrowable(error)).join();
            assertThatThrownBy(() -> Stream.generate(stream::takeResponse).forEach(_ -> {}))
                    .hasMessage("UNAVAILABLE: etcdserver: no leader");

            assertThat(streamsRequiringLeader)
                    .map(end -> end.join().getDescription())
                    .containsOnly("etcdserver: no leader");
            assertThat(otherStreams)
                    .map(CompletableFuture::join)
                    .allMatch(status -> status.getCode() == Status.Code.UNAVAILABLE
                            && !status.getDescription().contains("no leader"));

            backups.forEach(LocalNode::resume);
            cluster.waitUntilHealthy();
            if (writeStatus.getCode() == Status.Code.UNAVAILABLE) {
                assertThat(minority.call(EtcdMethods.RANGE, read).getKvs(0).getValue())
                        .isEqualTo(copyFromUtf8("old"));
            } else {
                assertThat(writeStatus.getCode()).isEqualTo(Status.Code.DATA_LOSS);
            }
        } finally {
            backups.forEach(LocalNode::resume);
        }
    }

    private Namespace getNativeNamespace() {
        return cluster.getClient().getNamespace(namespace);
    }

    private void waitForCandidates(int count) {
        Polling.waitUntil(
                count + " candidates",
                EtcdClient.TIMEOUT,
                () -> getNativeNamespace().list("lock/").entries().size() == count);
    }

    private static Etcd.LockRequest createLockRequest(long lease) {
        return Etcd.LockRequest.newBuilder()
                .setName(copyFromUtf8("lock"))
                .setLease(lease)
                .build();
    }

    private static Etcd.WatchCreateRequest.Builder watchAllKeys() {
        return Etcd.WatchCreateRequest.newBuilder().setKey(ZERO_BYTE).setRangeEnd(ZERO_BYTE);
    }
}
