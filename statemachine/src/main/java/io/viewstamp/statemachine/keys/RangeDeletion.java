package io.viewstamp.statemachine.keys;

import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.DeleteRangeResponse;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deletes the keys of a range in key order. No other change may occur between its steps. */
public final class RangeDeletion implements ResumableTask<DeleteRangeResponse> {
    private final KeyStore keys;
    private final KeyRange range;
    private final boolean returnsPrevious;
    private final ResponseLimit limit;
    private final DeleteRangeResponse.Builder response = DeleteRangeResponse.newBuilder();

    public RangeDeletion(KeyStore keys, DeleteRangeRequest request, ResponseLimit limit) {
        this.keys = keys;
        this.range = KeyRange.of(request.getKey(), request.getRangeEnd());
        this.returnsPrevious = request.getReturnPrevious();
        this.limit = limit;
    }

    @Override
    public @Nullable DeleteRangeResponse advance(WorkBudget budget) {
        List<byte[]> records = new ArrayList<>();
        boolean isComplete = keys.tree.scan(range, false, record -> {
            if (budget.isExhausted()) {
                return false;
            }
            budget.chargeRecord(record.length);
            return records.add(record);
        });
        for (byte[] record : records) {
            if (returnsPrevious) {
                response.addPrevious(limit.addRecord(record, true));
            }
            keys.delete(record);
        }
        response.setDeletedCount(response.getDeletedCount() + records.size());
        return isComplete ? response.build() : null;
    }
}
