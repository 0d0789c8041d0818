package io.viewstamp.etcd.queue;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Protects the keys that an executed transaction of any size and depth may have adopted: it has tested the existence of
 * NAME/LEASE, and has skipped a put of it. Each such key is rewritten before the response. If a withdrawal has come first, the
 * call fails, so that its client does not rely on the key.
 */
final class KeyAdoption {
    private final Set<ByteString> testedKeys = new HashSet<>();
    private final Set<ByteString> storedKeys = new HashSet<>();
    private final Map<ByteString, Etcd.PutRequest> skippedPutsByKey = new LinkedHashMap<>();

    private KeyAdoption() {}

    /** Completes with {@code result}, the result of {@code request}, once the adopted keys are rewritten. */
    static CompletableFuture<CommandResult> rewriteAdoptedKeys(
            Keyspace keyspace, Context call, Etcd.TxnRequest request, CommandResult result) {
        KeyAdoption adoption = new KeyAdoption();
        adoption.visitTxn(request, result.getTxn());
        CompletableFuture<?>[] rewrites = adoption.skippedPutsByKey.values().stream()
                .filter(put ->
                        adoption.testedKeys.contains(put.getKey()) && !adoption.storedKeys.contains(put.getKey()))
                .map(put -> rewriteIfAdopted(keyspace, call, put, result.getRevision()))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(rewrites).handle((_, error) -> {
            if (error != null) {
                // Any other code would state that nothing has changed.
                throw EtcdErrors.POSSIBLY_APPLIED
                        .withDescription("the transaction was applied, but a lock key that it has found may have been"
                                + " deleted since; repeat the acquisition")
                        .withCause(error)
                        .asRuntimeException();
            }
            return result;
        });
    }

    /** {@code response} is null if {@code txn} is in a branch that has not run. */
    private void visitTxn(Etcd.TxnRequest txn, @Nullable TxnResponse response) {
        if (response != null) {
            txn.getCompareList().stream()
                    .filter(ClientRecipes::isExistenceCheck)
                    .forEach(compare -> testedKeys.add(compare.getKey()));
        }
        visitBranch(txn.getSuccessList(), response != null && response.getSucceeded() ? response : null);
        visitBranch(txn.getFailureList(), response != null && !response.getSucceeded() ? response : null);
    }

    private void visitBranch(List<Etcd.RequestOp> branch, @Nullable TxnResponse response) {
        for (int index = 0; index < branch.size(); index++) {
            Etcd.PutRequest put = branch.get(index).getPut();
            if (branch.get(index).hasTxn()) {
                visitTxn(
                        branch.get(index).getTxn(),
                        response == null ? null : response.getResults(index).getTxn());
            } else if (response != null) {
                storedKeys.add(put.getKey());
            } else if (ClientRecipes.isCandidatePut(put)) {
                skippedPutsByKey.put(put.getKey(), put);
            }
        }
    }

    private static CompletableFuture<Boolean> rewriteIfAdopted(
            Keyspace keyspace, Context call, Etcd.PutRequest put, long revision) {
        RangeRequest.Builder read = RangeRequest.newBuilder()
                .setKey(put.getKey())
                .setRevision(revision)
                .setKeysOnly(true);
        return keyspace.read(Request.newBuilder().setRange(read)).thenCompose(response -> {
            List<KeyValue> found = response.getRange().getKeyValuesList();
            if (found.isEmpty() || found.getFirst().getSessionId() != put.getLease()) {
                return CompletableFuture.completedFuture(false);
            }
            TxnRequest.Builder rewrite = ClientRecipes.createRewrite(put)
                    .addCompares(Compare.newBuilder()
                            .setKey(put.getKey())
                            .setCreateRevision(found.getFirst().getCreateRevision()));
            return keyspace.execute(Command.newBuilder().setTxn(rewrite), call).thenApply(rewritten -> {
                if (!rewritten.getTxn().getSucceeded()) {
                    throw new IllegalStateException("the key was deleted after revision=" + revision);
                }
                return true;
            });
        });
    }
}
