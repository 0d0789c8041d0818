package io.viewstamp.etcd.queue;

import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The mutex and the election of etcd's Go client create NAME/LEASE if it is absent, and otherwise adopt it by reading it. If a
 * failed Lock or Campaign wrote that key, its {@link QueueHandler} may still be about to withdraw it. An adoption therefore
 * rewrites the key, as a repeated Lock does, which makes the withdrawal fail.
 */
public final class ClientRecipes {
    /** With these bounds, a valid transaction stays within all limits when the rewrites are added. */
    private static final int MAX_OPERATION_COUNT = Limits.MAX_TXN_OPERATIONS / 2;

    private static final int MAX_REQUEST_BYTES = Limits.MAX_REQUEST_BYTES / 4;

    private ClientRecipes() {}

    /** Executes {@code command}, the translation of {@code request}, with rewrites that its result does not list. */
    public static CompletableFuture<CommandResult> executeWithRewrites(
            Etcd.TxnRequest request,
            Command.Builder command,
            Function<Command.Builder, CompletableFuture<CommandResult>> commandExecutor) {
        List<Etcd.PutRequest> puts = listCandidatePuts(request);
        if (puts.isEmpty()) {
            return commandExecutor.apply(command);
        }
        // The rewrites come first, so that the client reads the key's new revision.
        puts.forEach(put -> command.getTxnBuilder().addFailure(0, createRewrite(put)));
        return commandExecutor.apply(command).thenApply(result -> {
            CommandResult.Builder visibleResult = result.toBuilder();
            if (!result.getTxn().getSucceeded()) {
                puts.forEach(_ -> visibleResult.getTxnBuilder().removeResults(0));
            }
            return visibleResult.build();
        });
    }

    /** Returns the puts of NAME/LEASE that require the absence of their key, if {@code request} otherwise only reads. */
    private static List<Etcd.PutRequest> listCandidatePuts(Etcd.TxnRequest request) {
        if (request.getSuccessCount() + request.getFailureCount() > MAX_OPERATION_COUNT
                || request.getSerializedSize() > MAX_REQUEST_BYTES
                || request.getSuccessList().stream().anyMatch(Etcd.RequestOp::hasTxn)
                || !request.getFailureList().stream().allMatch(Etcd.RequestOp::hasRange)) {
            return List.of();
        }
        return request.getSuccessList().stream()
                .map(Etcd.RequestOp::getPut)
                .filter(put -> put.getLease() != 0
                        && QueueCalls.isCandidateKey(put.getKey(), put.getLease())
                        && request.getCompareList().stream()
                                .anyMatch(compare -> compare.getKey().equals(put.getKey()) && isAbsenceCheck(compare)))
                .toList();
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
    private static TxnOperation.Builder createRewrite(Etcd.PutRequest put) {
        return TxnOperation.newBuilder()
                .setTxn(TxnRequest.newBuilder()
                        .addCompares(Compare.newBuilder().setKey(put.getKey()).setSessionId(put.getLease()))
                        .addSuccess(TxnOperation.newBuilder()
                                .setPut(PutRequest.newBuilder()
                                        .setKey(put.getKey())
                                        .setSessionId(put.getLease())
                                        .setKeepValue(true)
                                        .setReacquiresLock(true))));
    }
}
