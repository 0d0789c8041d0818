package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.Polling;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lock calls and acquisitions that are repeated, cancelled or delayed. */
class EtcdQueueTest extends EtcdClusterTest {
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

    enum AcquisitionForm {
        RECIPE,
        NESTED,
        OVERSIZED,
        WRITING
    }

    private static Etcd.TxnRequest convertAcquisition(Etcd.TxnRequest recipe, AcquisitionForm form) {
        Etcd.TxnRequest.Builder txn = recipe.toBuilder();
        switch (form) {
            case RECIPE -> {}
            case NESTED -> txn.clearSuccess().clearFailure().addFailureBuilder().setTxn(recipe);
            case OVERSIZED -> txn.addAllFailure(Collections.nCopies(100, recipe.getFailure(0)));
            case WRITING -> txn.addFailureBuilder().getPutBuilder().setKey(copyFromUtf8("other"));
        }
        return txn.build();
    }

    /** The second waiter's key is not adopted. Its removal shows that the node has handled both cancellations. */
    @ParameterizedTest
    @CsvSource({"12, RECIPE", "-12, RECIPE", "81985529216486895, RECIPE", "12, NESTED", "12, OVERSIZED", "12, WRITING"})
    void failedLockKeepsAKeyThatAClientRecipeHasAdopted(long lease, AcquisitionForm form) {
        client.call(EtcdMethods.LOCK, createLockRequest());
        client.call(
                EtcdMethods.LEASE_GRANT,
                Etcd.LeaseGrantRequest.newBuilder()
                        .setId(lease)
                        .setTtlSeconds(600)
                        .build());
        Etcd.LockRequest abandonedLock = createLockRequest();
        ByteString adoptedKey = copyFromUtf8("lock/" + Long.toString(lease, 16));
        String abandonedKey = "lock/" + Long.toHexString(abandonedLock.getLease());
        try (EtcdClient other = connectToOtherNode()) {
            try (EtcdClient waiters = new EtcdClient(backup.getEtcdAddress(), namespace)) {
                waiters.startCall(
                        EtcdMethods.LOCK,
                        abandonedLock.toBuilder().setLease(lease).build(),
                        1);
                waiters.startCall(EtcdMethods.LOCK, abandonedLock, 1);
                Polling.waitUntil(
                        "the waiters' keys",
                        EtcdClient.TIMEOUT,
                        () -> keys.list("lock/").entries().size() == 3);
                backup.pause();
            }
            assertThat(other.call(EtcdMethods.TXN, convertAcquisition(createAcquisition(adoptedKey, lease), form))
                            .getSucceeded())
                    .isFalse();
        }

        backup.resume();
        Polling.waitUntil(
                "the withdrawal",
                EtcdClient.TIMEOUT,
                () -> keys.get(abandonedKey).isEmpty());
        waitForDelayedCalls();

        assertThat(keys.get(adoptedKey)).isPresent();
    }

    @Test
    void largestRewrittenAcquisitionStaysWithinTheLimits() {
        long lease = client.grantLease(600);
        Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
        for (int index = 0; index < 64; index++) {
            txn.mergeFrom(
                    createAcquisition(copyFromUtf8("k".repeat(2900) + index + "/" + Long.toHexString(lease)), lease));
            txn.addCompareBuilder().setKey(copyFromUtf8("absent")).setVersion(0);
        }
        Etcd.TxnRequest acquisition = txn.clearFailure().build();
        long revision = client.call(EtcdMethods.TXN, acquisition).getHeader().getRevision();

        Etcd.TxnResponse response = client.call(EtcdMethods.TXN, acquisition);

        assertThat(response.getHeader().getRevision()).isEqualTo(revision + 1);
        assertThat(response.getResponsesList()).isEmpty();
    }

    @Test
    void repeatedAcquisitionKeepsItsKeyAndItsResponses() {
        long lease = client.grantLease(600);
        Etcd.TxnRequest acquisition = createAcquisition(copyFromUtf8("lock/" + Long.toHexString(lease)), lease);
        long revision = client.call(EtcdMethods.TXN, acquisition).getHeader().getRevision();

        Etcd.TxnResponse response = client.call(EtcdMethods.TXN, acquisition);

        assertThat(response.getSucceeded()).isFalse();
        assertThat(response.getHeader().getRevision())
                .isEqualTo(revision + 1)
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
        try (PingRelay relay = new PingRelay(backup.getEtcdAddress(), () -> {
                    client.call(EtcdMethods.PUT, createLeasedPut(leader.getKey(), leader.getLease()));
                    return true;
                });
                EtcdClient distant = new EtcdClient(relay.getAddress(), namespace)) {
            assertThat(distant.call(EtcdMethods.CAMPAIGN, campaign).getLeader()).isEqualTo(leader);
        }
    }
}
