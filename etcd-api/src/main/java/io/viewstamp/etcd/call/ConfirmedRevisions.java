package io.viewstamp.etcd.call;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * For one connection and namespace, the revisions that precede the cancellation of any call that is still open. A write that
 * the client starts after such a cancellation executes at that revision or later.
 */
public final class ConfirmedRevisions {
    /** The connection has no confirmed revision. */
    public static final long NONE = 0;

    private static final int KEY_SLOT_COUNT = 32;
    private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
    private static final long FNV_PRIME = 0x100000001b3L;

    // The connection's last ordered writes, which confirm a revision for their own keys without a PING.
    private final long[] keyHashes = new long[KEY_SLOT_COUNT];
    private final long[] keyRevisions = new long[KEY_SLOT_COUNT];

    private long pingRevision = NONE;

    /** Reports that the client has acknowledged a PING that was sent when the namespace had reached {@code revision}. */
    public void onPingAcknowledged(long revision) {
        pingRevision = Math.max(pingRevision, revision);
    }

    /** Reports the result of a write of {@code keys} that had a confirmed revision or a ticket. */
    public void onOrderedWrite(List<ByteString> keys, long revision) {
        for (ByteString key : keys) {
            long keyHash = hashKey(key);
            keyHashes[getSlotIndex(keyHash)] = keyHash;
            keyRevisions[getSlotIndex(keyHash)] = revision;
        }
    }

    /** Returns the highest revision that is confirmed for all {@code keys}, of which there must be one, or {@link #NONE}. */
    public long getRevision(List<ByteString> keys) {
        long revision = Long.MAX_VALUE;
        for (ByteString key : keys) {
            long keyHash = hashKey(key);
            int slotIndex = getSlotIndex(keyHash);
            revision = Math.min(revision, keyHashes[slotIndex] == keyHash ? keyRevisions[slotIndex] : NONE);
        }
        return Math.max(pingRevision, revision);
    }

    private static long hashKey(ByteString key) {
        long hash = FNV_OFFSET_BASIS;
        for (int index = 0; index < key.size(); index++) {
            hash = (hash ^ Byte.toUnsignedInt(key.byteAt(index))) * FNV_PRIME;
        }
        return hash;
    }

    private static int getSlotIndex(long keyHash) {
        return Long.hashCode(keyHash) & (KEY_SLOT_COUNT - 1);
    }
}
