package io.viewstamp.statemachine.work;

/**
 * Counts the work of log entries that neither their size nor their {@link WorkBudget} reflects, in the unit of that budget.
 * It only schedules checkpoints: no execution reads it, and it suspends no entry.
 */
public final class ReplayCost {
    /** A change of a shard or election updates several sorted indexes. */
    private static final int RECORDS_PER_CHANGE = 16;

    private static final int COMPARED_BYTES_PER_RECORD = 64;
    private static final int COPIED_BYTES_PER_RECORD = 256;

    private long recordCount;

    public long getRecordCount() {
        return recordCount;
    }

    public void chargeChange() {
        recordCount += RECORDS_PER_CHANGE;
    }

    public void chargeScan(int elementCount) {
        recordCount += elementCount;
    }

    public void chargeComparison(int sizeBytes) {
        recordCount += sizeBytes / COMPARED_BYTES_PER_RECORD;
    }

    public void chargeCopy(int sizeBytes) {
        recordCount += sizeBytes / COPIED_BYTES_PER_RECORD;
    }
}
