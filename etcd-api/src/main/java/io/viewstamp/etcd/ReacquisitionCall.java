package io.viewstamp.etcd;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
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
        return findLease(request) != 0
                && request.getFailureCount() < Limits.MAX_TXN_OPERATIONS
                && request.getFailureList().stream().allMatch(Etcd.RequestOp::hasRange);
    }

    /** Returns the lease with which {@code request} puts its compared key as NAME/LEASE, or 0. */
    private static long findLease(Etcd.TxnRequest request) {
        return request.getSuccessList().stream()
                .map(Etcd.RequestOp::getPut)
                .filter(put -> put.getKey().equals(request.getCompare(0).getKey())
                        && LockRecipes.isCandidate(put.getKey(), put.getLease()))
                .mapToLong(Etcd.PutRequest::getLease)
                .findFirst()
                .orElse(0);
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

    /** The rewrite names its session, because a full node admits only ephemeral keys. */
    private static TxnRequest.Builder createRewrite(Etcd.TxnRequest request) {
        ByteString key = request.getCompare(0).getKey();
        long lease = findLease(request);
        return TxnRequest.newBuilder()
                .addCompares(Compare.newBuilder().setKey(key).setSessionId(lease))
                .addSuccess(TxnOperation.newBuilder()
                        .setPut(PutRequest.newBuilder()
                                .setKey(key)
                                .setSessionId(lease)
                                .setKeepValue(true)
                                .setReacquiresLock(true)));
    }

    static CompletableFuture<Etcd.TxnResponse> executeTxn(Keyspace keyspace, Etcd.TxnRequest request) {
        TxnRequest.Builder txn = NativeRequests.toTxn(request);
        if (!NativeRequests.fitsRequestLimit(
                request, 2 * request.getCompare(0).getKey().size())) {
            // A pending release applies before the separate rewrite or never, so the transaction's result stays valid.
            Context call = Context.current();
            return keyspace.executeAfterGrantDelay(Command.newBuilder().setTxn(createRewrite(request)), call)
                    .thenCompose(_ ->
                            keyspace.executeAfterGrantDelay(Command.newBuilder().setTxn(txn), call))
                    .thenApply(result ->
                            EtcdResponses.toTxn(result.getTxn(), keyspace.createHeader(result.getRevision())));
        }
        txn.addFailure(0, TxnOperation.newBuilder().setTxn(createRewrite(request)));
        return keyspace.executeAfterGrantDelay(Command.newBuilder().setTxn(txn)).thenApply(result -> {
            Etcd.TxnResponse response =
                    EtcdResponses.toTxn(result.getTxn(), keyspace.createHeader(result.getRevision()));
            return response.getSucceeded()
                    ? response
                    : response.toBuilder().removeResponses(0).build();
        });
    }
}
