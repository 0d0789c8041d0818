package io.viewstamp.server.budget;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.BiConsumer;

/** Stores the heap of a node's states, so that its next run can reserve that much until it has loaded them. */
public final class StateSizeRecord {
    private static final String RECORD_KEY = "budget/state_bytes";

    /** A change of less than this fraction of the heap is not stored. */
    private static final int PRECISION_DIVISOR = 200;

    private final MemoryLedger ledger;
    private final BiConsumer<String, byte[]> recordWriter;
    private long storedBytes;

    /** Passes the size in {@code records} to {@code ledger}, which must have no account yet. */
    public StateSizeRecord(MemoryLedger ledger, Map<String, byte[]> records, BiConsumer<String, byte[]> recordWriter) {
        this.ledger = ledger;
        this.recordWriter = recordWriter;
        byte[] record = records.get(RECORD_KEY);
        storedBytes = record == null ? 0 : ByteBuffer.wrap(record).getLong();
        ledger.setRestartBytes(storedBytes);
    }

    public void storeIfChanged() {
        long stateBytes = ledger.getExpectedStateBytes();
        if (Math.abs(stateBytes - storedBytes) > ledger.getHeapBytes() / PRECISION_DIVISOR) {
            storedBytes = stateBytes;
            recordWriter.accept(
                    RECORD_KEY,
                    ByteBuffer.allocate(Long.BYTES).putLong(stateBytes).array());
        }
    }
}
