package io.viewstamp.statemachine.legacy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.viewstamp.protocol.LockRecipes;
import io.viewstamp.statemachine.keys.Records;
import java.util.List;
import java.util.stream.Stream;

/**
 * Guesses which keys are locks, as the entries of feature level 3 require: NAME/LEASE, as in etcd's own locks and
 * elections, and /locks/NAME, as in python-etcd3.
 */
public final class LockKeys {
    /** Of the objects that Kubernetes stores with a lease: in protobuf, encrypted, or in JSON. */
    private static final List<ByteString> KUBERNETES_PREFIXES = Stream.of(
                    "k8s\0", "k8s:enc:", "{\"kind\":\"Event\"", "{\"kind\":\"Endpoints\"")
            .map(ByteString::copyFromUtf8)
            .toList();

    private LockKeys() {}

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
