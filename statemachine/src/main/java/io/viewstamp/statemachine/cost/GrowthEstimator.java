package io.viewstamp.statemachine.cost;

import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.shards.ShardSet;
import org.jspecify.annotations.Nullable;

/** Estimates by how much a command would enlarge the heap of the current state. Depends on replicated state only. */
public final class GrowthEstimator {
    private final NamespaceState state;

    public GrowthEstimator(NamespaceState state) {
        this.state = state;
    }

    /** Returns the first record that {@code deletion} would remove, or null. */
    public byte @Nullable [] findDeletedRecord(DeleteRangeRequest deletion) {
        return state.keys
                .tree
                .openCursor(KeyRange.of(deletion.getKey(), deletion.getRangeEnd()), false)
                .pollRecord();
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
        return HeapSizes.estimateElections(
                shardBytes + entryBytes + ElectionBudget.getEntryBytes(join.getInstanceId(), join.getValue()),
                shardCount - existingCount,
                existing == null ? 1 : 0);
    }

    public long estimateGrowth(ManageShardSetRequest request) {
        ShardSet existing = state.shardSets.findManageableSet(request.getShardSet());
        if (request.hasConfigure()) {
            int shardCount = existing == null ? 0 : existing.getShardCount();
            return HeapSizes.estimateElections(
                    state.shardSets.settings.computeAddedBytes(
                            request.getShardSet(), request.getConfigure(), shardCount),
                    0,
                    0);
        }
        if (existing == null || request.getResize() <= existing.elections.size()) {
            return 0;
        }
        return HeapSizes.estimateElections(
                existing.computeAddedBytes(request.getResize(), 0), request.getResize() - existing.elections.size(), 0);
    }

    /** Returns true if the key of {@code put} has a session afterwards. */
    public boolean isEphemeralPut(PutRequest put) {
        byte[] record = put.getKeepSession() ? state.keys.tree.get(put.getKey().toByteArray()) : null;
        return put.getSessionId() != 0 || (record != null && Records.getSessionId(record) != 0);
    }

    public boolean enlargesRecord(PutRequest put) {
        byte[] replaced = state.keys.tree.get(put.getKey().toByteArray());
        if (replaced == null) {
            return true;
        }
        int length = put.getKeepValue()
                ? replaced.length
                : Records.HEADER_BYTES + put.getKey().size() + put.getValue().size();
        long sessionId = put.getKeepSession() ? Records.getSessionId(replaced) : put.getSessionId();
        return HeapSizes.estimateRecord(length, sessionId != 0) > Records.estimateHeapBytes(replaced);
    }
}
