package io.viewstamp.etcd.kv;

import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.DeleteRangeResponse;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.PutResponse;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.TxnOperationResult;
import io.viewstamp.protocol.TxnResponse;

/** Translates native results into etcd's responses. */
public final class EtcdResponses {
    private EtcdResponses() {}

    public static Etcd.KeyValue toKeyValue(KeyValue keyValue) {
        return Etcd.KeyValue.newBuilder()
                .setKey(keyValue.getKey())
                .setValue(keyValue.getValue())
                .setCreateRevision(keyValue.getCreateRevision())
                .setModRevision(keyValue.getModRevision())
                .setVersion(keyValue.getVersion())
                .setLease(keyValue.getSessionId())
                .build();
    }

    public static Etcd.Event toEvent(Event event) {
        Etcd.Event.Builder result = Etcd.Event.newBuilder()
                .setType(event.getDeleted() ? Etcd.Event.Type.DELETE : Etcd.Event.Type.PUT)
                .setKv(toKeyValue(event.getKeyValue()));
        if (event.hasPrevious()) {
            result.setPrevKv(toKeyValue(event.getPrevious()));
        }
        return result.build();
    }

    static Etcd.RangeResponse toRange(RangeResponse response, Etcd.ResponseHeader header) {
        Etcd.RangeResponse.Builder result = Etcd.RangeResponse.newBuilder()
                .setHeader(header)
                .setMore(response.getMore())
                .setCount(response.getCount());
        response.getKeyValuesList().forEach(keyValue -> result.addKvs(toKeyValue(keyValue)));
        return result.build();
    }

    public static Etcd.PutResponse toPut(PutResponse response, Etcd.ResponseHeader header) {
        Etcd.PutResponse.Builder result = Etcd.PutResponse.newBuilder().setHeader(header);
        if (response.hasPrevious()) {
            result.setPrevKv(toKeyValue(response.getPrevious()));
        }
        return result.build();
    }

    public static Etcd.DeleteRangeResponse toDeleteRange(DeleteRangeResponse response, Etcd.ResponseHeader header) {
        Etcd.DeleteRangeResponse.Builder result =
                Etcd.DeleteRangeResponse.newBuilder().setHeader(header).setDeleted(response.getDeletedCount());
        response.getPreviousList().forEach(keyValue -> result.addPrevKvs(toKeyValue(keyValue)));
        return result.build();
    }

    public static Etcd.TxnResponse toTxn(TxnResponse response, Etcd.ResponseHeader header) {
        long finalRevision = header.getRevision();
        boolean hasChanged = containsChange(response);
        return new TxnTranslation(hasChanged ? finalRevision - 1 : finalRevision, finalRevision)
                .translateTxn(response, header);
    }

    private static boolean containsChange(TxnResponse response) {
        return response.getResultsList().stream()
                .anyMatch(result -> isChange(result) || (result.hasTxn() && containsChange(result.getTxn())));
    }

    private static boolean isChange(TxnOperationResult result) {
        return result.hasPut() || result.getDeleteRange().getDeletedCount() > 0;
    }

    /** In etcd, an operation reports the previous revision until the transaction's first change. */
    private static final class TxnTranslation {
        private final long finalRevision;
        private long revision;

        TxnTranslation(long initialRevision, long finalRevision) {
            this.revision = initialRevision;
            this.finalRevision = finalRevision;
        }

        Etcd.TxnResponse translateTxn(TxnResponse response, Etcd.ResponseHeader header) {
            Etcd.TxnResponse.Builder txn =
                    Etcd.TxnResponse.newBuilder().setHeader(header).setSucceeded(response.getSucceeded());
            response.getResultsList().forEach(result -> txn.addResponses(translateResult(result)));
            return txn.build();
        }

        private Etcd.ResponseOp.Builder translateResult(TxnOperationResult result) {
            if (isChange(result)) {
                revision = finalRevision;
            }
            Etcd.ResponseHeader header =
                    Etcd.ResponseHeader.newBuilder().setRevision(revision).build();
            Etcd.ResponseOp.Builder operation = Etcd.ResponseOp.newBuilder();
            return switch (result.getBodyCase()) {
                case RANGE -> operation.setRange(toRange(result.getRange(), header));
                case PUT -> operation.setPut(toPut(result.getPut(), header));
                case DELETE_RANGE -> operation.setDeleteRange(toDeleteRange(result.getDeleteRange(), header));
                case TXN -> operation.setTxn(translateTxn(result.getTxn(), Etcd.ResponseHeader.getDefaultInstance()));
                case INCREMENT, BODY_NOT_SET ->
                    throw new IllegalStateException("etcd has no result of type " + result.getBodyCase());
            };
        }
    }
}
