package io.viewstamp.client;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.KeyValue;

/**
 * A key with its value and revisions.
 *
 * @param modRevision the revision of the last change, which {@code compareAndSet} expects
 * @param version the number of puts since the key was created
 * @param sessionId the owner of an ephemeral key, otherwise 0
 */
public record Entry(
        ByteString key, ByteString value, long createRevision, long modRevision, long version, long sessionId) {
    public static Entry from(KeyValue keyValue) {
        return new Entry(
                keyValue.getKey(),
                keyValue.getValue(),
                keyValue.getCreateRevision(),
                keyValue.getModRevision(),
                keyValue.getVersion(),
                keyValue.getSessionId());
    }

    public byte[] keyBytes() {
        return key.toByteArray();
    }

    public String keyString() {
        return key.toStringUtf8();
    }

    public byte[] valueBytes() {
        return value.toByteArray();
    }

    public String valueString() {
        return value.toStringUtf8();
    }
}
