package io.viewstamp.etcd.queue;

import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Replaces adopts_keys below feature level 5. The mutex and the election of etcd's Go client create NAME/LEASE if it is absent,
 * and otherwise adopt it by reading it. Such a transaction also rewrites the key, so that a failed Lock or Campaign cannot
 * withdraw it. Delete this class together with the rolling upgrade from 0.4.0.
 */
public final class ClientRecipes {
    /** With these bounds, a valid transaction stays within all limits when the rewrites are added. */
    private static final int MAX_OPERATION_COUNT = Limits.MAX_TXN_OPERATIONS / 2;

    private static final int MAX_REQUEST_BYTES = Limits.MAX_REQUEST_BYTES / 4;

    private ClientRecipes() {}

    /** Executes {@code command}, the translation of {@code request}, with rewrites that its result does not list. */
    public static CompletableFuture<CommandResult> executeWithRewrites(
            Keyspace keyspace,
            Etcd.TxnRequest request,
            Command.Builder command,
            Function<Command.Builder, CompletableFuture<CommandResult>> commandExecutor) {
        List<Etcd.PutRequest> puts = listCandidatePuts(request);
        return puts.isEmpty()
                ? commandExecutor.apply(command)
                : keyspace.fetchFeatureLevel(FeatureLevel.KEY_ADOPTIONS)
                        .thenCompose(level -> level < FeatureLevel.KEY_ADOPTIONS
                                ? rewriteKeys(puts, command, commandExecutor)
                                : commandExecutor.apply(command));
    }

    private static CompletableFuture<CommandResult> rewriteKeys(
            List<Etcd.PutRequest> puts,
            Command.Builder command,
            Function<Command.Builder, CompletableFuture<CommandResult>> commandExecutor) {
        // The rewrites come first, so that the client reads the key's new revision.
        puts.forEach(put ->
                command.getTxnBuilder().addFailure(0, TxnOperation.newBuilder().setTxn(createRewrite(put))));
        return commandExecutor.apply(command).thenApply(result -> {
            CommandResult.Builder visibleResult = result.toBuilder();
            if (!result.getTxn().getSucceeded()) {
                puts.forEach(_ -> visibleResult.getTxnBuilder().removeResults(0));
            }
            return visibleResult.build();
        });
    }

    /** Returns the puts of NAME/LEASE that depend on the existence of their key, if {@code request} otherwise only reads. */
    private static List<Etcd.PutRequest> listCandidatePuts(Etcd.TxnRequest request) {
        if (request.getSuccessCount() + request.getFailureCount() > MAX_OPERATION_COUNT
                || request.getSerializedSize() > MAX_REQUEST_BYTES
                || request.getSuccessList().stream().anyMatch(Etcd.RequestOp::hasTxn)
                || !request.getFailureList().stream().allMatch(Etcd.RequestOp::hasRange)) {
            return List.of();
        }
        return request.getSuccessList().stream()
                .map(Etcd.RequestOp::getPut)
                .filter(put -> isCandidatePut(put)
                        && request.getCompareList().stream()
                                .anyMatch(
                                        compare -> compare.getKey().equals(put.getKey()) && isExistenceCheck(compare)))
                .toList();
    }

    private static boolean isCandidatePut(Etcd.PutRequest put) {
        return put.getLease() != 0 && QueueCalls.isCandidateKey(put.getKey(), put.getLease());
    }

    /** A comparison with another revision is excluded, because a rewrite would invalidate what its client reads. */
    private static boolean isExistenceCheck(Etcd.Compare compare) {
        return compare.getRangeEnd().isEmpty()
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
}
