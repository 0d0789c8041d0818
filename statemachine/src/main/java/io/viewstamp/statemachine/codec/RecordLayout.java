package io.viewstamp.statemachine.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of one version of a key as a single array: four 8-byte fields, a 2-byte key length, the key and the
 * value. One array costs one object header and one cache miss per comparison. Snapshots contain these arrays, so a
 * change of the layout needs a new snapshot version.
 */
public final class RecordLayout {
    public static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    public static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    public static final int CREATE_REVISION_OFFSET = 0;
    public static final int MOD_REVISION_OFFSET = 8;
    public static final int VERSION_OFFSET = 16;
    public static final int SESSION_ID_OFFSET = 24;
    public static final int KEY_LENGTH_OFFSET = 32;
    public static final int HEADER_BYTES = 34;

    /** From feature level 5, the two bits above the key length hold the key's adoption state. */
    public static final int KEY_LENGTH_BITS = 14;

    public static final int KEY_LENGTH_MASK = (1 << KEY_LENGTH_BITS) - 1;

    /** Reads copy such a record; a larger one is immutable, and shared with responses. */
    public static final int MAX_MUTABLE_BYTES = 1024;

    private RecordLayout() {}
}
