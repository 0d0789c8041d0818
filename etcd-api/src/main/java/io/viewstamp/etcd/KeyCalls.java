package io.viewstamp.etcd;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.TxnResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** etcd's KV service. */
final class KeyCalls {
    /** Bounds the memory of one Range call, whose response is a single message. */
    private static final long MAX_RANGE_BYTES = 64L * 1024 * 1024;

    /** The objects that hold one key of a result. */
    private static final long KEY_OVERHEAD_BYTES = 150;

    static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private KeyCalls() {}

    /** {@code reserveBytes} receives the growing heap size of the result, and throws to end the read. */
    static CompletableFuture<Etcd.RangeResponse> readRange(
            Keyspace keyspace, Etcd.RangeRequest request, LongConsumer reserveBytes) {
        RangeRequest.Builder builder = NativeRequests.toRange(request);
        // Only in key order does the last key of a page determine the next page.
        RangeRequest range = builder.setRequireComplete(builder.getSortTarget() != RangeRequest.SortTarget.KEY)
                .build();
        return keyspace.read(Request.newBuilder().setRange(range))
                .thenApply(Response::getRange)
                .thenCompose(firstPage -> readRemainingPages(
                        keyspace,
                        range,
                        firstPage,
                        Etcd.RangeResponse.newBuilder()
                                .setHeader(keyspace.createHeader(firstPage.getRevision()))
                                .setCount(firstPage.getCount()),
                        0,
                        reserveBytes));
    }

    /**
     * Adds {@code page} and all later ones to {@code result}, which holds {@code earlierBytes}. etcd returns a whole
     * range at once, whereas the namespace cuts a large one into pages.
     */
    private static CompletableFuture<Etcd.RangeResponse> readRemainingPages(
            Keyspace keyspace,
            RangeRequest request,
            RangeResponse page,
            Etcd.RangeResponse.Builder result,
            long earlierBytes,
            LongConsumer reserveBytes) {
        page.getKeyValuesList().forEach(keyValue -> result.addKvs(EtcdResponses.toKeyValue(keyValue)));
        int receivedCount = result.getKvsCount();
        if (!page.getMore() || receivedCount == request.getLimit()) {
            return CompletableFuture.completedFuture(
                    result.setMore(page.getMore()).build());
        }
        long receivedBytes = earlierBytes + page.getSerializedSize();
        if (receivedBytes > MAX_RANGE_BYTES) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the range exceeds " + MAX_RANGE_BYTES + " bytes; read it in pages with a limit")
                    .asRuntimeException();
        }
        reserveBytes.accept(receivedBytes + receivedCount * KEY_OVERHEAD_BYTES);
        ByteString lastKey = page.getKeyValues(page.getKeyValuesCount() - 1).getKey();
        RangeRequest.Builder next = request.toBuilder()
                .setWithCount(false)
                .setRevision(request.getRevision() == 0 ? result.getHeader().getRevision() : request.getRevision())
                .setLimit(request.getLimit() == 0 ? 0 : request.getLimit() - receivedCount);
        if (!request.getDescending()) {
            next.setKey(lastKey.concat(ZERO_BYTE));
        } else {
            next.setRangeEnd(lastKey);
        }
        return keyspace.read(Request.newBuilder().setRange(next))
                .thenCompose(response -> readRemainingPages(
                        keyspace, request, response.getRange(), result, receivedBytes, reserveBytes));
    }

    static CompletableFuture<Etcd.PutResponse> putKey(Keyspace keyspace, Etcd.PutRequest request) {
        return keyspace.execute(Command.newBuilder().setPut(NativeRequests.toPut(request)))
                .thenApply(result -> EtcdResponses.toPut(result.getPut(), keyspace.createHeader(result.getRevision())));
    }

    static CompletableFuture<Etcd.DeleteRangeResponse> deleteRange(Keyspace keyspace, Etcd.DeleteRangeRequest request) {
        return keyspace.execute(Command.newBuilder().setDeleteRange(NativeRequests.toDeleteRange(request)))
                .thenApply(result -> EtcdResponses.toDeleteRange(
                        result.getDeleteRange(), keyspace.createHeader(result.getRevision())));
    }

    static CompletableFuture<Etcd.TxnResponse> executeTxn(Keyspace keyspace, Etcd.TxnRequest request) {
        TxnRequest.Builder txn = NativeRequests.toTxn(request);
        CompletableFuture<TxnResponse> response = isReadOnly(request)
                ? keyspace.read(Request.newBuilder().setReadTxn(txn)).thenApply(Response::getReadTxn)
                : keyspace.execute(Command.newBuilder().setTxn(txn)).thenApply(CommandResult::getTxn);
        return response.thenApply(result -> EtcdResponses.toTxn(result, keyspace.createHeader(result.getRevision())));
    }

    static boolean isReadOnly(Etcd.TxnRequest request) {
        return isReadOnly(request.getSuccessList()) && isReadOnly(request.getFailureList());
    }

    private static boolean isReadOnly(List<Etcd.RequestOp> branch) {
        for (Etcd.RequestOp operation : branch) {
            if (operation.hasPut()
                    || operation.hasDeleteRange()
                    || (operation.hasTxn() && !isReadOnly(operation.getTxn()))) {
                return false;
            }
        }
        return true;
    }

    static CompletableFuture<Etcd.HeaderResponse> compactHistory(Keyspace keyspace, Etcd.CompactionRequest request) {
        return keyspace.execute(Command.newBuilder()
                        .setCompact(CompactRequest.newBuilder().setRevision(Math.max(0, request.getRevision()))))
                .thenApply(result -> keyspace.createHeaderResponse(result.getRevision()));
    }
}
