package io.viewstamp.statemachine.legacy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.viewstamp.protocol.LockRecipes;
import io.viewstamp.statemachine.keys.Records;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the sessions that have a key of a known lock recipe: NAME/LEASE, as in etcd's own locks and elections, or
 * /locks/NAME, as in python-etcd3. No replicated state depends on this index.
 */
public final class LockKeys {
    /** Of the objects that Kubernetes stores with a lease: in protobuf, encrypted, or in JSON. */
    private static final List<ByteString> KUBERNETES_PREFIXES = Stream.of(
                    "k8s\0", "k8s:enc:", "{\"kind\":\"Event\"", "{\"kind\":\"Endpoints\"")
            .map(ByteString::copyFromUtf8)
            .toList();

    private final Long2IntOpenHashMap countsBySessionId = new Long2IntOpenHashMap(0);

    public void addEphemeralRecord(byte[] record) {
        if (isLock(record)) {
            countsBySessionId.addTo(Records.getSessionId(record), 1);
        }
    }

    public void removeEphemeralRecord(byte[] record) {
        if (isLock(record) && countsBySessionId.addTo(Records.getSessionId(record), -1) == 1) {
            countsBySessionId.remove(Records.getSessionId(record));
        }
    }

    public LongSet getSessionIds() {
        return countsBySessionId.keySet();
    }

    /**
     * Returns true if a put with a session may acquire a lock. Any conditional put can, as that of npm's etcd3 does.
     * The execution of log entries depends on the result, so a change needs a new feature level.
     */
    public static boolean isAcquisition(byte[] key, ByteString value, long sessionId, boolean isConditional) {
        return (isConditional && KUBERNETES_PREFIXES.stream().noneMatch(value::startsWith))
                || LockRecipes.isLock(UnsafeByteOperations.unsafeWrap(key), sessionId);
    }

    public static boolean isLock(byte[] record) {
        return LockRecipes.isLock(Records.getKey(record), Records.getSessionId(record));
    }
}
