package io.viewstamp.client;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.IncrementRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.TxnOperation;

/** One step of a {@link Transaction}. Any other step can be passed as a {@link TxnOperation}. */
public record Operation(TxnOperation operation) {
    public static Operation get(String key) {
        return get(KeyRange.key(key));
    }

    /**
     * Reads every key of {@code range}. If the reads of a transaction exceed 4 MiB, it fails with {@link
     * InvalidArgumentException} and changes nothing.
     */
    public static Operation get(KeyRange range) {
        return new Operation(TxnOperation.newBuilder()
                .setRange(RangeRequest.newBuilder()
                        .setKey(range.start())
                        .setRangeEnd(range.end())
                        .setRequireComplete(true))
                .build());
    }

    public static Operation put(String key, String value) {
        return put(Utf8.encodeString(key), Utf8.encodeString(value));
    }

    public static Operation put(String key, byte[] value) {
        return put(Utf8.encodeString(key), ByteString.copyFrom(value));
    }

    public static Operation put(byte[] key, byte[] value) {
        return put(ByteString.copyFrom(key), ByteString.copyFrom(value));
    }

    public static Operation put(ByteString key, ByteString value) {
        return new Operation(TxnOperation.newBuilder()
                .setPut(PutRequest.newBuilder().setKey(key).setValue(value))
                .build());
    }

    public static Operation increment(String key, long delta) {
        return increment(Utf8.encodeString(key), delta);
    }

    public static Operation increment(byte[] key, long delta) {
        return increment(ByteString.copyFrom(key), delta);
    }

    /**
     * Adds {@code delta} to the decimal value of {@code key}. An absent key counts as 0 and is created without a
     * session; an existing key keeps its session. If the value or the sum is not a 64-bit integer, the transaction fails
     * with {@code FAILED_PRECONDITION} and changes nothing.
     *
     * @see TransactionResult#getIncrementedValue
     */
    public static Operation increment(ByteString key, long delta) {
        return new Operation(TxnOperation.newBuilder()
                .setIncrement(IncrementRequest.newBuilder().setKey(key).setDelta(delta))
                .build());
    }

    public static Operation delete(String key) {
        return delete(KeyRange.key(key));
    }

    public static Operation delete(KeyRange range) {
        return new Operation(TxnOperation.newBuilder()
                .setDeleteRange(
                        DeleteRangeRequest.newBuilder().setKey(range.start()).setRangeEnd(range.end()))
                .build());
    }
}
