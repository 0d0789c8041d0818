package io.viewstamp.statemachine.work;

/** The work that remains in one step of a {@link ResumableTask}, in small records. It never influences a result. */
public final class WorkBudget {
    private static final int BYTES_PER_RECORD = 1024;

    private final int initialCount;
    private int remainingCount;

    public WorkBudget(int recordCount) {
        initialCount = recordCount;
        remainingCount = recordCount;
    }

    public int getChargedCount() {
        return initialCount - remainingCount;
    }

    public boolean isExhausted() {
        return remainingCount <= 0;
    }

    public void chargeRecords(int smallRecordCount) {
        remainingCount -= smallRecordCount;
    }

    public void chargeRecord(int sizeBytes) {
        remainingCount -= 1 + sizeBytes / BYTES_PER_RECORD;
    }
}
