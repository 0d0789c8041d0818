package io.viewstamp.statemachine.keys;

import io.viewstamp.statemachine.work.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Orders the {@link History} by key, for reads at a past revision. Each block of consecutive changes is sorted when a
 * read first needs it, takes 4 bytes per change, and serves every range and revision.
 */
final class HistoryIndex {
    private static final int BLOCK_CHANGE_COUNT = 2048;

    /** The first change of each key within an interval of sequence numbers, in key order. */
    final class SortedRun {
        private final long firstSequence;
        private final short[] offsets;

        /** Element i is the number of the first i keys that existed before the interval, minus those after it. */
        private final short[] countCorrections;

        private int keyCount;

        private SortedRun(long firstSequence, long endSequence, KeyRange range) {
            @SuppressWarnings("ArrayRecordComponent") // Never compared for equality.
            record Change(byte[] keyRecord, short offset, int countCorrection) {}
            List<Change> changes = new ArrayList<>();
            for (short offset = 0; offset < endSequence - firstSequence; offset++) {
                int index = history.toIndex(firstSequence + offset);
                byte[] keyRecord = history.getKeyRecord(index);
                if (range.containsRecord(keyRecord)) {
                    int correction = (Records.isTombstone(keyRecord) ? 0 : 1) - (history.isDeletion(index) ? 0 : 1);
                    changes.add(new Change(keyRecord, offset, correction));
                }
            }
            changes.sort((left, right) -> Records.compareKeys(left.keyRecord, right.keyRecord));
            this.firstSequence = firstSequence;
            offsets = new short[changes.size()];
            countCorrections = new short[changes.size() + 1];
            int correction = 0;
            for (int index = 0; index < changes.size(); index++) {
                Change change = changes.get(index);
                if (index == 0 || Records.compareKeys(changes.get(index - 1).keyRecord, change.keyRecord) != 0) {
                    offsets[keyCount++] = change.offset;
                }
                correction += change.countCorrection;
                countCorrections[keyCount] = (short) correction;
            }
        }

        long getSequence(int rank) {
            return firstSequence + offsets[rank];
        }

        byte[] getKeyRecord(int rank) {
            return history.getKeyRecord(history.toIndex(getSequence(rank)));
        }

        byte[] getReplacedRecord(int rank) {
            return history.getReplacedRecord(history.toIndex(getSequence(rank)));
        }

        int getCountCorrection(int startRank, int endRank) {
            return countCorrections[endRank] - countCorrections[startRank];
        }

        int findStartRank(KeyRange range) {
            return History.findFirst(keyCount, rank -> Records.compareToKey(getKeyRecord(rank), range.start) >= 0);
        }

        int findEndRank(KeyRange range, int startRank) {
            return startRank
                    + History.findFirst(
                            keyCount - startRank, offset -> !range.containsRecord(getKeyRecord(startRank + offset)));
        }
    }

    private final History history;
    private final TreeMap<Long, SortedRun> blocksByFirstSequence = new TreeMap<>();

    HistoryIndex(History history) {
        this.history = history;
    }

    static long getBlockEnd(long sequence) {
        return (sequence / BLOCK_CHANGE_COUNT + 1) * BLOCK_CHANGE_COUNT;
    }

    /**
     * Returns at least the keys of {@code range} for an interval within one block.
     *
     * @param isCommitted no change of the interval can be rolled back
     */
    SortedRun getRun(long firstSequence, long endSequence, KeyRange range, boolean isCommitted, WorkBudget budget) {
        boolean isWholeBlock = isCommitted && endSequence - firstSequence == BLOCK_CHANGE_COUNT;
        SortedRun run = isWholeBlock ? blocksByFirstSequence.get(firstSequence) : null;
        if (run == null) {
            run = new SortedRun(firstSequence, endSequence, isWholeBlock ? KeyRange.ALL : range);
            budget.chargeRecords((int) (endSequence - firstSequence));
            if (isWholeBlock) {
                blocksByFirstSequence.put(firstSequence, run);
            }
        }
        return run;
    }

    void removeCompactedBlocks() {
        blocksByFirstSequence.headMap(history.toSequence(0)).clear();
    }
}
