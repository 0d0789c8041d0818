package io.viewstamp.etcd.release;

import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.kv.EtcdResponses;
import io.viewstamp.etcd.kv.NativeRequests;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockRecipes;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The transaction with which the mutex and the election of etcd's Go client acquire: it creates NAME/LEASE if that is absent,
 * and otherwise only reads it. In that case this class also rewrites the key, which invalidates each pending {@link ReleaseCall}.
 */
final class ReacquisitionCall {
    /** Their rewrites fit into the limit of comparisons and operations of a transaction. */
    private static final int MAX_LOCK_COUNT = 32;

    private ReacquisitionCall() {}

    /** Returns the puts of NAME/LEASE that require the absence of their key, or none if {@code request} has another form. */
    static List<Etcd.PutRequest> listAcquisitions(Etcd.TxnRequest request) {
        List<Etcd.PutRequest> puts = new ArrayList<>(0);
        for (Etcd.RequestOp operation : request.getSuccessList()) {
            Etcd.PutRequest put = operation.getPut();
            if (LockRecipes.isCandidate(put.getKey(), put.getLease())
                    && request.getCompareList().stream()
                            .anyMatch(compare ->
                                    isAbsenceCheck(compare) && compare.getKey().equals(put.getKey()))) {
                puts.add(put);
            }
        }
        return !puts.isEmpty()
                        && puts.size() <= MAX_LOCK_COUNT
                        && request.getFailureCount() + puts.size() <= Limits.MAX_TXN_OPERATIONS
                        && request.getFailureList().stream().allMatch(Etcd.RequestOp::hasRange)
                ? puts
                : List.of();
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
    private static TxnRequest.Builder createRewrite(Etcd.PutRequest put) {
        return TxnRequest.newBuilder()
                .addCompares(Compare.newBuilder().setKey(put.getKey()).setSessionId(put.getLease()))
                .addSuccess(TxnOperation.newBuilder()
                        .setPut(PutRequest.newBuilder()
                                .setKey(put.getKey())
                                .setSessionId(put.getLease())
                                .setKeepValue(true)
                                .setReacquiresLock(true)));
    }

    /** Executes {@code request} with a rewrite of each of {@code acquisitions} at the start of its failure branch. */
    static CompletableFuture<Etcd.TxnResponse> executeTxn(
            Keyspace keyspace,
            Etcd.TxnRequest request,
            List<Etcd.PutRequest> acquisitions,
            Function<Command.Builder, CompletableFuture<CommandResult>> commandExecutor) {
        TxnRequest.Builder txn = NativeRequests.toTxn(request);
        acquisitions.forEach(put -> txn.addFailure(0, TxnOperation.newBuilder().setTxn(createRewrite(put))));
        return commandExecutor.apply(Command.newBuilder().setTxn(txn)).thenApply(result -> {
            Etcd.TxnResponse response =
                    EtcdResponses.toTxn(result.getTxn(), keyspace.createHeader(result.getRevision()));
            return response.getSucceeded()
                    ? response
                    : response.toBuilder()
                            .clearResponses()
                            .addAllResponses(response.getResponsesList()
                                    .subList(acquisitions.size(), response.getResponsesCount()))
                            .build();
        });
    }
}
