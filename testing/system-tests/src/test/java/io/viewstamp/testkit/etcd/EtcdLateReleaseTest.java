package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A release that its client has given up takes no effect after a later call. */
class EtcdLateReleaseTest extends EtcdClusterTest {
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
                            client.callAsync(EtcdMethods.UNLOCK, createUnlockRequest(key), timeout),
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
    void pendingReleaseKeepsALaterAcquisition() {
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
                caller -> caller.call(EtcdMethods.UNLOCK, createUnlockRequest(key)),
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

        for (Consumer<EtcdClient> release : releases) {
            for (Runnable acquire : List.of(acquireWithTxn, acquireWithLock)) {
                runAbandonedRelease(release, acquire);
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

        runAbandonedRelease(caller -> caller.call(EtcdMethods.DELETE_RANGE, deletion), acquire);
        runAbandonedRelease(caller -> caller.call(EtcdMethods.TXN, txn), acquire);

        assertThat(client.call(EtcdMethods.DELETE_RANGE, deletion).getDeleted()).isOne();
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
            runAbandonedRelease(release, acquire);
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

        runAbandonedRelease(caller -> deleteLockRange(caller, usesTransaction), acquire);
        assertThat(keys.list("lock/").entries()).hasSize(1);

        assertThat(deleteLockRange(client, usesTransaction)).isOne();
    }

    @Test
    void pendingRangeDeletionKeepsALaterLockInEachAttempt() {
        Etcd.LockRequest lock = createLockRequest();
        Runnable acquire = () -> client.call(EtcdMethods.LOCK, lock);
        acquire.run();

        runAbandonedRelease(caller -> deleteLockRange(caller, false), acquire, acquire, acquire);

        assertThat(keys.list("lock/").entries()).hasSize(1);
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
    void releaseOfManyKeysKeepsOneThatAPlainPutHasOverwritten(String releaseKind) {
        Etcd.LeaseId lease =
                Etcd.LeaseId.newBuilder().setId(client.grantLease(600)).build();
        Runnable writeKey = () -> client.call(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder()
                        .setKey(copyFromUtf8("lock/owner"))
                        .setLease(lease.getId())
                        .build());
        writeKey.run();

        runAbandonedRelease(
                releaseKind.equals("revocation")
                        ? caller -> caller.call(EtcdMethods.LEASE_REVOKE, lease)
                        : caller -> deleteLockRange(caller, releaseKind.equals("transaction")),
                writeKey);

        assertThat(keys.get("lock/owner")).isPresent();
    }

    @Test
    void pendingReleaseKeepsAKeyThatAPlainPutHasOverwritten() {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        Runnable writeKey = () -> client.call(
                EtcdMethods.PUT,
                Etcd.PutRequest.newBuilder()
                        .setKey(key)
                        .setLease(lock.getLease())
                        .build());

        runAbandonedRelease(caller -> caller.call(EtcdMethods.UNLOCK, createUnlockRequest(key)), writeKey, writeKey);

        assertThat(keys.get(key)).isPresent();
    }

    /** The Go client's ResumeElection sends nothing; its caller has read the leader. */
    @Test
    void pendingResignationKeepsAResumedElection() {
        Etcd.LeaderKey leader = client.call(
                        EtcdMethods.CAMPAIGN,
                        Etcd.CampaignRequest.newBuilder()
                                .setName(copyFromUtf8("election"))
                                .setLease(client.grantLease(600))
                                .build())
                .getLeader();

        runAbandonedRelease(
                caller -> caller.call(
                        EtcdMethods.RESIGN,
                        Etcd.ResignRequest.newBuilder().setLeader(leader).build()),
                () -> client.call(
                        EtcdMethods.LEADER,
                        Etcd.LeaderRequest.newBuilder()
                                .setName(leader.getName())
                                .build()));

        assertThat(keys.get(leader.getKey())).isPresent();
    }

    @Test
    void pendingRevocationKeepsALaterLockOfAnyName() {
        long lease = client.grantLease(600);
        ByteString key = copyFromUtf8("name-lock");

        runAbandonedRelease(
                caller -> caller.call(
                        EtcdMethods.LEASE_REVOKE,
                        Etcd.LeaseId.newBuilder().setId(lease).build()),
                () -> client.call(EtcdMethods.TXN, createAcquisition(key, lease)));

        assertThat(keys.get(key)).isPresent();
    }

    @Test
    void pendingRevocationKeepsALaterAcquisition() {
        Etcd.LockRequest lock = createLockRequest();
        Etcd.LeaseId lease = Etcd.LeaseId.newBuilder().setId(lock.getLease()).build();
        Runnable acquire = () -> client.call(EtcdMethods.LOCK, lock);

        runAbandonedRelease(caller -> caller.call(EtcdMethods.LEASE_REVOKE, lease), acquire, acquire);
        assertThat(keys.list("lock/").entries()).hasSize(1);

        client.call(EtcdMethods.LEASE_REVOKE, lease);
        assertThat(keys.list("lock/").entries()).isEmpty();
    }

    @Test
    void pendingDeletionKeepsAKeyThatHasLostItsLease() {
        ByteString key = copyFromUtf8("owner");
        long lease = client.grantLease(600);
        client.call(EtcdMethods.PUT, createLeasedPut(key, lease));
        Etcd.DeleteRangeRequest deletion =
                Etcd.DeleteRangeRequest.newBuilder().setKey(key).build();
        Runnable detachKeys = () -> {
            client.call(EtcdMethods.PUT, createLeasedPut(key, 0));
            for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
                Etcd.TxnRequest.Builder txn = Etcd.TxnRequest.newBuilder();
                for (int index = 0; index < 100; index++) {
                    txn.addSuccessBuilder()
                            .setPut(createLeasedPut(
                                    copyFromUtf8("other" + (batchIndex / 2 * 100 + index)),
                                    batchIndex % 2 == 0 ? lease : 0));
                }
                client.call(EtcdMethods.TXN, txn.build());
            }
        };

        runAbandonedRelease(caller -> caller.call(EtcdMethods.DELETE_RANGE, deletion), detachKeys);
        runAbandonedRelease(caller -> caller.call(EtcdMethods.DELETE_RANGE, deletion), detachKeys);

        assertThat(client.call(EtcdMethods.DELETE_RANGE, deletion).getDeleted()).isOne();
    }

    @Test
    void pendingReleaseKeepsAKeyThatANativeClientHasAcquired() {
        ByteString key = client.call(EtcdMethods.LOCK, createLockRequest()).getKey();
        Command.Builder put = Command.newBuilder();
        put.getPutBuilder().setKey(key).setSessionId(client.grantLease(600));

        runAbandonedRelease(
                caller -> caller.call(EtcdMethods.UNLOCK, createUnlockRequest(key)),
                () -> keys.getRaw().execute(put.build()).join());

        assertThat(keys.get(key)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"get", "range", "transaction", "time-to-live", "leases"})
    void pendingRevocationKeepsALeaseThatItsClientHasRead(String readKind) {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();
        Etcd.RangeRequest.Builder range = Etcd.RangeRequest.newBuilder().setKey(key);
        Runnable read = () -> {
            switch (readKind) {
                case "get" -> client.call(EtcdMethods.RANGE, range.build());
                case "range" ->
                    client.call(
                            EtcdMethods.RANGE,
                            range.setKey(copyFromUtf8("a"))
                                    .setRangeEnd(copyFromUtf8("z"))
                                    .build());
                case "transaction" ->
                    client.call(
                            EtcdMethods.TXN,
                            Etcd.TxnRequest.newBuilder()
                                    .addCompare(Etcd.Compare.newBuilder()
                                            .setKey(key)
                                            .setVersion(1))
                                    .build());
                case "time-to-live" ->
                    client.call(
                            EtcdMethods.LEASE_TIME_TO_LIVE,
                            Etcd.LeaseTimeToLiveRequest.newBuilder()
                                    .setId(lock.getLease())
                                    .build());
                default -> client.call(EtcdMethods.LEASE_LEASES, Etcd.NoFields.getDefaultInstance());
            }
        };

        runAbandonedRelease(
                caller -> caller.call(
                        EtcdMethods.LEASE_REVOKE,
                        Etcd.LeaseId.newBuilder().setId(lock.getLease()).build()),
                read);

        assertThat(keys.get(key)).isPresent();
    }

    @Test
    void ticketOfAFormerPrimaryReleasesNothing() {
        Etcd.LockRequest lock = createLockRequest();
        ByteString key = client.call(EtcdMethods.LOCK, lock).getKey();

        runAbandonedRelease(caller -> caller.call(EtcdMethods.UNLOCK, createUnlockRequest(key)), () -> {
            cluster.getAdmin().transferPrimary(namespace, backup.getName());
            client.call(EtcdMethods.LOCK, lock);
        });

        assertThat(keys.get(key)).isPresent();
    }
}
