package io.viewstamp.statemachine.keys;

import io.viewstamp.statemachine.work.WorkBudget;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges the runs of the {@link HistoryIndex} into the state at one revision of each key that has changed since. */
final class PastRecords {
    private static final byte[] IGNORED_RECORD = Records.encodeAbsent(new byte[0]);

    /** The records that the two binary searches in a run read. */
    private static final int SEARCH_RECORD_COUNT = 16;

    private static final class RunCursor {
        final HistoryIndex.SortedRun run;
        final int lastRank;
        int rank;
        byte[] keyRecord;

        RunCursor(HistoryIndex.SortedRun run, int firstRank, int lastRank) {
            this.run = run;
            this.lastRank = lastRank;
            this.rank = firstRank;
            this.keyRecord = run.getKeyRecord(firstRank);
        }
    }

    private final KeyStore keys;
    private final KeyRange range;
    private final long revision;
    private final long endSequence;
    private final boolean descending;
    private final PriorityQueue<RunCursor> cursors = new PriorityQueue<>(this::compareCursors);
    private long preparedSequence;
    private int countCorrection;
    private byte @Nullable [] lastKeyRecord;

    /** Undoes the changes after {@code revision} and before {@code endSequence}. */
    PastRecords(KeyStore keys, KeyRange range, long revision, long endSequence, boolean descending) {
        this.keys = keys;
        this.range = range;
        this.revision = revision;
        this.endSequence = endSequence;
        this.descending = descending;
        this.preparedSequence = keys.history.toSequence(keys.history.findRevision(revision + 1));
    }

    /** See {@link RangeView#prepare}. */
    boolean prepare(WorkBudget budget) {
        keys.checkReadable(revision);
        while (preparedSequence < endSequence && !budget.isExhausted()) {
            long runEnd = Math.min(endSequence, HistoryIndex.getBlockEnd(preparedSequence));
            boolean isCommitted = keys.history.toIndex(runEnd) <= keys.getCommittedChangeCount();
            addRun(keys.historyIndex.getRun(preparedSequence, runEnd, range, isCommitted, budget));
            budget.chargeRecords(SEARCH_RECORD_COUNT);
            preparedSequence = runEnd;
        }
        return preparedSequence == endSequence;
    }

    private void addRun(HistoryIndex.SortedRun run) {
        int startRank = run.findStartRank(range);
        int endRank = run.findEndRank(range, startRank);
        if (startRank < endRank) {
            countCorrection += run.getCountCorrection(startRank, endRank);
            cursors.add(
                    descending
                            ? new RunCursor(run, endRank - 1, startRank)
                            : new RunCursor(run, startRank, endRank - 1));
        }
    }

    /** Returns the range's key count at the past revision minus its later one. */
    int getCountCorrection() {
        return countCorrection;
    }

    boolean hasRecord() {
        return !cursors.isEmpty();
    }

    int compareNextKey(byte[] record) {
        return compareKeys(cursors.element().keyRecord, record);
    }

    /** Returns a tombstone if the key was absent, or if an earlier change of it has been returned. */
    byte[] takeRecord() {
        RunCursor cursor = cursors.remove();
        boolean isFirstChange = lastKeyRecord == null || Records.compareKeys(lastKeyRecord, cursor.keyRecord) != 0;
        byte[] record = isFirstChange ? cursor.run.getReplacedRecord(cursor.rank) : IGNORED_RECORD;
        lastKeyRecord = cursor.keyRecord;
        if (cursor.rank != cursor.lastRank) {
            cursor.rank += descending ? -1 : 1;
            cursor.keyRecord = cursor.run.getKeyRecord(cursor.rank);
            cursors.add(cursor);
        }
        return record;
    }

    private int compareCursors(RunCursor left, RunCursor right) {
        int order = compareKeys(left.keyRecord, right.keyRecord);
        return order != 0 ? order : Long.compare(left.run.getSequence(left.rank), right.run.getSequence(right.rank));
    }

    private int compareKeys(byte[] first, byte[] second) {
        return descending ? Records.compareKeys(second, first) : Records.compareKeys(first, second);
    }
}
