package io.viewstamp.statemachine;

/** The work that remains in one step of a {@link ResumableTask}, in small records. It never influences a result. */
final class WorkBudget {
    private static final int BYTES_PER_RECORD = 1024;

    private final int initialCount;
    private int remainingCount;

    WorkBudget(int recordCount) {
        initialCount = recordCount;
        remainingCount = recordCount;
    }

    int getChargedCount() {
        return initialCount - remainingCount;
    }

    boolean isExhausted() {
        return remainingCount <= 0;
    }

    void chargeRecords(int smallRecordCount) {
        remainingCount -= smallRecordCount;
    }

    void chargeRecord(int sizeBytes) {
        remainingCount -= 1 + sizeBytes / BYTES_PER_RECORD;
    }
}
