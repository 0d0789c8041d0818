package io.viewstamp.statemachine.cost;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyStore;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Estimates the values in the cached result of a write. Needed only below {@code FeatureLevel.MEMORY_ALLOCATIONS}, where
 * execution cannot refuse a result that does not fit.
 *
 * @param hasUnappliedLargePut any key may get a large value before the write executes
 */
public record ResultEstimator(KeyStore keys, boolean hasUnappliedLargePut) {
    private static final int MAX_MEASURED_RECORD_COUNT = 256;

    public long estimateResultBytes(Command command) {
        return estimatePut(command.getPut())
                + estimateDeletion(command.getDeleteRange())
                + estimateTxn(command.getTxn());
    }

    private long estimateTxn(TxnRequest txn) {
        return Math.max(estimateBranch(txn.getSuccessList()), estimateBranch(txn.getFailureList()));
    }

    private long estimateBranch(List<TxnOperation> branch) {
        long bytes = 0;
        for (TxnOperation operation : branch) {
            bytes += switch (operation.getBodyCase()) {
                case PUT -> estimatePut(operation.getPut());
                case DELETE_RANGE -> estimateDeletion(operation.getDeleteRange());
                case RANGE -> estimateRead(operation.getRange());
                case TXN -> estimateTxn(operation.getTxn());
                case INCREMENT, BODY_NOT_SET -> 0;
            };
        }
        return bytes;
    }

    private long estimatePut(PutRequest put) {
        return put.getReturnPrevious() ? estimateValues(put.getKey(), ByteString.EMPTY, 0) : 0;
    }

    private long estimateDeletion(DeleteRangeRequest deletion) {
        return deletion.getReturnPrevious() ? estimateValues(deletion.getKey(), deletion.getRangeEnd(), 0) : 0;
    }

    private long estimateRead(RangeRequest read) {
        return read.getCountOnly() || read.getKeysOnly()
                ? 0
                : estimateValues(read.getKey(), read.getRangeEnd(), read.getLimit());
    }

    private long estimateValues(ByteString key, ByteString rangeEnd, long limit) {
        KeyRange range = KeyRange.of(key, rangeEnd);
        int count = keys.tree.countRecords(range);
        long returnedCount = limit > 0 ? Math.min(limit, count) : count;
        long unappliedBytes = hasUnappliedLargePut ? Limits.MAX_VALUE_BYTES : 0;
        if (count > MAX_MEASURED_RECORD_COUNT) {
            return unappliedBytes + Math.min(keys.getStoredBytes(), returnedCount * Limits.MAX_VALUE_BYTES);
        }
        LongSummaryStatistics lengths = new LongSummaryStatistics();
        keys.tree.scan(range, false, record -> {
            lengths.accept(record.length);
            return true;
        });
        return unappliedBytes + Math.min(lengths.getSum(), returnedCount * Math.max(0, lengths.getMax()));
    }
}
