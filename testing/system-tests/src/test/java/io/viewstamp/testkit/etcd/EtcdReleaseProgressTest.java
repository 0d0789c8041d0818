package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Releases complete under contention, and a stalled one delays only its own keys, for a bounded time. */
class EtcdReleaseProgressTest extends EtcdClusterTest {

    private static final int CONTENDER_COUNT = 8;

    /** Each has a round-trip time of 30 ms, during which several conflicting calls would otherwise commit. */
    @ParameterizedTest
    @ValueSource(strings = {"put", "acquisition", "toggle", "range replacement"})
    void frequentCallsOnALockKeyStarveNoRelease(String callKind) {
        long lease = client.grantLease(600);
        ByteString key = copyFromUtf8("lock/owner");
        Etcd.DeleteRangeRequest deletion =
                Etcd.DeleteRangeRequest.newBuilder().setKey(key).build();
        Etcd.RequestOp.Builder delete = Etcd.RequestOp.newBuilder().setDeleteRange(deletion);
        Etcd.TxnRequest txn = switch (callKind) {
            case "toggle" ->
                createAcquisition(key, lease).toBuilder().addFailure(delete).build();
            case "range replacement" -> createRangeReplacement("lock/other");
            default -> createAcquisition(key, lease);
        };
        Runnable contender = callKind.equals("put")
                ? () -> client.call(EtcdMethods.PUT, createLeasedPut(key, lease))
                : () -> client.call(EtcdMethods.TXN, txn);

        runAmongContenders(contender, distant -> {
            for (int round = 0; round < 5; round++) {
                distant.call(EtcdMethods.UNLOCK, createUnlockRequest(key));
                distant.call(EtcdMethods.DELETE_RANGE, deletion);
                distant.call(
                        EtcdMethods.TXN,
                        Etcd.TxnRequest.newBuilder().addSuccess(delete).build());
                distant.call(EtcdMethods.TXN, createRangeReplacement("lock/first"));
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"resignation", "deletion", "transaction"})
    void releaseAmongFrequentPutsDeletesItsKey(String releaseKind) {
        long lease = client.grantLease(600);
        Etcd.LeaderKey leader = client.call(
                        EtcdMethods.CAMPAIGN,
                        Etcd.CampaignRequest.newBuilder()
                                .setName(copyFromUtf8("election"))
                                .setLease(lease)
                                .build())
                .getLeader();
        Etcd.DeleteRangeRequest deletion =
                Etcd.DeleteRangeRequest.newBuilder().setKey(leader.getKey()).build();

        runAmongContenders(() -> client.call(EtcdMethods.PUT, createLeasedPut(leader.getKey(), lease)), distant -> {
            Etcd.ResponseHeader header = switch (releaseKind) {
                case "resignation" ->
                    distant.call(
                                    EtcdMethods.RESIGN,
                                    Etcd.ResignRequest.newBuilder()
                                            .setLeader(leader)
                                            .build())
                            .getHeader();
                case "deletion" ->
                    distant.call(EtcdMethods.DELETE_RANGE, deletion).getHeader();
                default ->
                    distant.call(
                                    EtcdMethods.TXN,
                                    Etcd.TxnRequest.newBuilder()
                                            .addSuccess(
                                                    Etcd.RequestOp.newBuilder().setDeleteRange(deletion))
                                            .build())
                            .getHeader();
            };

            assertThat(countKeys(leader.getKey(), header.getRevision() - 1)).isOne();
            assertThat(countKeys(leader.getKey(), header.getRevision())).isZero();
        });
    }

    private long countKeys(ByteString key, long revision) {
        return client.call(
                        EtcdMethods.RANGE,
                        Etcd.RangeRequest.newBuilder()
                                .setKey(key)
                                .setRevision(revision)
                                .build())
                .getCount();
    }

    /** python-etcd3 releases its lock only if the key still has its own value. */
    @Test
    void releaseOfAFormerHolderEndsAlthoughTheHolderKeepsChanging() {
        ByteString key = copyFromUtf8("/locks/name");
        Etcd.TxnRequest.Builder release = Etcd.TxnRequest.newBuilder();
        release.addCompareBuilder()
                .setKey(key)
                .setTarget(Etcd.Compare.Target.VALUE)
                .setValue(copyFromUtf8("former"));
        release.addSuccessBuilder().getDeleteRangeBuilder().setKey(key);

        runAmongContenders(
                () -> {
                    keys.delete(key);
                    client.call(EtcdMethods.PUT, createLeasedPut(key, client.grantLease(600)));
                },
                distant -> assertThat(
                                distant.call(EtcdMethods.TXN, release.build()).getSucceeded())
                        .isFalse());
    }

    /** The deletion is still open, so it is concurrent with the acquisition. Its response must show which came first. */
    @Test
    void deletionReportsAnAcquisitionThatBeganDuringItsCall() {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        CompletableFuture<Long> acquisitionRevision = new CompletableFuture<>();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    if (!acquisitionRevision.isDone()) {
                        keys.delete(key);
                        acquisitionRevision.complete(
                                client.call(EtcdMethods.LOCK, lock).getHeader().getRevision());
                    }
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            Etcd.DeleteRangeResponse response = distant.call(
                    EtcdMethods.DELETE_RANGE,
                    Etcd.DeleteRangeRequest.newBuilder()
                            .setKey(key)
                            .setPrevKv(true)
                            .build());

            assertThat(response.getPrevKvsList())
                    .map(Etcd.KeyValue::getCreateRevision)
                    .containsExactly(acquisitionRevision.join());
            assertThat(response.getHeader().getRevision()).isEqualTo(acquisitionRevision.join() + 1);
            assertThat(keys.get(key)).isEmpty();
        }
    }

    /** Each detachment makes the rewritten key look as if it might have had a lease. */
    @Test
    void detachmentsOfOtherKeysDoNotStarveADeletion() {
        long lease = client.grantLease(600);
        ByteString key = copyFromUtf8("counter");

        runAmongContenders(
                () -> {
                    client.call(EtcdMethods.PUT, createLeasedPut(key, 0));
                    client.call(EtcdMethods.PUT, createLeasedPut(copyFromUtf8("other"), lease));
                    client.call(EtcdMethods.PUT, createLeasedPut(copyFromUtf8("other"), 0));
                    client.call(EtcdMethods.PUT, createLeasedPut(key, 0));
                },
                distant -> assertThat(distant.call(
                                        EtcdMethods.DELETE_RANGE,
                                        Etcd.DeleteRangeRequest.newBuilder()
                                                .setKey(key)
                                                .build())
                                .getDeleted())
                        .isOne());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaseThatKeepsAcquiringLocksCanBeRevoked(boolean usesLockService) {
        Etcd.LockRequest lock = createLockRequest();
        Etcd.TxnRequest acquisition =
                createAcquisition(copyFromUtf8("lock/" + Long.toHexString(lock.getLease())), lock.getLease());
        Runnable contender = () -> {
            Throwable error = catchThrowable(() -> {
                if (usesLockService) {
                    client.call(EtcdMethods.LOCK, lock);
                } else {
                    client.call(EtcdMethods.TXN, acquisition);
                }
            });
            if (error != null) {
                assertThat(error).message().containsAnyOf("lease not found", "session is expired");
            }
        };

        runAmongContenders(
                contender,
                distant -> distant.call(
                        EtcdMethods.LEASE_REVOKE,
                        Etcd.LeaseId.newBuilder().setId(lock.getLease()).build()));

        assertThat(keys.list("lock/").entries()).isEmpty();
    }

    @Test
    void transactionDeletesLocksThatOtherLeasesKeepAcquiring() {
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        for (int index = 0; index < 100; index++) {
            txn.addSuccessBuilder().getDeleteRangeBuilder().setKey(copyFromUtf8("/locks/" + index));
        }
        ByteString key = copyFromUtf8("/locks/0");

        runAmongContenders(
                () -> {
                    client.call(EtcdMethods.TXN, createAcquisition(key, client.grantLease(600)));
                    client.call(EtcdMethods.UNLOCK, createUnlockRequest(key));
                },
                distant -> assertThat(distant.call(EtcdMethods.TXN, txn.build()).getResponsesCount())
                        .isEqualTo(100));
    }

    @Test
    void concurrentReplacementsOfOneRangeAllSucceed() {
        List<Etcd.TxnRequest> replacements = IntStream.range(0, 400)
                .mapToObj(index -> createRangeReplacement("lock/" + index))
                .toList();

        List<CompletableFuture<Etcd.TxnResponse>> calls = replacements.stream()
                .map(txn -> client.callAsync(EtcdMethods.TXN, txn))
                .toList();

        assertThat(calls).map(call -> call.join().getHeader().getRevision()).doesNotHaveDuplicates();
        assertThat(keys.list("lock/").entries()).hasSize(1);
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

    /** Fails if {@code releases} or any call of {@code contender} fails. */
    private void runAmongContenders(Runnable contender, Consumer<EtcdClient> releases) {
        AtomicBoolean isRunning = new AtomicBoolean(true);
        contender.run();
        List<CompletableFuture<Void>> loops = IntStream.range(0, CONTENDER_COUNT)
                .mapToObj(_ -> CompletableFuture.runAsync(
                        () -> {
                            while (isRunning.get()) {
                                contender.run();
                            }
                        },
                        Thread::startVirtualThread))
                .toList();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(30));
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            releases.accept(distant);
        } finally {
            isRunning.set(false);
        }
        loops.forEach(CompletableFuture::join);
    }

    @Test
    void clientWithALongRoundTripCanRelease() {
        ByteString key = client.call(EtcdMethods.LOCK, createLockRequest()).getKey();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1200));
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            distant.call(EtcdMethods.UNLOCK, createUnlockRequest(key));
        }

        assertThat(keys.get(key)).isEmpty();
    }

    @Test
    void deletionsOfKeysThatNeverHadALeaseNeedOnePingInAll() {
        List.of("data/1", "data/1", "data/2").forEach(key -> keys.put(key, ""));
        AtomicBoolean isFirstPing = new AtomicBoolean(true);
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> isFirstPing.getAndSet(false));
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            for (String key : List.of("data/1", "data/2")) {
                Etcd.DeleteRangeRequest deletion = Etcd.DeleteRangeRequest.newBuilder()
                        .setKey(copyFromUtf8(key))
                        .build();
                assertThat(distant.call(EtcdMethods.DELETE_RANGE, deletion).getDeleted())
                        .isOne();
            }
        }
    }

    /** The native read reports a ticket at once, where an etcd call would wait for it. */
    @Test
    void clientThatAcknowledgesNoPingReleasesNothingAndGetsNoFurtherTicket() {
        ByteString key = client.call(EtcdMethods.LOCK, createLockRequest()).getKey();
        Request.Builder read = Request.newBuilder().setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER);
        read.getRangeBuilder().setKey(key);
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> false);
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            assertThatThrownBy(() -> distant.call(EtcdMethods.UNLOCK, createUnlockRequest(key)))
                    .hasMessageContainingAll("UNAVAILABLE", "PING");

            CompletableFuture<?> repetition = distant.callAsync(EtcdMethods.UNLOCK, createUnlockRequest(key));
            while (!repetition.isDone()) {
                assertThat(keys.getRaw().call(read.build()).join().getRange().getKeyValuesCount())
                        .isOne();
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
            }
            assertThatThrownBy(repetition::join).hasMessageContainingAll("UNAVAILABLE", "PING");
        }
    }

    /** If any of these calls waited for the ticket, that would have expired, and the release would need a second PING. */
    @Test
    void waitingCallsDelayNoOtherCallOfTheirNode() {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        Etcd.LeaseId lease = Etcd.LeaseId.newBuilder().setId(lock.getLease()).build();
        Etcd.RangeRequest.Builder get = Etcd.RangeRequest.newBuilder().setKey(key);
        AtomicInteger pingCount = new AtomicInteger();
        List<CompletableFuture<?>> waitingCalls = new CopyOnWriteArrayList<>();
        Runnable callOtherKeys = () -> {
            ByteString otherKey = copyFromUtf8("other");
            client.call(EtcdMethods.PUT, createLeasedPut(otherKey, lock.getLease()));
            client.call(
                    EtcdMethods.RANGE,
                    Etcd.RangeRequest.newBuilder().setKey(otherKey).build());
            client.call(EtcdMethods.UNLOCK, createUnlockRequest(otherKey));
            client.grantLease(600);
            client.startCall(EtcdMethods.LEASE_KEEP_ALIVE, lease, 1)
                    .firstResponse()
                    .join();
        };
        callOtherKeys.run();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    int pingNumber = pingCount.incrementAndGet();
                    if (pingNumber == 1) {
                        // Outlasts the first ticket. The second has a lifetime that tolerates a stall of this test.
                        client.call(EtcdMethods.RANGE, get.build());
                    } else if (pingNumber == 2) {
                        for (int index = 0; index < 100; index++) {
                            waitingCalls.add(client.callAsync(EtcdMethods.PUT, createLeasedPut(key, lock.getLease())));
                            waitingCalls.add(client.callAsync(EtcdMethods.RANGE, get.build()));
                        }
                        callOtherKeys.run();
                    }
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            long revision = distant.call(EtcdMethods.UNLOCK, createUnlockRequest(key))
                    .getHeader()
                    .getRevision();

            waitingCalls.forEach(CompletableFuture::join);
            assertThat(pingCount).hasValue(2);
            assertThat(keys.get(key).map(entry -> List.of(entry.createRevision(), entry.version())))
                    .contains(List.of(revision + 1, 100L));
        }
    }
}
