package io.viewstamp.statemachine.keys;

import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one page of a range. */
public final class RangeRead implements ResumableTask<RangeResponse> {
    private final RangeRequest request;
    private final ResponseLimit limit;
    private final RangeView view;
    private final RangeResponse.Builder response;

    /** Null for a page in key order. */
    private final @Nullable PageSorter sorter;

    /** The sorter has got its records from the {@link QueueIndex}. */
    private boolean isIndexed;

    public RangeRead(KeyReader reader, RangeRequest request, ResponseLimit limit) {
        this.request = request;
        this.limit = limit;
        this.view = reader.openView(
                KeyRange.of(request.getKey(), request.getRangeEnd()), request.getRevision(), request.getDescending());
        this.response = RangeResponse.newBuilder().setRevision(reader.getRevision());
        this.sorter = request.getSortTarget() == RangeRequest.SortTarget.KEY ? null : new PageSorter(request, limit);
        List<byte[]> queueRecords = reader.findQueueRecords(request);
        if (sorter != null && queueRecords != null) {
            isIndexed = true;
            queueRecords.forEach(sorter::addRecord);
        }
    }

    @Override
    public @Nullable RangeResponse advance(WorkBudget budget) {
        if (!view.prepare(budget)) {
            return null;
        }
        if (!request.getCountOnly() && !(scanRecords(budget) && (sorter == null || addSortedRecords(sorter, budget)))) {
            return null;
        }
        if (request.getCountOnly() || request.getWithCount()) {
            response.setCount(view.countRecords());
        }
        return response.build();
    }

    /** Returns true at the end of the range or of the page. */
    private boolean scanRecords(WorkBudget budget) {
        while (!budget.isExhausted()) {
            byte[] record = isIndexed ? null : view.pollRecord();
            if (record == null) {
                return true;
            }
            budget.chargeRecord(record.length);
            if (Records.isTombstone(record) || !passesFilters(record)) {
                continue;
            }
            if (sorter != null) {
                sorter.addRecord(record);
            } else if (!addToPage(record)) {
                return true;
            }
        }
        return false;
    }

    private boolean addSortedRecords(PageSorter records, WorkBudget budget) {
        while (records.finishSorting(budget) && !budget.isExhausted()) {
            byte[] record = records.pollRecord();
            if (record == null || !addToPage(record)) {
                return true;
            }
            budget.chargeRecord(record.length);
        }
        return false;
    }

    private boolean passesFilters(byte[] record) {
        return isWithin(Records.getModRevision(record), request.getMinModRevision(), request.getMaxModRevision())
                && isWithin(
                        Records.getCreateRevision(record),
                        request.getMinCreateRevision(),
                        request.getMaxCreateRevision());
    }

    private static boolean isWithin(long revision, long min, long max) {
        return revision >= min && (max == 0 || revision <= max);
    }

    private boolean addToPage(byte[] record) {
        int count = response.getKeyValuesCount();
        boolean withValue = !request.getKeysOnly();
        boolean isFull = !request.getRequireComplete()
                && ResponseLimit.getResponseBytes(record, withValue) > limit.getRemainingBytes();
        if (count > 0 && (count == request.getLimit() || isFull)) {
            response.setMore(true);
            return false;
        }
        response.addKeyValues(limit.addRecord(record, withValue));
        return true;
    }
}
