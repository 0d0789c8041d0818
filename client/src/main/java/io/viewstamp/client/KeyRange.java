package io.viewstamp.client;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Limits;

/**
 * The keys from {@code start} up to but excluding {@code end}, in unsigned byte order. An empty {@code end} selects
 * {@code start} alone, and one zero byte selects every key from {@code start} on.
 */
public record KeyRange(ByteString start, ByteString end) {
    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);
    private static final KeyRange EMPTY = between(new byte[] {1}, new byte[] {1});

    public static KeyRange all() {
        return new KeyRange(ZERO_BYTE, ZERO_BYTE);
    }

    public static KeyRange key(String key) {
        return key(Utf8.encodeString(key));
    }

    public static KeyRange key(byte[] key) {
        return key(ByteString.copyFrom(key));
    }

    public static KeyRange key(ByteString key) {
        return new KeyRange(key, ByteString.EMPTY);
    }

    public static KeyRange between(String start, String end) {
        return new KeyRange(Utf8.encodeString(start), Utf8.encodeString(end));
    }

    public static KeyRange between(byte[] start, byte[] end) {
        return new KeyRange(ByteString.copyFrom(start), ByteString.copyFrom(end));
    }

    public static KeyRange prefix(String prefix) {
        return prefix(Utf8.encodeString(prefix));
    }

    public static KeyRange prefix(byte[] prefix) {
        return prefix(ByteString.copyFrom(prefix));
    }

    public static KeyRange prefix(ByteString prefix) {
        byte[] end = prefix.toByteArray();
        for (int index = end.length - 1; index >= 0; index--) {
            if (++end[index] != 0) {
                return new KeyRange(prefix, ByteString.copyFrom(end, 0, index + 1));
            }
        }
        return prefix.isEmpty() ? all() : new KeyRange(prefix, ZERO_BYTE);
    }

    public KeyRange startAfter(String key) {
        return startAfter(Utf8.encodeString(key));
    }

    public KeyRange startAfter(byte[] key) {
        return startAfter(ByteString.copyFrom(key));
    }

    /** Returns the part of this range after {@code key}. */
    public KeyRange startAfter(ByteString key) {
        if (ByteString.unsignedLexicographicalComparator().compare(key, start) < 0) {
            return this;
        }
        if (end.isEmpty()) {
            return EMPTY;
        }
        if (key.size() < Limits.MAX_KEY_BYTES) {
            return new KeyRange(key.concat(ZERO_BYTE), end);
        }
        // No longer key exists, so the successor is the first key without this prefix.
        ByteString successor = prefix(key.substring(0, Limits.MAX_KEY_BYTES)).end;
        return successor.equals(ZERO_BYTE) ? EMPTY : new KeyRange(successor, end);
    }
}
