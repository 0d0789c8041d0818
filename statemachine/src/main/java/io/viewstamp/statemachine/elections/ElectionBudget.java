package io.viewstamp.statemachine.elections;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.statemachine.RequestException;

/** Bounds the heap of elections and shard sets apart from the quota, so that they work when the quota is used up. */
public final class ElectionBudget {
    private static final long MAX_STORED_BYTES = 128L * 1024 * 1024;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private long storedBytes;

    public static long getEntryBytes(String name, ByteString value) {
        return (long) ENTRY_OVERHEAD_BYTES + name.length() + value.size();
    }

    /** Charges {@code addedBytes}, which is negative for a removal. */
    public void addBytes(long addedBytes) {
        storedBytes += addedBytes;
    }

    long getStoredBytes() {
        return storedBytes;
    }

    public boolean isHalfUsed() {
        return storedBytes > MAX_STORED_BYTES / 2;
    }

    public void checkCapacity(long addedBytes) {
        if (addedBytes > 0 && storedBytes + addedBytes > MAX_STORED_BYTES) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED,
                    "elections and shard sets would take " + (storedBytes + addedBytes) + " bytes, above the limit of "
                            + MAX_STORED_BYTES);
        }
    }
}
