package io.viewstamp.etcd.kv;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;

/** Translates etcd's key requests. Rejects those whose error in etcd has no native counterpart. */
public final class NativeRequests {
    private NativeRequests() {}

    static RangeRequest.Builder toRange(Etcd.RangeRequest request) {
        if (request.getSortOrder() == Etcd.RangeRequest.SortOrder.UNRECOGNIZED) {
            throw EtcdErrors.INVALID_SORT_OPTION.asRuntimeException();
        }
        return RangeRequest.newBuilder()
                .setKey(checkKey(request.getKey()))
                .setRangeEnd(request.getRangeEnd())
                .setLimit(Math.max(0, request.getLimit()))
                .setRevision(Math.max(0, request.getRevision()))
                .setKeysOnly(request.getKeysOnly())
                .setCountOnly(request.getCountOnly())
                .setWithCount(true)
                .setSortTarget(
                        switch (request.getSortTarget()) {
                            case KEY -> RangeRequest.SortTarget.KEY;
                            case VERSION -> RangeRequest.SortTarget.VERSION;
                            case CREATE -> RangeRequest.SortTarget.CREATE_REVISION;
                            case MOD -> RangeRequest.SortTarget.MOD_REVISION;
                            case VALUE -> RangeRequest.SortTarget.VALUE;
                            case UNRECOGNIZED -> throw EtcdErrors.INVALID_SORT_OPTION.asRuntimeException();
                        })
                .setDescending(request.getSortOrder() == Etcd.RangeRequest.SortOrder.DESCEND)
                .setMinModRevision(request.getMinModRevision())
                .setMaxModRevision(request.getMaxModRevision())
                .setMinCreateRevision(request.getMinCreateRevision())
                .setMaxCreateRevision(request.getMaxCreateRevision());
    }

    public static PutRequest.Builder toPut(Etcd.PutRequest request) {
        checkKey(request.getKey());
        if (request.getIgnoreValue() && !request.getValue().isEmpty()) {
            throw EtcdErrors.VALUE_PROVIDED.asRuntimeException();
        }
        if (request.getIgnoreLease() && request.getLease() != 0) {
            throw EtcdErrors.LEASE_PROVIDED.asRuntimeException();
        }
        return PutRequest.newBuilder()
                .setKey(request.getKey())
                .setValue(request.getValue())
                .setSessionId(request.getLease())
                .setReturnPrevious(request.getPrevKv())
                .setKeepValue(request.getIgnoreValue())
                .setKeepSession(request.getIgnoreLease());
    }

    public static DeleteRangeRequest.Builder toDeleteRange(Etcd.DeleteRangeRequest request) {
        return DeleteRangeRequest.newBuilder()
                .setKey(checkKey(request.getKey()))
                .setRangeEnd(request.getRangeEnd())
                .setReturnPrevious(request.getPrevKv());
    }

    public static TxnRequest.Builder toTxn(Etcd.TxnRequest request) {
        return toTxn(request, Limits.MAX_TXN_OPERATIONS);
    }

    private static TxnRequest.Builder toTxn(Etcd.TxnRequest request, int maxOperationCount) {
        int longestListSize =
                Math.max(request.getCompareCount(), Math.max(request.getSuccessCount(), request.getFailureCount()));
        if (longestListSize > maxOperationCount) {
            throw EtcdErrors.TOO_MANY_OPERATIONS.asRuntimeException();
        }
        int nestedLimit = maxOperationCount - longestListSize;
        TxnRequest.Builder txn = TxnRequest.newBuilder();
        request.getCompareList().forEach(compare -> txn.addCompares(toCompare(compare)));
        request.getSuccessList().forEach(operation -> txn.addSuccess(toOperation(operation, nestedLimit)));
        request.getFailureList().forEach(operation -> txn.addFailure(toOperation(operation, nestedLimit)));
        return txn;
    }

    private static TxnOperation.Builder toOperation(Etcd.RequestOp request, int nestedLimit) {
        TxnOperation.Builder operation = TxnOperation.newBuilder();
        return switch (request.getRequestCase()) {
            // The state in the middle of a transaction cannot be read again for a second page.
            case RANGE -> operation.setRange(toRange(request.getRange()).setRequireComplete(true));
            case PUT -> operation.setPut(toPut(request.getPut()));
            case DELETE_RANGE -> operation.setDeleteRange(toDeleteRange(request.getDeleteRange()));
            case TXN -> operation.setTxn(toTxn(request.getTxn(), nestedLimit));
            case REQUEST_NOT_SET -> throw EtcdErrors.KEY_NOT_FOUND.asRuntimeException();
        };
    }

    private static Compare.Builder toCompare(Etcd.Compare request) {
        // The operators have the same numbers. The namespace rejects an unknown operator and a missing target.
        Compare.Builder compare = Compare.newBuilder()
                .setKey(checkKey(request.getKey()))
                .setRangeEnd(request.getRangeEnd())
                .setOperatorValue(request.getResultValue());
        return switch (request.getTarget()) {
            case VERSION -> compare.setVersion(request.getVersion());
            case CREATE -> compare.setCreateRevision(request.getCreateRevision());
            case MOD -> compare.setModRevision(request.getModRevision());
            case VALUE -> compare.setValue(request.getValue());
            case LEASE -> compare.setSessionId(request.getLease());
            case UNRECOGNIZED -> compare;
        };
    }

    private static ByteString checkKey(ByteString key) {
        if (key.isEmpty()) {
            throw EtcdErrors.EMPTY_KEY.asRuntimeException();
        }
        return key;
    }
}
