package io.viewstamp.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Compare;

/** A precondition of a {@link Transaction}. Any other comparison can be passed as a {@link Compare}. */
public record Condition(Compare compare) {
    public static Condition exists(String key) {
        return exists(Utf8.requireEncodable(key).getBytes(UTF_8));
    }

    public static Condition exists(byte[] key) {
        return new Condition(compareKey(key)
                .setOperator(Compare.Operator.GREATER)
                .setVersion(0)
                .build());
    }

    public static Condition absent(byte[] key) {
        return modRevisionEquals(key, 0);
    }

    public static Condition absent(String key) {
        return modRevisionEquals(key, 0);
    }

    public static Condition modRevisionEquals(byte[] key, long modRevision) {
        return modRevisionEquals(ByteString.copyFrom(key), modRevision);
    }

    public static Condition modRevisionEquals(String key, long modRevision) {
        return modRevisionEquals(Utf8.encodeString(key), modRevision);
    }

    /** Holds if {@code key} last changed at {@code modRevision}, where 0 stands for an absent key. */
    public static Condition modRevisionEquals(ByteString key, long modRevision) {
        return new Condition(
                Compare.newBuilder().setKey(key).setModRevision(modRevision).build());
    }

    public static Condition versionEquals(String key, long version) {
        return versionEquals(Utf8.requireEncodable(key).getBytes(UTF_8), version);
    }

    public static Condition versionEquals(byte[] key, long version) {
        return new Condition(compareKey(key).setVersion(version).build());
    }

    public static Condition valueEquals(byte[] key, byte[] value) {
        return valueEquals(ByteString.copyFrom(key), ByteString.copyFrom(value));
    }

    public static Condition valueEquals(String key, String value) {
        return valueEquals(Utf8.encodeString(key), Utf8.encodeString(value));
    }

    public static Condition valueEquals(ByteString key, ByteString value) {
        return new Condition(Compare.newBuilder().setKey(key).setValue(value).build());
    }

    public static Condition tokenIsCurrent(FencingToken token) {
        return new Condition(Compare.newBuilder().setFence(token.toFence()).build());
    }

    private static Compare.Builder compareKey(byte[] key) {
        return Compare.newBuilder().setKey(ByteString.copyFrom(key));
    }
}
