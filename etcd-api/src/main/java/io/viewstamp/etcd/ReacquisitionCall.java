package io.viewstamp.etcd;

import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockRecipes;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.util.concurrent.CompletableFuture;

/**
 * The transaction with which the mutex and the election of etcd's Go client acquire: it creates NAME/LEASE if that is absent,
 * and otherwise only reads it. In that case this class also rewrites the key, which invalidates each pending {@link ReleaseCall}.
 */
final class ReacquisitionCall {
    private ReacquisitionCall() {}

    static boolean matchesRecipe(Etcd.TxnRequest request) {
        if (request.getCompareCount() != 1 || !isAbsenceCheck(request.getCompare(0))) {
            return false;
        }
        return request.getSuccessList().stream()
                        .map(Etcd.RequestOp::getPut)
                        .anyMatch(
                                put -> put.getKey().equals(request.getCompare(0).getKey())
                                        && LockRecipes.isCandidate(put.getKey(), put.getLease()))
                && request.getFailureCount() < Limits.MAX_TXN_OPERATIONS
                && request.getFailureList().stream().allMatch(Etcd.RequestOp::hasRange);
    }

    private static boolean isAbsenceCheck(Etcd.Compare compare) {
        return compare.getRangeEnd().isEmpty()
                && compare.getResult() == Etcd.Compare.Result.EQUAL
                && switch (compare.getTarget()) {
                    case CREATE -> compare.getCreateRevision() == 0;
                    case VERSION -> compare.getVersion() == 0;
                    case MOD -> compare.getModRevision() == 0;
                    case VALUE, LEASE, UNRECOGNIZED -> false;
                };
    }

    static CompletableFuture<Etcd.TxnResponse> executeTxn(Keyspace keyspace, Etcd.TxnRequest request) {
        PutRequest.Builder rewrite = PutRequest.newBuilder()
                .setKey(request.getCompare(0).getKey())
                .setKeepValue(true)
                .setKeepSession(true)
                .setReacquiresLock(true);
        TxnRequest.Builder txn = NativeRequests.toTxn(request)
                .addFailure(0, TxnOperation.newBuilder().setPut(rewrite));
        return keyspace.executeAfterGrantDelay(Command.newBuilder().setTxn(txn)).thenApply(result -> {
            Etcd.TxnResponse response =
                    EtcdResponses.toTxn(result.getTxn(), keyspace.createHeader(result.getRevision()));
            return response.getSucceeded()
                    ? response
                    : response.toBuilder().removeResponses(0).build();
        });
    }
}
