package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactions of every form and size that release a lock, or acquire one during a late release. */
class EtcdLockTransactionTest extends EtcdClusterTest {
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
                caller -> caller.call(EtcdMethods.UNLOCK, createUnlockRequest(key)),
                () -> client.call(EtcdMethods.TXN, acquisition));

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

        runAbandonedRelease(caller -> caller.call(EtcdMethods.TXN, release), acquire);

        // The attempt of a waiter is no acquisition, and must wake no other waiter.
        client.call(EtcdMethods.TXN, createAcquisition(key, client.grantLease(600)));
        assertThat(keys.get(key).map(entry -> entry.version())).contains(1L);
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

    private void acquireDuringUnlock(Etcd.TxnRequest acquisition, ByteString key) {
        Runnable acquire = () -> client.call(EtcdMethods.TXN, acquisition);
        runAbandonedRelease(caller -> caller.call(EtcdMethods.UNLOCK, createUnlockRequest(key)), acquire);
    }

    /** Adds puts up to the largest size that a node accepts: the limit less 128 reserved bytes and the command's header. */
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

        runAbandonedRelease(caller -> caller.call(EtcdMethods.TXN, release), acquire);
        assertThat(keys.get(key)).isPresent();
        assertThat(keys.get("data1")).isEmpty();

        assertThat(client.call(EtcdMethods.TXN, release).getResponsesCount()).isEqualTo(release.getSuccessCount());
        assertThat(keys.get(key)).isEmpty();
    }
}
