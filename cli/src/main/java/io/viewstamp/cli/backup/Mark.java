package io.viewstamp.cli.backup;

import java.nio.ByteBuffer;

/**
 * A linearizable read of a namespace's revision, which ties that revision to the follower's wall clock: the namespace had
 * {@code revision} at an instant between the two times.
 */
record Mark(long startMillis, long endMillis, long revision) {
    static final int BYTES = 3 * Long.BYTES;

    /** A mark stands for the state at any time up to this long after its start. Idle namespaces are read every second. */
    static final long MAX_AGE_MILLIS = 2000;

    boolean covers(long timeMillis) {
        return timeMillis - startMillis <= MAX_AGE_MILLIS;
    }

    ByteBuffer writeTo(ByteBuffer buffer) {
        return buffer.putLong(startMillis).putLong(endMillis).putLong(revision);
    }

    static Mark readFrom(ByteBuffer buffer) {
        return new Mark(buffer.getLong(), buffer.getLong(), buffer.getLong());
    }
}
