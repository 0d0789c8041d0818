package io.viewstamp.client;

import com.google.protobuf.ByteString;
import java.util.Optional;

/**
 * A local copy of a key range. <b>It may lag the namespace without bound</b>, for example during a partition, so its
 * reads are not linearizable. Each read reflects one revision. After a watch error the cache reloads itself.
 */
public interface PrefixCache extends AutoCloseable {
    Optional<Entry> get(ByteString key);

    default Optional<Entry> get(byte[] key) {
        return get(ByteString.copyFrom(key));
    }

    default Optional<Entry> get(String key) {
        return get(Utf8.encodeString(key));
    }

    /** Returns all entries and their revision. */
    Page getSnapshot();

    long getRevision();

    @Override
    void close();
}
