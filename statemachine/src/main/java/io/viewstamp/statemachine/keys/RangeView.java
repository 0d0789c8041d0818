package io.viewstamp.statemachine.keys;

import io.viewstamp.statemachine.work.WorkBudget;
import org.jspecify.annotations.Nullable;

/** Iterates over the keys of a range at one revision: those of a tree, with the later changes undone. */
final class RangeView {
    private final KeyReader reader;
    private final KeyRange range;
    private final KeyTree.Cursor currentRecords;
    private final @Nullable PastRecords pastRecords;
    private final ListedRevisions.@Nullable Overlay overlay;
    private byte @Nullable [] nextCurrentRecord;

    RangeView(
            KeyReader reader,
            KeyRange range,
            boolean descending,
            @Nullable PastRecords pastRecords,
            ListedRevisions.@Nullable Overlay overlay) {
        this.overlay = overlay;
        this.reader = reader;
        this.range = range;
        this.pastRecords = pastRecords;
        this.currentRecords = reader.getTree().openCursor(range, descending);
        this.nextCurrentRecord = currentRecords.pollRecord();
    }

    /** Must have returned true in the same step before another method is called. */
    boolean prepare(WorkBudget budget) {
        if (overlay != null) {
            overlay.checkCurrent();
        }
        return pastRecords == null || pastRecords.prepare(budget);
    }

    int countRecords() {
        return reader.getTree().countRecords(range)
                + (pastRecords == null ? 0 : pastRecords.getCountCorrection())
                + (overlay == null ? 0 : overlay.getCountCorrection());
    }

    /** Returns the next record, or null at the end. To bound its work, a call may return a tombstone to be ignored. */
    byte @Nullable [] pollRecord() {
        return overlay == null ? pollReadableRecord() : overlay.pollRecord(this::pollReadableRecord);
    }

    private byte @Nullable [] pollReadableRecord() {
        byte[] record = nextCurrentRecord;
        if (pastRecords != null && pastRecords.hasRecord()) {
            int order = record == null ? -1 : pastRecords.compareNextKey(record);
            if (order < 0) {
                return pastRecords.takeRecord();
            } else if (order == 0) {
                record = pastRecords.takeRecord();
            }
        }
        nextCurrentRecord = currentRecords.pollRecord();
        return record;
    }
}
