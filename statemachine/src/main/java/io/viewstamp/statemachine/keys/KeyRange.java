package io.viewstamp.statemachine.keys;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The keys from {@code start} up to, but not including, {@code end}. */
public final class KeyRange {
    public static final KeyRange ALL = new KeyRange(new byte[0], null, false);

    public final byte[] start;

    /** Null for a single key, and for a range without an upper bound. */
    public final byte @Nullable [] end;

    public final boolean isSingleKey;

    private KeyRange(byte[] start, byte @Nullable [] end, boolean isSingleKey) {
        this.start = start;
        this.end = end;
        this.isSingleKey = isSingleKey;
    }

    /** Interprets the {@code key} and {@code range_end} fields of a request. */
    public static KeyRange of(ByteString key, ByteString rangeEnd) {
        if (rangeEnd.isEmpty()) {
            return new KeyRange(key.toByteArray(), null, true);
        }
        boolean isUnbounded = rangeEnd.size() == 1 && rangeEnd.byteAt(0) == 0;
        return isUnbounded ? startingAt(key) : new KeyRange(key.toByteArray(), rangeEnd.toByteArray(), false);
    }

    public static KeyRange startingAt(ByteString key) {
        return new KeyRange(key.toByteArray(), null, false);
    }

    public boolean containsKey(byte[] key) {
        int order = Arrays.compareUnsigned(key, start);
        return isSingleKey ? order == 0 : order >= 0 && (end == null || Arrays.compareUnsigned(key, end) < 0);
    }

    /** May also return true if one of the ranges is empty. */
    public boolean overlapsRange(KeyRange other) {
        return containsKey(other.start) || other.containsKey(start);
    }

    public boolean containsRecord(byte[] record) {
        int order = Records.compareToKey(record, start);
        return isSingleKey ? order == 0 : order >= 0 && (end == null || Records.compareToKey(record, end) < 0);
    }

    boolean containsRange(KeyRange other) {
        if (other.isSingleKey) {
            return containsKey(other.start);
        }
        return !isSingleKey
                && Arrays.compareUnsigned(start, other.start) <= 0
                && (end == null || (other.end != null && Arrays.compareUnsigned(other.end, end) <= 0));
    }

    /** Returns a prefix of every key in the range; for a prefix query, that prefix. */
    public ByteString getCommonPrefix() {
        if (end == null) {
            return isSingleKey ? ByteString.copyFrom(start) : ByteString.EMPTY;
        }
        int length = Arrays.mismatch(start, end);
        if (length < 0) {
            return ByteString.copyFrom(start);
        }
        boolean endIsSuccessor =
                length == end.length - 1 && length < start.length && (byte) (start[length] + 1) == end[length];
        return ByteString.copyFrom(start, 0, endIsSuccessor ? length + 1 : length);
    }
}
