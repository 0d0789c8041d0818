package io.viewstamp.statemachine.cost;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.Records;
import java.util.List;

/** Estimates, before a write is logged, what its execution takes on every member. No execution depends on these figures. */
public final class WriteCost {
    private final KeyStore keys;

    /** The heap that the write may add to the state, without its cached result. */
    private long growthBytes;

    /** The stored values that puts with {@code keep_value} copy. */
    private long copiedBytes;

    private int copyCount;

    /** The work of the execution, in the unit of {@code WorkBudget}. */
    private long recordCount;

    public WriteCost(KeyStore keys) {
        this.keys = keys;
    }

    public static int estimatePut(int keyBytes, int valueBytes, boolean isEphemeral) {
        return HeapSizes.estimateRecord(Records.HEADER_BYTES + keyBytes + valueBytes, isEphemeral);
    }

    public long getGrowthBytes() {
        return growthBytes;
    }

    public long getCopiedBytes() {
        return copiedBytes;
    }

    /** Returns the number of puts with {@code keep_value}. */
    public int getCopyCount() {
        return copyCount;
    }

    public long getRecordCount() {
        return recordCount;
    }

    public void addGrowthBytes(long bytes) {
        growthBytes += bytes;
    }

    public void addPut(PutRequest put) {
        growthBytes += estimatePut(put.getKey().size(), put.getValue().size(), put.getSessionId() != 0);
        if (put.getKeepValue()) {
            byte[] record = keys.tree.get(put.getKey().toByteArray());
            copiedBytes += record == null ? 0 : record.length;
            copyCount++;
        }
    }

    public void addDeletion(DeleteRangeRequest deletion) {
        recordCount += countRecords(deletion.getKey(), deletion.getRangeEnd());
    }

    /** Only one branch runs, so each figure is that of the branch in which it is higher. */
    public void addTransaction(TxnRequest txn) {
        for (Compare compare : txn.getComparesList()) {
            recordCount += countRecords(compare.getKey(), compare.getRangeEnd());
        }
        WriteCost success = estimateBranch(txn.getSuccessList());
        WriteCost failure = estimateBranch(txn.getFailureList());
        growthBytes += Math.max(success.growthBytes, failure.growthBytes);
        copiedBytes += Math.max(success.copiedBytes, failure.copiedBytes);
        copyCount += Math.max(success.copyCount, failure.copyCount);
        recordCount += Math.max(success.recordCount, failure.recordCount);
    }

    private WriteCost estimateBranch(List<TxnOperation> operations) {
        WriteCost cost = new WriteCost(keys);
        for (TxnOperation operation : operations) {
            switch (operation.getBodyCase()) {
                case PUT, INCREMENT -> cost.addPut(TxnOperations.getLargestPut(operation));
                case DELETE_RANGE -> cost.addDeletion(operation.getDeleteRange());
                case RANGE -> cost.addRead(operation.getRange());
                case TXN -> cost.addTransaction(operation.getTxn());
                case BODY_NOT_SET -> {}
            }
        }
        return cost;
    }

    private void addRead(RangeRequest read) {
        recordCount += read.getRevision() != 0 ? keys.history.getChangeCount() : 0;
        if (read.getCountOnly()) {
            return;
        }
        int count = countRecords(read.getKey(), read.getRangeEnd());
        boolean isFiltered = (read.getMinModRevision()
                        | read.getMaxModRevision()
                        | read.getMinCreateRevision()
                        | read.getMaxCreateRevision())
                != 0;
        boolean stopsAtLimit =
                read.getLimit() > 0 && !isFiltered && read.getSortTarget() == RangeRequest.SortTarget.KEY;
        recordCount += stopsAtLimit ? Math.min(count, read.getLimit()) : count;
    }

    private int countRecords(ByteString key, ByteString rangeEnd) {
        return rangeEnd.isEmpty() ? 1 : keys.tree.countRecords(KeyRange.of(key, rangeEnd));
    }
}
