package io.viewstamp.statemachine.keys;

import static io.viewstamp.statemachine.codec.RecordLayout.CHARS;
import static io.viewstamp.statemachine.codec.RecordLayout.CREATE_REVISION_OFFSET;
import static io.viewstamp.statemachine.codec.RecordLayout.KEY_LENGTH_BITS;
import static io.viewstamp.statemachine.codec.RecordLayout.KEY_LENGTH_MASK;
import static io.viewstamp.statemachine.codec.RecordLayout.KEY_LENGTH_OFFSET;
import static io.viewstamp.statemachine.codec.RecordLayout.LONGS;
import static io.viewstamp.statemachine.codec.RecordLayout.MAX_MUTABLE_BYTES;
import static io.viewstamp.statemachine.codec.RecordLayout.MOD_REVISION_OFFSET;
import static io.viewstamp.statemachine.codec.RecordLayout.SESSION_ID_OFFSET;
import static io.viewstamp.statemachine.codec.RecordLayout.VERSION_OFFSET;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.codec.RecordLayout;
import java.util.Arrays;

/**
 * Creates and reads the versions of keys, each an array in the {@link RecordLayout}.
 *
 * <p>A put may {@link #overwrite} a small current record, except for its key. Whatever outlives the next change of the
 * key store must therefore come from {@link #toKeyValue} or {@link #getKey}.
 */
public final class Records {
    public static final int HEADER_BYTES = RecordLayout.HEADER_BYTES;

    private Records() {}

    static boolean canOverwrite(byte[] record, ByteString value, long sessionId) {
        return record.length <= MAX_MUTABLE_BYTES
                && record.length == getKeyEnd(record) + value.size()
                && getSessionId(record) == sessionId
                && getAdoptionState(record) == AdoptionState.NONE;
    }

    /** Turns {@code record} into its next version. Unlike a new array, it need not be copied by the collector. */
    static void overwrite(byte[] record, ByteString value, long modRevision) {
        LONGS.set(record, MOD_REVISION_OFFSET, modRevision);
        LONGS.set(record, VERSION_OFFSET, getVersion(record) + 1);
        value.copyTo(record, getKeyEnd(record));
    }

    public static byte[] encode(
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

    public static boolean isTombstone(byte[] record) {
        return getVersion(record) == 0;
    }

    public static boolean isWellFormed(byte[] record) {
        return record.length > HEADER_BYTES && getKeyEnd(record) <= record.length;
    }

    public static long getCreateRevision(byte[] record) {
        return (long) LONGS.get(record, CREATE_REVISION_OFFSET);
    }

    public static long getModRevision(byte[] record) {
        return (long) LONGS.get(record, MOD_REVISION_OFFSET);
    }

    public static long getVersion(byte[] record) {
        return (long) LONGS.get(record, VERSION_OFFSET);
    }

    public static long getSessionId(byte[] record) {
        return (long) LONGS.get(record, SESSION_ID_OFFSET);
    }

    /** Returns the size of the header and the key. */
    public static int getKeyEnd(byte[] record) {
        return HEADER_BYTES + ((char) CHARS.get(record, KEY_LENGTH_OFFSET) & KEY_LENGTH_MASK);
    }

    /** Returns one of the constants of {@link AdoptionState}. */
    public static int getAdoptionState(byte[] record) {
        return (char) CHARS.get(record, KEY_LENGTH_OFFSET) >>> KEY_LENGTH_BITS;
    }

    static byte[] copyWithAdoptionState(byte[] record, int state) {
        byte[] copy = record.clone();
        CHARS.set(copy, KEY_LENGTH_OFFSET, (char) ((getKeyEnd(record) - HEADER_BYTES) | (state << KEY_LENGTH_BITS)));
        return copy;
    }

    public static byte[] copyKey(byte[] record) {
        return Arrays.copyOfRange(record, HEADER_BYTES, getKeyEnd(record));
    }

    /** Returns a view that keeps the whole record reachable. */
    public static ByteString getKey(byte[] record) {
        return UnsafeByteOperations.unsafeWrap(record, HEADER_BYTES, getKeyEnd(record) - HEADER_BYTES);
    }

    /** Returns a view that is valid until the next change of the key. */
    public static ByteString getValue(byte[] record) {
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

    public static int compareKeys(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(left, HEADER_BYTES, getKeyEnd(left), right, HEADER_BYTES, getKeyEnd(right));
    }

    static int compareValues(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(left, getKeyEnd(left), left.length, right, getKeyEnd(right), right.length);
    }

    public static KeyValue toKeyValue(byte[] source, boolean withValue) {
        byte[] record = withValue && source.length <= MAX_MUTABLE_BYTES ? source.clone() : source;
        return KeyValue.newBuilder()
                .setKey(getKey(record))
                .setValue(withValue ? getValue(record) : ByteString.EMPTY)
                .setCreateRevision(getCreateRevision(record))
                .setModRevision(getModRevision(record))
                .setVersion(getVersion(record))
                .setSessionId(getSessionId(record))
                .build();
    }

    public static int estimateHeapBytes(byte[] record) {
        return HeapSizes.estimateRecord(record.length, getSessionId(record) != 0);
    }
}
