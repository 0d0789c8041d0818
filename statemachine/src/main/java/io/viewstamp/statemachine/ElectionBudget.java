package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FailureCode;

/** Bounds the heap of elections and shard sets apart from the quota, so that they work when the quota is used up. */
final class ElectionBudget {
    private static final long MAX_STORED_BYTES = 128L * 1024 * 1024;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private long storedBytes;

    static long getEntryBytes(String name, ByteString value) {
        return (long) ENTRY_OVERHEAD_BYTES + name.length() + value.size();
    }

    /** @param addedBytes negative for a removal */
    void addBytes(long addedBytes) {
        storedBytes += addedBytes;
    }

    long getStoredBytes() {
        return storedBytes;
    }

    boolean isHalfUsed() {
        return storedBytes > MAX_STORED_BYTES / 2;
    }

    void checkCapacity(long addedBytes) {
        if (addedBytes > 0 && storedBytes + addedBytes > MAX_STORED_BYTES) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED,
                    "elections and shard sets would take " + (storedBytes + addedBytes) + " bytes, above the limit of "
                            + MAX_STORED_BYTES);
        }
    }
}
