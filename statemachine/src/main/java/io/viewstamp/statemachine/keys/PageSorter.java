package io.viewstamp.statemachine.keys;

import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Sorts records, and keeps only as many of the first as overflow one page. Ties are in key order. */
final class PageSorter {
    private final RangeRequest request;
    private final long pageBytes;
    private final Comparator<byte[]> order;
    private final PriorityQueue<byte[]> lastFirst;
    private final ArrayDeque<byte[]> sortedRecords = new ArrayDeque<>();
    private long keptBytes;

    PageSorter(RangeRequest request, ResponseLimit limit) {
        this.request = request;
        this.pageBytes = limit.getRemainingBytes() + (request.getRequireComplete() ? ResponseLimit.RESERVE_BYTES : 0);
        Comparator<byte[]> ascending = switch (request.getSortTarget()) {
            case VERSION -> Comparator.comparingLong(Records::getVersion);
            case CREATE_REVISION -> Comparator.comparingLong(Records::getCreateRevision);
            case MOD_REVISION -> Comparator.comparingLong(Records::getModRevision);
            case VALUE -> Records::compareValues;
            case KEY, UNRECOGNIZED -> Records::compareKeys;
        };
        this.order = (request.getDescending() ? ascending.reversed() : ascending).thenComparing(Records::compareKeys);
        this.lastFirst = new PriorityQueue<>(order.reversed());
    }

    void addRecord(byte[] record) {
        if (overflowsPage(lastFirst.size(), keptBytes) && order.compare(record, lastFirst.element()) > 0) {
            return;
        }
        lastFirst.add(record);
        keptBytes += getResponseBytes(record);
        while (overflowsPage(lastFirst.size() - 1, keptBytes - getResponseBytes(lastFirst.element()))) {
            keptBytes -= getResponseBytes(lastFirst.remove());
        }
    }

    private boolean overflowsPage(int recordCount, long sizeBytes) {
        return (request.getLimit() != 0 && recordCount > request.getLimit())
                || (recordCount > 1 && sizeBytes > pageBytes);
    }

    private int getResponseBytes(byte[] record) {
        return ResponseLimit.getResponseBytes(record, !request.getKeysOnly());
    }

    /** Returns true once {@link #pollRecord} may be called. */
    boolean finishSorting(WorkBudget budget) {
        while (!lastFirst.isEmpty() && !budget.isExhausted()) {
            sortedRecords.addFirst(lastFirst.remove());
            budget.chargeRecord(sortedRecords.getFirst().length);
        }
        return lastFirst.isEmpty();
    }

    byte @Nullable [] pollRecord() {
        return sortedRecords.poll();
    }
}
