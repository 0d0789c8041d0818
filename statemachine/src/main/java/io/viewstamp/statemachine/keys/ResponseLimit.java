package io.viewstamp.statemachine.keys;

import com.google.protobuf.UnsafeByteOperations;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.Settings;

/** The limit on the size of a response, which all key operations of one request share. */
public final class ResponseLimit {
    /** The bytes beyond the page size for the records that no page may omit: first keys and previous values. */
    public static final int RESERVE_BYTES = 2 * 1024 * 1024;

    private final long pageBytes;
    private long usedBytes;

    public ResponseLimit(Settings settings) {
        pageBytes = settings.getMaxResponseBytes();
    }

    public static int getResponseBytes(byte[] record, boolean withValue) {
        return withValue ? record.length : Records.getKeyEnd(record);
    }

    /** Negative once the reserve is in use. */
    long getRemainingBytes() {
        return pageBytes - usedBytes;
    }

    public KeyValue addRecord(byte[] record, boolean withValue) {
        usedBytes += getResponseBytes(record, withValue);
        if (usedBytes > pageBytes + RESERVE_BYTES) {
            throw new RequestException(
                    FailureCode.LIMIT_EXCEEDED,
                    "the response exceeds " + (pageBytes + RESERVE_BYTES) + " bytes; request fewer values");
        }
        KeyValue keyValue = Records.toKeyValue(record, withValue);
        // A cached result must not keep a value reachable that its size does not account for.
        return withValue
                ? keyValue
                : keyValue.toBuilder()
                        .setKey(UnsafeByteOperations.unsafeWrap(Records.copyKey(record)))
                        .build();
    }
}
