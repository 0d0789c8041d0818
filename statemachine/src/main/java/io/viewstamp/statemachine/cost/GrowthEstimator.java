package io.viewstamp.statemachine.cost;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnOperations;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.legacy.HeapDiscount;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.shards.ShardSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the bytes by which an operation would enlarge the heap of the state. With {@code subtractReplaced}, an
 * estimate looks up the records that the operation replaces, and is slower but lower.
 */
public final class GrowthEstimator {
    private static final int MIN_LARGE_DELETION_BYTES = 16 * 1024;

    private final NamespaceState state;
    private final WriteBacklog backlog;

    public GrowthEstimator(NamespaceState state, WriteBacklog backlog) {
        this.state = state;
        this.backlog = backlog;
    }

    public boolean isLargeDeletion(DeleteRangeRequest deletion) {
        long[] freedBytes = {0};
        state.keys.tree.scan(KeyRange.of(deletion.getKey(), deletion.getRangeEnd()), false, record -> {
            freedBytes[0] += Records.estimateHeapBytes(record);
            return freedBytes[0] < MIN_LARGE_DELETION_BYTES;
        });
        return freedBytes[0] >= MIN_LARGE_DELETION_BYTES;
    }

    /**
     * Estimates the heap of elections. At feature level 2 it uses the estimate of release 0.2.0, whose logs the
     * backups must accept.
     */
    public long estimateElections(long budgetBytes, long electionCount, long shardSetCount) {
        return HeapSizes.estimateElections(budgetBytes, electionCount, shardSetCount)
                - (state.hasFeatureLevel(FeatureLevel.MANAGED_SHARD_SETS)
                                && !state.hasFeatureLevel(FeatureLevel.REVISED_HEAP_SIZES)
                        ? HeapDiscount.computeForElections(budgetBytes, electionCount, shardSetCount)
                        : 0);
    }

    /** Estimates the growth by a join, after which every shard may hold the value of the joining member. */
    public long estimateGrowth(JoinShardSetRequest join) {
        ShardSet existing = state.shardSets.findJoinTarget(join);
        int existingCount = existing == null ? 0 : existing.elections.size();
        int shardCount = Math.max(existingCount, join.getShardCount());
        long entryBytes = ElectionBudget.getEntryBytes(join.getShardSet(), join.getValue());
        long shardBytes = existing == null
                ? shardCount * entryBytes
                : existing.computeAddedBytes(shardCount, join.getValue().size());
        shardBytes = Math.max(
                shardBytes,
                computeBytesAfterBacklog(
                        join.getShardSet(),
                        existing,
                        shardCount,
                        join.getValue().size()));
        return estimateElections(
                shardBytes + entryBytes + ElectionBudget.getEntryBytes(join.getInstanceId(), join.getValue()),
                shardCount - existingCount,
                existing == null ? 1 : 0);
    }

    public long estimateGrowth(ManageShardSetRequest request) {
        String name = request.getShardSet();
        ShardSet existing = state.shardSets.findManageableSet(name);
        if (request.hasConfigure()) {
            int shardCount = existing == null ? 0 : existing.getShardCount();
            return estimateElections(
                    state.shardSets.settings.computeAddedBytes(name, request.getConfigure(), shardCount), 0, 0);
        }
        long addedCount = (long) request.getResize() - (existing == null ? 0 : existing.elections.size());
        if (addedCount <= 0 || (existing == null && backlog.findShardSetSize(name) == null)) {
            return 0;
        }
        long shardBytes = existing == null
                ? addedCount * ElectionBudget.getEntryBytes(name, ByteString.EMPTY)
                : existing.computeAddedBytes(request.getResize(), 0);
        return estimateElections(
                Math.max(shardBytes, computeBytesAfterBacklog(name, existing, request.getResize(), 0)), addedCount, 0);
    }

    /** As {@link ShardSet#computeAddedBytes} once the set's unapplied joins and resizes have succeeded, or 0 if it has none. */
    private long computeBytesAfterBacklog(String name, @Nullable ShardSet existing, int shardCount, int valueBytes) {
        WriteCost.ShardSetSize unapplied = backlog.findShardSetSize(name);
        if (unapplied == null) {
            return 0;
        }
        long entryBytes = ElectionBudget.getEntryBytes(name, ByteString.EMPTY);
        long previousCount = Math.max(unapplied.shardCount(), existing == null ? 0 : existing.elections.size());
        long previousBytesPerShard = existing == null
                ? entryBytes + unapplied.valueBytes()
                : existing.computeBytesPerShard(unapplied.valueBytes());
        return Math.max(previousCount, shardCount) * Math.max(previousBytesPerShard, entryBytes + valueBytes)
                - previousCount * previousBytesPerShard;
    }

    public long estimateGrowth(TxnRequest txn, boolean subtractReplaced) {
        return Math.max(
                estimateGrowth(txn.getSuccessList(), subtractReplaced),
                estimateGrowth(txn.getFailureList(), subtractReplaced));
    }

    /**
     * Estimates the growth by one branch. A read counts as one byte, because its result is cached and its size is
     * unknown.
     */
    private long estimateGrowth(List<TxnOperation> operations, boolean subtractReplaced) {
        long bytes = 0;
        for (TxnOperation operation : operations) {
            bytes += switch (operation.getBodyCase()) {
                case PUT, INCREMENT -> estimateGrowth(TxnOperations.getLargestPut(operation), subtractReplaced);
                case TXN -> estimateGrowth(operation.getTxn(), subtractReplaced);
                case RANGE -> 1;
                case DELETE_RANGE, BODY_NOT_SET -> 0;
            };
        }
        return bytes;
    }

    public long estimateGrowth(PutRequest put, boolean subtractReplaced) {
        return estimateRecordGrowth(put, subtractReplaced) + (put.getReturnPrevious() ? 1 : 0);
    }

    public long estimateRecordGrowth(PutRequest put, boolean subtractReplaced) {
        int length = Records.HEADER_BYTES + put.getKey().size() + put.getValue().size();
        byte[] replaced = subtractReplaced ? state.keys.tree.get(put.getKey().toByteArray()) : null;
        if (replaced == null) {
            return HeapSizes.estimateRecord(length, put.getSessionId() != 0);
        }
        long sessionId = put.getKeepSession() ? Records.getSessionId(replaced) : put.getSessionId();
        int bytes = HeapSizes.estimateRecord(put.getKeepValue() ? replaced.length : length, sessionId != 0);
        return Math.max(0, bytes - Records.estimateHeapBytes(replaced));
    }
}
