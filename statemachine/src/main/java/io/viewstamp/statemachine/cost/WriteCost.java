package io.viewstamp.statemachine.cost;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.RecordSizes;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.keys.ResponseLimit;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Estimates, before a write is logged, what its execution takes on every member. A short request can copy values, cache
 * a result or scan a range, none of which its own size shows. No execution depends on these figures.
 */
public final class WriteCost {
    /** The fixed heap of a log entry and of its result in the client table. */
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    /** A range with more records is assumed to hold the largest of its lock queue, or else of the namespace. */
    private static final int MAX_MEASURED_RECORD_COUNT = 256;

    /** The shard count and the size of a member's value that a join or a resize may give the set {@code name}. */
    record ShardSetSize(String name, int shardCount, int valueBytes) {
        ShardSetSize mergeMaximums(ShardSetSize other) {
            return new ShardSetSize(
                    name, Math.max(shardCount, other.shardCount), Math.max(valueBytes, other.valueBytes));
        }
    }

    /** The heap beyond that of the log entry: new records, the history, and the cached result. */
    private long effectBytes;

    private long resultBytes;
    private long entryBytes;

    /** The length of the records that the write may store, other than those of {@link #largeValues}. */
    private long smallPutBytes;

    /** The work of the execution, in the unit of {@code WorkBudget}. */
    private long recordCount;

    /** By key, the length of each record above {@link WriteBacklog#MAX_UNTRACKED_VALUE_BYTES} that the write may store. */
    private Map<ByteString, Integer> largeValues = Map.of();

    private @Nullable ShardSetSize shardSetSize;

    private final NamespaceState state;
    private final WriteBacklog backlog;

    private WriteCost(NamespaceState state, WriteBacklog backlog) {
        this.state = state;
        this.backlog = backlog;
    }

    public static WriteCost estimateKeyWrite(KeyWrite write, NamespaceState state, WriteBacklog backlog) {
        WriteCost cost = new WriteCost(state, backlog);
        cost.entryBytes = write.entry().length;
        cost.addPut(write.key(), write.value().size(), false, write.isConditional());
        return cost;
    }

    /** Returns the cost of the log entry of {@code write}, to which the handler of its command adds that of the execution. */
    public static WriteCost forEntry(Write write, NamespaceState state, WriteBacklog backlog) {
        WriteCost cost = new WriteCost(state, backlog);
        cost.entryBytes = write.getSerializedSize();
        return cost;
    }

    /** Adds state other than keys. */
    public void addStateBytes(long bytes) {
        effectBytes += bytes;
    }

    /** Records the size that a join or a resize may give the set {@code name}. */
    public void setShardSetSize(String name, int shardCount, int valueBytes) {
        shardSetSize = new ShardSetSize(name, shardCount, valueBytes);
    }

    public long getBytes() {
        long maxResultBytes = (long) state.settings.getMaxResponseBytes() + ResponseLimit.RESERVE_BYTES;
        return ENTRY_OVERHEAD_BYTES + Math.max(entryBytes, effectBytes) + Math.min(resultBytes, maxResultBytes);
    }

    public long getResultBytes() {
        return resultBytes;
    }

    long getSmallPutBytes() {
        return smallPutBytes;
    }

    @Nullable
    ShardSetSize getShardSetSize() {
        return shardSetSize;
    }

    long getRecordCount() {
        return recordCount;
    }

    Map<ByteString, Integer> getLargeValues() {
        return largeValues;
    }

    /** Only one branch runs, so each figure is that of the branch in which it is higher. */
    public void addTransaction(TxnRequest txn) {
        for (Compare compare : txn.getComparesList()) {
            if (!compare.getRangeEnd().isEmpty()) {
                recordCount += state.keys.tree.countRecords(KeyRange.of(compare.getKey(), compare.getRangeEnd()));
            }
        }
        WriteCost success = estimateBranch(txn.getSuccessList());
        WriteCost failure = estimateBranch(txn.getFailureList());
        effectBytes += Math.max(success.effectBytes, failure.effectBytes);
        resultBytes += Math.max(success.resultBytes, failure.resultBytes);
        recordCount += Math.max(success.recordCount, failure.recordCount);
        smallPutBytes += Math.max(success.smallPutBytes, failure.smallPutBytes);
        success.largeValues.forEach(this::addLargeValue);
        failure.largeValues.forEach(this::addLargeValue);
        // The primary keeps the parsed request until it is applied.
        effectBytes += (long) HeapSizes.PARSED_OPERATION_BYTES
                * (txn.getComparesCount() + txn.getSuccessCount() + txn.getFailureCount());
    }

