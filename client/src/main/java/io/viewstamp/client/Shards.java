package io.viewstamp.client;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Maps keys to shards with the hash that the clients of all languages share. It never changes between releases. */
public final class Shards {
    private Shards() {}

    /** As {@link #getShardIndex(byte[], int)}, for the UTF-8 bytes of {@code key}. */
    public static int getShardIndex(String key, int shardCount) {
        return getShardIndex(Utf8.encodeString(key).toByteArray(), shardCount);
    }

    /**
     * Returns the first four bytes of the SHA-256 digest of {@code key}, as an unsigned big-endian number, modulo
     * {@code shardCount}.
     *
     * @param shardCount from 1 to 65,536. All processes must pass the same count, or one key has two owners. Take it from the
     *     application's configuration, and not from {@link ShardOwners#getShardCount}, which follows a resize.
     *     Workers join {@link ShardOptions#withKeyHashing with key hashing}, so that the set enforces one count.
     */
    public static int getShardIndex(byte[] key, int shardCount) {
        if (shardCount < 1 || shardCount > Limits.MAX_SHARD_COUNT) {
            throw ViewstampException.of(
                    FailureCode.INVALID_ARGUMENT,
                    "shardCount=" + shardCount + " is not between 1 and " + Limits.MAX_SHARD_COUNT);
        }
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(key);
            return Integer.remainderUnsigned(ByteBuffer.wrap(digest).getInt(), shardCount);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK lacks SHA-256, which every implementation must have", exception);
        }
    }
}
