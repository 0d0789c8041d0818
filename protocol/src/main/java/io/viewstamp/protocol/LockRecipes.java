package io.viewstamp.protocol;

import com.google.protobuf.ByteString;

/**
 * Recognizes the keys of known lock recipes. The execution of log entries depends on the results, so a change needs a new
 * feature level.
 */
public final class LockRecipes {
    /** Of the keys of python-etcd3's locks. */
    public static final ByteString PYTHON_PREFIX = ByteString.copyFromUtf8("/locks/");

    private LockRecipes() {}

    public static boolean isLock(ByteString key, long sessionId) {
        return (sessionId != 0 && key.startsWith(PYTHON_PREFIX)) || isCandidate(key, sessionId);
    }

    /** Returns true for NAME/LEASE, as in etcd's own locks and elections. They format a negative id with a sign. */
    public static boolean isCandidate(ByteString key, long sessionId) {
        return sessionId != 0
                && (key.endsWith(ByteString.copyFromUtf8("/" + Long.toHexString(sessionId)))
                        || (sessionId < 0
                                && key.endsWith(ByteString.copyFromUtf8("/" + Long.toString(sessionId, 16)))));
    }
}
