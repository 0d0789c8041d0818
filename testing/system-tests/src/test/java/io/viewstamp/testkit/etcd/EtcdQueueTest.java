package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lock calls and acquisitions that are repeated, cancelled or delayed. */
class EtcdQueueTest extends EtcdClusterTest {
    @Test
    void pipelinedLockCallsQueueInTheirOrder() {
        List<Etcd.LockRequest> requests =
                Stream.generate(this::createLockRequest).limit(50).toList();

        requests.forEach(request -> client.startCall(EtcdMethods.LOCK, request, 1));
        Polling.waitUntil(
                "a key for each call",
                EtcdClient.TIMEOUT,
                () -> keys.list("lock/").entries().size() == requests.size());

        assertThat(requests)
                .map(request -> keys.get("lock/" + Long.toHexString(request.getLease()))
                        .orElseThrow()
                        .createRevision())
                .isSorted();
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

    enum AdoptionForm {
        RECIPE,
        NESTED,
        OVERSIZED,
        WRITING,
        RANGE,
        COMPARISON
    }

    private static void adoptKey(EtcdClient adopter, ByteString key, long lease, AdoptionForm form) {
        Etcd.TxnRequest recipe = createAcquisition(key, lease);
        Etcd.TxnRequest.Builder txn = recipe.toBuilder();
        switch (form) {
            case RECIPE -> {}
            case NESTED -> txn.clearSuccess().clearFailure().addFailureBuilder().setTxn(recipe);
            case OVERSIZED -> txn.addAllFailure(Collections.nCopies(100, recipe.getFailure(0)));
            case WRITING -> txn.addFailureBuilder().getPutBuilder().setKey(copyFromUtf8("other"));
            case COMPARISON -> txn.clearSuccess().clearFailure();
            case RANGE -> {
                assertThat(adopter.call(EtcdMethods.RANGE, recipe.getFailure(0).getRange())
                                .getKvsList())
                        .map(Etcd.KeyValue::getVersion)
                        .containsExactly(1L);
                return;
            }
        }
        assertThat(adopter.call(EtcdMethods.TXN, txn.build()).getSucceeded()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "12, RECIPE",
        "-12, RECIPE",
        "81985529216486895, RECIPE",
        "12, NESTED",
        "12, OVERSIZED",
        "12, WRITING",
        "12, RANGE",
        "12, COMPARISON"
    })
    void failedLockKeepsAKeyThatItsClientHasAdopted(long lease, AdoptionForm form) {
        assertThat(isKeyKeptAfterFailedLock(lease, (other, key) -> adoptKey(other, key, lease, form)))
                .isTrue();
    }

    @Test
    void failedLockKeepsAKeyThatWasShownAsTheLeader() {
        assertThat(isKeyKeptAfterFailedLock(12, (other, key) -> {
                    keys.delete(listQueue(other).getFirst());
                    assertThat(other.call(
                                            EtcdMethods.LEADER,
                                            Etcd.LeaderRequest.newBuilder()
                                                    .setName(copyFromUtf8("lock"))
                                                    .build())
                                    .getKv()
                                    .getKey())
                            .isEqualTo(key);
                }))
                .isTrue();
    }

    @Test
    @ExpectedFailure("A listing does not adopt the waiting key of a failed etcd Lock or Campaign")
    void failedLockKeepsAWaitingKeyThatWasListedAfterTheCancellation() {
        assertThat(isKeyKeptAfterFailedLock(
                        12, (other, key) -> assertThat(listQueue(other)).contains(key)))
                .isTrue();
    }

    private static List<ByteString> listQueue(EtcdClient reader) {
        Etcd.RangeRequest queue = Etcd.RangeRequest.newBuilder()
                .setKey(copyFromUtf8("lock/"))
                .setRangeEnd(copyFromUtf8("lock0"))
                .build();
        return reader.call(EtcdMethods.RANGE, queue).getKvsList().stream()
                .sorted(Comparator.comparingLong(Etcd.KeyValue::getCreateRevision))
                .map(Etcd.KeyValue::getKey)
                .toList();
    }

    /**
     * Runs {@code action} between the cancellation of a waiting Lock and its node's withdrawal. A second waiter's key is not
     * adopted; its removal shows that the node has handled both cancellations.
     */
    private boolean isKeyKeptAfterFailedLock(long lease, BiConsumer<EtcdClient, ByteString> action) {
        client.call(EtcdMethods.LOCK, createLockRequest());
        client.call(
                EtcdMethods.LEASE_GRANT,
                Etcd.LeaseGrantRequest.newBuilder()
                        .setId(lease)
                        .setTtlSeconds(600)
                        .build());
        Etcd.LockRequest abandonedLock = createLockRequest();
        ByteString key = copyFromUtf8("lock/" + Long.toString(lease, 16));
        String abandonedKey = "lock/" + Long.toHexString(abandonedLock.getLease());
        try (EtcdClient other = connectToOtherNode()) {
            try (EtcdClient waiters = new EtcdClient(backup.getEtcdAddress(), namespace)) {
                waiters.startCall(
                        EtcdMethods.LOCK,
                        abandonedLock.toBuilder().setLease(lease).build(),
                        1);
                Polling.waitUntil(
                        "the first waiter's key",
                        EtcdClient.TIMEOUT,
                        () -> keys.get(key).isPresent());
                waiters.startCall(EtcdMethods.LOCK, abandonedLock, 1);
                Polling.waitUntil(
                        "the second waiter's key",
                        EtcdClient.TIMEOUT,
                        () -> keys.get(abandonedKey).isPresent());
                // A call withdraws its key only once it knows the result of its write.
                waitForDelayedCalls();
                backup.pause();
            }
            action.accept(other, key);
        }

        backup.resume();
        Polling.waitUntil(
                "the withdrawal",
                EtcdClient.TIMEOUT,
                () -> keys.get(abandonedKey).isEmpty());
        waitForDelayedCalls();
        return keys.get(key).isPresent();
    }

    @Test
    void lockThatArrivesAfterItsCancellationTakesNoFreeLock() {
        Etcd.LockRequest request = createLockRequest();
        backup.pause();
        assertThatThrownBy(client.callAsync(EtcdMethods.LOCK, request, Duration.ofSeconds(1))::join)
                .hasMessageContaining("DEADLINE_EXCEEDED");
        backup.resume();
        waitForDelayedCalls();

        assertThat(keys.list("lock/").entries()).isEmpty();
    }

    @Test
    void lockThatFailsDuringAnOutageTakesNoFreeLock() {
        Etcd.LockRequest request = createLockRequest();
        isolateBackup();
        assertThatThrownBy(client.callAsync(EtcdMethods.LOCK, request, Duration.ofSeconds(1))::join)
                .hasMessageContaining("DEADLINE_EXCEEDED");
        cluster.removeFaults();
        cluster.waitUntilHealthy();
        waitForDelayedCalls();

        assertThat(keys.list("lock/").entries()).isEmpty();
    }

    @Test
    void repeatedAcquisitionKeepsItsKeyAndItsResponses() {
        long lease = client.grantLease(600);
        Etcd.TxnRequest acquisition = createAcquisition(copyFromUtf8("lock/" + Long.toHexString(lease)), lease);
        long revision = client.call(EtcdMethods.TXN, acquisition).getHeader().getRevision();

        Etcd.TxnResponse response = client.call(EtcdMethods.TXN, acquisition);

        assertThat(response.getSucceeded()).isFalse();
        assertThat(response.getHeader().getRevision())
                .isEqualTo(revision)
                .isEqualTo(response.getResponses(0).getRange().getKvs(0).getModRevision());
        assertThat(response.getResponsesList())
                .map(result -> result.getRange().getKvs(0))
                .map(stored -> List.of(stored.getCreateRevision(), stored.getLease(), stored.getValue()))
                .containsExactly(List.of(revision, lease, copyFromUtf8("holder")));
    }

    @Test
    void frequentWritesOfItsKeyDoNotStarveARepeatedCampaign() {
        Etcd.CampaignRequest campaign = Etcd.CampaignRequest.newBuilder()
                .setName(copyFromUtf8("election"))
                .setLease(client.grantLease(600))
                .build();
        Etcd.LeaderKey leader = client.call(EtcdMethods.CAMPAIGN, campaign).getLeader();
        Queue<CompletableFuture<?>> puts = new ConcurrentLinkedQueue<>();
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    puts.add(client.callAsync(EtcdMethods.PUT, createLeasedPut(leader.getKey(), leader.getLease())));
                    // The first put is a conflict. Each later one may wait for the campaign's ticket, and so for this
                    // PING.
                    puts.element().join();
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            assertThat(distant.call(EtcdMethods.CAMPAIGN, campaign).getLeader()).isEqualTo(leader);
        }
        puts.forEach(CompletableFuture::join);
    }
}
