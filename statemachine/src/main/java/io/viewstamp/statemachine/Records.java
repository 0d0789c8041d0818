package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.statemachine.codec.FieldWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of one version of a key as a single array: four 8-byte fields, a 2-byte key length, the key and the
 * value. One array costs one object header and one cache miss per comparison. Snapshots contain these arrays, so a
 * change of the layout needs a new snapshot version.
 *
 * <p>A put may {@link #overwrite} a small current record, except for its key. Whatever outlives the next change of the
 * key store must therefore come from {@link #toImmutable}, {@link #toKeyValue} or {@link #getKey}.
 */
final class Records {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int CREATE_REVISION_OFFSET = 0;
    private static final int MOD_REVISION_OFFSET = 8;
    private static final int VERSION_OFFSET = 16;
    private static final int SESSION_ID_OFFSET = 24;
    private static final int KEY_LENGTH_OFFSET = 32;
    static final int HEADER_BYTES = 34;

    /** Reads copy such a record; a larger one is immutable, and shared with responses. */
    private static final int MAX_MUTABLE_BYTES = 1024;

    private Records() {}

    static boolean canOverwrite(byte[] record, ByteString value, long sessionId) {
        return record.length <= MAX_MUTABLE_BYTES
                && record.length == getKeyEnd(record) + value.size()
                && getSessionId(record) == sessionId;
    }

    /** Turns {@code record} into its next version. Unlike a new array, it need not be copied by the collector. */
    static void overwrite(byte[] record, ByteString value, long modRevision) {
        LONGS.set(record, MOD_REVISION_OFFSET, modRevision);
        LONGS.set(record, VERSION_OFFSET, getVersion(record) + 1);
        value.copyTo(record, getKeyEnd(record));
    }

    static byte[] encode(
            byte[] key, ByteString value, long createRevision, long modRevision, long version, long sessionId) {
        byte[] record = new byte[HEADER_BYTES + key.length + value.size()];
        LONGS.set(record, CREATE_REVISION_OFFSET, createRevision);
        LONGS.set(record, MOD_REVISION_OFFSET, modRevision);
        LONGS.set(record, VERSION_OFFSET, version);
        LONGS.set(record, SESSION_ID_OFFSET, sessionId);
        CHARS.set(record, KEY_LENGTH_OFFSET, (char) key.length);
        System.arraycopy(key, 0, record, HEADER_BYTES, key.length);
        value.copyTo(record, HEADER_BYTES + key.length);
        return record;
    }

    /** Returns a record with the key of {@code record}, no value and version 0, which stands for an absent key. */
    static byte[] encodeTombstone(byte[] record, long revision) {
        return encode(copyKey(record), ByteString.EMPTY, 0, revision, 0, 0);
    }

    static byte[] encodeAbsent(byte[] key) {
        return encode(key, ByteString.EMPTY, 0, 0, 0, 0);
    }

    static boolean isTombstone(byte[] record) {
        return getVersion(record) == 0;
    }

    static boolean isWellFormed(byte[] record) {
        return record.length > HEADER_BYTES && getKeyEnd(record) <= record.length;
    }

    static long getCreateRevision(byte[] record) {
        return (long) LONGS.get(record, CREATE_REVISION_OFFSET);
    }

    static long getModRevision(byte[] record) {
        return (long) LONGS.get(record, MOD_REVISION_OFFSET);
    }

    static long getVersion(byte[] record) {
        return (long) LONGS.get(record, VERSION_OFFSET);
    }

    static long getSessionId(byte[] record) {
        return (long) LONGS.get(record, SESSION_ID_OFFSET);
    }

    /** Returns the size of the header and the key. */
    static int getKeyEnd(byte[] record) {
        return HEADER_BYTES + (char) CHARS.get(record, KEY_LENGTH_OFFSET);
    }

    static byte[] copyKey(byte[] record) {
        return Arrays.copyOfRange(record, HEADER_BYTES, getKeyEnd(record));
    }

    /** Returns a view that keeps the whole record reachable. */
    static ByteString getKey(byte[] record) {
        return UnsafeByteOperations.unsafeWrap(record, HEADER_BYTES, getKeyEnd(record) - HEADER_BYTES);
    }

    /** Returns a view that is valid until the next change of the key. */
    static ByteString getValue(byte[] record) {
        int keyEnd = getKeyEnd(record);
        return UnsafeByteOperations.unsafeWrap(record, keyEnd, record.length - keyEnd);
    }

    static int compareToKey(byte[] record, byte[] key) {
        return Arrays.compareUnsigned(record, HEADER_BYTES, getKeyEnd(record), key, 0, key.length);
    }

    /** Returns the length of the common prefix of the record's key and {@code key}. */
    static int countCommonBytes(byte[] record, byte[] key) {
        int index = Arrays.mismatch(record, HEADER_BYTES, getKeyEnd(record), key, 0, key.length);
        return index < 0 ? key.length : index;
    }

    static int compareKeys(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(left, HEADER_BYTES, getKeyEnd(left), right, HEADER_BYTES, getKeyEnd(right));
    }

    static int compareValues(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(left, getKeyEnd(left), left.length, right, getKeyEnd(right), right.length);
    }

    static KeyValue toKeyValue(byte[] source, boolean withValue) {
        byte[] record = withValue ? toImmutable(source) : source;
        return KeyValue.newBuilder()
                .setKey(getKey(record))
                .setValue(withValue ? getValue(record) : ByteString.EMPTY)
                .setCreateRevision(getCreateRevision(record))
                .setModRevision(getModRevision(record))
                .setVersion(getVersion(record))
                .setSessionId(getSessionId(record))
                .build();
    }

    static byte[] toImmutable(byte[] record) {
        return record.length <= MAX_MUTABLE_BYTES ? record.clone() : record;
    }

    static int computeKeyValueSize(byte[] record) {
        int keyEnd = getKeyEnd(record);
        return FieldWriter.computeDelimitedSize(KeyValue.KEY_FIELD_NUMBER, keyEnd - HEADER_BYTES)
                + (keyEnd == record.length
                        ? 0
                        : FieldWriter.computeDelimitedSize(KeyValue.VALUE_FIELD_NUMBER, record.length - keyEnd))
                + FieldWriter.computeVarintSize(KeyValue.CREATE_REVISION_FIELD_NUMBER, getCreateRevision(record))
                + FieldWriter.computeVarintSize(KeyValue.MOD_REVISION_FIELD_NUMBER, getModRevision(record))
                + FieldWriter.computeVarintSize(KeyValue.VERSION_FIELD_NUMBER, getVersion(record))
                + FieldWriter.computeVarintSize(KeyValue.SESSION_ID_FIELD_NUMBER, getSessionId(record));
    }

    /** Writes the fields of a {@link KeyValue}, and returns the offset after them. */
    static int writeKeyValue(byte[] record, byte[] buffer, int startOffset) {
        int keyEnd = getKeyEnd(record);
        int offset = FieldWriter.writeBytes(
                buffer, startOffset, KeyValue.KEY_FIELD_NUMBER, record, HEADER_BYTES, keyEnd - HEADER_BYTES);
        if (keyEnd < record.length) {
            offset = FieldWriter.writeBytes(
                    buffer, offset, KeyValue.VALUE_FIELD_NUMBER, record, keyEnd, record.length - keyEnd);
        }
        offset = FieldWriter.writeVarint(
                buffer, offset, KeyValue.CREATE_REVISION_FIELD_NUMBER, getCreateRevision(record));
        offset = FieldWriter.writeVarint(buffer, offset, KeyValue.MOD_REVISION_FIELD_NUMBER, getModRevision(record));
        offset = FieldWriter.writeVarint(buffer, offset, KeyValue.VERSION_FIELD_NUMBER, getVersion(record));
        return FieldWriter.writeVarint(buffer, offset, KeyValue.SESSION_ID_FIELD_NUMBER, getSessionId(record));
    }
}
