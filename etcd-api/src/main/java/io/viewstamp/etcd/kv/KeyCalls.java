package io.viewstamp.etcd.kv;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** etcd's KV service, except for {@link RangeCall}, Put and DeleteRange. */
public final class KeyCalls {

    public static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private KeyCalls() {}

    public static CompletableFuture<Etcd.TxnResponse> executeTxn(
            Keyspace keyspace,
            Etcd.TxnRequest request,
            Function<Command.Builder, CompletableFuture<CommandResult>> commandExecutor) {
        TxnRequest.Builder txn = NativeRequests.toTxn(request);
        // Other transactions keep the compact encoding of a compare-and-set.
        txn.setAdoptsKeys(namesCandidateKey(request));
        CompletableFuture<TxnResponse> response = isReadOnly(request)
                ? keyspace.readAfterReleases(Request.newBuilder().setReadTxn(txn))
                        .thenApply(Response::getReadTxn)
                : commandExecutor.apply(Command.newBuilder().setTxn(txn)).thenApply(CommandResult::getTxn);
        return response.thenApply(result -> EtcdResponses.toTxn(result, keyspace.createHeader(result.getRevision())));
    }

    /** Returns true if a comparison or a range of {@code request} has a key of the form NAME/LEASE. */
    private static boolean namesCandidateKey(Etcd.TxnRequest request) {
        return request.getCompareList().stream().anyMatch(compare -> countLeaseDigits(compare.getKey()) > 0)
                || Stream.concat(request.getSuccessList().stream(), request.getFailureList().stream())
                        .anyMatch(operation -> operation.hasTxn()
                                ? namesCandidateKey(operation.getTxn())
                                : countLeaseDigits(operation.getRange().getKey()) > 0);
    }

    /** Returns the digit count of LEASE if {@code key} has the form NAME/LEASE, and otherwise 0. */
    public static int countLeaseDigits(ByteString key) {
        int start = key.size();
        while (start > 0 && HexFormat.isHexDigit(key.byteAt(start - 1))) {
            start--;
        }
        int separatorIndex = start > 0 && key.byteAt(start - 1) == '-' ? start - 2 : start - 1;
        return separatorIndex >= 0 && key.byteAt(separatorIndex) == '/' ? key.size() - start : 0;
    }

    public static boolean isReadOnly(Etcd.TxnRequest request) {
        return isReadOnly(request.getSuccessList()) && isReadOnly(request.getFailureList());
    }

    public static boolean isReadOnly(List<Etcd.RequestOp> branch) {
        for (Etcd.RequestOp operation : branch) {
            if (operation.hasPut()
                    || operation.hasDeleteRange()
                    || (operation.hasTxn() && !isReadOnly(operation.getTxn()))) {
                return false;
            }
        }
        return true;
    }

    public static CompletableFuture<Etcd.HeaderResponse> compactHistory(
            Keyspace keyspace, Etcd.CompactionRequest request) {
        return keyspace.execute(Command.newBuilder()
                        .setCompact(CompactRequest.newBuilder().setRevision(Math.max(0, request.getRevision()))))
                .thenApply(result -> keyspace.createHeaderResponse(result.getRevision()));
    }
}
