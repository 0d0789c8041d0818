package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Finds the sessions that have a key of a known lock recipe: NAME/LEASE, as in etcd's own locks and elections, or
 * /locks/NAME, as in python-etcd3. No replicated state depends on it.
 */
final class LockKeys {
    private static final ByteString PYTHON_PREFIX = ByteString.copyFromUtf8("/locks/");

    private final Long2IntOpenHashMap countsBySessionId = new Long2IntOpenHashMap(0);

    void addEphemeralRecord(byte[] record) {
        if (isLock(record)) {
            countsBySessionId.addTo(Records.getSessionId(record), 1);
        }
    }

    void removeEphemeralRecord(byte[] record) {
        if (isLock(record) && countsBySessionId.addTo(Records.getSessionId(record), -1) == 1) {
            countsBySessionId.remove(Records.getSessionId(record));
        }
    }

    LongSet getSessionIds() {
        return countsBySessionId.keySet();
    }

    private static boolean isLock(byte[] record) {
        ByteString key = Records.getKey(record);
        long sessionId = Records.getSessionId(record);
        return key.startsWith(PYTHON_PREFIX)
                || key.endsWith(ByteString.copyFromUtf8("/" + Long.toHexString(sessionId)));
    }
}