    private WriteCost estimateBranch(List<TxnOperation> operations) {
        WriteCost cost = new WriteCost(state, backlog);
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

    public void addPut(PutRequest put) {
        addPut(put.getKey().toByteArray(), put.getValue().size(), put.getKeepValue(), put.getReturnPrevious());
    }

    private void addPut(byte[] key, int valueBytes, boolean keepsValue, boolean returnsPrevious) {
        int previousLength = estimateRecordLength(key);
        int storedLength = Records.HEADER_BYTES + key.length + valueBytes;
        int length = Math.clamp(
                previousLength,
                storedLength,
                keepsValue ? Integer.MAX_VALUE : storedLength + KeyStore.MAX_COPIED_SHRINKAGE_BYTES);
        // A kept value is copied into the new record and into the history, while a snapshot may retain the original.
        effectBytes += (keepsValue ? 2L : 1L) * HeapSizes.estimateRecord(length, false);
        resultBytes += returnsPrevious ? previousLength : 0;
        if (storedLength > WriteBacklog.MAX_UNTRACKED_VALUE_BYTES) {
            addLargeValue(UnsafeByteOperations.unsafeWrap(key), storedLength);
        } else {
            smallPutBytes += storedLength;
        }
    }

    private void addLargeValue(ByteString key, int valueBytes) {
        if (largeValues.isEmpty()) {
            largeValues = new HashMap<>();
        }
        largeValues.merge(key, valueBytes, Math::max);
    }

    /** Returns the length of the record of {@code key}, or of a longer one that an unapplied write may store. */
    private int estimateRecordLength(byte[] key) {
        byte[] record = state.keys.tree.get(key);
        return Math.max(record == null ? 0 : record.length, backlog.getLargestValueBytes(key));
    }

    public void addDeletion(DeleteRangeRequest deletion) {
        KeyRange range = KeyRange.of(deletion.getKey(), deletion.getRangeEnd());
        int count = state.keys.tree.countRecords(range);
        recordCount += count;
        resultBytes += deletion.getReturnPrevious() ? computeMaxPageBytes(range, count, 0, true, state.keys.sizes) : 0;
    }

    private void addRead(RangeRequest read) {
        KeyRange range = KeyRange.of(read.getKey(), read.getRangeEnd());
        int count = state.keys.tree.countRecords(range);
        long returnedCount = read.getLimit() > 0 ? Math.min(count, read.getLimit()) : count;
        boolean isFiltered = (read.getMinModRevision()
                        | read.getMaxModRevision()
                        | read.getMinCreateRevision()
                        | read.getMaxCreateRevision())
                != 0;
        // No history reaches Long.MAX_VALUE, so that read fails at once.
        if (read.getRevision() != 0 && read.getRevision() != Long.MAX_VALUE) {
            recordCount += state.keys.history.getChangeCount();
            resultBytes += state.keys.history.getBytesFrom(state.keys.history.findRevision(read.getRevision()));
        }
        if (!read.getCountOnly()) {
            recordCount += isFiltered || read.getSortTarget() != RangeRequest.SortTarget.KEY ? count : returnedCount;
            RecordSizes queueSizes = count > MAX_MEASURED_RECORD_COUNT ? state.keys.queues.findSizes(read) : null;
            resultBytes += computeMaxPageBytes(
                    range,
                    count,
                    read.getLimit(),
                    !read.getKeysOnly(),
                    queueSizes == null ? state.keys.sizes : queueSizes);
        }
    }

    /** Returns an upper bound for {@code limit} records, or all for 0, of a range that has {@code count} at present. */
    private long computeMaxPageBytes(KeyRange range, int count, long limit, boolean withValues, RecordSizes sizes) {
        if (range.isSingleKey) {
            return withValues ? estimateRecordLength(range.start) : Records.HEADER_BYTES + range.start.length;
        }
        long maxCount = limit > 0 ? Math.min(limit, Integer.MAX_VALUE) : Integer.MAX_VALUE;
        long unappliedBytes = backlog.getMaxPutBytes(range, maxCount);
        if (count > MAX_MEASURED_RECORD_COUNT) {
            return unappliedBytes + sizes.getMaxBytes(Math.min(count, maxCount));
        }
        IntSummaryStatistics lengths = new IntSummaryStatistics();
        state.keys.tree.scan(range, false, record -> {
            lengths.accept(ResponseLimit.getResponseBytes(record, withValues));
            return true;
        });
        return unappliedBytes + Math.min(lengths.getSum(), maxCount * Math.max(0, lengths.getMax()));
    }
}
